// The inputs of `model fit --documents`.
#pragma once

#include <filesystem>
#include <span>

#include "schema/line_reader.h"

namespace driftless {

// Visits the passages into which `load --documents` would split the inputs, in order. They have only texts.
// An invalid input is an error that names it. A file within a directory, or an attachment, that cannot be
// read is skipped with a warning, as a model needs only a sample.
[[nodiscard]] Status visit_document_passages(std::span<const std::filesystem::path> paths,
                                             Callback<Status(Passage)> visitor);

}  // namespace driftless
