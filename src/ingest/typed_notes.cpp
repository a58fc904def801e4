#include "ingest/typed_notes.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "common/text.h"
#include "ingest/splitting/punctuation.h"

namespace driftless {
namespace {

std::vector<std::string> list_mark_numbers(std::string_view mark) {
  return absl::StrSplit(std::string(mark), absl::ByAnyChar(",()[]"), absl::SkipEmpty());
}

bool ends_numerator(std::string_view text, uint32_t offset) {
  return starts_with_any(text.substr(offset), {"/", "⁄", " /", " ⁄"});
}

}  // namespace

void TypedNotes::count_mark(std::string_view mark) {
  for (const std::string& number : list_mark_numbers(mark)) {
    ++uses_[number].mark_count;
  }
}

void TypedNotes::add_ambiguous_mark(std::string_view mark, uint32_t begin_offset, uint32_t end_offset) {
  ambiguous_marks_.push_back({std::string(mark), begin_offset, end_offset});
}

void TypedNotes::add_label(std::string_view mark, uint32_t end_offset) {
  for (const std::string& number : list_mark_numbers(mark)) {
    NumberUse& use = uses_[number];
    ++use.label_count;
    use.label_end_offset = end_offset;
  }
}

bool TypedNotes::has_note(const AmbiguousMark& mark, std::string_view text) const {
  return !ends_numerator(text, mark.end_offset) &&
         std::ranges::all_of(list_mark_numbers(mark.text), [&](const std::string& number) {
           const NumberUse& use = uses_.at(number);
           return use.mark_count == 1 && use.label_count == 1 && use.label_end_offset > mark.end_offset &&
                  !ends_numerator(text, use.label_end_offset);
         });
}

std::vector<std::string> TypedNotes::remove_marks(StructuredText& document) const {
  std::vector<std::string> marks;
  std::string text;
  // The old offset at which each removed mark ends, and its new one.
  std::vector<std::pair<uint32_t, uint32_t>> ends{{0, 0}};
  for (const AmbiguousMark& mark : ambiguous_marks_) {
    if (has_note(mark, document.text)) {
      text.append(document.text, ends.back().first, mark.begin_offset - ends.back().first);
      ends.emplace_back(mark.end_offset, text.size());
      marks.push_back(mark.text);
    }
  }
  if (marks.empty()) {
    return marks;
  }
  document.text = std::move(text.append(document.text, ends.back().first));
  const auto shift_offset = [&](uint32_t& offset) {
    const auto next = std::ranges::upper_bound(ends, offset, {}, &std::pair<uint32_t, uint32_t>::first);
    offset = offset - std::prev(next)->first + std::prev(next)->second;
    offset = next == ends.end() ? offset : std::min(offset, next->second);
  };
  std::ranges::for_each(document.page_starts, shift_offset, &StructuredText::PageStart::offset);
  std::ranges::for_each(document.styled_paragraphs, shift_offset, &StructuredText::StyledParagraph::offset);
  std::ranges::for_each(document.table_rows, shift_offset, &StructuredText::TableRow::begin);
  std::ranges::for_each(document.table_rows, shift_offset, &StructuredText::TableRow::end);
  std::ranges::for_each(document.notes, shift_offset, &StructuredText::Note::offset);
  std::ranges::for_each(document.margins, shift_offset, &StructuredText::Note::offset);
  return marks;
}

}  // namespace driftless
