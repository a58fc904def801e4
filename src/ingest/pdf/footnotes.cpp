#include "ingest/pdf/footnotes.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <cmath>

#include "common/text.h"
#include "ingest/pdf/paragraph_writer.h"
#include "ingest/splitting/punctuation.h"
#include "ingest/text_builder.h"

namespace driftless {
namespace {

// Fonts of one size differ in their height.
constexpr float kFontHeightTolerance = 0.06F;

struct Footnote {
  PdfLine* reference = nullptr;
  std::vector<PdfLine*> lines;
};

std::string_view remove_brackets(std::string_view mark) {
  mark.remove_prefix(std::min(mark.find_first_not_of("(["), mark.size()));
  return mark.substr(0, mark.find_last_not_of(").]") + 1);
}

// Returns the marks of the notes to which superscript may refer.
std::vector<std::string> list_marks(const PdfLine::Superscript& superscript) {
  std::vector<std::string> marks;
  if (superscript.offset != 0 && is_note_mark(superscript.text)) {
    for (const absl::string_view mark : absl::StrSplit(superscript.text, ',', absl::SkipEmpty())) {
      marks.emplace_back(remove_brackets({mark.data(), mark.size()}));
    }
  }
  return marks;
}

bool is_below(const PdfLine& line, const PdfLine& other) {
  return line.box.top > other.box.get_middle();
}

// lines start on page.
std::string join_lines(std::span<PdfLine* const> lines, PdfPage& page) {
  TextBuilder builder;
  ParagraphWriter writer(builder);
  for (const PdfLine* line : lines) {
    writer.write_line(*line, /*right_edge=*/0);
  }
  page.added_text += builder.get_added_text();
  return std::move(builder).flatten_text();
}

class PageFootnoteFinder {
 public:
  explicit PageFootnoteFinder(PdfPage& page) : lines_(page.lines), page_height_(page.height) {
    for (PdfLine& line : lines_) {
      for (const PdfLine::Superscript& superscript : line.superscripts) {
        for (const std::string& mark : list_marks(superscript)) {
          references_.try_emplace(mark, &line);
          ++mark_counts_[mark];
        }
      }
    }
  }

  // footnotes has those of the earlier pages.
  void append_footnotes(std::vector<Footnote>& footnotes) {
    bool is_in_footnote = false;
    for (PdfLine& line : lines_) {
      PdfLine* reference = take_reference(line);
      if (reference != nullptr) {
        footnotes.push_back({reference});
      }
      is_in_footnote = reference != nullptr ||
                       (is_in_footnote ? continues_footnote(footnotes.back(), line)
                                       : !footnotes.empty() && resumes_footnote(footnotes.back(), line));
      if (is_in_footnote) {
        footnotes.back().lines.push_back(&line);
      }
    }
    remove_marks();
  }

 private:
  // Removes each superscript whose footnotes have all been found, unless it may be a part of a number.
  void remove_marks() {
    for (PdfLine& line : lines_) {
      for (PdfLine::Superscript& superscript : line.superscripts) {
        const std::string_view before = std::string_view(line.text).substr(0, superscript.offset);
        const std::string_view after =
            trim_white_space(std::string_view(line.text).substr(superscript.offset));
        const std::vector<std::string> marks = list_marks(superscript);
        const bool is_mark = !marks.empty() && !ends_with_base(before) &&
                             !starts_with_any(after, {"/", "⁄"}) &&
                             std::ranges::all_of(marks, [&](const std::string& mark) {
                               return !references_.contains(mark) &&
                                      (!absl::ascii_isdigit(before.back()) || mark_counts_[mark] == 1);
                             });
        if (is_mark) {
          superscript.text.clear();  // It still separates the words around it.
        }
      }
    }
  }

  // Returns the line that refers to the footnote with which line starts, or else null.
  PdfLine* take_reference(const PdfLine& line) {
    const bool has_raised_mark = !line.superscripts.empty() && line.superscripts.front().offset == 0;
    const std::string_view start = has_raised_mark ? line.superscripts.front().text : line.text;
    const auto entry = references_.find(std::string(remove_brackets(start.substr(0, start.find(' ')))));
    if (entry == references_.end() || !is_below(line, *entry->second) ||
        (!has_raised_mark &&
         line.box.get_height() > (1 - kFontHeightTolerance) * entry->second->box.get_height())) {
      return nullptr;
    }
    return references_.extract(entry).mapped();
  }

