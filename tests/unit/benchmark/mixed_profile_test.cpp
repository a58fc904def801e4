#include <gtest/gtest.h>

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

}  // namespace
}  // namespace driftless
