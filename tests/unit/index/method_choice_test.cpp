#include "index/scan/method_choice.h"

#include <gtest/gtest.h>

#include <deque>

namespace driftless {
namespace {

class MethodChoiceTest : public testing::Test {
 protected:
  void add_searches(size_t count, double stage_share, double candidate_share) {
    for (size_t index = 0; index < count; ++index) {
      Search& search = searches_.emplace_back(query_, std::span<const IndexSnapshotPointer>());
      search.is_seeded = true;
      search.stage_share = stage_share;
      search.candidate_share = candidate_share;
      new_searches_.push_back(&search);
    }
  }

  ptrdiff_t count_exhaustive_searches() {
    Kernels kernels = get_kernels(InstructionSet::kPortable);
    kernels.comparison_ns = 0.45;
    choose_search_methods(new_searches_, {}, kernels);
    return std::ranges::count(searches_, SearchMethod::kExhaustive, &Search::method);
  }

 private:
  IndexQuery query_;
  std::deque<Search> searches_;
  std::vector<Search*> new_searches_;
};

TEST_F(MethodChoiceTest, prunes_easy_searches_beside_a_few_hard_ones) {
  add_searches(29, 0, 0);
  add_searches(3, 0.9, 0.06);
  EXPECT_EQ(count_exhaustive_searches(), 0);
}

TEST_F(MethodChoiceTest, scans_for_all_searches_if_most_are_hard) {
  add_searches(4, 0, 0);
  add_searches(44, 0.7, 0.005);
  EXPECT_EQ(count_exhaustive_searches(), 48);
}

TEST_F(MethodChoiceTest, scans_only_for_the_searches_that_no_bound_helps) {
  add_searches(60, 0, 0);
  add_searches(2, 1, 1);
  EXPECT_EQ(count_exhaustive_searches(), 2);
}

}  // namespace
}  // namespace driftless
