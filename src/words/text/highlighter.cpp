#include "words/text/highlighter.h"

#include "embedding/model/stop_words.h"
#include "words/text/phrase.h"
#include "words/text/strokes.h"

namespace driftless {
namespace {

// About a second. A thousand usual hits with the most terms take a third of that.
constexpr size_t kMaxStepCount = 100'000'000;

std::vector<TextRange> merge_overlaps(std::vector<TextRange> ranges) {
  std::ranges::sort(ranges);
  std::vector<TextRange> merged;
  for (const TextRange range : ranges) {
    if (!merged.empty() && range.begin < merged.back().end) {
      merged.back().end = std::max(merged.back().end, range.end);
    } else {
      merged.push_back(range);
    }
  }
  return merged;
}

}  // namespace

Highlighter::Highlighter(const proto::TextConditions& conditions, std::string_view query) {
  add_phrases(conditions.expression(), /*is_negated=*/false);
  const proto::Phrase query_phrase = tokenize_phrase(phrases_.empty() ? query : "");
  for (const proto::PhraseWord& word : query_phrase.words()) {
    if (std::ranges::count(kEnglishStopWords, word.token()) == 0 && word.token() != kBarrierToken) {
      query_words_.insert(remove_strokes(word.token()));
    }
  }
}

void Highlighter::add_phrases(const proto::TextExpression& expression, bool is_negated) {
  if (expression.has_negation()) {
    add_phrases(expression.negation(), !is_negated);
  }
  for (const proto::TextExpression& operand :
       (expression.has_conjunction() ? expression.conjunction() : expression.disjunction()).operands()) {
    add_phrases(operand, is_negated);
  }
  if (!is_negated) {
    if (expression.has_phrase()) {
      phrases_.push_back(expression.phrase());
    }
    std::ranges::copy(expression.proximity().first(), std::back_inserter(phrases_));
    std::ranges::copy(expression.proximity().second(), std::back_inserter(phrases_));
  }
}

Result<Highlights> Highlighter::find_highlights(std::string_view stored_text,
                                                std::span<const std::string> successors) {
  const std::vector<TextRange> tokens = graph_.locate_tokens(stored_text);
  for (const std::string& successor : successors) {
    graph_.append_passage(successor);
  }
  std::vector<TextRange> ranges;
  bool depends_on_successor = false;
  for (TokenNode start = 0; start < tokens.size(); ++start) {
    graph_.visit_tokens(start, [&](std::string_view token, TokenNode end) {
      if (query_words_.contains(absl::string_view(token.data(), token.size()))) {
        ranges.push_back({tokens[start].begin, tokens[end - 1].end});
      }
    });
    for (const proto::Phrase& phrase : phrases_) {
      bool is_unfinished = false;
      if (const std::optional<TokenNode> end = find_phrase_end(phrase, start, is_unfinished)) {
        ranges.push_back({tokens[start].begin, tokens[std::min<size_t>(*end, tokens.size()) - 1].end});
      } else {
        depends_on_successor |= is_unfinished;
      }
    }
    if (step_count_ > kMaxStepCount) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "highlight needs more than the limit of {} comparisons of words: ask for fewer passages, or "
          "use fewer or shorter phrases",
          kMaxStepCount);
    }
  }
  return Highlights{merge_overlaps(std::move(ranges)), depends_on_successor};
}

std::optional<TokenNode> Highlighter::find_phrase_end(const proto::Phrase& phrase, TokenNode start,
                                                      bool& is_unfinished) {
  nodes_.assign(1, start);
  for (const proto::PhraseWord& word : phrase.words()) {
    const auto consume_token = [&](TokenNode node) {
      ++step_count_;
      is_unfinished = is_unfinished || node == graph_.get_last_node();
      graph_.visit_tokens(node, [&](std::string_view token, TokenNode end) {
        if ((word.is_prefix() ? token.starts_with(word.token()) : token == word.token()) &&
            std::ranges::count(next_nodes_, end) == 0) {
          next_nodes_.push_back(end);
        }
      });
    };
    next_nodes_.clear();
    for (const TokenNode node : nodes_) {
      if (node == start) {
        consume_token(node);
      } else {
        graph_.visit_skip_closure(node, consume_token);
      }
    }
    if (next_nodes_.empty()) {
      return std::nullopt;
    }
    nodes_.swap(next_nodes_);
  }
  return std::ranges::min(nodes_);
}

std::string format_highlights(std::span<const TextRange> ranges) {
  std::string output = R"(,"highlights":[)";
  for (const TextRange& range : ranges) {
    fmt::format_to(std::back_inserter(output), R"({}{{"start":{},"end":{}}})",
                   &range == ranges.data() ? "" : ",", range.begin, range.end);
  }
  return output + ']';
}

}  // namespace driftless
