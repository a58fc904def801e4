// Finds the words of a passage that a request has asked for.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>

#include "common/result.h"
#include "proto/words.pb.h"
#include "words/text/token_graph.h"

namespace driftless {

// Serves one reply. Not thread-safe.
class Highlighter {
 public:
  // It marks each occurrence of the phrases that conditions require, alone or in a proximity. If there are
  // none, it marks the words of query, apart from English stop words.
  Highlighter(const proto::TextConditions& conditions, std::string_view query);

  // Returns ascending ranges without overlaps. Fails with kInvalidArgument once all calls together have taken
  // too many steps, which needs long phrases and texts that repeat their words.
  [[nodiscard]] Result<std::vector<TextRange>> find_ranges(std::string_view stored_text);

 private:
  void add_phrases(const proto::TextExpression& expression, bool is_negated);
  // Returns the first node at which a match from `start` ends. Sets is_unfinished if the text ends within
  // one.
  std::optional<TokenNode> find_phrase_end(const proto::Phrase& phrase, TokenNode start, bool& is_unfinished);

  std::vector<proto::Phrase> phrases_;
  absl::flat_hash_set<std::string> query_words_;
  bool has_document_scope_;
  TokenGraph graph_;
  std::vector<TokenNode> nodes_;
  std::vector<TokenNode> next_nodes_;
  size_t step_count_ = 0;
};

// Appends `,"highlights":[{"start":S,"end":E},...]`.
[[nodiscard]] Status append_highlights(std::string& output, Highlighter& highlighter,
                                       std::string_view stored_text);

}  // namespace driftless
