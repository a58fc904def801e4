// Reads the text of an e-mail's HTML body.
#pragma once

#include <string_view>

#include "common/result.h"
#include "ingest/text_builder.h"

namespace driftless {

// html is UTF-8, and may be malformed. Loads nothing that it refers to. Fails beyond kMaxElementDepth.
[[nodiscard]] Status append_html_text(std::string_view html, TextBuilder& builder);

}  // namespace driftless
