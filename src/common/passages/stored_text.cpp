#include "common/passages/stored_text.h"

#include <algorithm>

#include "common/limits.h"

namespace driftless {
namespace {

// This byte starts the margins. Each offset follows as continuation bytes, the most significant first.
constexpr char kMarginsPrefix = '\xFF';
constexpr size_t kOffsetBytes = 3;
constexpr uint32_t kBitsPerByte = 6;
constexpr uint32_t kValueMask = (1 << kBitsPerByte) - 1;
static_assert(kMaxTextBytes >> (kOffsetBytes * kBitsPerByte) == 0);

void append_offset(std::string& output, uint32_t offset) {
  for (size_t index = kOffsetBytes; index-- > 0;) {
    output += static_cast<char>(0x80 | (offset >> (index * kBitsPerByte) & kValueMask));
  }
}

uint32_t decode_offset(std::string_view bytes) {
  uint32_t offset = 0;
  for (const char byte : bytes.substr(0, kOffsetBytes)) {
    offset = offset << kBitsPerByte | (byte & kValueMask);
  }
  return offset;
}

}  // namespace

void append_margins(std::string& text, std::span<const MarginRange> margins) {
  if (!margins.empty()) {
    text += kMarginsPrefix;
  }
  for (const MarginRange& margin : margins) {
    append_offset(text, margin.begin);
    append_offset(text, margin.end);
  }
}

std::string_view remove_margins(std::string_view stored_text) {
  return stored_text.substr(0, stored_text.find(kMarginsPrefix));
}

std::vector<MarginRange> decode_margins(std::string_view stored_text) {
  const auto text_bytes = static_cast<uint32_t>(remove_margins(stored_text).size());
  std::vector<MarginRange> margins;
  for (size_t offset = text_bytes + 1; offset + 2 * kOffsetBytes <= stored_text.size();
       offset += 2 * kOffsetBytes) {
    // The offsets stay in order and within the text even if the bytes were damaged in memory.
    const uint32_t begin = std::clamp(decode_offset(stored_text.substr(offset)),
                                      margins.empty() ? 0 : margins.back().end, text_bytes);
    margins.push_back(
        {begin, std::clamp(decode_offset(stored_text.substr(offset + kOffsetBytes)), begin, text_bytes)});
  }
  return margins;
}

}  // namespace driftless
