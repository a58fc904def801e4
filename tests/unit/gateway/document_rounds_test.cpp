#include "gateway/documents/document_rounds.h"

#include <gtest/gtest.h>

namespace driftless {
namespace {

TEST(DocumentRoundsTest, sends_a_refused_line_only_to_end_its_reservation) {
  for (const bool has_reservation : {false, true}) {
    DocumentRules rules;
    rules.is_cancellation = true;
    DocumentRounds rounds(rules, {{1, R"({"id":"lease","text":"Draft."})"}});
    if (has_reservation) {
      rounds.record_reservation();
    }
    rounds.begin_round();
    ASSERT_TRUE(rounds.parse_next_line());
    DocumentStates states;
    states.documents.try_emplace("lease");
    rounds.set_states(std::move(states));
    ASSERT_TRUE(rounds.decide_next_line());
    const std::vector<proto::DocumentMutation> mutations = rounds.take_mutations();
    ASSERT_EQ(mutations.size(), has_reservation ? 1 : 0);
    if (has_reservation) {
      EXPECT_EQ(mutations[0].change_case(), proto::DocumentMutation::CHANGE_NOT_SET);
      ASSERT_TRUE(rounds.record_result(0, Status()));
    }
    ASSERT_TRUE(rounds.is_finished());
    EXPECT_FALSE(rounds.get_finished_lines()[0].status);
  }
}

}  // namespace
}  // namespace driftless
