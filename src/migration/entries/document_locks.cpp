#include "migration/entries/document_locks.h"

#include <algorithm>
#include <functional>
#include <set>

namespace driftless::legacy {
namespace {

// A lock is revoked this long after its last renewal if another one waits for it, and otherwise much later.
constexpr int64_t kContendedLockTimeoutMs = 3000;
constexpr int64_t kIdleLockTimeoutMs = 60'000;

bool have_common_document(const proto::legacy::DocumentLock& first,
                          const proto::legacy::DocumentLock& second) {
  return first.id_hashes().empty() || second.id_hashes().empty() ||
         std::ranges::any_of(first.id_hashes(), [&](uint64_t id_hash) {
           return std::binary_search(second.id_hashes().begin(), second.id_hashes().end(), id_hash);
         });
}

template <typename Predicate>
void remove_locks(proto::legacy::DocumentLockTable& table, Predicate is_removed) {
  auto& locks = *table.mutable_locks();
  auto& exempt_owners = *table.mutable_exempt_owners();
  for (const proto::legacy::DocumentLock& lock : locks) {
    if (!is_removed(lock)) {
      continue;
    }
    exempt_owners.erase(std::remove(exempt_owners.begin(), exempt_owners.end(), lock.owner()),
                        exempt_owners.end());
  }
  locks.erase(std::remove_if(locks.begin(), locks.end(), is_removed), locks.end());
}

// Returns the owners of the earlier locks for which that of owner waits.
std::set<uint64_t> list_blocking_owners(const proto::legacy::DocumentLockTable& table, uint64_t owner) {
  const auto own_lock =
      std::find_if(table.locks().begin(), table.locks().end(),
                   [&](const proto::legacy::DocumentLock& lock) { return lock.owner() == owner; });
  std::set<uint64_t> owners;
  for (auto lock = table.locks().begin(); lock != own_lock; ++lock) {
    if (have_common_document(*own_lock, *lock)) {
      owners.insert(lock->owner());
    }
  }
  return owners;
}

// The locks that are held stay ahead of the others.
void reverse_waiting_locks(proto::legacy::DocumentLockTable& table, uint64_t abandoned_owner) {
  std::set<uint64_t> holders;
  auto& locks = *table.mutable_locks();
  for (auto lock = locks.begin(); lock != locks.end(); ++lock) {
    if (std::none_of(locks.begin(), lock, std::bind_front(have_common_document, std::cref(*lock)))) {
      holders.insert(lock->owner());
    }
  }
  if (holders.contains(abandoned_owner)) {
    std::reverse(std::stable_partition(locks.pointer_begin(), locks.pointer_end(),
                                       [&](const proto::legacy::DocumentLock* lock) {
                                         return holders.contains(lock->owner());
                                       }),
                 locks.pointer_end());
  }
}

void revoke_expired_locks(proto::legacy::DocumentLockTable& table,
                          const proto::legacy::DocumentLockChange& change,
                          const std::set<uint64_t>& blocking_owners, LogPosition position) {
  const auto is_expired = [&](const proto::legacy::DocumentLock& lock) {
    return change.time_ms() - lock.renewal_time_ms() >
           (blocking_owners.contains(lock.owner()) ? kContendedLockTimeoutMs : kIdleLockTimeoutMs);
  };
  uint64_t last_expired_token = 0;
  for (const proto::legacy::DocumentLock& lock : table.locks()) {
    last_expired_token = std::max(last_expired_token, is_expired(lock) ? lock.token() : 0);
  }
  if (last_expired_token == 0) {
    return;
  }
  if (!change.revokes_by_owner()) {
    table.set_min_token(std::max(table.min_token(), last_expired_token + 1));
    remove_locks(table,
                 [&](const proto::legacy::DocumentLock& lock) { return lock.token() < table.min_token(); });
    return;
  }
  remove_locks(table, is_expired);
  table.set_min_token(to_underlying(position));
  table.clear_exempt_owners();
  for (const proto::legacy::DocumentLock& lock : table.locks()) {
    table.add_exempt_owners(lock.owner());
  }
}

// Returns null if the change does not leave its owner with a lock.
const proto::legacy::DocumentLock* renew_lock(proto::legacy::DocumentLockTable& table,
                                              const proto::legacy::DocumentLockChange& change,
                                              LogPosition position) {
  auto& locks = *table.mutable_locks();
  const auto found = std::find_if(locks.begin(), locks.end(), [&](const proto::legacy::DocumentLock& lock) {
    return lock.owner() == change.owner();
  });
  proto::legacy::DocumentLock* lock = found == locks.end() ? nullptr : &*found;
  if (lock == nullptr && change.kind() == proto::legacy::DocumentLockChange::REQUEST) {
    lock = locks.Add();
    lock->set_owner(change.owner());
    *lock->mutable_id_hashes() = change.id_hashes();
  }
  if (lock != nullptr) {
    lock->set_token(to_underlying(position));
    lock->set_renewal_time_ms(change.time_ms());
  }
  return lock;
}

}  // namespace

bool apply_lock_change(proto::legacy::DocumentLockTable& table,
                       const proto::legacy::DocumentLockChange& change, LogPoint point) {
  // The clocks of two primaries cannot be compared, and no lock could be renewed during the failover.
  if (table.clock_epoch() != to_underlying(point.epoch)) {
    table.set_clock_epoch(to_underlying(point.epoch));
    for (proto::legacy::DocumentLock& lock : *table.mutable_locks()) {
      lock.set_renewal_time_ms(change.time_ms());
    }
  }
  if (change.kind() == proto::legacy::DocumentLockChange::RELEASE) {
    if (change.is_abandoned()) {
      reverse_waiting_locks(table, change.owner());
    }
    remove_locks(table,
                 [&](const proto::legacy::DocumentLock& lock) { return lock.owner() == change.owner(); });
    return false;
  }
  if (renew_lock(table, change, point.position) == nullptr) {
    return false;
  }
  const std::set<uint64_t> blocking_owners = list_blocking_owners(table, change.owner());
  revoke_expired_locks(table, change, blocking_owners, point.position);
  return std::ranges::none_of(table.locks(), [&](const proto::legacy::DocumentLock& lock) {
    return blocking_owners.contains(lock.owner());
  });
}

bool apply_fencing_token(proto::legacy::DocumentLockTable& table,
                         const proto::legacy::FencingToken& fencing_token) {
  if (fencing_token.min_token() > table.min_token()) {
    table.set_min_token(fencing_token.min_token());
    *table.mutable_exempt_owners() = fencing_token.exempt_owners();
  }
  return fencing_token.token() >= table.min_token() ||
         std::ranges::count(table.exempt_owners(), fencing_token.owner()) != 0;
}

}  // namespace driftless::legacy
