#include "ingest/text_builder.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "common/limits.h"
#include "common/passages/stored_text.h"
#include "common/text.h"
#include "ingest/splitting/punctuation.h"

namespace driftless {
namespace {

constexpr int32_t kSoftHyphen = 0xAD;
constexpr int32_t kByteOrderMark = 0xFEFF;
// The bullets of the fonts Symbol and Wingdings, which Word writes as private characters.
constexpr std::u32string_view kPrivateBullets = U"\uF0B7\uF0A7";

bool is_ordinal_suffix(std::string_view text) {
  const Words suffixes{"st", "nd", "rd", "th", "e", "er", "re", "ème", "o", "a"};
  return std::ranges::count(suffixes, absl::AsciiStrToLower(std::string(text))) != 0;
}

// A point or comma before a digit would continue a number.
bool starts_with_closing_punctuation(std::string_view text) {
  return starts_with_any(text, {"/", ")", "]", "%", ";", ":"}) ||
         (starts_with_any(text, {".", ","}) && (text.size() == 1 || !absl::ascii_isdigit(text[1])));
}

// Whether the last word of text is a number from 1900 to 2099, without a currency symbol.
bool ends_with_year(std::string_view text) {
  const std::string_view word = text.substr(text.find_last_of(" \t\n") + 1);
  return word.size() == 4 && starts_with_any(word, {"19", "20"}) &&
         std::ranges::all_of(word, absl::ascii_isdigit);
}

// Whether the raised number after text may be an exponent, a numerator or the cents of an amount.
bool is_part_of_quantity(std::string_view text, std::string_view number) {
  constexpr size_t kMaxContextBytes = 64;
  text.remove_prefix(text.size() - std::min(text.size(), kMaxContextBytes));
  if (ends_with_any(text, {")", "]"})) {
    const size_t begin = text.find_last_of("([");
    return begin != std::string_view::npos && (text.find_first_of("+-*/=", begin) != std::string_view::npos ||
                                               text.find("−", begin) != std::string_view::npos);
  }
  if (ends_with_any(text, {".", ","})) {
    return number.size() == 2 && text.size() > 1 && absl::ascii_isdigit(text[text.size() - 2]);
  }
  const auto is_letter = [](char byte) { return absl::ascii_isalpha(byte) || (byte & 0x80) != 0; };
  const std::string_view word(std::find_if_not(text.rbegin(), text.rend(), is_letter).base(), text.end());
  const Words units{"µm",   "inch",  "inches", "foot",  "feet",   "yard",   "yards",
                    "mile", "miles", "meter",  "metre", "meters", "metres", "sec"};
  const bool may_be_unit = word.size() == 2 || std::ranges::count(units, word) != 0;
  const bool is_square_or_cube = number == "2" || number == "3";
  if (ends_with_year(text)) {
    return is_square_or_cube || number.size() == 2;
  }
  return absl::ascii_isdigit(text.back()) || word.size() == 1 || (may_be_unit && is_square_or_cube);
}

}  // namespace

bool is_note_mark(std::string_view text) {
  constexpr size_t kMaxMarkBytes = 12;
  if (text.size() > kMaxMarkBytes) {
    return false;
  }
  bool has_mark = false;
  while (!text.empty()) {
    const auto character = static_cast<char32_t>(consume_code_point(text));
    if (std::u32string_view(U"0123456789*∗†‡").find(character) != std::u32string_view::npos) {
      has_mark = true;
    } else if (std::u32string_view(U",()[]").find(character) == std::u32string_view::npos) {
      return false;
    }
  }
  return has_mark;
}

bool ends_with_base(std::string_view text) {
  const size_t word_begin =
      text.size() - (std::find_if_not(text.rbegin(), text.rbegin() + std::min<size_t>(text.size(), 4),
                                      absl::ascii_isalnum) -
                     text.rbegin());
  const Words bases{"10", "2", "m", "cm", "mm", "km", "ft"};
  return std::ranges::count(bases, text.substr(word_begin)) != 0 &&
         !text.substr(0, word_begin).ends_with('.');
}

void TextBuilder::append_text(std::string_view text) {
  while (!text.empty() && !is_too_large()) {
    const auto is_visible_ascii = [](char byte) { return byte > ' ' && byte < '\x7F'; };
    if (const size_t length = std::ranges::find_if_not(text, is_visible_ascii) - text.begin(); length != 0) {
      apply_pending_events(text);
      result_.text += text.substr(0, length);
      text.remove_prefix(length);
      continue;
    }
    const char* begin = text.data();
    const int32_t code_point = consume_code_point(text);
    const std::string_view character(begin, text.data());
    if (code_point == kInvalidCodePoint || code_point == kSoftHyphen || code_point == kByteOrderMark) {
      continue;
    }
    if (code_point < 0xA0 || is_blank(character)) {
      struck_text_ += struck_text_.empty() ? "" : " ";  // More struck text may follow.
      request_separator(Separator::kSpace);
      continue;
    }
    apply_pending_events(character);
    const bool is_bullet =
        kPrivateBullets.find(static_cast<char32_t>(code_point)) != std::u32string_view::npos;
    result_.text += is_bullet ? "•" : character;
  }
}

void TextBuilder::append_superscript(std::string_view text) {
  const std::string_view word = trim_white_space(text);
  const bool follows_text = !result_.text.empty() && pending_separator_ <= Separator::kSpace;
  if (follows_text && absl::ascii_isdigit(result_.text.back()) && is_ordinal_suffix(word)) {
    pending_separator_ = Separator::kNone;
    append_text(text);
    return;
  }
  const bool is_mark = is_note_mark(word) && !is_too_large();
  if (is_mark && follows_text) {
    typed_notes_.count_mark(word);
  }
  const bool may_be_note_mark = is_mark && follows_text && !ends_with_base(result_.text);
  if (may_be_note_mark) {
    record_added_text(word);
    if (!is_part_of_quantity(result_.text, word)) {
      end_note_mark("");
      pending_mark_ = word;
      request_separator(word.size() == text.size() ? Separator::kWordEnd : Separator::kSpace);
      return;
    }
  }
  const bool is_punctuation = word.size() == 1 && measure_punctuation(word, 0) != 0;
  request_separator(is_punctuation ? Separator::kNone : Separator::kWordEnd);
  const uint32_t begin_offset = get_offset();
  append_text(text);
  if (may_be_note_mark) {
    typed_notes_.add_ambiguous_mark(word, begin_offset, get_offset());
  } else if (is_mark && !follows_text) {
    typed_notes_.add_label(word, get_offset());
  }
  end_word();
}

void TextBuilder::append_subscript(std::string_view text) {
  if (!text.empty() && absl::ascii_isdigit(text.front()) && !result_.text.empty() &&
      absl::ascii_isdigit(result_.text.back())) {
    end_word();
  }
  append_text(text);
}

void TextBuilder::append_struck_text(std::string_view text) {
  if (!is_too_large()) {
    struck_text_ += text;
  }
}

void TextBuilder::end_struck_text() {
  if (struck_text_.empty()) {
    return;
  }
  const std::string text = std::exchange(struck_text_, {});
  if (trim_white_space(text).size() != text.size()) {
    request_separator(Separator::kSpace);
  }
  if (text == "/") {
    end_word();
  }
  TextBuilder note;
  note.append_text(text);
  add_note(std::move(note).flatten_text());
}

void TextBuilder::end_note_mark(std::string_view next_text) {
  if (pending_mark_.empty()) {
    return;
  }
  if (pending_separator_ <= Separator::kSpace && starts_with_any(next_text, {"/", "⁄"})) {
    result_.text += " " + pending_mark_;  // It is a numerator.
    pending_separator_ = Separator::kNone;
  } else if (!is_too_large()) {
    add_note_mark(pending_mark_);
  }
  pending_mark_.clear();
}

void TextBuilder::add_note_mark(std::string_view mark) {
  note_marks_.append(note_marks_.empty() ? "" : std::string(kPhraseBarrier) + " ").append(mark);
}

void TextBuilder::end_word() {
  request_separator(Separator::kWordEnd);
}

void TextBuilder::start_line() {
  end_struck_text();
  // Two line breaks leave a blank line.
  request_separator(pending_separator_ == Separator::kLine ? Separator::kParagraph : Separator::kLine);
}

void TextBuilder::start_paragraph(ParagraphStyle style) {
  end_struck_text();
  request_separator(Separator::kParagraph);
  pending_style_ =
      style.is_heading || style.clause_level != 0 ? std::optional(std::move(style)) : std::nullopt;
}

void TextBuilder::set_page(uint32_t page) {
  pending_page_ = std::min(page, kMaxPageNumber);
}

void TextBuilder::start_row() {
  add_barrier();
  ++row_depth_;
}

void TextBuilder::end_cell() {
  append_barrier();
  request_separator(Separator::kCell);
}

void TextBuilder::end_row() {
  add_barrier();
  if (--row_depth_ == 0 && row_begin_) {
    result_.table_rows.push_back({*std::exchange(row_begin_, std::nullopt), get_offset()});
  }
}

void TextBuilder::add_barrier() {
  append_barrier();
  request_separator(Separator::kRow);
}

void TextBuilder::add_note(std::string text) {
  if (!text.empty() && !is_too_large()) {
    note_bytes_ += text.size();
    result_.notes.push_back({get_offset(), std::move(text)});
  }
}

void TextBuilder::add_margin(std::string text) {
  if (!text.empty() && !is_too_large() && margin_texts_.insert(text).second) {
    note_bytes_ += text.size();
    result_.margins.push_back({get_offset(), std::move(text)});
  }
}

void TextBuilder::add_alternative_text(std::string_view text) {
  TextBuilder builder;
  builder.append_text(text);
  const size_t margin_count = result_.margins.size();
  add_margin(std::move(builder).flatten_text());
  if (result_.margins.size() != margin_count) {
    record_added_text(result_.margins.back().text);
  }
}

void TextBuilder::append_document(const StructuredText& document) {
  if (is_too_large()) {
    return;
  }
  start_paragraph();
  if (!document.text.empty()) {
    apply_pending_events(document.text);
  }
  const uint32_t begin = get_offset();
  result_.text += document.text;
  record_added_text(document.text);
  for (const auto& [offset, style] : document.styled_paragraphs) {
    result_.styled_paragraphs.push_back({begin + offset, style});
  }
  if (row_depth_ == 0) {
    for (const StructuredText::TableRow& row : document.table_rows) {
      result_.table_rows.push_back({begin + row.begin, begin + row.end});
    }
  }
  for (const auto& [offset, text] : document.notes) {
    note_bytes_ += text.size();
    result_.notes.push_back({begin + offset, text});
    record_added_text(text);
  }
  for (const StructuredText::Note& margin : document.margins) {
    record_added_text(margin_texts_.contains(margin.text) ? "" : margin.text);
    add_margin(margin.text);
  }
  start_paragraph();
}

void TextBuilder::add_omitted_text(std::string_view text) {
  if (result_.omitted_text.size() < kMaxDocumentBytes) {
    result_.omitted_text += text;
  }
}

void TextBuilder::record_added_text(std::string_view text) {
  if (result_.added_text.size() < kMaxDocumentBytes) {
    result_.added_text += text;
  }
}

bool TextBuilder::is_too_large() const {
  return result_.text.size() + note_bytes_ + struck_text_.size() + note_marks_.size() > kMaxDocumentBytes;
}

Result<StructuredText> TextBuilder::finish_text() && {
  end_struck_text();
  end_note_mark("");
  for (const std::string& sentence : typed_notes_.list_sentences_without_marks(result_.text)) {
    add_alternative_text(sentence);
  }
  for (const std::string& mark : typed_notes_.remove_marks(result_)) {
    add_note_mark(mark);
  }
  add_margin(std::exchange(note_marks_, {}));
  // Readers record a file's own characters, which append_text() may drop or replace.
  for (std::string* record : {&result_.omitted_text, &result_.added_text}) {
    TextBuilder builder;
    builder.append_text(*record);
    *record = std::move(builder.result_.text);
  }
  if (is_too_large()) {
    return make_error(ErrorCode::kTooLarge, "the text exceeds the limit of {} bytes ({} MiB)",
                      kMaxDocumentBytes, kMaxDocumentBytes >> 20);
  }
  return std::move(result_);
}

std::string TextBuilder::flatten_text() && {
  end_struck_text();
  end_note_mark("");
  add_note(std::exchange(note_marks_, {}));
  std::ranges::move(result_.margins, std::back_inserter(result_.notes));
  for (const StructuredText::Note& note : result_.notes) {
    append_barrier();
    result_.text += (result_.text.empty() ? "" : "\n\n") + note.text;
  }
  return std::move(result_.text);
}

void TextBuilder::request_separator(Separator separator) {
  pending_separator_ = std::max(pending_separator_, separator);
}

void TextBuilder::append_barrier() {
  end_struck_text();
  if (!result_.text.empty() && !result_.text.ends_with(kPhraseBarrier)) {
    result_.text += kPhraseBarrier;
  }
}

void TextBuilder::apply_pending_events(std::string_view next_text) {
  end_struck_text();
  end_note_mark(next_text);
  static constexpr std::array<std::string_view, 7> kSeparatorTexts{"", " ", " ", "\n", "\n\n", "\t", "\n\n"};
  if (pending_separator_ != Separator::kNone && !result_.text.empty() &&
      (pending_separator_ != Separator::kWordEnd || !starts_with_closing_punctuation(next_text))) {
    result_.text += kSeparatorTexts[static_cast<size_t>(pending_separator_)];
  }
  pending_separator_ = Separator::kNone;
  if (pending_style_) {
    result_.styled_paragraphs.push_back({get_offset(), *std::exchange(pending_style_, std::nullopt)});
  }
  if (pending_page_ != (result_.page_starts.empty() ? 0 : result_.page_starts.back().page)) {
    result_.page_starts.push_back({get_offset(), pending_page_});
  }
  if (row_depth_ != 0 && !row_begin_) {
    row_begin_ = get_offset();
  }
}

}  // namespace driftless
