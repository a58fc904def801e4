#include "node/document_reservations.h"

#include <algorithm>

#include "common/hash.h"
#include "common/passages/document_id.h"
#include "replication/write_condition.h"

namespace driftless {

Status DocumentReservations::check_write(const proto::WriteBatch& batch, TimePoint now) const {
  if (reservations_.empty()) {
    return {};
  }
  const uint64_t owner = hash_bytes(batch.request_id());
  const auto is_reserved = [&](std::string_view document_id) {
    const auto found = reservations_.find(hash_bytes(document_id));
    return found != reservations_.end() && found->second.owner != owner && now < found->second.expiry_time;
  };
  const auto has_reserved_document = [&](const proto::Mutation& mutation) {
    const std::optional<PassageLocation> location = parse_passage_id(mutation.id());
    return location && is_reserved(location->document_id);
  };
  if (std::ranges::any_of(batch.documents(), is_reserved, &proto::DocumentMutation::id) ||
      std::ranges::any_of(batch.mutations(), has_reserved_document) ||
      is_reserved(batch.filter_change().start().definition().document_id())) {
    return make_error(ErrorCode::kConflict, "an earlier write has reserved a document");
  }
  return {};
}

DocumentReservations::Claim DocumentReservations::reserve_documents(const proto::WriteRequest& request,
                                                                    TimePoint now) {
  if (request.reservation_ms() == 0) {
    return {};
  }
  absl::erase_if(reservations_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
  Claim claim{hash_bytes(request.batch().request_id()), std::chrono::milliseconds(request.reservation_ms())};
  for (const proto::DocumentMutation& document : request.batch().documents()) {
    reservations_[claim.document_hashes.emplace_back(hash_bytes(document.id()))] = {
        claim.owner, now + std::chrono::milliseconds(request.timeout_ms())};
  }
  return claim;
}

void DocumentReservations::finish_write(const Claim& claim, std::span<const Version> versions,
                                        TimePoint now) {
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
