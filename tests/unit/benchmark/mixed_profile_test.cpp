#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include <ranges>
#include <set>
#include <sstream>

#include "benchmark/corpus_writer.h"
#include "unit/benchmark/sample_corpus.h"

namespace driftless {
namespace {

class MixedProfileTest : public testing::Test {
 protected:
  Corpus corpus = create_sample_corpus({.profile = Profile::kMixed});
};

TEST_F(MixedProfileTest, filters_have_the_requested_selectivity) {
  std::vector<PassageLabels> contracts(100'000);
  for (size_t index = 0; index < contracts.size(); ++index) {
    contracts[index] = generate_contract_labels(corpus.get_sources(), 1, index);
  }
  RandomStream random(1, RandomPurpose::kQuery, 0);
  for (const FilterKind kind :
       {FilterKind::kEquality, FilterKind::kConjunction, FilterKind::kRange, FilterKind::kWall}) {
    for (const double selectivity : {0.002, 0.01, 0.05, 0.2, 0.5}) {
      const LabelFilter filter = generate_filter(corpus.get_sources(), kind, selectivity, random);
      const double share =
          std::ranges::count_if(contracts, std::bind_front(&LabelFilter::accepts, &filter)) / 1e5;
      EXPECT_NEAR(kind == FilterKind::kWall ? std::min(share, 1 - share) : share, selectivity,
                  0.25 * selectivity)
          << filter.format_json();
    }
  }
}

TEST_F(MixedProfileTest, three_searches_in_ten_have_a_filter_of_their_own) {
  std::multiset<std::string> filters;
  int default_k_count = 0;
  for (uint64_t index = 0; index < 5000; ++index) {
    const BenchmarkQuery query = generate_query(corpus, {}, index);
    default_k_count += query.k == 10 ? 1 : 0;
    if (query.filter_kind != FilterKind::kNone) {
      EXPECT_EQ(filters.count(*filters.insert(query.filter.format_json())), 1);
    }
  }
  EXPECT_NEAR(filters.size(), 1500, 100);
  EXPECT_NEAR(default_k_count, 4250, 100);
}

TEST_F(MixedProfileTest, contracts_share_metadata_and_repeat_boilerplate) {
  EXPECT_EQ(corpus.generate_passage(0).metadata, corpus.generate_passage(49).metadata);
  EXPECT_NE(corpus.generate_passage(49).metadata, corpus.generate_passage(50).metadata);
  std::ostringstream output;
  EXPECT_NEAR(write_corpus(corpus, {0, 10'000}, output).value().duplicate_count, 400, 100);
}

TEST_F(MixedProfileTest, stale_profile_adds_the_same_unseen_words_to_a_third_of_passages_and_queries) {
  const Corpus stale = create_sample_corpus({.profile = Profile::kStale});
  std::map<std::string, int> passage_counts;  // By word. Every word of the sources has a digit.
  const auto list_unseen_words = [](const std::string& text) {
    std::set<std::string> words = absl::StrSplit(text, ' ', absl::SkipEmpty());
    std::erase_if(words,
                  [](const std::string& word) { return std::ranges::any_of(word, absl::ascii_isdigit); });
    return words;
  };
  int changed_passage_count = 0;
  for (uint64_t index = 0; index < 6000; ++index) {
    changed_passage_count += stale.generate_text(index) != corpus.generate_text(index) ? 1 : 0;
    for (const std::string& word : list_unseen_words(stale.generate_text(index))) {
      ++passage_counts[word];
    }
  }
  EXPECT_NEAR(changed_passage_count, 2000, 150);
  EXPECT_NEAR(std::ranges::max(std::views::values(passage_counts)), 1000, 150);
  int matching_query_count = 0;
  for (uint64_t index = 0; index < 3000; ++index) {
    const auto words = list_unseen_words(generate_query(stale, {.mix = {1}}, index).text);
    matching_query_count += !words.empty() && passage_counts.contains(*words.begin()) ? 1 : 0;
  }
  EXPECT_NEAR(matching_query_count, 1000, 150);
}

}  // namespace
}  // namespace driftless
