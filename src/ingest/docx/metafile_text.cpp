#include "ingest/docx/metafile_text.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <optional>
#include <utility>

#include "ingest/docx/little_endian.h"
#include "ingest/email/charsets.h"
#include "ingest/text_builder.h"

namespace driftless {
namespace {

// The types of records, with their names in the specifications.
constexpr uint32_t kEmrEof = 14;
constexpr uint32_t kEmrSelectObject = 37;
constexpr uint32_t kEmrDeleteObject = 40;
constexpr uint32_t kEmrComment = 70;
constexpr uint32_t kEmrExtCreateFontIndirectW = 82;
constexpr uint32_t kEmrExtTextOutA = 83;
constexpr uint32_t kEmrExtTextOutW = 84;
constexpr uint32_t kEmrPolyTextOutA = 96;
constexpr uint32_t kEmrPolyTextOutW = 97;
constexpr uint32_t kEmrSmallTextOut = 108;
constexpr uint16_t kEmfPlusHeader = 0x4001;
constexpr uint16_t kEmfPlusDrawString = 0x401C;
constexpr uint16_t kEmfPlusDrawDriverString = 0x4036;

constexpr uint32_t kGlyphIndexOption = 0x10;
constexpr uint32_t kNoRectangleOption = 0x100;
constexpr uint32_t kSmallCharactersOption = 0x200;
constexpr uint32_t kVerticalAdvanceOption = 0x2000;

struct TextEncoding {
  const char* charset;  // Null if it is unknown.
  uint64_t unit_bytes = 1;
};
constexpr TextEncoding kUtf16Encoding{"utf-16le", 2};
constexpr TextEncoding kAnsiEncoding{"windows-1252"};

// character_set is the field of a font. The result has no charset for a font of symbols.
TextEncoding find_font_encoding(uint8_t character_set) {
  static constexpr auto kCharsets = std::to_array<std::pair<uint8_t, const char*>>({{0, "windows-1252"},
                                                                                    {1, "windows-1252"},
                                                                                    {128, "cp932"},
                                                                                    {129, "cp949"},
                                                                                    {134, "gbk"},
                                                                                    {136, "big5"},
                                                                                    {161, "windows-1253"},
                                                                                    {162, "windows-1254"},
                                                                                    {163, "windows-1258"},
                                                                                    {177, "windows-1255"},
                                                                                    {178, "windows-1256"},
                                                                                    {186, "windows-1257"},
                                                                                    {204, "windows-1251"},
                                                                                    {222, "cp874"},
                                                                                    {238, "windows-1250"}});
  const auto* const entry =
      std::ranges::find_if(kCharsets, [&](const auto& pair) { return pair.first == character_set; });
  return {entry == kCharsets.end() ? nullptr : entry->second};
}

struct DrawnText {
  std::string text;
  int64_t left = 0;
  int64_t right = 0;
  int64_t y = 0;
  int64_t character_width = 0;  // The mean, or 0 if it is unknown.
};

class MetafileReader {
 public:
  MetafileText read_text(std::string_view bytes) && {
    while (!bytes.empty() && read_integer_at<uint32_t>(bytes, 0) != kEmrEof) {
      read_record(consume_record(bytes));
    }
    return {std::move(builder_).flatten_text(), has_unreadable_text_};
  }

 private:
  // The records of both formats have their size at offset 4. If that is invalid, consumes all bytes and
  // returns none.
  std::string_view consume_record(std::string_view& bytes) {
    constexpr uint32_t kMinRecordBytes = 8;
    const auto size = read_integer_at<uint32_t>(bytes, 4);
    const bool is_valid = size >= kMinRecordBytes && size <= bytes.size();
    has_unreadable_text_ |= !is_valid;
    const std::string_view record = bytes.substr(0, is_valid ? size : 0);
    bytes.remove_prefix(is_valid ? size : bytes.size());
    return record;
  }

  void read_record(std::string_view record) {
    const auto type = read_integer_at<uint32_t>(record, 0);
    const auto object_index = read_integer_at<uint32_t>(record, 8);
    if (type == kEmrExtTextOutA || type == kEmrExtTextOutW) {
      read_text_objects(record, 36, 1, type == kEmrExtTextOutW ? kUtf16Encoding : font_encoding_);
    } else if (type == kEmrPolyTextOutA || type == kEmrPolyTextOutW) {
      read_text_objects(record, 40, read_integer_at<uint32_t>(record, 36),
                        type == kEmrPolyTextOutW ? kUtf16Encoding : font_encoding_);
    } else if (type == kEmrSmallTextOut) {
      read_small_text(record);
    } else if (type == kEmrExtCreateFontIndirectW) {
      font_encodings_[object_index] = find_font_encoding(read_integer_at<uint8_t>(record, 35));
    } else if (type == kEmrDeleteObject) {
      font_encodings_.erase(object_index);
    } else if (type == kEmrSelectObject && font_encodings_.contains(object_index)) {
      font_encoding_ = font_encodings_[object_index];
    } else if (type == kEmrComment && record.size() >= 16 && record.substr(12, 4) == "EMF+") {
      for (std::string_view rest = record.substr(16); !rest.empty() && !is_dual_;) {
        read_emf_plus_record(consume_record(rest));
      }
    }
  }