  static bool continues_footnote(const Footnote& footnote, const PdfLine& line) {
    const PageBox& first = footnote.lines.front()->box;
    const PageBox& last = footnote.lines.back()->box;
    const float max_height = std::max(first.get_height() * (1 + kFontHeightTolerance),
                                      footnote.reference->box.get_height() * (1 - kFontHeightTolerance));
    return line.box.get_height() < max_height && line.box.bottom > last.get_middle() &&
           line.box.top < last.bottom + 1.5F * last.get_height();
  }

  // An unfinished footnote goes on in its small print, below the text of the next column or page.
  bool resumes_footnote(const Footnote& footnote, const PdfLine& line) const {
    const PdfLine& last = *footnote.lines.back();
    const float height = line.box.get_height();
    const auto is_larger = [&](const PdfLine& other) {
      return height < (1 - kFontHeightTolerance) * other.box.get_height();
    };
    // Some files draw the footnotes of a page before its text.
    const bool is_below_text =
        &line == lines_.data()
            ? line.box.top > page_height_ / 3
            : is_larger(*(&line - 1)) && line.box.top - (&line - 1)->box.bottom > height / 2;
    return line.page <= last.page + 1 && is_unfinished(last) &&
           std::abs(height / last.box.get_height() - 1) < kFontHeightTolerance / 2 &&
           is_larger(*footnote.reference) && is_below_text;
  }

  std::vector<PdfLine>& lines_;
  const float page_height_;
  absl::flat_hash_map<std::string, PdfLine*> references_;  // By mark, until its footnote is found.
  absl::flat_hash_map<std::string, size_t> mark_counts_;
};

// Removes a legend or an unmarked note at the foot of the page, if it would interrupt a sentence.
void extract_interrupting_note(PdfPage& page, const PdfLine& next_page_line) {
  constexpr size_t kMaxLineCount = 8;
  constexpr size_t kMinBodyLineBytes = 25;
  std::vector<PdfLine>& lines = page.lines;
  for (size_t line_count = 1; line_count <= kMaxLineCount && line_count < lines.size(); ++line_count) {
    const size_t begin = lines.size() - line_count;
    PdfLine& body = lines[begin - 1];
    const std::span note = std::span(lines).subspan(begin);
    const float height = body.box.get_height();
    const bool is_small = std::ranges::all_of(note, [&](const PdfLine& line) {
      return line.box.get_height() < (1 - 2 * kFontHeightTolerance) * height;
    });
    const bool is_apart = std::ranges::all_of(note, [&](const PdfLine& line) {
      return line.box.top > body.box.bottom + (is_small ? height / 2 : 2 * height);
    });
    const bool is_resumed = continues_sentence(next_page_line) && !continues_sentence(note.front());
    const bool has_text_size = std::abs(next_page_line.box.get_height() / height - 1) < kFontHeightTolerance;
    if (is_apart && has_text_size && is_unfinished(body) && body.text.size() >= kMinBodyLineBytes &&
        (is_small || (is_resumed && !is_unfinished(note.back())))) {
      std::vector<PdfLine*> note_lines;
      std::ranges::for_each(note, [&](PdfLine& line) { note_lines.push_back(&line); });
      body.notes.push_back(join_lines(note_lines, page));
      lines.resize(begin);
      return;
    }
  }
}

}  // namespace

void extract_footnotes(std::span<PdfPage> pages) {
  std::vector<Footnote> footnotes;
  for (PdfPage& page : pages) {
    PageFootnoteFinder(page).append_footnotes(footnotes);
  }
  // A footnote may refer to a later one.
  for (auto footnote = footnotes.rbegin(); footnote != footnotes.rend(); ++footnote) {
    footnote->reference->notes.push_back(
        join_lines(footnote->lines, pages[footnote->lines.front()->page - 1]));
    for (PdfLine* line : footnote->lines) {
      line->notes.clear();
    }
  }
  for (const Footnote& footnote : footnotes) {
    for (PdfLine* line : footnote.lines) {
      line->text.clear();
      // These refer to a footnote that the file draws earlier.
      std::ranges::move(line->notes, std::back_inserter(pages[line->page - 1].margins));
    }
  }
  for (PdfPage& page : pages) {
    std::erase_if(page.lines, [](const PdfLine& line) { return line.text.empty(); });
    for (PdfLine& line : page.lines) {
      std::ranges::reverse(line.notes);
    }
  }
  for (size_t index = 1; index < pages.size(); ++index) {
    if (!pages[index].lines.empty()) {
      extract_interrupting_note(pages[index - 1], pages[index].lines.front());
    }
  }
}

}  // namespace driftless
