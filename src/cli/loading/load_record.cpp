#include "cli/loading/load_record.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <vector>

#include "access/declared_fields.h"
#include "common/hash.h"
#include "common/json.h"
#include "schema/document_source.h"

namespace driftless {
namespace {

constexpr std::string_view kReaderPrefix = "reader-";

// state is reader-VERSION:TEXT_HASH:PARTIAL:GENERATION, and :ORIGIN_KEY:ORIGIN_STATE for each link.
void parse_record_state(std::string_view state, LoadRecord& record) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(state), ':');
  uint32_t reader_version = 0;
  uint32_t generation = 0;
  if (parts.size() >= 4 && state.starts_with(kReaderPrefix) &&
      absl::SimpleAtoi(parts[0].substr(kReaderPrefix.size()), &reader_version) &&
      absl::SimpleAtoi(parts[3], &generation)) {
    record.reader_version = reader_version;
    record.text_hash = parts[1];
    record.is_partial = parts[2] == "1";
    record.generation = generation;
    for (size_t index = 4; index + 1 < parts.size(); index += 2) {
      record.links.push_back({parts[index], parts[index + 1]});
    }
  }
}

}  // namespace

std::string compute_bytes_digest(std::string_view bytes) {
  constexpr size_t kDigestBytes = 12;
  return "sha-" + encode_hex(compute_sha256(bytes).substr(0, kDigestBytes));
}

std::string compute_declarations_digest(std::string_view metadata, std::string_view date_order) {
  constexpr size_t kDigestBytes = 8;
  return encode_hex(compute_sha256(fmt::format("{}\n{}", metadata, date_order)).substr(0, kDigestBytes));
}

std::string format_record_digest(const LoadRecord& record) {
  return fmt::format("{}.{}{}{}/{}", record.bytes_digest, record.declarations_digest,
                     record.has_declared_id ? "=" : "", record.declared_fields, record.document_count);
}

void store_load_record(const LoadRecord& record, boost::json::object& metadata) {
  metadata[kDigestField] = format_record_digest(record);
  std::string state = fmt::format("{}{}:{}:{:d}:{}", kReaderPrefix, record.reader_version, record.text_hash,
                                  record.is_partial, record.generation);
  for (const MoveLink& link : record.links) {
    state += fmt::format(":{}:{}", link.origin_key, link.origin_state);
  }
  metadata[kContentField] = boost::json::array{record.bytes_digest, state};
}

LoadRecord parse_load_record(std::string_view digest, const boost::json::object& metadata) {
  LoadRecord record{.bytes_digest = std::string(get_bytes_digest(digest)),
                    .has_declared_id = digest.find('=') != std::string_view::npos,
                    .declared_fields = std::string(find_declared_fields(digest))};
  if (const std::string_view rest = digest.substr(record.bytes_digest.size()); rest.starts_with('.')) {
    record.declarations_digest = rest.substr(1, rest.find_first_of("=~/") - 1);
  }
  if (!absl::SimpleAtoi(std::string(digest.substr(digest.rfind('/') + 1)), &record.document_count)) {
    record.document_count = 0;
  }
  // A load of release 0.3.0 keeps the field when it stores other bytes.
  const boost::json::value* content = metadata.if_contains(kContentField);
  if (const auto values =
          content == nullptr ? std::span<const boost::json::value>() : view_elements(*content);
      values.size() == 2 && values[0] == record.bytes_digest.c_str() && values[1].is_string()) {
    parse_record_state(values[1].get_string(), record);
  }
  return record;
}

}  // namespace driftless
