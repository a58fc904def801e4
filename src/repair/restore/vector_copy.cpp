#include "repair/restore/vector_copy.h"

#include <algorithm>

#include "common/hash.h"

namespace driftless {
namespace {

// Fewer vectors are re-embedded in less time than a call takes.
constexpr size_t kMinCopyCount = 16;
constexpr Duration kCopyTimeout = std::chrono::milliseconds(500);
// After no donor was available, repair re-embeds for this long before it asks again.
constexpr Duration kDonorRetryDelay = std::chrono::seconds(2);

}  // namespace

std::vector<Version> VectorCopier::copy_vectors(SpaceVectors& vectors,
                                                std::span<const PassageRecord> records) {
  ReplicaContext& replica = vectors.get_replica();
  std::vector<Version> versions(records.size());
  std::ranges::transform(records, versions.begin(), &PassageRecord::version);
  if (!replica.node.may_copy_vectors || records.size() < kMinCopyCount ||
      Clock::now() < next_attempt_time_.load()) {
    return versions;
  }
  proto::VectorCopyRequest request;
  request.set_shard(to_underlying(replica.shard));
  request.set_space(to_underlying(vectors.get_space()));
  request.mutable_versions()->Add(versions.begin(), versions.end());

  const std::vector<std::string> addresses = replica.get_peer_addresses();
  donors_.set_peers(addresses);
  for (const std::string& address : donors_.select(addresses.size())) {
    const auto response =
        replica.node.rpc.call_blocking<proto::VectorCopyResponse>(address, request, kCopyTimeout);
    if (!response || response->codes().size() != response->versions_size() * sizeof(Code)) {
      donors_.penalize(address);
      continue;
    }
    // A donor's wrong vector is dropped here: it is no evidence against this replica.
    std::vector<VectorRow> rows;
    std::vector<Version> missing;
    for (const PassageRecord& record : records) {
      const auto version = std::ranges::lower_bound(response->versions(), record.version);
      const size_t offset = (version - response->versions().begin()) * sizeof(Code);
      const auto code = parse_code(std::string_view(response->codes()).substr(offset, sizeof(Code)));
      if (code && compute_code_digest(*code) == record.find_digest(vectors.get_space())) {
        rows.push_back({&record, *code});
      } else {
        missing.push_back(record.version);
      }
    }
    vectors.store_rows(rows, VectorSource::kCopied);
    return missing;
  }
  next_attempt_time_ = Clock::now() + kDonorRetryDelay;
  return versions;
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
  if (!view || !vectors.is_verified()) {
    return make_error(ErrorCode::kUnavailable, "the replica of shard {} is not verified", request.shard());
  }
  proto::VectorCopyResponse response;
  DRIFTLESS_RETURN_IF_ERROR(
      view->visit_vectors(vectors.get_space(), {versions[0], *versions.rbegin() + 1},
                          [&](const PassageRecord& record, const StoredVector* stored) {
                            if (stored && std::ranges::binary_search(versions, record.version)) {
                              response.add_versions(record.version);
                              response.mutable_codes()->append(view_code_bytes(stored->code));
                            }
                            return true;
                          }));
  return response;
}

}  // namespace driftless
