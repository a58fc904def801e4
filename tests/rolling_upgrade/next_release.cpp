// What a later release changes: from cluster version 3 on, each write entry ends with a checksum field.
//
// This file defines every symbol of the three source files that it replaces, so the linker does not take
// their objects from the libraries.
#include <spdlog/spdlog.h>

#include <mutex>

#include "common/cluster_version.h"
#include "replication/batch_compression.h"
#include "storage/shard/decoded_entry.h"

// NOLINTBEGIN(bugprone-suspicious-include, readability-identifier-naming)
#define encode_write_payload encode_initial_write_payload
#include "replication/batch_compression.cpp"
#undef encode_write_payload
#define decode_entry decode_initial_entry
#include "storage/shard/decoded_entry.cpp"
#undef decode_entry
// NOLINTEND(bugprone-suspicious-include, readability-identifier-naming)

namespace driftless {
namespace {

constexpr ClusterVersion kEntryChecksums{3};

// Returns field 1000 of a LogRecord, with the hash of content as a fixed64.
std::string encode_checksum_field(std::string_view content) {
  const uint64_t checksum = hash_bytes(content);
  return std::string("\xC1\x3E").append(reinterpret_cast<const char*>(&checksum), sizeof(checksum));
}

}  // namespace

ReleaseInfo get_release() {
  return {.name = "next", .min_version = ClusterVersion::kInitial, .max_version = kEntryChecksums};
}

std::string encode_write_payload(proto::WriteBatch batch) {
  std::string payload = encode_initial_write_payload(std::move(batch));
  if (get_cluster_version() >= kEntryChecksums) {
    payload += encode_checksum_field(payload);
  }
  return payload;
}

Result<DecodedEntry> decode_entry(const Tables& tables, std::string_view payload) {
  constexpr size_t kChecksumFieldBytes = 10;
  const std::string_view content =
      payload.substr(0, payload.size() - std::min(payload.size(), kChecksumFieldBytes));
  if (!payload.ends_with(encode_checksum_field(content))) {
    return decode_initial_entry(tables, payload);
  }
  // No entry may reach a process before its data directory has the entry's cluster version.
  DRIFTLESS_CHECK(get_cluster_version() >= kEntryChecksums);
  static std::once_flag log_flag;
  std::call_once(log_flag, [] { spdlog::info("read a log entry with a checksum"); });
  return decode_initial_entry(tables, content);
}

}  // namespace driftless
