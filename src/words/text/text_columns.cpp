#include "words/text/text_columns.h"

#include <absl/strings/ascii.h>
#include <utf8proc.h>

#include <algorithm>
#include <array>
#include <bit>
#include <bitset>
#include <optional>
#include <span>
#include <utility>

#include "common/text.h"
#include "index/intrinsics.h"

namespace driftless {
namespace {

constexpr std::string_view kMinGutter = "   ";
constexpr size_t kMaxLineWidth = 512;
// A column up to this width holds labels, such as "12.3" or "(a)", and is a part of the next one.
constexpr size_t kMaxLabelWidth = 8;
// In a narrower column, every line would count as full.
constexpr size_t kMinWrapWidth = 20;
// In a proportional font, full lines differ in their number of characters.
constexpr size_t kMinFullWidthPercent = 75;

// The part of a line that lies in one column. Positions and widths count code points.
struct ColumnLine {
  std::string_view text;  // Not empty, and without surrounding spaces.
  uint32_t block_line_index = 0;
  uint16_t indentation = 0;
  bool is_continued = false;  // Its paragraph continues on the column's next line.
};

// A whole line of a block, which may be blank.
struct BlockLine {
  uint16_t column_count = 0;  // Of the columns that have text on it.
  bool is_wrapped = false;    // It counts in the wrapped_line_count of a column.
};

struct TextColumn {
  size_t begin = 0;
  size_t width = 0;
  std::vector<ColumnLine> lines;
  // The continued lines that end without a sentence's punctuation, before a lowercase letter.
  size_t wrapped_line_count = 0;
};

__m128i load_text_vector(std::string_view text, size_t offset) {
  return _mm_loadu_si128(reinterpret_cast<const __m128i*>(&text[offset]));
}

size_t count_code_points(std::string_view text) {
  size_t count = 0;
  for (; text.size() >= sizeof(__m128i); text.remove_prefix(sizeof(__m128i))) {
    const __m128i is_first_byte = _mm_cmpgt_epi8(load_text_vector(text, 0), _mm_set1_epi8('\xBF'));
    count += std::popcount(static_cast<uint32_t>(_mm_movemask_epi8(is_first_byte)));
  }
  return count + std::ranges::count_if(text, [](char byte) { return (byte & 0xC0) != 0x80; });
}

// Returns the offset of the first kMinGutter that follows neither a space nor a line break, or the size of
// text.
size_t find_gutter(std::string_view text) {
  size_t offset = 1;
  for (; offset + sizeof(__m128i) + kMinGutter.size() <= text.size(); offset += sizeof(__m128i)) {
    const auto find_byte = [&](size_t begin, char byte) {
      return _mm_cmpeq_epi8(load_text_vector(text, begin), _mm_set1_epi8(byte));
    };
    const __m128i is_gutter = find_byte(offset, ' ') & find_byte(offset + 1, ' ') &
                              find_byte(offset + 2, ' ') &
                              ~(find_byte(offset - 1, ' ') | find_byte(offset - 1, '\n'));
    if (const auto bits = static_cast<uint32_t>(_mm_movemask_epi8(is_gutter)); bits != 0) {
      return offset + std::countr_zero(bits);
    }
  }
  for (; offset + kMinGutter.size() <= text.size(); ++offset) {
    if (text.substr(offset, kMinGutter.size()) == kMinGutter && text[offset - 1] != ' ' &&
        text[offset - 1] != '\n') {
      return offset;
    }
  }
  return text.size();
}

std::string_view consume_column_row(std::string_view& text) {
  const std::string_view line = text.substr(0, text.find('\n'));
  text.remove_prefix(std::min(line.size() + 1, text.size()));
  return line;
}

// Calls visit(text, begin, end) with the positions of each part of line between gutters.
template <typename Visitor>
void visit_segments(std::string_view line, Visitor visit) {
  size_t position = 0;
  for (size_t offset = 0; (offset = line.find_first_not_of(' ')) != std::string_view::npos;) {
    std::string_view segment = line.substr(offset, find_gutter(line.substr(offset)));
    segment = segment.substr(0, segment.find_last_not_of(' ') + 1);
    const size_t begin = position + offset;
    position = begin + count_code_points(segment);
    visit(segment, begin, position);
    line.remove_prefix(offset + segment.size());
  }
}

// Returns the position that most lines, and at least two, have in a gutter.
std::optional<size_t> find_gutter_position(std::string_view text) {
  std::array<uint32_t, kMaxLineWidth> line_counts{};
  size_t counted_width = 1;
  while (!text.empty()) {
    size_t previous_end = 0;
    visit_segments(consume_column_row(text), [&](std::string_view, size_t begin, size_t end) {
      for (; previous_end > kMaxLabelWidth && previous_end < std::min(begin, kMaxLineWidth); ++previous_end) {
        ++line_counts[previous_end];
        counted_width = std::max(counted_width, previous_end + 1);
      }
      previous_end = end;
    });
  }
  const auto maximum = std::max_element(line_counts.rend() - counted_width, line_counts.rend());
  return *maximum < 2 ? std::nullopt : std::optional<size_t>(line_counts.rend() - maximum - 1);
}

using Positions = std::bitset<kMaxLineWidth>;

// Adds the positions of the text of line, or all if it is too wide.
void add_used_positions(std::string_view line, Positions& used_positions) {
  visit_segments(line, [&](std::string_view, size_t begin, size_t end) {
    if (end >= kMaxLineWidth) {
      used_positions.set();
      return;
    }
    used_positions |= ~Positions() >> (kMaxLineWidth - (end - begin)) << begin;
  });
}

std::vector<TextColumn> locate_columns(const Positions& used_positions) {
  std::vector<TextColumn> columns;
  for (size_t position = 0, remaining_count = used_positions.count(); remaining_count != 0; ++position) {
    if (used_positions[position]) {
      --remaining_count;
      if (columns.empty() || (!used_positions[position - 1] && columns.back().width > kMaxLabelWidth)) {
        columns.push_back({.begin = position});
      }
      columns.back().width = position + 1 - columns.back().begin;
    }
  }
  return columns;
}

// True if the first word of the next line would not have fitted on the line at index.
bool is_full_line(const TextColumn& column, size_t index) {
  const ColumnLine& line = column.lines[index];
  const std::string_view next = column.lines[index + 1].text;
  const size_t required_width =
      line.indentation + count_code_points(line.text) + 1 + count_code_points(next.substr(0, next.find(' ')));
  return column.width >= kMinWrapWidth && required_width * 100 >= column.width * kMinFullWidthPercent;
}

// Closing brackets and quotation marks may follow the punctuation.
bool ends_sentence(std::string_view line) {
  if (absl::ascii_isalnum(line.back())) {
    return false;
  }
  bool has_punctuation = false;
  while (!line.empty()) {
    const auto code_point = static_cast<char32_t>(consume_code_point(line));
    if (std::u32string_view(U")]\"'’“”«»").find(code_point) == std::u32string_view::npos) {
      has_punctuation = std::u32string_view(U".;:!?").find(code_point) != std::u32string_view::npos;
    }
  }
  return has_punctuation;
}

bool has_lowercase_start(std::string_view line) {
  return utf8proc_category(consume_code_point(line)) == UTF8PROC_CATEGORY_LL;
}

// Marks the full lines that end within a sentence, unless the layout shows that another cell follows.
void mark_unfinished_lines(TextColumn& column, size_t column_count, std::span<BlockLine> block_lines) {
  for (size_t index = 0; index + 1 < column.lines.size(); ++index) {
    ColumnLine& line = column.lines[index];
    const size_t next_index = column.lines[index + 1].block_line_index;
    const bool starts_row =
        block_lines[next_index - 1].column_count == 0 && block_lines[next_index].column_count > 1;
    // If the baselines differ, each other column can add one line between two lines of a cell.
    const bool is_adjacent = next_index - line.block_line_index <= column_count;
    line.is_continued =
        is_adjacent && !starts_row && !ends_sentence(line.text) && is_full_line(column, index);
    if (line.is_continued && has_lowercase_start(column.lines[index + 1].text)) {
      ++column.wrapped_line_count;
      block_lines[line.block_line_index].is_wrapped = true;
    }
  }
}

// Marks the full lines beside a wrapped one, or before a lowercase letter. Their row continues, even after
// punctuation.
void mark_lines_within_rows(TextColumn& column, std::span<const BlockLine> block_lines) {
  for (size_t index = 0; index + 1 < column.lines.size(); ++index) {
    ColumnLine& line = column.lines[index];
    if ((block_lines[line.block_line_index].is_wrapped ||
         has_lowercase_start(column.lines[index + 1].text)) &&
        column.lines[index + 1].block_line_index == line.block_line_index + 1) {
      line.is_continued = is_full_line(column, index);
    }
  }
}

// False for a justified line in which all spaces are wide.
bool has_single_space(std::string_view line) {
  for (size_t offset = 1; offset + 1 < line.size(); ++offset) {
    if (line[offset - 1] != ' ' && line[offset] == ' ' && line[offset + 1] != ' ') {
      return true;
    }
  }
  return false;
}

// False for the words after wide spaces that justified lines have at the same position by chance.
bool is_left_aligned(const TextColumn& column) {
  size_t aligned_count = 0;
  for (size_t index = 1; index < column.lines.size(); ++index) {
    const ColumnLine& line = column.lines[index];
    if (line.indentation == column.lines[index - 1].indentation && has_single_space(line.text)) {
      ++aligned_count;
    }
  }
  return 3 * aligned_count >= column.lines.size();
}

// The columns of successive paragraphs whose lines all have spaces at the same positions.
using ColumnBlock = std::vector<TextColumn>;

// Adds no block if text has only one column.
void add_block(std::string_view text, const Positions& used_positions, std::vector<ColumnBlock>& blocks) {
  if (text.empty()) {
    return;
  }
  ColumnBlock block = locate_columns(used_positions);
  if (block.size() < 2) {
    return;
  }
  std::vector<BlockLine> block_lines;
  for (uint32_t line_index = 0; !text.empty(); ++line_index) {
    BlockLine& block_line = block_lines.emplace_back();
    visit_segments(consume_column_row(text), [&](std::string_view segment, size_t begin, size_t) {
      TextColumn& column = *std::prev(std::ranges::upper_bound(block, begin, {}, &TextColumn::begin));
      if (column.lines.empty() || column.lines.back().block_line_index != line_index) {
        column.lines.push_back({segment, line_index, static_cast<uint16_t>(begin - column.begin)});
        ++block_line.column_count;
      }
      column.lines.back().text = {column.lines.back().text.begin(), segment.end()};
    });
  }
  if (std::all_of(block.begin() + 1, block.end(), is_left_aligned)) {
    for (TextColumn& column : block) {
      mark_unfinished_lines(column, block.size(), block_lines);
    }
    for (TextColumn& column : block) {
      mark_lines_within_rows(column, block_lines);
    }
    blocks.push_back(std::move(block));
  }
}

// A fast test that rejects most texts: two lines must have a gutter.
bool may_have_columns(std::string_view text) {
  if (text.find('\n') == std::string_view::npos) {
    return false;
  }
  const size_t line_end = text.find('\n', find_gutter(text));
  return line_end != std::string_view::npos && find_gutter(text.substr(line_end)) != text.size() - line_end;
}

std::vector<ColumnBlock> find_column_blocks(std::string_view text) {
  std::vector<ColumnBlock> blocks;
  const std::optional<size_t> gutter_position =
      may_have_columns(text) ? find_gutter_position(text) : std::nullopt;
  if (!gutter_position) {
    return blocks;
  }
  std::string_view block_text;
  Positions block_positions;
  while (!text.empty()) {
    std::string_view paragraph = text.substr(0, 0);  // It stays empty between two blank lines.
    Positions used_positions;
    for (std::string_view line;
         (line = consume_column_row(text)).find_first_not_of(' ') != std::string_view::npos;) {
      add_used_positions(line, used_positions);
      paragraph = {paragraph.begin(), line.end()};
    }
    if (paragraph.empty() || used_positions[*gutter_position]) {
      add_block(std::exchange(block_text, {}), std::exchange(block_positions, {}), blocks);
    } else {
      block_text = {block_text.empty() ? paragraph.begin() : block_text.begin(), paragraph.end()};
      block_positions |= used_positions;
    }
  }
  add_block(block_text, block_positions, blocks);
  return blocks;
}

}  // namespace

std::vector<std::string_view> find_column_gaps(std::string_view text) {
  std::vector<std::string_view> gaps;
  for (const ColumnBlock& block : find_column_blocks(text)) {
    for (const TextColumn& column : block) {
      for (size_t index = 0; column.wrapped_line_count != 0 && index < column.lines.size(); ++index) {
        if (const ColumnLine& line = column.lines[index]; line.is_continued) {
          gaps.emplace_back(line.text.end(), column.lines[index + 1].text.begin());
        }
      }
    }
  }
  return gaps;
}

}  // namespace driftless
