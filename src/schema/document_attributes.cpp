#include "schema/document_attributes.h"

#include <algorithm>

#include "common/json.h"
#include "common/passages/document_id.h"

namespace driftless {
namespace {

std::string_view find_document_id(std::string_view passage_id) {
  return parse_passage_id(passage_id).value_or(PassageLocation()).document_id;
}

// Metadata is compact JSON, in which a quote inside a string follows a backslash.
bool has_member(std::string_view metadata, std::string_view member) {
  const size_t offset = metadata.find(member, 1);
  return offset != std::string_view::npos && metadata[offset - 1] != '\\';
}

}  // namespace

std::vector<FieldAttributes> extract_passage_attributes(std::string_view passage_id,
                                                        std::string_view metadata) {
  std::vector<FieldAttributes> fields = extract_attributes(metadata);
  const std::string_view document_id = find_document_id(passage_id);
  if (document_id.empty()) {
    return fields;
  }
  std::string member = fmt::format("\"{}\":", kDocumentField);
  append_json_string(member, document_id);
  if (has_member(metadata, member)) {
    return fields;
  }
  const FieldAttributes from_id = extract_attributes('{' + member + '}').front();
  auto stored = std::ranges::lower_bound(fields, from_id.field, {}, &FieldAttributes::field);
  if (stored == fields.end() || stored->field != from_id.field) {
    stored = fields.insert(stored, FieldAttributes{from_id.field});
  }
  for (std::string& attribute : stored->attributes) {
    if (!attribute.starts_with(kStoredDocumentPrefix)) {
      attribute.insert(attribute.begin(), kStoredDocumentPrefix);
    }
  }
  for (const std::string& attribute : from_id.attributes) {
    stored->attributes.push_back(kDocumentIdPrefix + attribute);
  }
  std::ranges::sort(stored->attributes);
  stored->attributes.erase(std::ranges::unique(stored->attributes).begin(), stored->attributes.end());
  return fields;
}

bool have_same_document(std::string_view first_id, std::string_view second_id) {
  return find_document_id(first_id) == find_document_id(second_id);
}

std::vector<AttributeInterval> add_document_intervals(const AttributeInterval& fields,
                                                      std::vector<AttributeInterval> intervals,
                                                      DocumentValues values) {
  static const std::string document_field = encode_field(kDocumentField);
  const std::string first_unprefixed{kStoredDocumentPrefix + 1};
  const size_t interval_count = fields.contains(document_field) ? intervals.size() : 0;
  for (size_t index = 0; index < interval_count; ++index) {
    const auto add_interval = [&](char prefix) {
      intervals.push_back({prefix + intervals[index].begin, prefix + intervals[index].end});
    };
    if (values != DocumentValues::kStored) {
      add_interval(kDocumentIdPrefix);
    }
    if (values != DocumentValues::kId) {
      add_interval(kStoredDocumentPrefix);
    }
    intervals[index].begin = std::max(intervals[index].begin, first_unprefixed);
  }
  return intervals;
}

}  // namespace driftless
