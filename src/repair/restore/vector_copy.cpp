#include "repair/restore/vector_copy.h"

#include <algorithm>

#include "common/hash.h"

namespace driftless {
namespace {

// Fewer vectors are re-embedded in less time than a call takes.
constexpr size_t kMinCopyCount = 16;
constexpr Duration kCopyTimeout = std::chrono::milliseconds(500);
constexpr Duration kDonorRetryDelay = std::chrono::seconds(1);
constexpr Duration kSpeculationDelay = std::chrono::milliseconds(250);

// A donor's wrong vector is dropped here: it is no evidence against this replica.
void store_matching_vectors(SpaceVectors& vectors, const proto::VectorCopyResponse& response,
                            std::vector<PassageRecord>& records) {
  std::vector<VectorRow> rows;
  rows.reserve(response.versions_size());
  std::vector<PassageRecord> missing;
  for (PassageRecord& record : records) {
    const int index =
        std::ranges::lower_bound(response.versions(), record.version) - response.versions().begin();
    if (index < response.vectors_size() &&
        compute_vector_digest(response.vectors(index)) == record.find_digest(vectors.get_space())) {
      rows.push_back({&record, response.vectors(index)});
    } else {
      missing.push_back(std::move(record));
    }
  }
  vectors.store_rows(rows, VectorSource::kCopied);
  records = std::move(missing);
}

}  // namespace

void VectorCopier::copy_vectors(SpaceVectors& vectors, std::vector<PassageRecord>& records) {
  ReplicaContext& replica = vectors.get_replica();
  if (!replica.node.may_copy_vectors || records.empty()) {
    return;
  }
  const ReplicaRole role = replica.get_role();
  bool ranks_before_self = true;
  for (const size_t member :
       role.get_ranking().rank_members(records.front().version / VersionSet::kChunkSize)) {
    if (member == role.member_index) {
      ranks_before_self = false;
      continue;
    }
    const std::string& address = role.peer_addresses[member < role.member_index ? member : member - 1];
    if (records.size() < kMinCopyCount || !should_ask_donor(address, ranks_before_self)) {
      continue;
    }
    proto::VectorCopyRequest request;
    request.set_shard(to_underlying(replica.shard));
    request.set_space(to_underlying(vectors.get_space()));
    for (const PassageRecord& record : records) {
      request.add_versions(record.version);
    }
    const auto response =
        replica.node.rpc.call_blocking<proto::VectorCopyResponse>(address, request, kCopyTimeout);
    record_reply(address, response);
    if (response && !response->versions().empty()) {
      store_matching_vectors(vectors, *response, records);
    }
  }
}

bool VectorCopier::should_ask_donor(const std::string& address, bool ranks_before_self) {
  const TimePoint now = Clock::now();
  const MutexLock lock(mutex_);
  Donor& donor = donors_[address];
  if (now < donor.next_attempt_time || (!ranks_before_self && now < donor.next_speculation_time)) {
    return false;
  }
  // Only one thread at a time waits for a donor that has failed.
  if (donor.next_attempt_time != TimePoint()) {
    donor.next_attempt_time = now + kDonorRetryDelay;
  }
  return true;
}

void VectorCopier::record_reply(const std::string& address,
                                const Result<proto::VectorCopyResponse>& response) {
  const TimePoint now = Clock::now();
  const MutexLock lock(mutex_);
  donors_[address] = {response ? TimePoint() : now + kDonorRetryDelay,
                      response && response->versions().empty() ? now + kSpeculationDelay : TimePoint()};
}

Result<proto::VectorCopyResponse> read_donor_vectors(SpaceVectors& vectors,
                                                     const proto::VectorCopyRequest& request) {
  const auto& versions = request.versions();
  if (versions.empty() || !std::ranges::is_sorted(versions) ||
      *versions.rbegin() - versions[0] >= VersionSet::kChunkSize) {
    return make_error(ErrorCode::kInvalidArgument, "versions must ascend within a range of {}",
                      VersionSet::kChunkSize);
  }
  const auto view = vectors.create_view();
  proto::VectorCopyResponse response;
  if (!view || !vectors.get_trusted_embedder()) {
    return response;
  }
  DRIFTLESS_RETURN_IF_ERROR(view->visit_stored_vectors(
      vectors.get_space(), {versions[0], *versions.rbegin() + 1}, [&](const StoredVector& stored) {
        if (stored.measured_space == vectors.get_space() &&
            std::ranges::binary_search(versions, stored.version)) {
          response.add_versions(stored.version);
          response.add_vectors(stored.vector);
        }
      }));
  return response;
}

}  // namespace driftless
