#include "ingest/pdf/footnotes.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_split.h>

#include <cmath>
#include <optional>

#include "ingest/pdf/paragraph_writer.h"
#include "ingest/text_builder.h"

namespace driftless {
namespace {

// Fonts of one size differ in their height.
constexpr float kHeightTolerance = 0.06F;

struct Footnote {
  PdfLine* reference = nullptr;
  std::vector<PdfLine*> lines;
};

std::string_view remove_brackets(std::string_view mark) {
  mark.remove_prefix(std::min(mark.find_first_not_of("(["), mark.size()));
  return mark.substr(0, mark.find_last_not_of(").]") + 1);
}

bool is_below(const PdfLine& line, const PdfLine& other) {
  return line.box.top > other.box.get_middle();
}

class PageFootnoteFinder {
 public:
  explicit PageFootnoteFinder(PdfPage& page) : lines_(page.lines) {
    for (PdfLine& line : lines_) {
      for (const PdfLine::Superscript& superscript : line.superscripts) {
        if (superscript.offset == 0 || !is_note_mark(superscript.text)) {
          continue;
        }
        for (const absl::string_view mark : absl::StrSplit(superscript.text, ',', absl::SkipEmpty())) {
          references_.try_emplace(std::string(remove_brackets({mark.data(), mark.size()})), &line);
        }
      }
    }
  }

  // footnotes has those of the earlier pages.
  void append_footnotes(std::vector<Footnote>& footnotes) {
    const size_t earlier_count = footnotes.size();
    std::optional<size_t> first_index;
    for (size_t index = 0, end = 0; index < lines_.size() && (!references_.empty() || end == index);
         ++index) {
      PdfLine& line = lines_[index];
      if (PdfLine* reference = take_reference(line)) {
        first_index = first_index.value_or(index);
        footnotes.push_back({reference});
      } else if (!first_index || end != index || !continues_footnote(footnotes.back(), line)) {
        continue;
      }
      footnotes.back().lines.push_back(&line);
      end = index + 1;
    }
    if (earlier_count != 0) {
      append_continuation(footnotes[earlier_count - 1], first_index.value_or(lines_.size()));
    }
  }

 private:
  // Returns the line that refers to the footnote with which line starts, or else null.
  PdfLine* take_reference(const PdfLine& line) {
    const bool has_raised_mark = !line.superscripts.empty() && line.superscripts.front().offset == 0;
    const std::string_view start = has_raised_mark ? line.superscripts.front().text : line.text;
    const auto entry = references_.find(std::string(remove_brackets(start.substr(0, start.find(' ')))));
    if (entry == references_.end() || !is_below(line, *entry->second) ||
        (!has_raised_mark &&
         line.box.get_height() > (1 - kHeightTolerance) * entry->second->box.get_height())) {
      return nullptr;
    }
    return references_.extract(entry).mapped();
  }

  static bool continues_footnote(const Footnote& footnote, const PdfLine& line) {
    const PageBox& first = footnote.lines.front()->box;
    const PageBox& last = footnote.lines.back()->box;
    const float max_height = std::max(first.get_height() * (1 + kHeightTolerance),
                                      footnote.reference->box.get_height() * (1 - kHeightTolerance));
    return line.box.get_height() < max_height && line.box.bottom > last.get_middle() &&
           line.box.top < last.bottom + 1.5F * last.get_height();
  }

  // The rest of a footnote of the previous page precedes lines_[end].
  void append_continuation(Footnote& footnote, size_t end) {
    const PdfLine& last = *footnote.lines.back();
    const float height = footnote.lines.front()->box.get_height();
    if (lines_.empty() || last.page + 1 != lines_.front().page ||
        height > (1 - kHeightTolerance) * footnote.reference->box.get_height()) {
      return;
    }
    size_t begin = end;
    while (begin > 0 && std::abs(lines_[begin - 1].box.get_height() / height - 1) < kHeightTolerance / 2 &&
           (begin == lines_.size() || is_below(lines_[begin], lines_[begin - 1]))) {
      --begin;
    }
    // Small print at the end of a page is text of its own, unless a footnote follows or is unfinished.
    if (begin != 0 && begin != end && (is_unfinished(last) || end != lines_.size()) &&
        lines_[begin].box.top - lines_[begin - 1].box.bottom > height / 2) {
      for (PdfLine& line : std::span(lines_).subspan(begin, end - begin)) {
        footnote.lines.push_back(&line);
      }
    }
  }

  std::vector<PdfLine>& lines_;
  absl::flat_hash_map<std::string, PdfLine*> references_;  // By mark, until its footnote is found.
};

}  // namespace

void extract_footnotes(std::span<PdfPage> pages) {
  std::vector<Footnote> footnotes;
  for (PdfPage& page : pages) {
    PageFootnoteFinder(page).append_footnotes(footnotes);
  }
  // A footnote may refer to a later one.
  for (auto footnote = footnotes.rbegin(); footnote != footnotes.rend(); ++footnote) {
    TextBuilder builder;
    ParagraphWriter writer(builder);
    for (const PdfLine* line : footnote->lines) {
      writer.write_line(*line, /*right_edge=*/0);
    }
    std::vector<std::string>& notes = footnote->reference->notes;
    notes.push_back(std::move(builder).flatten_text());
  }
  for (const Footnote& footnote : footnotes) {
    for (PdfLine* line : footnote.lines) {
      line->text.clear();
    }
  }
  for (PdfPage& page : pages) {
    std::erase_if(page.lines, [](const PdfLine& line) { return line.text.empty(); });
    for (PdfLine& line : page.lines) {
      std::ranges::reverse(line.notes);
    }
  }
}

}  // namespace driftless
