// Decides whether a style sheet applies to the screen of a desktop.
#pragma once

#include <string_view>

namespace driftless {

// query_list is that of a @media rule or a media attribute. The screen is 1,280 pixels wide. A query with any
// feature other than a minimum or maximum width does not match.
bool matches_desktop_screen(std::string_view query_list);

}  // namespace driftless
