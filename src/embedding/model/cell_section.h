// The part of a format 3 bundle that follows the fields of format 2: cells, terms and anchor digests.
#pragma once

#include <string>
#include <string_view>

#include "embedding/model/model_contents.h"

namespace driftless {

std::string serialize_cell_section(const ModelContents& contents);

// Sets the cells, the terms and the anchor digests of contents, whose other fields must be set.
[[nodiscard]] Status parse_cell_section(std::string_view bytes, ModelContents& contents);

}  // namespace driftless
