#include "ingest/pdf/form_values.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "ingest/pdf/page_lines.h"
#include "ingest/splitting/punctuation.h"

namespace driftless {
namespace {

// Distances are fractions of the text's height.
constexpr float kMaxValueDistance = 1.5F;
constexpr float kOverlapTolerance = 0.2F;
constexpr size_t kMaxRowCount = 512;
constexpr size_t kMaxLaterRowCount = 16;

// Words that are drawn in succession from left to right.
using WordRun = std::span<const WordBox>;

// Removes and returns the first words up to a gap wider than max_gap, or up to the end of their row.
WordRun consume_word_run(WordRun& words, float max_gap) {
  const auto ends_run = [&](const WordBox& previous, const WordBox& word) {
    return !is_on_same_row(previous.box, word.box) || word.box.left <= previous.box.left ||
           word.box.left - previous.box.right > max_gap * word.box.get_height();
  };
  const WordRun run = words.first(
      std::min<size_t>(std::ranges::adjacent_find(words, ends_run) - words.begin() + 1, words.size()));
  words = words.subspan(run.size());
  return run;
}

PageBox measure_run(WordRun run) {
  return {run.front().box.left, run.front().box.top, run.back().box.right, run.front().box.bottom};
}

// Allows for double spacing.
bool is_next_row(const PageBox& upper, const PageBox& lower) {
  return lower.top > upper.get_middle() && lower.top - upper.bottom < 1.1F * upper.get_height();
}

WordRun::iterator find_word_after(WordRun row, float position) {
  return std::ranges::upper_bound(row, position, {}, [](const WordBox& word) { return word.box.left; });
}

// Whether row has text from left to right, without the gap between two cells.
bool spans_interval(WordRun row, float left, float right) {
  constexpr size_t kMaxWordCount = 64;
  const float height = row.front().box.get_height();
  const auto after = find_word_after(row, left + kOverlapTolerance * height);
  if (after == row.begin()) {
    return false;
  }
  WordRun rest(std::prev(after), std::min<size_t>(row.end() - after + 1, kMaxWordCount));
  return consume_word_run(rest, kMinCellGap).back().box.right > right;
}

enum class RowFit : uint8_t { kNone, kBlank, kEdge };

class FormValueFinder {
 public:
  explicit FormValueFinder(WordRun words)
      : words_(words), anchors_(words.size()), may_be_frame_(words.size()) {}

  FormValues find_values() && {
    for (WordRun rest = words_; !rest.empty();) {
      const WordRun run = consume_word_run(rest, INFINITY);
      if (!attach_values(run, rest.empty() ? nullptr : &rest.front().box)) {
        add_row(run);
      }
    }
    return {std::move(anchors_), std::move(may_be_frame_)};
  }

 private:
  size_t get_index(const WordBox& word) const { return &word - words_.data(); }

  void add_row(WordRun row) {
    last_row_ = measure_run(row);
    follows_value_ = false;
    std::iota(anchors_.begin() + (row.begin() - words_.begin()),
              anchors_.begin() + (row.end() - words_.begin()), get_index(row.front()));
    std::fill_n(may_be_frame_.begin() + (row.begin() - words_.begin()), row.size(), false);
    if (rows_.size() < kMaxRowCount) {
      rows_.push_back(row);
    }
  }

  // Returns whether run consists of values. next_box is that of the word after it, or null.
  bool attach_values(WordRun run, const PageBox* next_box) {
    if (!follows_value_ && is_on_same_row(last_row_, run.front().box)) {
      return false;  // It continues that row as it is.
    }
    while (!run.empty()) {
      const WordRun value = consume_word_run(run, 1);
      const auto [anchor, fit] = find_anchor(measure_run(value), next_box);
      if (anchor == nullptr) {
        return false;
      }
      std::fill_n(anchors_.begin() + (value.begin() - words_.begin()), value.size(), get_index(*anchor));
      std::fill_n(may_be_frame_.begin() + (value.begin() - words_.begin()), value.size(),
                  fit == RowFit::kEdge);
    }
    return follows_value_ = true;
  }

