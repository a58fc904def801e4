// Reads the text of an e-mail's HTML body.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <string>
#include <string_view>

#include "common/result.h"
#include "ingest/text_builder.h"

namespace driftless {

// The labels that the reader generates for list items, such as "a. ".
using ListLabels = absl::flat_hash_set<std::string>;

// html is UTF-8, and may be malformed. Loads nothing that it refers to. Fails beyond kMaxElementDepth.
// Adds to labels, unless it is null.
[[nodiscard]] Status append_html_text(std::string_view html, TextBuilder& builder,
                                      ListLabels* labels = nullptr);

}  // namespace driftless
