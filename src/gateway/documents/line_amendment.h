// The member kAmendmentField of a document line: the state for which `load` has planned the line, and the
// metadata that it amends.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/result.h"

namespace driftless {

struct LineAmendment {
  // What the stored document must have. An empty metadata_hash requires that it is absent.
  std::optional<std::string> metadata_hash;
  std::optional<std::string> text_hash;
  // The line amends this instead of the stored metadata, and may lift the walls of neither. It has the form
  // of Passage::metadata.
  std::optional<std::string> base_metadata;
  // Of the line's metadata, only the fields that `load` adds take effect.
  bool keeps_metadata = false;

  bool has_condition() const { return metadata_hash || text_hash; }
};

// text is the JSON of an object.
[[nodiscard]] Result<LineAmendment> parse_line_amendment(std::string_view text);

// Returns the members of metadata for which is_load_field() holds.
std::string select_load_fields(std::string_view metadata);

// text_hash is that of proto::DocumentState.
std::string format_text_hash(uint64_t text_hash);

}  // namespace driftless
