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

TEST(DocumentRoundsTest, sorts_mutations_by_id_and_finishes_only_the_line_of_the_applied_one) {
  DocumentRules rules;
  DocumentRounds rounds(rules,
                        {{1, R"({"id":"lease","text":"Draft."})"}, {2, R"({"id":"annex","text":"Draft."})"}});
  rounds.begin_round();
  ASSERT_TRUE(rounds.parse_next_line() && rounds.parse_next_line());
  DocumentStates states;
  states.documents.try_emplace("lease");
  states.documents.try_emplace("annex");
  rounds.set_states(std::move(states));
  ASSERT_TRUE(rounds.decide_next_line() && rounds.decide_next_line());
  const std::vector<proto::DocumentMutation> mutations = rounds.take_mutations();
  ASSERT_EQ(mutations.size(), 2);
  EXPECT_EQ(mutations[0].id(), "annex");
  ASSERT_TRUE(rounds.record_result(0, Status()));
  ASSERT_TRUE(rounds.record_result(1, make_error(ErrorCode::kPreconditionFailed, "skipped")));
  ASSERT_EQ(rounds.get_finished_lines().size(), 1);
  EXPECT_EQ(rounds.get_finished_lines()[0].line_number, 2);
}

}  // namespace
}  // namespace driftless
