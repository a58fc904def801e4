// Finds the words of a passage that a request has asked for.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>
#include <span>

#include "common/result.h"
#include "proto/words.pb.h"
#include "words/text/token_graph.h"

namespace driftless {

struct Highlights {
  std::vector<TextRange> ranges;      // Ascending, and without overlaps.
  bool depends_on_successor = false;  // A further passage may complete a phrase.
};

// Serves one reply. Not thread-safe.
class Highlighter {
 public:
  // It marks each occurrence of the phrases that conditions require, alone or in a proximity. If there are
  // none, it marks the words of query, apart from English stop words.
  Highlighter(const proto::TextConditions& conditions, std::string_view query);

  // successors are the stored texts that follow in the document, as far as they are known. Fails with
  // kInvalidArgument once all calls together have taken too many steps, which needs long phrases and texts
  // that repeat their words.
  [[nodiscard]] Result<Highlights> find_highlights(std::string_view stored_text,
                                                   std::span<const std::string> successors = {});

 private:
  void add_phrases(const proto::TextExpression& expression, bool is_negated);
  // Returns the first node at which a match from `start` ends. Sets is_unfinished if the text ends within
  // one.
  std::optional<TokenNode> find_phrase_end(const proto::Phrase& phrase, TokenNode start, bool& is_unfinished);

  std::vector<proto::Phrase> phrases_;
  absl::flat_hash_set<std::string> query_words_;
  TokenGraph graph_;
  std::vector<TokenNode> nodes_;
  std::vector<TokenNode> next_nodes_;
  size_t step_count_ = 0;
};

// Returns `,"highlights":[{"start":S,"end":E},...]`.
std::string format_highlights(std::span<const TextRange> ranges);

}  // namespace driftless
