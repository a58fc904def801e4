#include "schema/document_source.h"

#include "common/json.h"
#include "schema/passage.h"

namespace driftless {
namespace {

std::string find_string(std::string_view metadata, std::string_view field) {
  const boost::json::object fields = parse_metadata(metadata);
  const boost::json::value* value = fields.if_contains(field);
  return value != nullptr && value->is_string() ? std::string(value->get_string()) : "";
}

}  // namespace

std::string find_document_source(std::string_view metadata) {
  return find_string(metadata, kSourceField);
}

std::string find_document_digest(std::string_view metadata) {
  return find_string(metadata, kDigestField);
}

std::string find_document_load(std::string_view metadata) {
  boost::json::object fields = parse_metadata(metadata);
  const auto values = view_elements(fields[kLoadField]);
  return !values.empty() && values.front().is_string() ? std::string(values.front().get_string()) : "";
}

bool has_delete_mark(std::string_view metadata) {
  if (metadata.find(kDeleteMarkPrefix) == std::string_view::npos) {
    return false;
  }
  boost::json::object fields = parse_metadata(metadata);
  const auto values = view_elements(fields[kLoadField]);
  return values.size() == 2 && values[1].is_string() && values[1].get_string().starts_with(kDeleteMarkPrefix);
}

bool has_file_source(std::string_view metadata) {
  return metadata.find(kSourceField) != std::string_view::npos &&
         find_document_source(metadata).starts_with(kFileSourcePrefix);
}

std::string_view get_bytes_digest(std::string_view digest) {
  return digest.substr(0, digest.find_first_of(".~/"));
}

}  // namespace driftless
