#include "gateway/api/search_answer_json.h"

#include <fmt/compile.h>
#include <fmt/ranges.h>

#include <array>
#include <iterator>

#include "common/json.h"
#include "common/passages/layout_json.h"
#include "common/passages/stored_text.h"
#include "gateway/api/search_json.h"

namespace driftless {
namespace {

// In the order of HitFields::Field.
constexpr auto kFieldNames =
    std::to_array<std::string_view>({"id", "distance", "score", "rerank_score", "version", "copy_count",
                                     "group_index", "text", "page", "clause", "metadata"});

// Each member follows a comma.
void append_content(std::string& output, const SearchHit& hit, HitFields fields) {
  const bool has_page = fields.has_field(HitFields::kPage);
  const bool has_clause = fields.has_field(HitFields::kClause);
  if (fields.has_field(HitFields::kText) && has_page && has_clause) {
    append_text_members(output += ',', hit.text.view(), LayoutSyntax::kTopLevel);
  } else {
    if (fields.has_field(HitFields::kText)) {
      append_json_string(output += R"(,"text":)", remove_margins(hit.text.view()));
    }
    const PassageLayout layout = decode_layout(hit.text.view());
    if (has_page && layout.page != 0) {
      fmt::format_to(std::back_inserter(output), R"(,"page":{})", layout.page);
    }
    if (has_clause && !layout.clause.empty()) {
      append_json_string(output += R"(,"clause":)", layout.clause);
    }
  }
  if (fields.has_field(HitFields::kMetadata)) {
    output += R"(,"metadata":)";
    output += hit.metadata.empty() ? "{}" : hit.metadata.view();
  }
}

void append_hit(std::string& output, const SearchHit& hit, const AnswerFormat& format,
                std::string_view highlights) {
  const HitFields fields = format.fields;
  const size_t start_offset = output.size();
  if (fields.has_field(HitFields::kId)) {
    append_json_string(output += R"(,"id":)", hit.id);
  }
  std::array<char, 128> numbers;  // Formatting into output would resize it for each piece.
  char* end = numbers.data();
  if (fields.has_field(HitFields::kDistance)) {
    end = fmt::format_to(end, FMT_COMPILE(R"(,"distance":{})"), hit.distance);
  }
  if (fields.has_field(HitFields::kScore)) {
    end = fmt::format_to(end, FMT_COMPILE(R"(,"score":{})"), hit.score);
  }
  if (fields.has_field(HitFields::kRerankScore) && hit.rerank_score) {
    end = fmt::format_to(end, FMT_COMPILE(R"(,"rerank_score":{})"), *hit.rerank_score);
  }
  output.append(numbers.data(), end - numbers.data());
  if (fields.has_field(HitFields::kVersion)) {
    append_version(output, hit.version, format.shows_versions);
  }
  if (fields.has_field(HitFields::kCopyCount) && hit.copy_count != 0) {
    fmt::format_to(std::back_inserter(output), R"(,"copy_count":{})", hit.copy_count);
  }
  if (fields.has_field(HitFields::kGroupIndex) && hit.group_index) {
    fmt::format_to(std::back_inserter(output), R"(,"group_index":{})", *hit.group_index);
  }
  append_content(output, hit, fields);
  output += highlights;
  // The brace replaces the first comma, if there is one.
  output.resize(std::max(output.size(), start_offset + 1));
  output[start_offset] = '{';
  output += '}';
}

}  // namespace

Result<HitFields> HitFields::parse(const boost::json::value& names) {
  if (!names.is_array() || names.get_array().empty()) {
    return make_error(ErrorCode::kInvalidArgument, R"(fields is {}: expected a list such as ["id", "score"])",
                      abbreviate_json(names));
  }
  HitFields fields;
  fields.mask_ = 0;
  for (const boost::json::value& name : names.get_array()) {
    const auto* const found =
        std::ranges::find(kFieldNames, std::string_view(name.is_string() ? name.get_string().subview() : ""));
    if (found == kFieldNames.end()) {
      return make_error(ErrorCode::kInvalidArgument, "fields has {}: expected {}", abbreviate_json(name),
                        fmt::join(kFieldNames, ", "));
    }
    fields.mask_ |= 1 << (found - kFieldNames.begin());
  }
  return fields;
}

Result<std::string> format_search_answer(const SearchAnswer& answer, const AnswerFormat& format,
                                         MemoryReservation& memory) {
  constexpr size_t kOverheadBytes = 160;
  size_t expected_bytes = kOverheadBytes;
  for (const SearchHit& hit : answer.hits) {
    expected_bytes += kOverheadBytes + hit.id.size() + hit.text.size() + hit.metadata.size();
  }
  const size_t answer_bytes = memory.get_byte_count();
  DRIFTLESS_RETURN_IF_ERROR(memory.try_grow(expected_bytes));
  std::string output;
  output.reserve(expected_bytes);
  output += R"({"hits":[)";
  for (const SearchHit& hit : answer.hits) {
    output += &hit == answer.hits.data() ? "" : ",";
    append_hit(output, hit, format,
               format.highlights.empty() ? std::string_view() : format.highlights[&hit - answer.hits.data()]);
    if (output.size() > expected_bytes) {  // An escaped character takes up to six bytes.
      DRIFTLESS_RETURN_IF_ERROR(memory.try_resize(answer_bytes + output.size()));
    }
  }
  const auto elapsed_us = std::chrono::duration_cast<std::chrono::microseconds>(format.elapsed).count();
  fmt::format_to(
      std::back_inserter(output),
      FMT_COMPILE(
          R"(],"space":"{}","partial":{},"took_ms":{},"shards":{{"total":{},"searched":{},"excluded":[)"),
      format_space_id(answer.space), !answer.excluded.empty(), static_cast<double>(elapsed_us) / 1000,
      answer.shard_count, answer.shard_count - answer.excluded.size());
  for (const ShardExclusion& exclusion : answer.excluded) {
    fmt::format_to(std::back_inserter(output), R"({}{{"shard":{},"reason":"{}"}})",
                   &exclusion == answer.excluded.data() ? "" : ",", to_underlying(exclusion.shard),
                   get_exclusion_name(exclusion.reason));
  }
  output += R"(]},"next_cursor":)";
  output += answer.next_cursor.empty() ? "null" : '"' + answer.next_cursor + '"';
  output += '}';
  return output;
}

}  // namespace driftless
