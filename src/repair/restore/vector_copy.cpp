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

VectorCopy::VectorCopy(SpaceVectors& vectors, DonorTable& donors, std::vector<PassageRecord> records)
    : vectors_(vectors),
      donors_(donors),
      records_(std::move(records)),
      role_(vectors.get_replica().get_role()) {
  if (vectors.get_replica().node.may_copy_vectors && !records_.empty()) {
    ranked_members_ = role_.get_ranking().rank_members(records_.front().version / VersionSet::kChunkSize);
    send_next_request();
  }
}

void VectorCopy::send_next_request() {
  while (!has_open_request() && next_rank_ < ranked_members_.size() && records_.size() >= kMinCopyCount) {
    const size_t member = ranked_members_[next_rank_++];
    if (member == role_.member_index) {
      has_passed_own_rank_ = true;
      continue;
    }
    donor_address_ = role_.peer_addresses[member < role_.member_index ? member : member - 1];
    if (!donors_.should_ask_donor(donor_address_, !has_passed_own_rank_)) {
      continue;
    }
    proto::VectorCopyRequest request;
    request.set_shard(to_underlying(vectors_.get_replica().shard));
    request.set_space(to_underlying(vectors_.get_space()));
    for (const PassageRecord& record : records_) {
      request.add_versions(record.version);
    }
    const auto promise = std::make_shared<std::promise<Result<proto::VectorCopyResponse>>>();
    reply_ = promise->get_future();
    vectors_.get_replica().node.rpc.call<proto::VectorCopyResponse>(
        donor_address_, request, kCopyTimeout,
        [promise](Result<proto::VectorCopyResponse> response) { promise->set_value(std::move(response)); });
  }
}

bool VectorCopy::has_reply() const {
  return reply_.wait_for(Duration::zero()) == std::future_status::ready;
}

void VectorCopy::receive_reply() {
  // The call has a timeout, and its loop stops only after the workers.
  const Result<proto::VectorCopyResponse> response = reply_.get();
  donors_.record_reply(donor_address_, response);
  if (response && !response->versions().empty()) {
    store_matching_vectors(vectors_, *response, records_);
  }
  send_next_request();
}

bool DonorTable::should_ask_donor(const std::string& address, bool ranks_before_self) {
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

void DonorTable::record_reply(const std::string& address, const Result<proto::VectorCopyResponse>& response) {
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
