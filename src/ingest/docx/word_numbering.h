// Computes the numbers that Word shows before the paragraphs of lists (ECMA-376, part 1, 17.9). The file
// stores only the lists' definitions.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <optional>
#include <pugixml.hpp>
#include <string>
#include <utility>

#include "ingest/docx/word_fields.h"
#include "ingest/docx/word_styles.h"
#include "ingest/structured_text.h"

namespace driftless {

// Of the last number in a paragraph.
struct ListPosition {
  int list_id = 0;  // 0 if the paragraph has no number yet.
  size_t level_index = 0;
  bool follows_text = false;
};

struct ListLabel {
  std::string text;  // As Word shows it, such as "Section 8.1" or "(a)".
  // Without a clause for an item: a bullet, a lowercase letter or numeral, or a label with a parenthesis.
  ParagraphStyle style;
  ListPosition position;
};

// The elements must outlive this object.
class WordNumbering {
 private:
  static constexpr size_t kLevelCount = 9;
  using Counters = std::array<std::optional<int>, kLevelCount>;

 public:
  // The progress of the lists in one story, such as the body or a comment.
  struct State {
    ListPosition last_position;
    absl::flat_hash_map<int, Counters> counters;              // By definition.
    absl::flat_hash_set<std::pair<int, size_t>> used_levels;  // The ID of a list and the index of its level.
  };

  // numbering is the root of that part, or null.
  WordNumbering(pugi::xml_node numbering, const WordStyles& styles);

  // Counts the paragraph in its list, and returns its label, which is empty if it is in none. Call it for
  // each paragraph of a story, in order.
  ListLabel count_paragraph(const WordProperties& properties, State& state) const;

  // Counts a LISTNUM field in its list, and returns its number (17.16.5.33). position is that of its
  // paragraph's label, and becomes the field's. follows_text says whether the paragraph has text before it.
  std::string count_field(const ListField& field, bool follows_text, ListPosition& position,
                          State& state) const;

 private:
  struct Level {
    std::string_view format;
    std::string_view pattern;  // "%1" stands for the number of the first level.
    std::string_view style_id;
    int start = 0;
    size_t restarting_level_count = kLevelCount;  // The first levels, each of which restarts this one.
    bool is_legal = false;                        // All its numbers are decimal.
  };
  using Levels = std::array<Level, kLevelCount>;
  // The lists with one definition continue each other's numbers.
  struct List {
    int definition_id = 0;
    Levels levels;
    std::array<std::optional<int>, kLevelCount> start_overrides;  // Each applies once in a story.
  };

  static void read_level(pugi::xml_node element, Levels& levels);
  static std::string format_label(const List& list, const Counters& counters, size_t level_index);
  static std::string format_citation(const List& list, const Counters& counters, size_t level_index);

  void add_predefined_lists();
  // start_number replaces the next number of the item's level.
  const Counters& count_item(const ListPosition& position, std::optional<int> start_number,
                             State& state) const;

  absl::flat_hash_map<int, List> lists_;
  absl::flat_hash_map<std::string_view, int> list_ids_;  // By the name of their definition.
};

}  // namespace driftless
