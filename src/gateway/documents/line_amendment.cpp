#include "gateway/documents/line_amendment.h"

#include "common/json.h"
#include "schema/document_source.h"
#include "schema/passage.h"

namespace driftless {

Result<LineAmendment> parse_line_amendment(std::string_view text) {
  const Result<boost::json::value> object = parse_json(text);
  DRIFTLESS_RETURN_IF_ERROR(object);
  LineAmendment amendment;
  for (const auto& [name, value] : object->as_object()) {
    if (name == kMetadataHashField && value.is_string()) {
      amendment.metadata_hash = std::string(value.get_string());
    } else if (name == "text_hash" && value.is_string()) {
      amendment.text_hash = std::string(value.get_string());
    } else if (name == "keeps_metadata" && value.is_bool()) {
      amendment.keeps_metadata = value.get_bool();
    } else if (name == "base" && is_json_object(value)) {
      Result<std::string> metadata = serialize_metadata(value, parse_date_order("keep").value());
      DRIFTLESS_RETURN_IF_ERROR(metadata);
      amendment.base_metadata = std::move(*metadata);
    } else {
      return make_error(ErrorCode::kInvalidArgument,
                        "{}.{} is {}: expected the strings metadata_hash and text_hash, the object base or "
                        "the boolean keeps_metadata",
                        kAmendmentField, abbreviate_text(name, 80), abbreviate_json(value));
    }
  }
  return amendment;
}

std::string select_load_fields(std::string_view metadata) {
  boost::json::object fields;
  for (const auto& [name, value] : parse_metadata(metadata)) {
    if (is_load_field(name)) {
      fields[name] = value;
    }
  }
  return format_json(fields);
}

std::string format_text_hash(uint64_t text_hash) {
  return fmt::format("{:016x}", text_hash);
}

}  // namespace driftless
