#include "ingest/pdf/page_blocks.h"

#include <algorithm>
#include <cmath>

namespace driftless {
namespace {

using Lines = std::span<const PdfLine* const>;

// In points. Fonts and rounding move an edge by this much.
constexpr float kEdgeTolerance = 1.5F;
constexpr size_t kMinWrappedWordCount = 4;
constexpr size_t kMinInterleavedColumnLineCount = 20;
constexpr size_t kMaxCellCount = 64;
constexpr size_t kMaxCenteredLineCount = 64;

// Whether the drawing moves to the right, and does not move down.
bool starts_next_cell(const PdfLine& previous, const PdfLine& line) {
  return line.box.left > previous.box.right - kEdgeTolerance &&
         line.box.top < previous.box.bottom - previous.box.get_height() / 4;
}

bool is_directly_below(const PageBox& upper, const PageBox& lower, float height, float line_pitch) {
  const float gap = lower.top - upper.bottom;
  return gap > -height / 2 && gap < (line_pitch - 1 + kMinParagraphGap) * height;
}

class BlockFinder {
 public:
  BlockFinder(Lines lines, float line_pitch) : lines_(lines), line_pitch_(line_pitch) {}

  std::vector<PageBlock> find_all_blocks() && {
    for (size_t index = 0; index < lines_.size();) {
      if (index != 0 && starts_next_cell(*lines_[index - 1], *lines_[index])) {
        index = add_row(index);
      } else {
        spans_.push_back({{index, index + 1}, lines_[index]->box});
        ++index;
      }
    }
    std::vector<PageBlock> blocks;
    for (const BlockSpan& span : spans_) {
      PageBlock& block = blocks.emplace_back(PageBlock{.box = span.box});
      for (size_t index = 1; index < span.edges.size(); ++index) {
        const Lines lines = lines_.subspan(span.edges[index - 1], span.edges[index] - span.edges[index - 1]);
        BlockCell& cell =
            block.cells.emplace_back(BlockCell{{lines.begin(), lines.end()}, lines.front()->box});
        std::ranges::for_each(lines,
                              [&](const PdfLine* line) { cell.box = unite_boxes(cell.box, line->box); });
      }
    }
    return blocks;
  }

 private:
  struct BlockSpan {
    std::vector<size_t> edges;  // The index of each cell's first line, and the end of the last cell.
    PageBox box;
  };

  // Removes the blocks that stand to the left of line, and returns them as one cell.
  BlockSpan take_first_cell(const PdfLine& line) {
    BlockSpan cell = std::move(spans_.back());
    cell.edges = {cell.edges.front(), cell.edges.back()};
    for (spans_.pop_back(); !spans_.empty(); spans_.pop_back()) {
      const PageBox& box = spans_.back().box;
      const bool is_beside = box.bottom > line.box.top + line.box.get_height() / 4;
      if (box.right > line.box.left + kEdgeTolerance ||
          !(is_beside || is_directly_below(box, cell.box, line.box.get_height(), line_pitch_))) {
        break;
      }
      cell.edges.front() = spans_.back().edges.front();
      cell.box = unite_boxes(cell.box, box);
    }
    return cell;
  }

  // Whether the cell that lines_[begin] starts is vertically centered beside the taller cell with that box.
  bool is_centered_beside(size_t begin, const PageBox& box) const {
    PageBox cell = lines_[begin]->box;
    for (size_t index = begin + 1; index < std::min(lines_.size(), begin + kMaxCenteredLineCount) &&
                                   lines_[index]->box.left > box.right - kEdgeTolerance &&
                                   !starts_next_cell(*lines_[index - 1], *lines_[index]);
         ++index) {
      cell = unite_boxes(cell, lines_[index]->box);
    }
    return std::abs(cell.get_middle() - box.get_middle()) < lines_[begin]->box.get_height() / 4;
  }

  // lines_[begin] starts the second cell. Returns the end of the row.
  size_t add_row(size_t begin) {
    BlockSpan row = take_first_cell(*lines_[begin]);
    size_t end = begin;
    for (bool has_next_cell = true; has_next_cell;) {
      const PageBox& first = lines_[end]->box;
      const float left_edge = std::min(row.box.right, first.left) - kEdgeTolerance;
      PageBox box = first;
      has_next_cell = false;
      for (++end; end < lines_.size() && lines_[end]->box.left > left_edge; ++end) {
        const PageBox& next = lines_[end]->box;
        // A cell that starts further down belongs to a table within this one, unless it is centered.
        if (next.left > box.right - kEdgeTolerance && starts_next_cell(*lines_[end - 1], *lines_[end]) &&
            (next.top < first.bottom || is_centered_beside(end, box))) {
          has_next_cell = row.edges.size() < kMaxCellCount;
          break;
        }
        if (next.bottom < first.top) {
          break;
        }
        box = unite_boxes(box, next);
      }
      row.edges.push_back(end);
      row.box = unite_boxes(row.box, box);
    }
    spans_.push_back(std::move(row));
    return end;
  }

