#include "common/passages/stored_text.h"

#include <algorithm>

#include "common/limits.h"
#include "common/text.h"

namespace driftless {
namespace {

// A layout starts with kLayoutPrefix and the margins' offsets. The page and the clause follow, each after its
// prefix. Values are continuation bytes, the most significant first.
constexpr char kLayoutPrefix = '\xFF';
constexpr char kPagePrefix = '\xFE';
constexpr char kClausePrefix = '\xFD';
constexpr size_t kNumberBytes = 3;
constexpr size_t kBytesPerClauseByte = 2;
constexpr uint32_t kBitsPerByte = 6;
constexpr uint32_t kValueMask = (1 << kBitsPerByte) - 1;
static_assert(std::max<size_t>(kMaxTextBytes, kMaxPageNumber) >> (kNumberBytes * kBitsPerByte) == 0);

void append_value(std::string& output, uint32_t value, size_t byte_count) {
  for (size_t index = byte_count; index-- > 0;) {
    output += static_cast<char>(0x80 | (value >> (index * kBitsPerByte) & kValueMask));
  }
}

uint32_t consume_value(std::string_view& bytes, size_t byte_count) {
  uint32_t value = 0;
  for (const char byte : bytes.substr(0, byte_count)) {
    value = value << kBitsPerByte | (byte & kValueMask);
  }
  bytes.remove_prefix(std::min(byte_count, bytes.size()));
  return value;
}

// Returns the continuation bytes after prefix.
std::string_view find_section(std::string_view layout, char prefix) {
  const size_t offset = layout.find(prefix);
  if (offset == std::string_view::npos) {
    return {};
  }
  layout.remove_prefix(offset + 1);
  return {layout.begin(), std::ranges::find_if(layout, [](char byte) { return (byte & 0xC0) != 0x80; })};
}

}  // namespace

void append_layout(std::string& text, const PassageLayout& layout) {
  if (layout.page == 0 && layout.clause.empty() && layout.margins.empty()) {
    return;
  }
  text += kLayoutPrefix;
  for (const MarginRange& margin : layout.margins) {
    append_value(text, margin.begin, kNumberBytes);
    append_value(text, margin.end, kNumberBytes);
  }
  if (layout.page != 0) {
    text += kPagePrefix;
    append_value(text, layout.page, kNumberBytes);
  }
  if (!layout.clause.empty()) {
    text += kClausePrefix;
  }
  for (const char byte : layout.clause) {
    append_value(text, static_cast<uint8_t>(byte), kBytesPerClauseByte);
  }
}

std::string_view remove_margins(std::string_view stored_text) {
  return stored_text.substr(0, stored_text.find(kLayoutPrefix));
}

PassageLayout decode_layout(std::string_view stored_text) {
  const std::string_view suffix = stored_text.substr(remove_margins(stored_text).size());
  if (suffix.empty()) {
    return {};
  }
  std::string_view page_bytes = find_section(suffix, kPagePrefix);
  PassageLayout layout{.page = std::min(consume_value(page_bytes, kNumberBytes), kMaxPageNumber),
                       .margins = decode_margins(stored_text)};
  for (std::string_view bytes = find_section(suffix, kClausePrefix); !bytes.empty();) {
    layout.clause += static_cast<char>(consume_value(bytes, kBytesPerClauseByte));
  }
  if (layout.clause.size() > kMaxClauseBytes || !is_valid_utf8(layout.clause)) {
    layout.clause.clear();
  }
  return layout;
}

std::vector<MarginRange> decode_margins(std::string_view stored_text) {
  const auto text_bytes = static_cast<uint32_t>(remove_margins(stored_text).size());
  std::vector<MarginRange> margins;
  for (std::string_view bytes = find_section(stored_text.substr(text_bytes), kLayoutPrefix);
       bytes.size() >= 2 * kNumberBytes;) {
    const uint32_t begin =
        std::clamp(consume_value(bytes, kNumberBytes), margins.empty() ? 0 : margins.back().end, text_bytes);
    margins.push_back({begin, std::clamp(consume_value(bytes, kNumberBytes), begin, text_bytes)});
  }
  return margins;
}

}  // namespace driftless
