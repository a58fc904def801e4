#include "schema/document_source.h"

#include "common/json.h"
#include "schema/passage.h"

namespace driftless {

std::string find_document_source(std::string_view metadata) {
  const boost::json::object fields = parse_metadata(metadata);
  const boost::json::value* source = fields.if_contains(kSourceField);
  return source != nullptr && source->is_string() ? std::string(source->get_string()) : "";
}

}  // namespace driftless
