#include "ingest/email/attached_message.h"

#include <algorithm>
#include <string>

#include "ingest/splitting/punctuation.h"

namespace driftless {
namespace {

// Returns the offset of the LF before the first line from offset on that starts or ends a part (RFC 2046).
size_t find_delimiter_line(std::string_view bytes, size_t offset, std::string_view boundary) {
  const std::string delimiter = "\n--" + std::string(boundary);
  for (offset = bytes.find(delimiter, offset); offset != std::string_view::npos;
       offset = bytes.find(delimiter, offset + 1)) {
    std::string_view rest = bytes.substr(offset + delimiter.size());
    rest.remove_prefix(rest.starts_with("--") ? 2 : 0);
    rest.remove_prefix(std::min(rest.find_first_not_of(" \t\r"), rest.size()));
    if (rest.empty() || rest.front() == '\n') {
      break;
    }
  }
  return offset;
}

}  // namespace

std::optional<std::string_view> find_attached_message(std::string_view file_bytes, size_t header_offset,
                                                      std::string_view boundary,
                                                      std::string_view serialized_bytes) {
  size_t begin = std::min(header_offset, file_bytes.size());
  while (begin != 0 && !ends_with_any(file_bytes.substr(0, begin), {"\n\n", "\n\r\n"})) {
    --begin;
  }
  if (begin == 0) {
    return std::nullopt;
  }
  if (boundary.empty()) {
    return file_bytes.substr(begin);
  }
  size_t end = find_delimiter_line(file_bytes, header_offset, boundary);
  // The attached e-mail may use the same boundary for its own parts.
  for (size_t offset = find_delimiter_line(serialized_bytes, 0, boundary);
       offset != std::string_view::npos && end != std::string_view::npos;
       offset = find_delimiter_line(serialized_bytes, offset + 1, boundary)) {
    end = find_delimiter_line(file_bytes, end + 1, boundary);
  }
  if (end == std::string_view::npos) {
    return std::nullopt;
  }
  return file_bytes.substr(begin, end - begin - (file_bytes[end - 1] == '\r' ? 1 : 0));
}

std::string_view skip_message_preamble(std::string_view bytes) {
  for (std::string_view rest = bytes; !rest.empty();) {
    const std::string_view line = rest.substr(0, rest.find('\n'));
    if (line.empty() || line == "\r") {
      break;  // What follows is the body.
    }
    const size_t name_size = line.find_first_of(": \t");
    const size_t colon_offset = line.find_first_not_of(" \t", name_size);
    if (name_size != 0 && colon_offset != std::string_view::npos && line[colon_offset] == ':') {
      return rest;
    }
    rest.remove_prefix(std::min(line.size() + 1, rest.size()));
  }
  return bytes;
}

}  // namespace driftless
