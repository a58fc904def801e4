// The named character references that HTML5 adds to HTML 4, which libxml2 does not know.
#pragma once

#include <string>
#include <string_view>

namespace driftless {

// name has neither "&" nor ";". Returns UTF-8, which is empty for any other name.
std::string decode_html5_entity(std::string_view name);

}  // namespace driftless
