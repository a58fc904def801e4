#include "common/passages/document_hash.h"

#include "common/hash.h"
#include "common/json.h"
#include "common/passages/document_id.h"
#include "common/passages/stored_text.h"

namespace driftless {

uint64_t hash_passage_value(uint64_t index, ValueDigest digest) {
  return hash_bytes(encode_value_digest(digest), index);
}

uint64_t hash_document_texts(std::span<const std::string> texts) {
  uint64_t sum = 0;
  for (size_t index = 0; index < texts.size(); ++index) {
    sum += hash_passage_value(index, compute_value_digest(remove_margins(texts[index])));
  }
  return sum;
}

// A number is accepted because a line's id may be one. Null and lists would match no filter on the field.
bool has_document_field(std::string_view document_id, std::string_view metadata) {
  if (metadata.find(kDocumentField) == std::string_view::npos) {
    return false;
  }
  const Result<boost::json::value> fields = parse_json(metadata);
  const boost::json::value* value =
      fields && fields->is_object() ? fields->get_object().if_contains(kDocumentField) : nullptr;
  if (value == nullptr || value->is_null() || value->is_array()) {
    return false;
  }
  return value->is_string() ? value->get_string() == document_id : format_json(*value) == document_id;
}

}  // namespace driftless
