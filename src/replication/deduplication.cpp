#include "replication/deduplication.h"

namespace driftless {

bool is_request_expired(const proto::RequestRecord& record, LogPosition applied_position) {
  return applied_position > LogPosition{record.position() + kRequestRetentionEntryCount};
}

Result<std::optional<proto::RequestRecord>> find_valid_request(RequestStore& store,
                                                               std::string_view request_id,
                                                               LogPosition position) {
  if (request_id.empty()) {
    return std::nullopt;
  }
  // Replicas delete expired records at different times, so no decision may depend on their presence.
  return store.find_request(request_id).map([&](std::optional<proto::RequestRecord> record) {
    return record && is_request_expired(*record, position) ? std::nullopt : std::move(record);
  });
}

}  // namespace driftless
