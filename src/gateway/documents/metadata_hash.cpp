#include "gateway/documents/metadata_hash.h"

#include <set>

#include "access/wall_guard.h"
#include "common/hash.h"
#include "common/json.h"
#include "common/passages/document_id.h"
#include "gateway/write/content_digest.h"
#include "schema/document_source.h"
#include "schema/passage.h"

namespace driftless {

// A renamed file gets another source too.
bool has_wall_on_id(WallGuard& guard, std::string_view metadata) {
  static const std::string source_name = fold_field_name(kSourceField);
  if (const WallFields& fields = guard.get_wall_fields();
      fields && !fields->contains(std::string(kDocumentField)) && !fields->contains(source_name)) {
    return false;
  }
  boost::json::object other_fields = parse_metadata(metadata);
  other_fields.erase(kDocumentField);
  other_fields.erase(kSourceField);
  return !guard.check_replacement(/*passage_id=*/"", metadata, format_json(other_fields));
}

std::string compute_metadata_hash(std::span<const std::string> metadata_list, WallGuard* guard) {
  constexpr size_t kHashBytes = 7;  // Its digits fit a short string.
  std::set<std::string> canonical_texts;
  for (const std::string& metadata : metadata_list) {
    boost::json::object fields = parse_metadata(metadata);
    fields[kLoadField] = find_document_load(metadata);
    canonical_texts.insert(canonicalize_json(format_json(fields)) +
                           (guard != nullptr && has_wall_on_id(*guard, metadata) ? "wall on ID" : ""));
  }
  std::string digest;
  for (const std::string& text : canonical_texts) {
    extend_digest(digest, text);
  }
  return encode_hex(digest.substr(0, kHashBytes));
}

}  // namespace driftless