  // Returns "" for an unreadable text.
  std::string decode_text(std::string_view record, uint64_t offset, uint64_t unit_count,
                          TextEncoding encoding, bool has_glyph_indexes) {
    const uint64_t size = unit_count * encoding.unit_bytes;
    std::optional<std::string> text;
    if (!has_glyph_indexes && encoding.charset != nullptr && offset + size <= record.size()) {
      text = convert_charset(std::string(record.substr(offset, size)), encoding.charset);
    }
    has_unreadable_text_ |= !text && unit_count != 0;
    return std::move(text).value_or("");
  }

  // Reads object_count successive EmrText objects from offset on.
  void read_text_objects(std::string_view record, uint64_t offset, uint32_t object_count,
                         TextEncoding encoding) {
    uint64_t total_unit_count = 0;
    for (; object_count != 0; --object_count) {
      const uint64_t unit_count = read_integer_at<uint32_t>(record, offset + 8);
      // Objects that share their characters could otherwise take quadratic time.
      total_unit_count += unit_count;
      if (offset >= record.size() || total_unit_count > record.size()) {
        has_unreadable_text_ = true;
        return;
      }
      const auto options = read_integer_at<uint32_t>(record, offset + 16);
      DrawnText drawn{.text = decode_text(record, read_integer_at<uint32_t>(record, offset + 12), unit_count,
                                          encoding, (options & kGlyphIndexOption) != 0),
                      .left = read_integer_at<int32_t>(record, offset),
                      .y = read_integer_at<int32_t>(record, offset + 4)};
      offset += (options & kNoRectangleOption) != 0 ? 24 : 40;
      const uint64_t advance_offset = read_integer_at<uint32_t>(record, offset - 4);
      const uint64_t advance_bytes = (options & kVerticalAdvanceOption) != 0 ? 8 : 4;
      drawn.right = drawn.left;
      for (uint64_t index = 0; advance_offset != 0 && index < unit_count; ++index) {
        drawn.right += read_integer_at<int32_t>(record, advance_offset + index * advance_bytes);
      }
      drawn.character_width = (drawn.right - drawn.left) / std::max<int64_t>(unit_count, 1);
      append_drawn_text(std::move(drawn));
    }
  }

  void read_small_text(std::string_view record) {
    const auto options = read_integer_at<uint32_t>(record, 20);
    append_unmeasured_text(decode_text(
        record, (options & kNoRectangleOption) != 0 ? 36 : 52, read_integer_at<uint32_t>(record, 16),
        (options & kSmallCharactersOption) != 0 ? kAnsiEncoding : kUtf16Encoding,
        (options & kGlyphIndexOption) != 0));
  }

  void read_emf_plus_record(std::string_view record) {
    const auto type = read_integer_at<uint16_t>(record, 0);
    if (type == kEmfPlusHeader) {
      is_dual_ = (read_integer_at<uint16_t>(record, 2) & 1) != 0;
    } else if (type == kEmfPlusDrawString) {
      append_unmeasured_text(decode_text(record, 40, read_integer_at<uint32_t>(record, 20), kUtf16Encoding,
                                         /*has_glyph_indexes=*/false));
    } else if (type == kEmfPlusDrawDriverString) {
      append_unmeasured_text(
          decode_text(record, 28, read_integer_at<uint32_t>(record, 24), kUtf16Encoding,
                      /*has_glyph_indexes=*/(read_integer_at<uint32_t>(record, 16) & 1) == 0));
    }
  }

  // Without its width, the distance to the neighbors of text is unknown, so it gets a line of its own.
  void append_unmeasured_text(std::string_view text) {
    if (!text.empty()) {
      builder_.start_line();
      builder_.append_text(text);
      previous_ = {.y = INT32_MIN};
    }
  }

  void append_drawn_text(DrawnText drawn) {
    const int64_t width = std::max(drawn.character_width, previous_.character_width);
    const bool is_shadow = drawn.text == previous_.text &&
                           std::abs(drawn.left - previous_.left) < width / 2 &&
                           std::abs(drawn.y - previous_.y) < width / 2;
    if (drawn.text.empty() || is_shadow) {
      return;
    }
    if (const int64_t gap = std::abs(drawn.left - previous_.right); drawn.y != previous_.y) {
      builder_.start_line();
    } else if (gap > 2 * width) {
      builder_.end_cell();
    } else if (gap > width / 5) {
      builder_.end_word();
    }
    builder_.append_text(drawn.text);
    previous_ = std::move(drawn);
  }

  TextBuilder builder_;
  DrawnText previous_;
  absl::flat_hash_map<uint32_t, TextEncoding> font_encodings_;  // By the index of the font object.
  TextEncoding font_encoding_ = kAnsiEncoding;                  // Of the selected font.
  bool is_dual_ = false;                                        // EMF records repeat those of EMF+.
  bool has_unreadable_text_ = false;
};

}  // namespace

MetafileText read_metafile_text(std::string_view bytes) {
  return MetafileReader().read_text(bytes);
}

}  // namespace driftless