  const Lines lines_;
  const float line_pitch_;
  std::vector<BlockSpan> spans_;
};

// Headings and frames may be drawn before or after the text around them. If no two blocks stand side by side,
// their order is that from top to bottom.
std::vector<PageBlock> sort_stacked_blocks(std::vector<PageBlock> blocks) {
  std::vector<PageBox> boxes;
  std::ranges::transform(blocks, std::back_inserter(boxes), &PageBlock::box);
  std::ranges::sort(boxes, {}, &PageBox::top);
  if (std::ranges::adjacent_find(boxes, is_on_same_row) == boxes.end()) {
    std::ranges::stable_sort(blocks, {}, [](const PageBlock& block) { return block.box.top; });
  }
  return blocks;
}

bool has_wrapped_sentence(const PageBlock& row, const PageBlock& next) {
  return std::ranges::any_of(next.cells, [&](const BlockCell& cell) {
    const PdfLine& last = *row.cells[find_cell_index(row, cell.box)].lines.back();
    return is_unfinished(last) && continues_sentence(*cell.lines.front()) &&
           std::cmp_greater_equal(std::ranges::count(last.text, ' ') + 1, kMinWrappedWordCount);
  });
}

// Whether run is a row and single lines below one of its cells, which is too short to continue in them.
bool starts_with_header_row(std::span<const PageBlock> run) {
  if (std::ranges::any_of(run.subspan(1), &PageBlock::has_several_cells)) {
    return false;
  }
  const size_t index = find_cell_index(run.front(), run[1].box);
  return index < run.front().cells.size() &&
         std::cmp_less(std::ranges::count(run.front().cells[index].lines.back()->text, ' ') + 1,
                       kMinWrappedWordCount) &&
         run.front().cells[index].box.get_width() * 2 < run[1].box.get_width();
}

bool has_single_lines(const PageBlock& block) {
  return block.has_several_cells() &&
         std::ranges::all_of(block.cells, [](const BlockCell& cell) { return cell.lines.size() == 1; });
}

// Merges each run of rows without a gap, if most have single lines, and sentences wrap through a third of
// them.
std::vector<PageBlock> merge_interleaved_rows(std::vector<PageBlock> blocks, float line_pitch) {
  std::vector<PageBlock> merged;
  bool follows_merged_run = false;
  for (size_t begin = 0; begin < blocks.size();) {
    size_t end = begin + 1;
    size_t wrapped_count = 0;
    PageBlock row = blocks[begin].has_several_cells() ? blocks[begin] : std::move(blocks[begin]);
    for (; end < blocks.size() && row.has_several_cells() && is_aligned(row, blocks[end]) &&
           is_directly_below(row.box, blocks[end].box, row.cells.front().lines.back()->box.get_height(),
                             line_pitch);
         ++end) {
      wrapped_count += has_wrapped_sentence(row, blocks[end]) ? 1 : 0;
      append_cells(row, blocks[end]);
    }
    const std::span run = std::span(blocks).subspan(begin, end - begin);
    const size_t row_count = std::ranges::count_if(run, &PageBlock::has_several_cells);
    const bool is_interleaved =
        run.size() > 1 && wrapped_count * 3 >= run.size() - 1 && !starts_with_header_row(run) &&
        std::cmp_greater_equal(std::ranges::count_if(run, has_single_lines) * 2, row_count);
    // The paragraphs of two columns may end together by chance, whereas a table has short rows.
    if (std::exchange(follows_merged_run, is_interleaved) && is_interleaved &&
        is_aligned(merged.back(), row) &&
        std::max(merged.back().cells.front().lines.size(), row.cells.front().lines.size()) >=
            kMinInterleavedColumnLineCount) {
      append_cells(merged.back(), row);
    } else if (run.size() == 1 || is_interleaved) {
      merged.push_back(std::move(row));
    } else {
      std::ranges::move(run, std::back_inserter(merged));
    }
    begin = end;
    // One column may be longer than the others.
    const std::span rest = std::span(blocks).subspan(end);
    if (is_interleaved && std::ranges::all_of(rest, [&](const PageBlock& block) {
          return !block.has_several_cells() && is_aligned(merged.back(), block);
        })) {
      std::ranges::for_each(rest, [&](const PageBlock& block) { append_cells(merged.back(), block); });
      break;
    }
  }
  return merged;
}

}  // namespace

std::vector<PageBlock> find_blocks(Lines lines, float line_pitch) {
  return merge_interleaved_rows(sort_stacked_blocks(BlockFinder(lines, line_pitch).find_all_blocks()),
                                line_pitch);
}

size_t find_cell_index(const PageBlock& row, const PageBox& box) {
  for (size_t index = row.cells.size(); index-- > 0;) {
    const bool is_right_of_previous =
        index == 0 ||
        box.left > std::min(row.cells[index - 1].box.right, row.cells[index].box.left) - kEdgeTolerance;
    const bool is_left_of_next =
        index + 1 == row.cells.size() || box.right < row.cells[index + 1].box.left + kEdgeTolerance;
    if (is_right_of_previous && is_left_of_next && box.left < row.cells[index].box.right &&
        box.right > row.cells[index].box.left) {
      return index;
    }
  }
  return row.cells.size();
}

bool is_aligned(const PageBlock& row, const PageBlock& next) {
  size_t min_index = 0;
  return std::ranges::all_of(next.cells, [&](const BlockCell& cell) {
    const size_t index = find_cell_index(row, cell.box);
    return index >= std::exchange(min_index, index + 1) && index < row.cells.size();
  });
}

void append_cells(PageBlock& row, const PageBlock& next) {
  std::vector<size_t> indexes;
  indexes.reserve(next.cells.size());
  for (const BlockCell& cell : next.cells) {
    indexes.push_back(find_cell_index(row, cell.box));
  }
  for (size_t index = 0; index < indexes.size(); ++index) {
    BlockCell& cell = row.cells[indexes[index]];
    cell.lines.insert(cell.lines.end(), next.cells[index].lines.begin(), next.cells[index].lines.end());
    cell.box = unite_boxes(cell.box, next.cells[index].box);
  }
  row.box = unite_boxes(row.box, next.box);
}

}  // namespace driftless
