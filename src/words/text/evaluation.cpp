#include "words/text/evaluation.h"

#include <span>

#include "common/types.h"

namespace driftless {
namespace {

constexpr size_t kStepsPerDeadlineCheck = size_t{1} << 16;

// In this order, a conjunction is the minimum of its operands, and a disjunction the maximum.
enum class Truth { kFalse, kDependsOnSuccessor, kTrue };

using Nodes = std::vector<TokenNode>;
using Phrases = google::protobuf::RepeatedPtrField<proto::Phrase>;

void remove_duplicates(Nodes& nodes) {
  if (!std::ranges::is_sorted(nodes)) {
    std::ranges::sort(nodes);
  }
  nodes.erase(std::unique(nodes.begin(), nodes.end()), nodes.end());
}

// Simulates a nondeterministic automaton on the graph: a set of nodes holds the ends of all partial matches.
class Evaluator {
 public:
  // graph holds the passage whose matches count.
  Evaluator(const TokenGraph& graph, absl::FunctionRef<Status()> check_deadline)
      : graph_(graph), passage_end_(graph.get_last_node()), check_deadline_(check_deadline) {}

  // Returns any value after get_status() has become an error.
  Truth evaluate(const proto::TextExpression& expression) {
    if (expression.has_negation()) {
      return Truth{to_underlying(Truth::kTrue) - to_underlying(evaluate(expression.negation()))};
    }
    if (expression.has_conjunction() || expression.has_disjunction()) {
      const bool is_conjunction = expression.has_conjunction();
      const Truth decisive_truth = is_conjunction ? Truth::kFalse : Truth::kTrue;
      Truth truth = is_conjunction ? Truth::kTrue : Truth::kFalse;
      for (const auto& operand :
           (is_conjunction ? expression.conjunction() : expression.disjunction()).operands()) {
        truth = is_conjunction ? std::min(truth, evaluate(operand)) : std::max(truth, evaluate(operand));
        if (truth == decisive_truth) {
          break;
        }
      }
      return truth;
    }
    has_reached_end_ = false;
    const proto::Proximity& proximity = expression.proximity();
    const bool has_match =
        expression.has_phrase()
            ? !start_phrase(expression.phrase()).empty()
            : has_ordered_match(proximity.first(), proximity.second(), proximity.distance()) ||
                  has_ordered_match(proximity.second(), proximity.first(), proximity.distance());
    if (has_match) {
      return Truth::kTrue;
    }
    return has_reached_end_ && has_successor_ ? Truth::kDependsOnSuccessor : Truth::kFalse;
  }

  void end_text() { has_successor_ = false; }
  const Status& get_status() const { return status_; }

 private:
  static bool matches_word(const proto::PhraseWord& word, std::string_view token) {
    const std::string_view expected = word.token();
    // The first test rejects most tokens, so its branch is predictable.
    return token.front() == expected.front() &&
           (word.is_prefix() ? token.starts_with(expected) : token == expected);
  }

  // Returns the ends of the matches that start in the passage.
  Nodes start_phrase(const proto::Phrase& phrase) {
    Nodes ends;
    const proto::PhraseWord& word = phrase.words(0);
    const auto offer_token = [&](std::string_view token, TokenNode end) {
      if (matches_word(word, token)) {
        ends.push_back(end);
      }
    };
    if (graph_.has_alternatives()) {
      for (TokenNode node = 0; node < passage_end_; ++node) {
        graph_.visit_tokens(node, offer_token);
      }
    } else {
      graph_.visit_similar_tokens(word.token(), word.is_prefix(), passage_end_, offer_token);
    }
    count_steps(passage_end_);
    return continue_phrase(std::move(ends), phrase, 1);
  }

  Nodes continue_phrase(Nodes nodes, const proto::Phrase& phrase, int first_word_index) {
    for (int index = first_word_index; index < phrase.words_size() && !nodes.empty(); ++index) {
      nodes = consume_token(nodes,
                            [&](std::string_view token) { return matches_word(phrase.words(index), token); });
    }
    return nodes;
  }

  template <typename Predicate>
  Nodes consume_token(const Nodes& nodes, const Predicate& is_accepted) {
    Nodes ends;
    for (const TokenNode node : count_steps(nodes.size()) ? std::span(nodes) : std::span<const TokenNode>()) {
      graph_.visit_skip_closure(node, [&](TokenNode begin) {
        has_reached_end_ = has_reached_end_ || begin == graph_.get_last_node();
        graph_.visit_tokens(begin, [&](std::string_view token, TokenNode end) {
          if (is_accepted(token)) {
            ends.push_back(end);
          }
        });
      });
    }
    remove_duplicates(ends);
    return ends;
  }

  bool has_ordered_match(const Phrases& earlier, const Phrases& later, uint32_t distance) {
    Nodes reached;
    for (const proto::Phrase& phrase : earlier) {
      std::ranges::copy(start_phrase(phrase), std::back_inserter(reached));
      remove_duplicates(reached);
    }
    std::vector<bool> is_reached(reached.empty() ? 0 : graph_.get_last_node() + 1);
    Nodes frontier = std::exchange(reached, {});
    for (uint32_t gap = 0; !frontier.empty(); ++gap) {
      for (const TokenNode node : frontier) {
        is_reached[reached.emplace_back(node)] = true;
      }
      if (gap + 1 == distance) {
        break;
      }
      frontier = consume_token(frontier, [](std::string_view token) { return token != kBarrierToken; });
      std::erase_if(frontier, [&](TokenNode node) { return is_reached[node]; });
    }
    return !reached.empty() && std::ranges::any_of(later, [&](const proto::Phrase& phrase) {
      return !continue_phrase(reached, phrase, 0).empty();
    });
  }

  // Returns false after the deadline.
  bool count_steps(size_t step_count) {
    step_count_ += step_count;
    if (status_ && step_count_ >= kStepsPerDeadlineCheck) {
      step_count_ = 0;
      status_ = check_deadline_();
    }
    return status_.has_value();
  }

  const TokenGraph& graph_;
  const TokenNode passage_end_;
  absl::FunctionRef<Status()> check_deadline_;
  bool has_successor_ = true;
  bool has_reached_end_ = false;  // A partial match of the current leaf needs a token after the last node.
  size_t step_count_ = 0;
  Status status_;
};

}  // namespace

Result<bool> evaluate_expression(const proto::TextExpression& expression, std::string_view stored_text,
                                 SuccessorReader append_successor,
                                 absl::FunctionRef<Status()> check_deadline) {
  thread_local TokenGraph graph;
  graph.clear();
  graph.append_passage(stored_text);
  Evaluator evaluator(graph, check_deadline);
  // Doubling keeps the time linear for a match that spans many short passages.
  for (size_t successor_count = 1;; successor_count *= 2) {
    const Truth truth = evaluator.evaluate(expression);
    DRIFTLESS_RETURN_IF_ERROR(evaluator.get_status());
    if (truth != Truth::kDependsOnSuccessor) {
      return truth == Truth::kTrue;
    }
    for (size_t index = 0; index < successor_count; ++index) {
      const Result<bool> has_successor = append_successor(graph);
      DRIFTLESS_RETURN_IF_ERROR(has_successor);
      if (!*has_successor) {
        evaluator.end_text();
        break;
      }
    }
  }
}

}  // namespace driftless
