#include "cli/loading/load_record.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "access/declared_fields.h"
#include "common/hash.h"
#include "common/json.h"
#include "schema/document_source.h"

namespace driftless {
namespace {

constexpr std::string_view kReaderPrefix = "reader-";
constexpr std::string_view kBytesPrefix = "sha-";
constexpr std::string_view kDirectoriesPrefix = "directories-";
constexpr std::string_view kCopyPrefix = "copy-";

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

std::string format_bytes_digest(std::string_view sha256) {
  constexpr size_t kDigestBytes = 12;
  return std::string(kBytesPrefix) + encode_hex(sha256.substr(0, kDigestBytes));
}

std::string compute_bytes_digest(std::string_view bytes) {
  return format_bytes_digest(compute_sha256(bytes));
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
  boost::json::array content{record.bytes_digest, state};
  if (!record.attachment_digest.empty()) {
    content.emplace_back(record.attachment_digest);
  }
  if (!record.directory_hashes.empty()) {
    content.emplace_back(std::string(kDirectoriesPrefix) + record.directory_hashes);
  }
  if (!record.links.empty()) {
    content.emplace_back(
        fmt::format("{}{}:{}", kCopyPrefix, record.copied_text_hash, record.copied_fields_hash));
  }
  metadata[kContentField] = std::move(content);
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
      values.size() >= 2 && values[0] == record.bytes_digest.c_str() &&
      std::ranges::all_of(values, &boost::json::value::is_string)) {
    parse_record_state(values[1].get_string(), record);
    for (const boost::json::value& value : values.subspan(2)) {
      if (const std::string_view text = value.get_string(); text.starts_with(kBytesPrefix)) {
        record.attachment_digest = text;
      } else if (text.starts_with(kDirectoriesPrefix)) {
        record.directory_hashes = text.substr(kDirectoriesPrefix.size());
      } else if (text.starts_with(kCopyPrefix)) {
        const std::pair<std::string, std::string> hashes =
            absl::StrSplit(std::string(text.substr(kCopyPrefix.size())), ':');
        std::tie(record.copied_text_hash, record.copied_fields_hash) = hashes;
      }
    }
  }
  return record;
}

}  // namespace driftless
