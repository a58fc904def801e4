#include "ingest/pdf/reading_order.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "ingest/pdf/page_blocks.h"
#include "ingest/pdf/page_margins.h"
#include "ingest/pdf/paragraph_writer.h"
#include "ingest/splitting/punctuation.h"

namespace driftless {
namespace {

using Lines = std::span<const PdfLine* const>;

constexpr size_t kMinColumnLineCount = 3;
// A shorter line may fill its cell as a name or an amount.
constexpr size_t kMinWrappedLineBytes = 25;
constexpr size_t kMinPageLineCount = 25;
constexpr float kMaxColumnWidthRatio = 1.25F;
// A table in a cell of a table in a column.
constexpr size_t kMaxNestingDepth = 3;
// The lines before and after a line that show its right edge.
constexpr size_t kEdgeLineCount = 3;

uint32_t get_first_page(const PageBlock& block) {
  return std::ranges::min(block.cells, {}, [](const BlockCell& cell) { return cell.lines.front()->page; })
      .lines.front()
      ->page;
}

bool is_wrapped(const PdfLine& line, const PdfLine& next) {
  return is_unfinished(line) && continues_sentence(next) && line.text.size() >= kMinWrappedLineBytes;
}

bool is_interrupted(const BlockCell& cell, const PdfLine& next) {
  return is_unfinished(*cell.lines.back()) && is_full(*cell.lines.back(), next, cell.box.right);
}

// How much the text speaks against next following cell directly: 0, 1 or 2.
int rate_mismatch(const BlockCell& cell, const BlockCell& next) {
  const PdfLine& line = *next.lines.front();
  if (continues_sentence(line)) {
    return is_interrupted(cell, line) ? 0 : is_unfinished(*cell.lines.back()) ? 1 : 2;
  }
  return is_interrupted(cell, line) ? 1 : 0;
}

bool has_column_shape(const PageBlock& block) {
  const float width = block.cells.front().box.get_width();
  return std::ranges::all_of(block.cells, [&](const BlockCell& cell) {
    const bool is_short = cell.lines.size() < kMinColumnLineCount;
    return cell.box.get_width() < width * kMaxColumnWidthRatio &&
           (is_short ? &cell == &block.cells.back() : cell.box.get_width() * kMaxColumnWidthRatio > width);
  });
}

bool is_stacked(const PageBlock& upper, const PageBlock& lower) {
  return upper.has_several_cells() && lower.has_several_cells() &&
         (is_aligned(upper, lower) || is_aligned(lower, upper));
}

// chain has the blocks that end one page and start the next, each aligned with the one before it. The
// same holds for next_line, which has one cell, unless it is null.
bool is_read_as_columns(std::span<const PageBlock> chain, const PageBlock* next_line, bool is_in_stack) {
  int column_mismatch = 0;
  int table_mismatch = 0;
  for (const PageBlock& block : chain) {
    const PageBlock* next = &block == &chain.back() ? next_line : &block + 1;
    // Few rows fill a page.
    table_mismatch += !is_in_stack && block.cells.front().lines.size() >= kMinPageLineCount ? 1 : 0;
    for (const BlockCell& cell : block.cells) {
      const bool is_last = &cell == &block.cells.back();
      if (!is_last || next != nullptr) {
        column_mismatch += rate_mismatch(cell, is_last ? next->cells.front() : *(&cell + 1));
      }
      table_mismatch +=
          &block == chain.data() && &cell != block.cells.data() && continues_sentence(*cell.lines.front())
              ? 2
              : 0;
      table_mismatch +=
          next == nullptr && !is_last && is_interrupted(cell, *(&cell + 1)->lines.front()) ? 1 : 0;
    }
    for (const BlockCell& cell : next == nullptr ? std::span<const BlockCell>() : next->cells) {
      table_mismatch += rate_mismatch(block.cells[find_cell_index(block, cell.box)], cell);
    }
  }
  const bool has_shape = std::ranges::count_if(chain, has_column_shape) * 2 >= std::ssize(chain);
  // A row may end without punctuation, and the next cell may start with "means".
  constexpr int kMinContraryEvidence = 4;
  return has_shape && !is_in_stack
             ? column_mismatch <= table_mismatch
             : column_mismatch + (has_shape ? kMinContraryEvidence - 1 : kMinContraryEvidence + 1) <=
                   table_mismatch;
}

// Whether next, which starts a page, is the rest of row.
bool continues_row(const PageBlock& row, const PageBlock& next) {
  if (!is_aligned(row, next)) {
    return false;
  }
  return find_cell_index(row, next.cells.front().box) != 0 ||
         std::ranges::any_of(next.cells, [&](const BlockCell& cell) {
           const BlockCell& upper = row.cells[find_cell_index(row, cell.box)];
           const PdfLine& line = *cell.lines.front();
           return is_interrupted(upper, line) &&
                  (continues_sentence(line) || upper.lines.size() >= kMinColumnLineCount ||
                   (upper.lines.size() > 1 && upper.lines.back()->text.size() >= kMinWrappedLineBytes));
         });
}

std::string join_texts(const PageBlock& row, std::string (*format_line)(const PdfLine&)) {
  std::string text;
  for (const BlockCell& cell : row.cells) {
    for (const PdfLine* line : cell.lines) {
      text += format_line(*line) + " ";
    }
  }
  return text;
}

// Whether blocks end with a table row, apart from lines within the columns of header.
bool ends_within_table(std::span<const PageBlock> blocks, const PageBlock& header) {
  const auto last = std::find_if(blocks.rbegin(), blocks.rend(), [&](const PageBlock& block) {
    return block.has_several_cells() || !is_aligned(header, block);
  });
  return last != blocks.rend() && last->has_several_cells();
}

class OrderWriter {
 public:
  OrderWriter(TextBuilder& builder, float line_pitch)
      : builder_(builder), line_pitch_(line_pitch), writer_(builder, line_pitch) {}

