#include "controller/etcd/wall_request_store.h"

#include "common/hash.h"

namespace driftless {
namespace {

constexpr std::chrono::hours kWallRequestRetention{7 * 24};
// The records of this interval share a lease.
constexpr std::chrono::hours kWallRequestLeaseInterval{24};

std::string make_wall_request_key(std::string_view request_id) {
  return "/driftless/keys-requests/" + encode_hex(request_id);
}

}  // namespace

Result<proto::WallRequest::Outcome> WallRequestStore::read_outcome(const std::string& request_id) {
  const auto entry = etcd_.get_entry(make_wall_request_key(request_id));
  DRIFTLESS_RETURN_IF_ERROR(entry);
  proto::WallRequest::Outcome outcome = proto::WallRequest::NONE;
  if (const std::optional<EtcdEntry>& record = *entry;
      record && !proto::WallRequest::Outcome_Parse(record->value, &outcome)) {
    return make_error(ErrorCode::kCorruption, "etcd key {} does not hold the outcome of a request",
                      record->key);
  }
  return outcome;
}

Result<std::vector<EtcdTransaction::Write>> WallRequestStore::prepare_writes(
    const proto::WallRequest& request) {
  if (request.outcome() == proto::WallRequest::NONE) {
    return {};
  }
  if (lease_ == 0 || Clock::now() - grant_time_ >= kWallRequestLeaseInterval) {
    const Result<EtcdLease> lease = etcd_.grant_lease(kWallRequestRetention + kWallRequestLeaseInterval);
    DRIFTLESS_RETURN_IF_ERROR(lease);
    lease_ = *lease;
    grant_time_ = Clock::now();
  }
  return std::vector<EtcdTransaction::Write>{
      {make_wall_request_key(request.id()), proto::WallRequest::Outcome_Name(request.outcome()), lease_}};
}

}  // namespace driftless
