// Decodes the charsets of e-mails as browsers do: a label stands for the Windows code page that extends it.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace driftless {

// Call it before any function of GMime. May be called repeatedly, and from several threads.
void initialize_gmime();

// Returns UTF-8, or nothing if bytes are not in the charset. Returns bytes if label names no charset of its
// own.
std::optional<std::string> convert_charset(std::string bytes, const char* label);

// Converts HTML that is not UTF-8, or has the escapes of ISO 2022, by its byte order mark or its <meta>
// element. Returns bytes if that fails.
std::string convert_html_charset(std::string bytes);

// Decodes the encoded words (RFC 2047) of a header field's raw value. The result may have soft hyphens
// between them.
std::string decode_header_value(std::string_view raw_value);

}  // namespace driftless
