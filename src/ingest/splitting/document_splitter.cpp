#include "ingest/splitting/document_splitter.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <optional>
#include <span>
#include <tuple>

#include "common/passages/stored_text.h"
#include "common/text.h"
#include "ingest/plain_text.h"
#include "ingest/splitting/boundaries.h"
#include "ingest/splitting/punctuation.h"
#include "ingest/splitting/token_check.h"

namespace driftless {
namespace {

// Leaves room for a phrase barrier before a note.
constexpr size_t kMaxCutBytes = kMaxSplitPassageBytes - kPhraseBarrier.size();
// A shorter last paragraph of a clause stays with the one before it.
constexpr size_t kMinLastParagraphBytes = 80;
// A paragraph that exceeds kMaxCutBytes is rather cut before this size, so that no tiny rest remains.
constexpr size_t kPreferredForcedCutBytes = 1500;

// Bounds the time for a text in which no cut keeps the tokens, such as one word that exceeds a passage.
constexpr size_t kMaxUnsafeCutCount = 8;

// Returns the last candidate up to the preferred size at which a cut changes no token, or else the first
// beyond it.
template <typename Predicate>
std::optional<size_t> find_safe_cut(std::string_view text, size_t min_offset, TokenCheck& check,
                                    const Predicate& is_candidate) {
  size_t unsafe_count = 0;
  const auto is_safe_cut = [&](size_t offset) {
    if (unsafe_count == kMaxUnsafeCutCount || !is_candidate(offset)) {
      return false;
    }
    ++unsafe_count;
    return check.is_safe_cut(text, offset);
  };
  for (size_t offset = kPreferredForcedCutBytes; offset >= min_offset; --offset) {
    if (is_safe_cut(offset)) {
      return offset;
    }
  }
  for (size_t offset = kPreferredForcedCutBytes + 1; offset <= kMaxCutBytes; ++offset) {
    if (is_safe_cut(offset)) {
      return offset;
    }
  }
  return std::nullopt;
}

// For a text that exceeds the limit and has no usable boundary: a space, or else a position between whole
// characters. It changes a token only if no cut can keep it.
size_t find_cut_within_sentence(std::string_view text, TokenCheck& check) {
  const auto follows_word = [&](size_t offset) {
    std::string_view rest = text.substr(offset);
    consume_code_point(rest);
    return is_blank({text.data() + offset, rest.data()}) &&
           trim_white_space(text.substr(0, offset)).size() == offset;
  };
  if (const auto offset = find_safe_cut(text, kMinParagraphBytes, check, follows_word)) {
    return *offset;
  }
  const std::vector<bool> is_interior = check.mark_word_interiors(text.substr(0, kMaxSplitPassageBytes));
  const auto is_between_words = [&](size_t offset) {
    return !is_interior[offset] && is_character_boundary(text, offset);
  };
  if (const auto offset = find_safe_cut(text, 1, check, is_between_words)) {
    return *offset;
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
size_t find_passage_end(std::string_view document, size_t begin, std::span<const Boundary> boundaries,
                        TokenCheck& check) {
  size_t unsafe_count = 0;
  const auto is_safe_cut = [&](size_t offset) {
    const bool is_safe =
        unsafe_count < kMaxUnsafeCutCount && check.is_safe_cut(document.substr(begin), offset - begin);
    unsafe_count += is_safe ? 0 : 1;
    return is_safe;
  };
  std::optional<size_t> paragraph_offset;
  absl::InlinedVector<std::tuple<BoundaryKind, bool, size_t>, 32> cuts;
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
    if (kind == BoundaryKind::kClause && (is_end || is_safe_cut(offset))) {
      return offset;
    }
    if (kind == BoundaryKind::kParagraph && size_bytes >= kMinParagraphBytes && !paragraph_offset &&
        is_safe_cut(offset)) {
      paragraph_offset = offset;
    }
    if (kind >= BoundaryKind::kTableRow || size_bytes >= kMinParagraphBytes) {
      cuts.emplace_back(kind, size_bytes <= kPreferredForcedCutBytes, offset);
    }
  }
  if (paragraph_offset) {
    return *paragraph_offset;
  }
  std::ranges::sort(cuts, std::greater());
  for (const auto& [kind, is_preferred, offset] : cuts) {
    if (is_safe_cut(offset)) {
      return offset;
    }
  }
  return begin + find_cut_within_sentence(document.substr(begin), check);
}

// Returns the passages as views of document.
std::vector<std::string_view> cut_text(std::string_view document, std::span<const Boundary> boundaries) {
  std::vector<std::string_view> passages;
  TokenCheck check;
  std::string_view rest = trim_white_space(document);
  const std::string_view text(document.data(), rest.data() + rest.size());
  while (!rest.empty()) {
    const size_t begin = rest.data() - text.data();
    while (!boundaries.empty() && boundaries.front().offset <= begin) {
      boundaries = boundaries.subspan(1);
    }
    const size_t length = find_passage_end(text, begin, boundaries, check) - begin;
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

// Returns the outline that document has without its inline margins. Each margin stays with the text before
// it, and no boundary follows one within a sentence.
Outline find_body_outline(const StructuredText& document) {
  if (document.inline_margins.empty()) {
    return find_outline(document);
  }
  StructuredText body = document;
  for (const MarginRange& margin : document.inline_margins) {
    std::replace_if(
        body.text.begin() + margin.begin, body.text.begin() + margin.end,
        [](char byte) { return byte != '\n' && byte != '\f'; }, ' ');
  }
  Outline outline = find_outline(body);
  const auto follows_margin = [&](const Boundary& boundary) {
    return std::ranges::binary_search(document.inline_margins, uint32_t{boundary.offset}, {},
                                      &MarginRange::end);
  };
  std::erase_if(outline.boundaries, [&](const Boundary& boundary) {
    return boundary.kind < BoundaryKind::kSentence && follows_margin(boundary);
  });
  for (Boundary& boundary : outline.boundaries) {
    const std::string_view gap =
        std::string_view(document.text)
            .substr(boundary.offset - boundary.white_space_bytes, boundary.white_space_bytes);
    if (const std::string_view margin = trim_white_space(gap); !margin.empty()) {
      boundary.white_space_bytes = gap.end() - margin.end();
    }
  }
  return outline;
}

// Returns the margins that start within the passage from begin to end and precede more of document's text, as
// offsets in that passage. The last one may reach its end.
std::vector<MarginRange> select_margins(const StructuredText& document, size_t begin, size_t end) {
  std::vector<MarginRange> selected;
  const auto offset = static_cast<uint32_t>(begin);
  for (auto margin = std::ranges::lower_bound(document.inline_margins, offset, {}, &MarginRange::begin);
       margin != document.inline_margins.end() && margin->begin < end && margin->end < document.text.size();
       ++margin) {
    // A request may not have the offset 0, so a link at the passage's start counts from after its bracket.
    const MarginRange range{std::max<uint32_t>(margin->begin - offset, 1),
                            std::min<uint32_t>(margin->end, end) - offset};
    const bool has_valid_begin =
        margin->begin != offset ||
        (offset != 0 && range.end > 1 &&
         starts_with_any(std::string_view(document.text).substr(offset), {"<", "(", "["}));
    if (has_valid_begin && (margin->end < end || end - begin < kMaxCutBytes)) {
      selected.push_back(range);
    }
  }
  return selected;
}

class PassageWriter {
 public:
  explicit PassageWriter(const StructuredText& document)
      : document_(document), outline_(find_body_outline(document)) {}

  std::vector<std::string> write_passages() && {
    std::span notes(document_.notes);
    for (const std::string_view text : cut_text(document_.text, outline_.boundaries)) {
      const size_t begin = text.data() - document_.text.data();
      PassageLayout layout = get_layout(begin);
      layout.margins = select_margins(document_, begin, begin + text.size());
      add_passage(text, layout);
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
    if (text.find('\f') != std::string_view::npos) {
      std::ranges::replace(passage, '\f', '\n');
      if (!TokenCheck().has_same_tokens(text, passage)) {
        passage = text;  // A form feed sets a page label apart.
      }
    }
    if (!layout.margins.empty() && layout.margins.back().end == passage.size()) {
      passage += '\n';  // A request and a backup may only have offsets within the text.
    }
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
