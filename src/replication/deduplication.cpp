#include "replication/deduplication.h"

#include "common/hash.h"

namespace driftless {

uint64_t hash_identifier(std::string_view identifier) {
  return hash_bytes(compute_sha256(identifier));
}

bool is_request_expired(const proto::RequestRecord& record, LogPosition applied_position) {
  return applied_position > LogPosition{record.position() + kRequestRetentionEntryCount};
}

Result<std::string> apply_once(RequestStore& store, std::string_view request_id, LogPosition position,
                               absl::FunctionRef<Result<std::string>()> apply_write) {
  if (request_id.empty()) {
    return apply_write();
  }
  auto previous = store.find_request(request_id);
  DRIFTLESS_RETURN_IF_ERROR(previous);
  // Replicas delete expired records at different times, so the decision must not depend on their presence.
  if (previous->has_value() && !is_request_expired(**previous, position)) {
    return (*previous)->result();
  }
  auto result = apply_write();
  DRIFTLESS_RETURN_IF_ERROR(result);
  proto::RequestRecord record;
  record.set_position(to_underlying(position));
  record.set_result(*result);
  store.put_request(request_id, record);
  return result;
}

}  // namespace driftless