  // Returns the last word of the row that has a blank for box, or else null.
  std::pair<const WordBox*, RowFit> find_anchor(const PageBox& box, const PageBox* next_box) const {
    // The lines of another column or cell follow each other.
    const bool is_stacked =
        (is_next_row(last_row_, box) && last_row_.left < box.right && last_row_.right > box.left) ||
        (next_box != nullptr && is_next_row(box, *next_box) &&
         std::abs(next_box->left - box.left) < kMaxValueDistance * box.get_height());
    for (size_t index = 0; index < rows_.size(); ++index) {
      const WordBox& word = rows_[index].back();
      if (is_on_same_row(word.box, box) && box.get_height() < 1.5F * word.box.get_height()) {
        if (const RowFit fit = classify_fit(index, box, is_stacked); fit != RowFit::kNone) {
          return {&word, fit};
        }
      }
    }
    return {nullptr, RowFit::kNone};
  }

  RowFit classify_fit(size_t row_index, const PageBox& box, bool is_stacked) const {
    const WordRun row = rows_[row_index];
    const float height = box.get_height();
    const float tolerance = kOverlapTolerance * height;
    const auto next = find_word_after(row, box.left + tolerance);
    const PageBox* after = next == row.end() ? nullptr : &next->box;
    const PageBox* before = next == row.begin() ? nullptr : &std::prev(next)->box;
    if (before != nullptr && box.left < before->right - tolerance) {
      return std::prev(next)->text.find("___") != std::string::npos ? RowFit::kBlank : RowFit::kNone;
    }
    if (after != nullptr && box.right > after->left + tolerance) {
      return next->text.starts_with("___") ? RowFit::kBlank : RowFit::kNone;
    }
    const float distance = before != nullptr ? box.left - before->right : after->left - box.right;
    if (before != nullptr && after != nullptr && after->left - before->right > height &&
        distance < kMaxValueDistance * height) {
      return RowFit::kBlank;
    }
    // Unlike a cell or a column, a value lies within the width of text that is drawn before it.
    const auto spans_blank = [&](WordRun other) {
      return before != nullptr ? spans_interval(other, before->right, box.left)
                               : spans_interval(other, box.left, after->left);
    };
    const std::span later_rows = std::span(rows_).subspan(row_index + 1);
    const bool has_row_below =
        !later_rows.empty() && is_next_row(row.front().box, later_rows.front().front().box);
    const bool is_below_paragraph = row_index != 0 &&
                                    is_next_row(rows_[row_index - 1].front().box, row.front().box) &&
                                    spans_blank(rows_[row_index - 1]);
    // A row that wraps around a frame leaves a gap that is too narrow for the next word.
    if (after == nullptr && has_row_below && distance > kMaxValueDistance * height &&
        distance < later_rows.front().front().box.get_width() + height) {
      return RowFit::kNone;
    }
    const bool is_near = distance < kMinCellGap * height;
    const bool is_value =
        !is_stacked &&
        ((has_row_below && spans_blank(later_rows.front())) || (is_below_paragraph && !has_row_below) ||
         (is_near && (is_below_paragraph || !has_row_below) &&
          std::ranges::any_of(later_rows.first(std::min(later_rows.size(), kMaxLaterRowCount)),
                              spans_blank)));
    return is_value ? RowFit::kEdge : RowFit::kNone;
  }

  const WordRun words_;
  std::vector<size_t> anchors_;
  std::vector<bool> may_be_frame_;
  std::vector<WordRun> rows_;  // Those that are no values.
  PageBox last_row_;
  bool follows_value_ = true;
};

}  // namespace

FormValues find_form_values(std::span<const WordBox> words) {
  return FormValueFinder(words).find_values();
}

std::vector<std::string> list_sentences_without_frames(std::span<const WordBox> words) {
  std::vector<std::string> sentences;
  std::string sentence;
  const WordBox* previous = nullptr;
  bool follows_frame = false;
  bool is_interrupted = false;
  for (const WordBox& word : words) {
    if (word.may_be_frame) {
      follows_frame |= !is_list_label(word.text);
      continue;
    }
    const bool starts_row = previous == nullptr || !is_on_same_row(previous->box, word.box);
    if (starts_row && previous != nullptr && !is_next_row(previous->box, word.box)) {
      sentence.clear();
      is_interrupted = false;
    }
    is_interrupted |= std::exchange(follows_frame, false) && starts_row && !sentence.empty();
    sentence.append(word.text).append(" ");
    previous = &word;
    if (classify_ending(word.text) == Ending::kSentence) {
      if (std::exchange(is_interrupted, false)) {
        sentences.push_back(sentence);
      }
      sentence.clear();
    }
  }
  return sentences;
}

}  // namespace driftless
