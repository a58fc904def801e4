// The keys and values in etcd. docs/internals/controller.md specifies them.
#pragma once

#include <string>
#include <string_view>

#include "membership/etcd_client.h"
#include "proto/controller.pb.h"

namespace driftless {

// Each version only added fields and keys, so records of an earlier one are read as they are.
inline constexpr uint32_t kRecordFormatVersion = 4;
inline constexpr std::string_view kLeaderKey = "/driftless/leader";
// Every decision writes a new value to it.
inline constexpr std::string_view kLastDecisionKey = "/driftless/last-decision";
// Of the keys of the records.
inline constexpr std::string_view kStatePrefix = "/driftless/state/";

std::string make_record_key(const proto::StoredRecord& record);

std::string serialize_record(proto::StoredRecord record);

// Refuses an unknown format version, cluster version or field, and a record that does not belong under the
// entry's key.
[[nodiscard]] Result<proto::StoredRecord> parse_record(const EtcdEntry& entry);

}  // namespace driftless
