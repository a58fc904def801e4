// Finds the bytes of an attached e-mail in its file. GMime can only write them anew, which changes their
// digest.
#pragma once

#include <optional>
#include <string_view>

namespace driftless {

// header_offset is that of a header field of the attached e-mail in file_bytes. boundary is that of the
// multipart which encloses it, or empty. serialized_bytes are what GMime writes for it. Returns nothing if no
// blank line precedes it, or the multipart does not end.
std::optional<std::string_view> find_attached_message(std::string_view file_bytes, size_t header_offset,
                                                      std::string_view boundary,
                                                      std::string_view serialized_bytes);

// Returns bytes from their first header field on, or whole if none precedes a blank line. GMime skips other
// lines in an attached e-mail, but refuses a file that starts with one.
std::string_view skip_message_preamble(std::string_view bytes);

}  // namespace driftless