  // The lines are in drawing order, and may be of several pages.
  void write_lines(Lines lines, size_t depth) {
    std::vector<PageBlock> blocks;
    for (auto begin = lines.begin(); begin != lines.end();) {
      const auto end =
          std::find_if(begin, lines.end(), [&](const PdfLine* line) { return line->page != (*begin)->page; });
      append_page_blocks({begin, end}, depth, blocks);
      begin = end;
    }
    for (size_t index = 0; index < blocks.size() && !builder_.is_too_large();) {
      index = blocks[index].has_several_cells() ? write_chain(blocks, index, depth)
                                                : write_single_line(blocks, index);
    }
  }

 private:
  void append_page_blocks(Lines lines, size_t depth, std::vector<PageBlock>& blocks) {
    if (depth == kMaxNestingDepth) {
      for (const PdfLine* line : lines) {
        blocks.push_back({{{{line}, line->box}}, line->box});
      }
      return;
    }
    std::vector<PageBlock> page_blocks = find_blocks(lines, line_pitch_);
    bool follows_row = !blocks.empty() && blocks.back().has_several_cells();
    const absl::flat_hash_set<std::string> previous_header_texts =
        depth == 0 ? std::exchange(header_texts_, {}) : absl::flat_hash_set<std::string>();
    for (PageBlock& block : page_blocks) {
      // Each page may repeat the first row of a table.
      if (depth == 0 && block.has_several_cells() && (!follows_row || &block == page_blocks.data())) {
        const bool has_notes = std::ranges::any_of(block.cells, [](const BlockCell& cell) {
          return std::ranges::any_of(cell.lines, [](const PdfLine* line) { return !line->notes.empty(); });
        });
        const std::string& text = *header_texts_.insert(join_texts(block, format_whole_line)).first;
        const bool may_repeat = &block == page_blocks.data() && !has_notes && page_blocks.size() > 1;
        if (may_repeat && previous_header_texts.contains(text) && ends_within_table(blocks, block)) {
          continue;
        }
        // Release 0.3.0 dropped the repeat of any earlier first row, and ignored superscripts.
        const std::string earlier_text = join_texts(block, [](const PdfLine& line) { return line.text; });
        if (!all_header_texts_.insert(earlier_text).second && may_repeat) {
          builder_.record_added_text(earlier_text);
        }
      }
      follows_row = block.has_several_cells();
      blocks.push_back(std::move(block));
    }
  }

  // Each of these returns the index of the next block to write.
  size_t write_single_line(std::span<const PageBlock> blocks, size_t index) {
    const PdfLine& line = *blocks[index].cells.front().lines.front();
    float right_edge = line.box.right;
    for (size_t other = index - std::min(index, kEdgeLineCount);
         other < std::min(index + kEdgeLineCount + 1, blocks.size()); ++other) {
      right_edge = std::max(right_edge, blocks[other].box.right);
    }
    writer_.write_line(line, right_edge);
    return index + 1;
  }

