// Unicode normalization for the comparison of metadata. The input is valid UTF-8.
#pragma once

#include <string>
#include <string_view>

namespace driftless {

// Returns the NFC form.
std::string normalize_text(std::string_view text);

// Returns the NFKC form, case-folded, without invisible characters and surrounding white space. The Turkish
// dotted and dotless i both become i.
std::string fold_text(std::string_view text);

}  // namespace driftless
