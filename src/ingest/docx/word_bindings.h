// Finds the value that Word shows in a content control that is bound to XML data (ECMA-376, part
// 1, 17.5.2.6).
#pragma once

#include <string_view>

#include "ingest/docx/word_package.h"

namespace driftless {

// properties is the control's sdtPr. The result is empty if the control's own content applies.
std::string_view find_bound_text(const WordParts& parts, pugi::xml_node properties);

}  // namespace driftless
