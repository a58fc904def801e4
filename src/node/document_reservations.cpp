#include "node/document_reservations.h"

#include <algorithm>

#include "common/hash.h"
#include "common/passages/document_id.h"
#include "replication/write_condition.h"

namespace driftless {
namespace {

// A refused write loses its position unless it is repeated within this time.
constexpr Duration kWaiterLifetime = std::chrono::seconds(2);

std::vector<uint64_t> list_document_hashes(const proto::WriteBatch& batch) {
  std::vector<uint64_t> hashes;
  for (const proto::DocumentMutation& document : batch.documents()) {
    hashes.push_back(hash_bytes(document.id()));
  }
  for (const proto::Mutation& mutation : batch.mutations()) {
    if (const std::optional<PassageLocation> location = parse_passage_id(mutation.id())) {
      hashes.push_back(hash_bytes(location->document_id));
    }
  }
  if (const std::string& id = batch.filter_change().start().definition().document_id(); !id.empty()) {
    hashes.push_back(hash_bytes(id));
  }
  return hashes;
}

// Equal for the attempts of one batch. A request ID may be empty, or shared by several batches.
uint64_t compute_waiter_key(const proto::WriteBatch& batch) {
  if (!batch.documents().empty()) {
    return hash_bytes(batch.request_id() + batch.documents(0).id());
  }
  return hash_bytes(batch.request_id() + (batch.mutations().empty()
                                              ? batch.filter_change().start().definition().SerializeAsString()
                                              : batch.mutations(0).SerializeAsString()));
}

}  // namespace

Status DocumentReservations::admit_write(const proto::WriteRequest& request, TimePoint now) {
  const bool is_reserving = request.reservation_ms() != 0;
  if (reservations_.empty() && waiters_.empty()) {
    return {};
  }
  absl::erase_if(waiters_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
  const uint64_t owner = hash_bytes(request.batch().request_id());
  const uint64_t key = compute_waiter_key(request.batch());
  auto queued = waiters_.extract(key);
  Waiter waiter =
      queued ? std::move(queued.mapped()) : Waiter{{is_reserving, next_sequence_number_++}, {}, {}};
  const auto is_reserved = [&](uint64_t document_hash) {
    const auto found = reservations_.find(document_hash);
    return found != reservations_.end() && now < found->second.expiry_time;
  };
  const bool is_holder = is_reserving && std::ranges::any_of(reservations_, [&](const auto& entry) {
                           return entry.second.owner == owner && now < entry.second.expiry_time;
                         });
  // Any other waiter may be waiting for the holder, directly or through further requests.
  const auto may_precede_holder = [&](const Waiter& other) {
    return !other.rank.first && std::ranges::none_of(other.document_hashes, is_reserved);
  };
  bool is_blocked = false;
  for (const uint64_t document_hash : list_document_hashes(request.batch())) {
    const auto has_precedence = [&](const auto& entry) {
      return entry.second.rank < waiter.rank && entry.second.document_hashes.contains(document_hash) &&
             (!is_holder || may_precede_holder(entry.second));
    };
    if (is_reserved(document_hash) ? reservations_.at(document_hash).owner != owner
                                   : is_reserving && std::ranges::any_of(waiters_, has_precedence)) {
      waiter.document_hashes.insert(document_hash);
      is_blocked = true;
    }
  }
  if (!is_blocked && !is_reserving) {
    return {};
  }
  waiter.expiry_time =
      now + std::min<Duration>(kWaiterLifetime, std::chrono::milliseconds(request.timeout_ms()));
  waiters_.emplace(key, std::move(waiter));
  if (is_blocked) {
    return make_error(ErrorCode::kConflict, "an earlier write has reserved a document");
  }
  return {};
}

DocumentReservations::Claim DocumentReservations::reserve_documents(const proto::WriteRequest& request,
                                                                    TimePoint now) {
  const uint64_t owner = hash_bytes(request.batch().request_id());
  if (request.reservation_ms() == 0) {
    // A request stops reserving when another of its documents has made progress.
    for (const proto::DocumentMutation& document : request.batch().documents()) {
      const auto found = reservations_.find(hash_bytes(document.id()));
      if (found != reservations_.end() && found->second.owner == owner) {
        reservations_.erase(found);
      }
    }
    return {};
  }
  absl::erase_if(reservations_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
  Claim claim{owner, compute_waiter_key(request.batch()),
              std::chrono::milliseconds(request.reservation_ms())};
  for (const proto::DocumentMutation& document : request.batch().documents()) {
    reservations_[claim.document_hashes.emplace_back(hash_bytes(document.id()))] = {
        claim.owner, now + std::chrono::milliseconds(request.timeout_ms())};
  }
  return claim;
}

void DocumentReservations::finish_write(const Claim& claim, std::span<const Version> versions,
                                        TimePoint now) {
  if (!claim.document_hashes.empty() && !versions.empty()) {
    waiters_.erase(claim.waiter_key);
  }
  for (size_t index = 0; index < claim.document_hashes.size(); ++index) {
    const auto found = reservations_.find(claim.document_hashes[index]);
    if (found == reservations_.end() || found->second.owner != claim.owner) {
      continue;
    }
    if (index < versions.size() && versions[index] == kConditionFailedVersion) {
      found->second.expiry_time = now + claim.hold_duration;
    } else {
      reservations_.erase(found);
    }
  }
}

}  // namespace driftless
