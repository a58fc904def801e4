// The value of kDigestField: what a load has given a document.
#pragma once

#include <string>
#include <string_view>

namespace driftless {

// Returns the digest of the file's bytes and of declarations, which are its other inputs. Returns an empty
// string for a pipe, which can be read only once, and for what the reader will refuse.
std::string compute_content_digest(const std::string& path, std::string_view declarations);

// Follows the content digest in the stored digest of a document whose ID a manifest has declared.
inline constexpr std::string_view kDeclaredIdMark = "=";

// The number of the file's documents shows whether an earlier load has stored all attachments.
std::string format_stored_digest(std::string_view content_digest, size_t document_count);

}  // namespace driftless
