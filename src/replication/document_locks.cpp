#include "replication/document_locks.h"

#include <algorithm>
#include <functional>
#include <set>

namespace driftless {
namespace {

bool have_common_document(const proto::DocumentLock& first, const proto::DocumentLock& second) {
  return first.id_hashes().empty() || second.id_hashes().empty() ||
         std::ranges::any_of(first.id_hashes(), [&](uint64_t id_hash) {
           return std::binary_search(second.id_hashes().begin(), second.id_hashes().end(), id_hash);
         });
}

uint64_t find_copy_position(const proto::DocumentLockTable& table, uint64_t field_hash) {
  const auto& hashes = table.last_replaced_fields().hashes();
  const auto found = std::find(hashes.begin(), hashes.end(), field_hash);
  return found == hashes.end() ? table.last_copy_position()
                               : table.field_copy_positions(static_cast<int>(found - hashes.begin()));
}

void record_copy(proto::DocumentLockTable& table, const proto::ReplacedFields& replaced_fields,
                 LogPosition position) {
  google::protobuf::RepeatedField<uint64_t> positions;
  for (const uint64_t field_hash : replaced_fields.hashes()) {
    positions.Add(find_copy_position(table, field_hash));
  }
  *table.mutable_field_copy_positions() = std::move(positions);
  *table.mutable_last_replaced_fields() = replaced_fields;
  table.set_last_copy_position(to_underlying(position));
}

template <typename Predicate>
void remove_locks(proto::DocumentLockTable& table, LogPosition position, Predicate is_removed) {
  auto& locks = *table.mutable_locks();
  auto& exempt_owners = *table.mutable_exempt_owners();
  for (const proto::DocumentLock& lock : locks) {
    if (!is_removed(lock)) {
      continue;
    }
    exempt_owners.erase(std::remove(exempt_owners.begin(), exempt_owners.end(), lock.owner()),
                        exempt_owners.end());
    if (lock.has_replaced_fields()) {
      record_copy(table, lock.replaced_fields(), position);
    }
  }
  locks.erase(std::remove_if(locks.begin(), locks.end(), is_removed), locks.end());
}

// Returns the owners of the earlier locks for which that of owner waits.
std::set<uint64_t> list_blocking_owners(const proto::DocumentLockTable& table, uint64_t owner) {
  const auto own_lock = std::find_if(table.locks().begin(), table.locks().end(),
                                     [&](const proto::DocumentLock& lock) { return lock.owner() == owner; });
  std::set<uint64_t> owners;
  for (auto lock = table.locks().begin(); lock != own_lock; ++lock) {
    if (have_common_document(*own_lock, *lock)) {
      owners.insert(lock->owner());
    }
  }
  return owners;
}

// The locks that are held stay ahead of the others.
void reverse_waiting_locks(proto::DocumentLockTable& table, uint64_t abandoned_owner) {
  std::set<uint64_t> holders;
  auto& locks = *table.mutable_locks();
  for (auto lock = locks.begin(); lock != locks.end(); ++lock) {
    if (std::none_of(locks.begin(), lock, std::bind_front(have_common_document, std::cref(*lock)))) {
      holders.insert(lock->owner());
    }
  }
  if (holders.contains(abandoned_owner)) {
    std::reverse(std::stable_partition(
                     locks.pointer_begin(), locks.pointer_end(),
                     [&](const proto::DocumentLock* lock) { return holders.contains(lock->owner()); }),
                 locks.pointer_end());
  }
}

void revoke_expired_locks(proto::DocumentLockTable& table, const proto::DocumentLockChange& change,
                          const std::set<uint64_t>& blocking_owners, LogPosition position) {
  const auto is_expired = [&](const proto::DocumentLock& lock) {
    return change.time_ms() - lock.renewal_time_ms() >
           (blocking_owners.contains(lock.owner()) ? kContendedLockTimeout : kIdleLockTimeout).count();
  };
  uint64_t last_expired_token = 0;
  for (const proto::DocumentLock& lock : table.locks()) {
    last_expired_token = std::max(last_expired_token, is_expired(lock) ? lock.token() : 0);
  }
  if (last_expired_token == 0) {
    return;
  }
  if (!change.revokes_by_owner()) {
    table.set_min_token(std::max(table.min_token(), last_expired_token + 1));
    remove_locks(table, position,
                 [&](const proto::DocumentLock& lock) { return lock.token() < table.min_token(); });
    return;
  }
  remove_locks(table, position, is_expired);
  table.set_min_token(to_underlying(position));
  table.clear_exempt_owners();
  for (const proto::DocumentLock& lock : table.locks()) {
    table.add_exempt_owners(lock.owner());
  }
}

// Returns null if the change does not leave its owner with a lock.
const proto::DocumentLock* renew_lock(proto::DocumentLockTable& table,
                                      const proto::DocumentLockChange& change, LogPosition position) {
  auto& locks = *table.mutable_locks();
  const auto found = std::find_if(locks.begin(), locks.end(), [&](const proto::DocumentLock& lock) {
    return lock.owner() == change.owner();
  });
  proto::DocumentLock* lock = found == locks.end() ? nullptr : &*found;
  if (lock == nullptr && change.kind() == proto::DocumentLockChange::REQUEST) {
    lock = locks.Add();
    lock->set_owner(change.owner());
    *lock->mutable_id_hashes() = change.id_hashes();
  }
  if (lock != nullptr) {
    lock->set_token(to_underlying(position));
    lock->set_renewal_time_ms(change.time_ms());
    if (change.has_replaced_fields()) {
      *lock->mutable_replaced_fields() = change.replaced_fields();
    }
  }
  return lock;
}

}  // namespace

std::optional<proto::FencingToken> apply_lock_change(proto::DocumentLockTable& table,
                                                     const proto::DocumentLockChange& change,
                                                     LogPoint point) {
  // The clocks of two primaries cannot be compared, and no lock could be renewed during the failover.
  if (table.clock_epoch() != to_underlying(point.epoch)) {
    table.set_clock_epoch(to_underlying(point.epoch));
    for (proto::DocumentLock& lock : *table.mutable_locks()) {
      lock.set_renewal_time_ms(change.time_ms());
    }
  }
  if (change.kind() == proto::DocumentLockChange::RELEASE) {
    if (change.is_abandoned()) {
      reverse_waiting_locks(table, change.owner());
    }
    remove_locks(table, point.position,
                 [&](const proto::DocumentLock& lock) { return lock.owner() == change.owner(); });
    return std::nullopt;
  }
  if (renew_lock(table, change, point.position) == nullptr) {
    return std::nullopt;
  }
  const std::set<uint64_t> blocking_owners = list_blocking_owners(table, change.owner());
  revoke_expired_locks(table, change, blocking_owners, point.position);
  if (std::ranges::any_of(table.locks(), [&](const proto::DocumentLock& lock) {
        return blocking_owners.contains(lock.owner());
      })) {
    return std::nullopt;
  }
  proto::FencingToken fencing_token;
  fencing_token.set_token(to_underlying(point.position));
  fencing_token.set_min_token(table.min_token());
  *fencing_token.mutable_exempt_owners() = table.exempt_owners();
  fencing_token.set_owner(change.owner());
  return fencing_token;
}

bool may_have_copied_fields(const proto::DocumentLockTable& table, const proto::ReplacedFields& fields,
                            LogPosition position) {
  return std::ranges::any_of(fields.hashes(),
                             [&](uint64_t field_hash) {
                               return LogPosition{find_copy_position(table, field_hash)} > position;
                             }) ||
         std::ranges::any_of(table.locks(), [&](const proto::DocumentLock& lock) {
           return lock.has_replaced_fields() &&
                  !std::ranges::includes(lock.replaced_fields().hashes(), fields.hashes());
         });
}

Status apply_fencing_token(proto::DocumentLockTable& table, const proto::FencingToken& fencing_token) {
  if (fencing_token.min_token() > table.min_token()) {
    table.set_min_token(fencing_token.min_token());
    *table.mutable_exempt_owners() = fencing_token.exempt_owners();
  }
  if (fencing_token.token() < table.min_token() &&
      std::ranges::count(table.exempt_owners(), fencing_token.owner()) == 0) {
    return make_error(ErrorCode::kPreconditionFailed, "the document lock has expired: token={}, min_token={}",
                      fencing_token.token(), table.min_token());
  }
  return {};
}

}  // namespace driftless
