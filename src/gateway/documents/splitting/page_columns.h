// Puts the columns of a page, which pdftotext -layout writes side by side, into their reading order.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "common/passages/stored_text.h"

namespace driftless {

// Each page of document ends with a form feed. margins are from find_page_margins. They and the tables stay
// as they are. Returns nothing if no page has columns.
std::optional<std::string> reorder_page_columns(std::string_view document,
                                                std::span<const MarginRange> margins);

}  // namespace driftless
