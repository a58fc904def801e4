#include "ingest/docx/metafile_text.h"

#include <algorithm>
#include <cstdlib>

#include "ingest/docx/little_endian.h"
#include "ingest/email/charsets.h"
#include "ingest/text_builder.h"

namespace driftless {
namespace {

constexpr uint32_t kTextRecordType = 84;  // EMR_EXTTEXTOUTW
constexpr uint32_t kGlyphIndexOption = 0x10;
constexpr uint32_t kNoRectangleOption = 0x100;
constexpr uint32_t kVerticalAdvanceOption = 0x2000;

struct DrawnText {
  std::string text;
  int64_t left = 0;
  int64_t right = 0;
  int64_t y = 0;
  int64_t character_width = 0;  // The mean.
};

// Returns an empty text for any other record.
DrawnText parse_text_record(std::string_view record) {
  const uint64_t character_count = read_integer_at<uint32_t>(record, 44);
  const uint64_t text_offset = read_integer_at<uint32_t>(record, 48);
  const auto options = read_integer_at<uint32_t>(record, 52);
  if (read_integer_at<uint32_t>(record, 0) != kTextRecordType || (options & kGlyphIndexOption) != 0 ||
      character_count == 0 || text_offset + 2 * character_count > record.size()) {
    return {};
  }
  DrawnText drawn{
      .text = convert_charset(std::string(record.substr(text_offset, 2 * character_count)), "utf-16le")
                  .value_or(""),
      .left = read_integer_at<int32_t>(record, 36),
      .y = read_integer_at<int32_t>(record, 40)};
  const uint64_t advance_offset =
      read_integer_at<uint32_t>(record, (options & kNoRectangleOption) != 0 ? 56 : 72);
  const uint64_t advance_bytes = (options & kVerticalAdvanceOption) != 0 ? 8 : 4;
  drawn.right = drawn.left;
  for (uint64_t index = 0; advance_offset != 0 && index < character_count; ++index) {
    drawn.right += read_integer_at<int32_t>(record, advance_offset + index * advance_bytes);
  }
  drawn.character_width = (drawn.right - drawn.left) / static_cast<int64_t>(character_count);
  return drawn;
}

}  // namespace

std::string read_metafile_text(std::string_view bytes) {
  constexpr uint32_t kMinRecordBytes = 8;
  TextBuilder builder;
  DrawnText previous;
  for (uint32_t size = 0;
       (size = read_integer_at<uint32_t>(bytes, 4)) >= kMinRecordBytes && size <= bytes.size();
       bytes.remove_prefix(size)) {
    DrawnText drawn = parse_text_record(bytes.substr(0, size));
    const int64_t width = std::max(drawn.character_width, previous.character_width);
    const bool is_shadow = drawn.text == previous.text && std::abs(drawn.left - previous.left) < width / 2 &&
                           std::abs(drawn.y - previous.y) < width / 2;
    if (drawn.text.empty() || is_shadow) {
      continue;
    }
    if (const int64_t gap = std::abs(drawn.left - previous.right); drawn.y != previous.y) {
      builder.start_line();
    } else if (gap > 2 * width) {
      builder.end_cell();
    } else if (gap > width / 5) {
      builder.end_word();
    }
    builder.append_text(drawn.text);
    previous = std::move(drawn);
  }
  return std::move(builder).flatten_text();
}

}  // namespace driftless
