#include "benchmark/answer_checker.h"

#include <gtest/gtest.h>

#include "benchmark/answer_log.h"
#include "unit/benchmark/sample_corpus.h"

namespace driftless {
namespace {

TimePoint make_time(int seconds) {
  return TimePoint(std::chrono::seconds(seconds));
}

// The search runs from second 10 to second 20, and asks for the text of passage 5.
class AnswerCheckerTest : public testing::Test {
 protected:
  SampledAnswer search() const {
    return {query, make_time(10), make_time(20), {.hits = cluster.search(query.text, query.k)}};
  }
  bool is_accepted(const SampledAnswer& sample, const std::deque<WriteRecord>& writes = {}) const {
    const AnswerLog log = parse_answer_log(format_answer_log({{sample}, writes})).value();
    return check_answers(corpus, cluster.embedder, {&log, 1}, {0, 2}).value().empty() &&
           check_answers(corpus, cluster.embedder, {&log, 1}, {1, 2}).value().empty();
  }

  Corpus corpus = create_sample_corpus({.passage_count = 300});
  ReferenceCluster cluster{corpus};
  BenchmarkQuery query{corpus.generate_text(5)};
};

TEST_F(AnswerCheckerTest, accepts_only_the_exact_answer) {
  EXPECT_TRUE(is_accepted(search()));
  using Hits = std::vector<AnswerHit>;
  const std::vector<void (*)(Hits&)> corruptions = {
      [](Hits& hits) { hits.pop_back(); },     [](Hits& hits) { std::swap(hits[1], hits[2]); },
      [](Hits& hits) { hits[9] = hits[8]; },   [](Hits& hits) { ++hits[0].distance; },
      [](Hits& hits) { ++hits[3].text_hash; }, [](Hits& hits) { hits[0].id = "other"; }};
  for (const auto& corrupt : corruptions) {
    SampledAnswer sample = search();
    corrupt(sample.answer.hits);
    EXPECT_FALSE(is_accepted(sample));
  }
  cluster.rows.erase(search().answer.hits[9].id);
  EXPECT_FALSE(is_accepted(search()));
}

TEST_F(AnswerCheckerTest, judges_a_write_by_its_timing_and_outcome) {
  const SampledAnswer before = search();
  cluster.put(corpus.generate_passage(5, 1));
  const SampledAnswer edited = search();
  cluster.rows.erase(Corpus::format_id(5));
  for (const auto& [state, after] :
       {std::pair(PassageState(1), edited), std::pair(PassageState(), search())}) {
    // Send second, reply second, outcome, and whether the old and the new state are allowed.
    for (const auto& [sent, replied, outcome, allows_old, allows_new] :
         {std::tuple(1, 2, Outcome::kFull, false, true), std::tuple(9, 11, Outcome::kFull, true, true),
          std::tuple(21, 22, Outcome::kFull, true, false), std::tuple(1, 2, Outcome::kTimeout, true, true),
          std::tuple(1, 2, Outcome::kRefused, true, false)}) {
      const WriteRecord write{{make_time(sent), make_time(replied), outcome}, 5, state};
      EXPECT_EQ(is_accepted(before, {write}), allows_old);
      EXPECT_EQ(is_accepted(after, {write}), allows_new);
    }
  }
}

TEST_F(AnswerCheckerTest, orders_two_writes_of_one_passage_unless_they_overlap) {
  cluster.put(corpus.generate_passage(5, 1));
  query.text = corpus.generate_text(5, 1);
  const WriteRecord edit{{make_time(1), make_time(3), Outcome::kFull}, 5, 1};
  EXPECT_TRUE(is_accepted(search(), {edit, {{make_time(2), make_time(5), Outcome::kFull}, 5, std::nullopt}}));
  EXPECT_FALSE(
      is_accepted(search(), {edit, {{make_time(4), make_time(5), Outcome::kFull}, 5, std::nullopt}}));
}

TEST_F(AnswerCheckerTest, requires_an_acknowledged_insert) {
  query.text = corpus.generate_text(300);
  const WriteRecord write{{make_time(1), make_time(2), Outcome::kFull}, 300, 0};
  EXPECT_FALSE(is_accepted(search(), {write}));
  cluster.put(corpus.generate_passage(300));
  EXPECT_TRUE(is_accepted(search(), {write}));
  EXPECT_FALSE(is_accepted(search()));
}

TEST_F(AnswerCheckerTest, judges_each_log_by_its_own_writes) {
  const AnswerLog unchanged{{search()}};
  cluster.rows.erase(Corpus::format_id(5));
  const AnswerLog deleting{{search()}, {{{make_time(1), make_time(2), Outcome::kFull}, 5, std::nullopt}}};
  EXPECT_EQ(check_answers(corpus, cluster.embedder, std::array{unchanged, deleting}).value().size(), 0);
  EXPECT_EQ(
      check_answers(corpus, cluster.embedder, std::array{deleting, AnswerLog{{search()}}}).value().size(), 1);
}

TEST_F(AnswerCheckerTest, checks_a_partial_answer_over_the_searched_shards) {
  const ShardId excluded = compute_shard(Corpus::format_id(5), 4);
  const auto mark_partial = [&](SampledAnswer sample) {
    sample.answer = {{}, true, 4, {to_underlying(excluded)}, sample.answer.hits};
    return sample;
  };
  EXPECT_FALSE(is_accepted(mark_partial(search())));
  std::erase_if(cluster.rows, [&](const auto& row) { return compute_shard(row.first, 4) == excluded; });
  EXPECT_TRUE(is_accepted(mark_partial(search())));
  EXPECT_FALSE(is_accepted(search()));
}

TEST_F(AnswerCheckerTest, applies_the_filter) {
  query.filter = {{{LabelField::kOffice, LabelCondition::Operator::kAnyOf, {0}}}};
  EXPECT_FALSE(is_accepted(search()));
  std::erase_if(cluster.rows, [&](const auto& row) {
    return corpus.generate_labels(*Corpus::parse_id(row.first)).values[to_underlying(LabelField::kOffice)] !=
           0;
  });
  EXPECT_TRUE(is_accepted(search()));
}

}  // namespace
}  // namespace driftless
