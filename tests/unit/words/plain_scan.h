// Generated documents and expressions, and their meaning by exhaustive search. It shares no code with
// src/words.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <random>
#include <string>
#include <vector>

#include "common/passages/stored_text.h"

namespace driftless {

using Words = std::vector<std::string>;

struct GeneratedPassage {
  std::string stored_text;
  std::vector<Words> readings{{}};  // Each way to read it. "|" is a barrier.
};

// The readings of a passage, and then of each passage that a match may continue into.
using PassageChain = std::vector<const GeneratedPassage*>;

struct GeneratedExpression {
  std::string match;
  std::function<bool(const PassageChain&)> is_satisfied;
  // Takes the chain of each passage of a document that the caller may see.
  std::function<bool(const std::vector<PassageChain>&)> is_satisfied_by_document =
      [is_satisfied = is_satisfied](const std::vector<PassageChain>& chains) {
        return std::ranges::any_of(chains, is_satisfied);
      };
};

class TextGenerator {
 public:
  explicit TextGenerator(uint32_t seed) : random_(seed) {}

  size_t draw_below(size_t limit) { return random_() % limit; }

  GeneratedPassage draw_passage() {
    GeneratedPassage passage;
    PassageLayout layout;
    std::string& text = passage.stored_text;
    const auto append_margin = [&] {
      const std::string word = draw_word();
      const auto begin = static_cast<uint32_t>(text.size());
      text += word + "\n";
      layout.margins.push_back({begin, static_cast<uint32_t>(text.size())});
      return word;
    };
    // Symbols and barriers that follow each other count as one.
    size_t previous_kind = SIZE_MAX;
    for (size_t count = draw_below(8); count > 0; --count) {
      std::vector<Words> choices;
      const std::string word = draw_word();
      const size_t kind = draw_below(30);
      if (kind == 0 && previous_kind != kind) {
        text += kPhraseBarrier;
        choices = {{"|"}};
      } else if (kind == 1 && previous_kind != kind) {
        text += "№ ";
        choices = {{"no"}, {}};
      } else if (kind == 2) {
        choices = {{append_margin()}, {}};
      } else if (kind == 3) {
        text += "ab-\n  cd, ";
        choices = {{"ab", "cd"}, {"abcd"}};
      } else if (kind == 4) {
        text += "ab-\n";
        choices = {{"ab", append_margin(), "cd"}, {"ab", "cd"}, {"abcd"}};
        text += "cd; ";
      } else {
        text += word + std::array{" ", " ", ", ", ".\n", " (", " - "}[draw_below(6)];
        choices = {{word}};
      }
      previous_kind = kind;
      std::vector<Words> readings;
      for (const Words& reading : passage.readings) {
        for (const Words& choice : choices) {
          std::ranges::copy(choice, std::back_inserter(readings.emplace_back(reading)));
        }
      }
      passage.readings = std::move(readings);
    }
    text += ".";
    append_layout(text, layout);
    return passage;
  }

  GeneratedExpression draw_expression(int depth = 2) {
    const size_t kind = draw_below(depth == 0 ? 3 : 6);
    if (kind < 2) {
      const Words phrase = draw_phrase();
      return {format_phrase(phrase),
              [=](const PassageChain& chain) { return has_match(chain, {phrase}, {}, 0); }};
    }
    if (kind == 2) {
      const std::vector<Words> first{draw_phrase(), draw_phrase()};
      const std::vector<Words> second{draw_phrase()};
      const size_t distance = 1 + draw_below(9);
      return {fmt::format("({} OR {}) /{} {}", format_phrase(first[0]), format_phrase(first[1]), distance,
                          format_phrase(second[0])),
              [=](const PassageChain& chain) {
                return has_match(chain, first, second, distance) || has_match(chain, second, first, distance);
              }};
    }
    const GeneratedExpression left = draw_expression(depth - 1);
    if (kind == 3) {
      return {fmt::format("NOT ({})", left.match), std::not_fn(left.is_satisfied),
              std::not_fn(left.is_satisfied_by_document)};
    }
    const GeneratedExpression right = draw_expression(depth - 1);
    return {fmt::format("({}) {} ({})", left.match, kind == 4 ? "AND" : "OR", right.match),
            [=](const PassageChain& chain) {
              return kind == 4 ? left.is_satisfied(chain) && right.is_satisfied(chain)
                               : left.is_satisfied(chain) || right.is_satisfied(chain);
            },
            [=](const std::vector<PassageChain>& chains) {
              return kind == 4
                         ? left.is_satisfied_by_document(chains) && right.is_satisfied_by_document(chains)
                         : left.is_satisfied_by_document(chains) || right.is_satisfied_by_document(chains);
            }};
  }

 private:
  // Some words are frequent enough for pair terms, and others are not.
  std::string draw_word() {
    const size_t index = draw_below(1 + draw_below(9));
    return index < 6 ? std::array{"as", "is", "ab", "cd", "abcd", "no"}[index]
                     : fmt::format("po{}", draw_below(40));
  }

  Words draw_phrase() {
    Words phrase(1 + draw_below(1 + draw_below(5)));
    for (std::string& word : phrase) {
      word = draw_word();
      if (draw_below(8) == 0) {
        word = word.substr(0, 1 + draw_below(3)) + "!";
      }
    }
    return phrase;
  }

  static std::string format_phrase(const Words& phrase) {
    return fmt::format("\"{}\"", fmt::join(phrase, " "));
  }

  static bool has_phrase_at(const Words& text, size_t position, const Words& phrase) {
    return position + phrase.size() <= text.size() &&
           std::equal(phrase.begin(), phrase.end(), text.begin() + static_cast<ptrdiff_t>(position),
                      [](const std::string& word, const std::string& token) {
                        return word.ends_with('!') ? token.starts_with(word.substr(0, word.size() - 1))
                                                   : token == word;
                      });
  }

  // Whether one of earlier starts in the first passage and, unless later is empty, one of those follows it.
  static bool has_match(const PassageChain& chain, const std::vector<Words>& earlier,
                        const std::vector<Words>& later, size_t distance) {
    constexpr size_t kMaxMatchWordCount = 20;
    const std::function<bool(const Words&, size_t, size_t)> search = [&](const Words& text, size_t first_size,
                                                                         size_t passage_count) {
      if (passage_count < chain.size() && text.size() < first_size + kMaxMatchWordCount) {
        return std::ranges::any_of(chain[passage_count]->readings, [&](const Words& reading) {
          Words longer = text;
          std::ranges::copy(reading, std::back_inserter(longer));
          return search(longer, passage_count == 0 ? longer.size() : first_size, passage_count + 1);
        });
      }
      for (size_t start = 0; start < first_size; ++start) {
        for (const Words& phrase : earlier) {
          if (has_phrase_at(text, start, phrase) &&
              (later.empty() || has_phrase_within(text, start + phrase.size(), distance, later))) {
            return true;
          }
        }
      }
      return false;
    };
    return search({}, 0, 0);
  }

  static bool has_phrase_within(const Words& text, size_t begin, size_t distance,
                                const std::vector<Words>& phrases) {
    for (size_t position = begin; position < std::min(text.size(), begin + distance) && text[position] != "|";
         ++position) {
      if (std::ranges::any_of(phrases,
                              [&](const Words& phrase) { return has_phrase_at(text, position, phrase); })) {
        return true;
      }
    }
    return false;
  }

  std::mt19937 random_;
};

}  // namespace driftless
