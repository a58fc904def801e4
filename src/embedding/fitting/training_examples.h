// Derives pairs of a query and its passage from unlabelled passages.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "embedding/fitting/vocabulary_fitting.h"
#include "embedding/split_mix.h"

namespace driftless {

// Positions count the tokens of a passage for which Token::has_own_position() holds.
struct TokenPositionRange {
  uint32_t begin;
  uint32_t end;

  bool contains(uint32_t position) const { return position - begin < end - begin; }
};

// The positions are equal unless the row is that of a word pair or a bigram.
struct RowOccurrence {
  uint32_t row;
  uint16_t first_position;
  uint16_t last_position;
};

struct TrainingPassage {
  std::vector<RowOccurrence> occurrences;  // Only of vocabulary rows.
  // Short sentences, which are mostly headings and quoted defined terms.
  std::vector<TokenPositionRange> headings;
  uint32_t position_count = 0;
};

struct TrainingExample {
  std::vector<uint32_t> query_rows;
  std::vector<uint32_t> passage_rows;
};

// Immutable, and so thread-safe.
class TrainingCorpus {
 public:
  TrainingCorpus(const TokenizerSettings& settings, std::span<const Term> terms,
                 std::span<const std::string_view> texts);

  std::span<const TrainingPassage> get_passages() const { return passages_; }

  // Returns the indexes of the passages that are long enough for sample_example.
  std::vector<uint32_t> list_eligible_passages() const;

  // The query is a heading or a random span of the passage, with some unrelated words. The passage loses
  // random words and usually the query's, so that only related words can match the two.
  void sample_example(uint32_t passage_index, SplitMix& generator, TrainingExample& example) const;

 private:
  std::vector<TrainingPassage> passages_;
  // The running sum of Term::passage_count over the rows of tokens.
  std::vector<uint32_t> cumulative_counts_;
};

}  // namespace driftless