  size_t write_chain(std::span<PageBlock> blocks, size_t begin, size_t depth) {
    const auto starts_page = [&](size_t index) {
      return get_first_page(blocks[index]) != get_first_page(blocks[index - 1]);
    };
    size_t end = begin + 1;
    while (end < blocks.size() && starts_page(end) && blocks[end].has_several_cells() &&
           is_aligned(blocks[end - 1], blocks[end])) {
      ++end;
    }
    // Columns may end above a table, whereas the first row of a table rarely fills a page.
    const bool is_in_stack =
        (begin != 0 && is_stacked(blocks[begin - 1], blocks[begin])) ||
        (end < blocks.size() && is_stacked(blocks[end - 1], blocks[end]) &&
         (end == begin + 1 || blocks[begin].cells.front().lines.size() < kMinPageLineCount));
    const bool has_next_line =
        end < blocks.size() && starts_page(end) && is_aligned(blocks[end - 1], blocks[end]);
    if (is_read_as_columns(blocks.subspan(begin, end - begin), has_next_line ? &blocks[end] : nullptr,
                           is_in_stack)) {
      for (const PageBlock& block : blocks.subspan(begin, end - begin)) {
        std::ranges::for_each(block.cells,
                              [&](const BlockCell& cell) { write_lines(cell.lines, depth + 1); });
      }
      return end;
    }
    size_t index = begin;
    while (index < end) {
      index = write_row(blocks, index, depth);
    }
    return index;
  }

  size_t write_row(std::span<const PageBlock> blocks, size_t index, size_t depth) {
    PageBlock row = blocks[index];
    size_t end = index + 1;
    // The rest of a single cell consists of several blocks.
    for (bool is_continued = false; end < blocks.size(); ++end) {
      const PageBlock& next = blocks[end];
      const bool starts_page = get_first_page(next) != get_first_page(blocks[end - 1]);
      const bool is_in_same_cell =
          is_continued && !next.has_several_cells() && !blocks[end - 1].has_several_cells() &&
          find_cell_index(row, next.box) == find_cell_index(row, blocks[end - 1].box) &&
          is_aligned(row, next);
      if (starts_page ? continues_row(row, next) : is_in_same_cell) {
        append_cells(row, next);
        is_continued = true;
      } else if (const PdfLine* line = next.cells.front().lines.front();
                 !next.has_several_cells() && is_wrapped(*row.cells.back().lines.back(), *line)) {
        row.cells.back().lines.push_back(line);
      } else {
        break;
      }
    }
    // The end of the sentence above may be as narrow as the first cell.
    std::vector<const PdfLine*>& first_lines = row.cells.front().lines;
    auto rest = first_lines.begin();
    for (; rest + 1 != first_lines.end() && writer_.get_previous_line() != nullptr &&
           is_wrapped(*writer_.get_previous_line(), **rest);
         ++rest) {
      writer_.write_line(**rest, row.box.right);
    }
    first_lines.erase(first_lines.begin(), rest);
    builder_.start_row();
    for (const BlockCell& cell : row.cells) {
      writer_.end_paragraph();
      write_lines(cell.lines, depth + 1);
      // A term and its definition, as in: "Affiliate"   means any entity
      const bool starts_sentence =
          &cell == row.cells.data() && row.cells.size() == 2 && is_unfinished(*cell.lines.back()) &&
          cell.lines.size() < kMinColumnLineCount && continues_sentence(*row.cells.back().lines.front());
      if (!starts_sentence) {
        builder_.end_cell();
      }
    }
    builder_.end_row();
    writer_.end_paragraph();
    return end;
  }

  TextBuilder& builder_;
  const float line_pitch_;
  ParagraphWriter writer_;
  absl::flat_hash_set<std::string> header_texts_;      // The first rows of the tables of the last page.
  absl::flat_hash_set<std::string> all_header_texts_;  // Those of all pages, without superscripts.
};

}  // namespace

void write_in_reading_order(std::span<const PdfPage> pages, TextBuilder& builder) {
  std::vector<const PdfLine*> lines;
  for (const PdfPage& page : pages) {
    for (const PdfLine& line : page.lines) {
      lines.push_back(&line);
    }
  }
  OrderWriter(builder, measure_line_pitch(pages)).write_lines(lines, 0);
}

}  // namespace driftless
