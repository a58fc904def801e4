#include "ingest/typed_notes.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "common/text.h"
#include "ingest/splitting/punctuation.h"
#include "ingest/text_builder.h"

namespace driftless {
namespace {

std::vector<std::string> list_mark_numbers(std::string_view mark) {
  return absl::StrSplit(std::string(mark), absl::ByAnyChar(",()[]"), absl::SkipEmpty());
}

bool ends_numerator(std::string_view text, uint32_t offset) {
  return starts_with_any(text.substr(offset), {"/", "⁄", " /", " ⁄"});
}

// Returns the offset of the last line that starts with each number or sign, as in "4. Or later".
absl::flat_hash_map<std::string, size_t> index_line_labels(std::string_view text) {
  constexpr size_t kMaxLabelBytes = 12;
  absl::flat_hash_map<std::string, size_t> offsets;
  for (size_t offset = text.find('\n'); offset != std::string_view::npos;
       offset = text.find('\n', offset + 1)) {
    std::string_view label = text.substr(offset + 1, kMaxLabelBytes);
    label = label.substr(0, label.find_first_of(" \t\n"));
    label.remove_prefix(std::min(label.find_first_not_of("(["), label.size()));
    label = label.substr(0, label.find_last_not_of(".:)]") + 1);
    if (is_note_mark(label)) {
      offsets[std::string(label)] = offset;
    }
  }
  return offsets;
}

// Whether a sentence, a cell or a paragraph ends before offset.
bool follows_sentence(std::string_view text, size_t offset) {
  constexpr size_t kContextBytes = 32;
  if (offset == 0 || offset == text.size() || text[offset] == '\t' ||
      text.substr(offset).starts_with("\n\n")) {
    return true;
  }
  size_t begin = offset - std::min(offset, kContextBytes);
  while (begin != 0 && (text[begin] & 0xC0) == 0x80) {
    --begin;
  }
  return (text[offset] == ' ' || text[offset] == '\n' || text.substr(0, offset).ends_with("。")) &&
         classify_ending(text.substr(begin, offset - begin)) == Ending::kSentence;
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

std::vector<std::string> TypedNotes::list_sentences_without_marks(std::string_view text) const {
  if (ambiguous_marks_.empty()) {
    return {};
  }
  const absl::flat_hash_map<std::string, size_t> label_offsets = index_line_labels(text);
  const auto may_have_note = [&](const AmbiguousMark& mark) {
    return !ends_numerator(text, mark.end_offset) &&
           std::ranges::all_of(list_mark_numbers(mark.text), [&](const std::string& number) {
             const auto label = label_offsets.find(number);
             return label != label_offsets.end() && label->second >= mark.end_offset;
           });
  };
  std::vector<std::string> sentences;
  size_t end = 0;
  for (auto mark = ambiguous_marks_.begin(); mark != ambiguous_marks_.end();) {
    size_t begin = mark->begin_offset;
    for (begin -= begin > end ? 1 : 0; begin > end && !follows_sentence(text, begin);) {
      --begin;
    }
    for (end = mark->end_offset; !follows_sentence(text, end);) {
      ++end;
    }
    std::string sentence;
    bool is_undecided = false;
    for (; mark != ambiguous_marks_.end() && mark->end_offset <= end; ++mark) {
      if (may_have_note(*mark)) {
        sentence += text.substr(begin, mark->begin_offset - begin);
        begin = mark->end_offset;
        is_undecided |= !has_note(*mark, text);
      }
    }
    if (is_undecided) {
      sentences.push_back(std::move(sentence.append(text.substr(begin, end - begin))));
    }
  }
  return sentences;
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
