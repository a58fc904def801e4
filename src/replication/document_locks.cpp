#include "replication/document_locks.h"

#include <algorithm>

namespace driftless {
namespace {

bool have_common_document(const proto::DocumentLock& first, const proto::DocumentLock& second) {
  return first.id_hashes().empty() || second.id_hashes().empty() ||
         std::ranges::any_of(first.id_hashes(), [&](uint64_t id_hash) {
           return std::binary_search(second.id_hashes().begin(), second.id_hashes().end(), id_hash);
         });
}

template <typename Predicate>
void remove_locks(proto::DocumentLockTable& table, Predicate is_removed) {
  auto& locks = *table.mutable_locks();
  locks.erase(std::remove_if(locks.begin(), locks.end(), is_removed), locks.end());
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
    remove_locks(table, [&](const proto::DocumentLock& lock) { return lock.owner() == change.owner(); });
    return std::nullopt;
  }
  const proto::DocumentLock* own_lock = renew_lock(table, change, point.position);
  if (own_lock == nullptr) {
    return std::nullopt;
  }
  bool is_earlier = true;
  uint64_t last_blocking_token = 0;
  for (const proto::DocumentLock& lock : table.locks()) {
    is_earlier &= &lock != own_lock;
    const bool is_blocking = is_earlier && have_common_document(*own_lock, lock);
    last_blocking_token = std::max(last_blocking_token, is_blocking ? lock.token() : 0);
    if (change.time_ms() - lock.renewal_time_ms() >
        (is_blocking ? kContendedLockTimeout : kIdleLockTimeout).count()) {
      table.set_min_token(std::max(table.min_token(), lock.token() + 1));
    }
  }
  remove_locks(table, [&](const proto::DocumentLock& lock) { return lock.token() < table.min_token(); });
  if (last_blocking_token != 0 && last_blocking_token >= table.min_token()) {
    return std::nullopt;
  }
  proto::FencingToken fencing_token;
  fencing_token.set_token(to_underlying(point.position));
  fencing_token.set_min_token(table.min_token());
  return fencing_token;
}

Status apply_fencing_token(proto::DocumentLockTable& table, const proto::FencingToken& fencing_token) {
  table.set_min_token(std::max(table.min_token(), fencing_token.min_token()));
  if (fencing_token.token() < table.min_token()) {
    return make_error(ErrorCode::kPreconditionFailed, "the document lock has expired: token={}, min_token={}",
                      fencing_token.token(), table.min_token());
  }
  return {};
}

}  // namespace driftless
