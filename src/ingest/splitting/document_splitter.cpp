#include "ingest/splitting/document_splitter.h"

#include <algorithm>
#include <optional>
#include <span>
#include <tuple>

#include "common/passages/stored_text.h"
#include "common/text.h"
#include "ingest/plain_text.h"
#include "ingest/splitting/boundaries.h"
#include "ingest/splitting/punctuation.h"

namespace driftless {
namespace {

// Leaves room for a phrase barrier before a note.
constexpr size_t kMaxCutBytes = kMaxSplitPassageBytes - kPhraseBarrier.size();
// A shorter last paragraph of a clause stays with the one before it.
constexpr size_t kMinLastParagraphBytes = 80;
// A paragraph that exceeds kMaxCutBytes is rather cut before this size, so that no tiny rest remains.
constexpr size_t kPreferredForcedCutBytes = 1500;

// For a text that exceeds the limit and has no boundary: the last space, or else the last whole character.
size_t find_cut_within_sentence(std::string_view text) {
  if (const size_t space = text.find_last_of(" \t\n", kPreferredForcedCutBytes);
      space != std::string_view::npos && space >= kMinParagraphBytes) {
    return space;
  }
  for (size_t offset = kPreferredForcedCutBytes; offset >= kMinParagraphBytes; --offset) {
    if (is_character_boundary(text, offset)) {
      return offset;
    }
  }
  size_t offset = kPreferredForcedCutBytes;
  while ((text[offset] & 0xC0) == 0x80) {
    --offset;
  }
  return offset;
}

// Returns the end of the passage that starts at begin. boundaries are those after begin.
size_t find_passage_end(std::string_view document, size_t begin, std::span<const Boundary> boundaries) {
  std::optional<size_t> paragraph_offset;
  std::tuple best_cut(BoundaryKind::kLine, false, size_t{0});
  for (size_t index = 0;; ++index) {
    const bool is_end = index == boundaries.size();
    const size_t offset = is_end ? document.size() : boundaries[index].offset;
    const BoundaryKind kind = is_end ? BoundaryKind::kClause : boundaries[index].kind;
    const size_t text_end = is_end ? offset : offset - boundaries[index].white_space_bytes;
    const size_t size_bytes = text_end - begin;
    if (size_bytes > kMaxCutBytes ||
        (paragraph_offset && text_end - *paragraph_offset >= kMinLastParagraphBytes)) {
      break;
    }
    if (kind == BoundaryKind::kClause) {
      return offset;
    }
    if (kind == BoundaryKind::kParagraph && size_bytes >= kMinParagraphBytes && !paragraph_offset) {
      paragraph_offset = offset;
    }
    if (kind >= BoundaryKind::kTableRow || size_bytes >= kMinParagraphBytes) {
      best_cut = std::max(best_cut, {kind, size_bytes <= kPreferredForcedCutBytes, offset});
    }
  }
  const size_t end = paragraph_offset.value_or(std::get<size_t>(best_cut));
  return end != 0 ? end : begin + find_cut_within_sentence(document.substr(begin));
}

// Returns the passages as views of document.
std::vector<std::string_view> cut_text(std::string_view document, std::span<const Boundary> boundaries) {
  std::vector<std::string_view> passages;
  std::string_view rest = trim_white_space(document);
  const std::string_view text(document.data(), rest.data() + rest.size());
  while (!rest.empty()) {
    const size_t begin = rest.data() - text.data();
    while (!boundaries.empty() && boundaries.front().offset <= begin) {
      boundaries = boundaries.subspan(1);
    }
    const size_t length = find_passage_end(text, begin, boundaries) - begin;
    passages.push_back(trim_white_space(rest.substr(0, length)));
    rest = trim_white_space(rest.substr(length));
  }
  return passages;
}

// Returns the last of the ascending entries at or before offset, or else null.
template <typename Entry>
const Entry* find_entry(const std::vector<Entry>& entries, size_t offset) {
  const auto next = std::ranges::upper_bound(entries, offset, {}, &Entry::offset);
  return next == entries.begin() ? nullptr : &*std::prev(next);
}

class PassageWriter {
 public:
  explicit PassageWriter(const StructuredText& document)
      : document_(document), outline_(find_outline(document)) {}

  std::vector<std::string> write_passages() && {
    std::span notes(document_.notes);
    for (const std::string_view text : cut_text(document_.text, outline_.boundaries)) {
      const size_t begin = text.data() - document_.text.data();
      add_passage(text, get_layout(begin));
      if (!notes.empty() && classify_ending(text) == Ending::kSentence) {
        const auto later_note = std::ranges::upper_bound(notes, begin + text.size(), {}, &Note::offset);
        add_notes({notes.begin(), later_note});
        notes = {later_note, notes.end()};
      }
    }
    add_notes(notes);
    if (!document_.margins.empty()) {
      add_separate_texts(document_.margins, {.page = get_layout(document_.margins.front().offset).page});
    }
    return std::move(passages_);
  }

 private:
  using Note = StructuredText::Note;

  PassageLayout get_layout(size_t offset) const {
    const auto* page_start = find_entry(document_.page_starts, offset);
    const ClauseStart* clause_start = find_entry(outline_.clause_starts, offset);
    const bool has_clause = clause_start != nullptr && clause_start->clause.size() <= kMaxClauseBytes;
    return {.page = page_start == nullptr ? 0 : page_start->page,
            .clause = has_clause ? clause_start->clause : ""};
  }

  void add_passage(std::string_view text, const PassageLayout& layout) {
    std::string& passage = passages_.emplace_back(text);
    std::ranges::replace(passage, '\f', '\n');
    append_layout(passage, layout);
  }

  void end_with_barrier() {
    if (!passages_.empty()) {
      const std::string_view text = remove_margins(passages_.back());
      passages_.back().insert(text.size(), text.ends_with(kPhraseBarrier) ? "" : kPhraseBarrier);
    }
  }

  // A note has the page and the clause of its reference.
  void add_notes(std::span<const Note> notes) {
    const auto get_note_layout = [&](const Note& note) { return get_layout(std::max(note.offset, 1U) - 1); };
    while (!notes.empty()) {
      const PassageLayout layout = get_note_layout(notes.front());
      const auto end = std::ranges::find_if(notes, [&](const Note& note) {
        const PassageLayout other = get_note_layout(note);
        return other.page != layout.page || other.clause != layout.clause;
      });
      add_separate_texts({notes.begin(), end}, layout);
      notes = {end, notes.end()};
    }
  }

  // Each note is cut like a table row, so that short ones share a passage.
  void add_separate_texts(std::span<const Note> notes, const PassageLayout& layout) {
    StructuredText joined;
    for (const Note& note : notes) {
      const auto begin = static_cast<uint32_t>(joined.text.size());
      joined.text.append(note.text).append(note.text.ends_with(kPhraseBarrier) ? "" : kPhraseBarrier);
      joined.table_rows.push_back({begin, static_cast<uint32_t>(joined.text.size())});
      joined.text += "\n\n";
    }
    end_with_barrier();
    for (const std::string_view text : cut_text(joined.text, find_outline(joined).boundaries)) {
      add_passage(text, layout);
    }
  }

  const StructuredText& document_;
  const Outline outline_;
  std::vector<std::string> passages_;
};

}  // namespace

std::vector<std::string> split_structured_text(const StructuredText& document) {
  return PassageWriter(document).write_passages();
}

std::vector<std::string> split_document_for_storage(std::string_view document) {
  return split_structured_text(read_plain_text(document));
}

}  // namespace driftless
