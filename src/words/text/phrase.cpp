#include "words/text/phrase.h"

#include "words/text/token_graph.h"

namespace driftless {

proto::Phrase tokenize_phrase(std::string_view text) {
  TokenGraph graph;
  graph.append_excerpt(text);
  TokenNode begin = 0;
  TokenNode end = graph.get_last_node();
  // Text that is copied from a hit may start or end with a barrier.
  begin += begin < end && graph.get_token(begin) == kBarrierToken ? 1 : 0;
  end -= begin < end && graph.get_token(end - 1) == kBarrierToken ? 1 : 0;
  proto::Phrase phrase;
  for (TokenNode node = begin; node < end; ++node) {
    phrase.add_words()->set_token(std::string(graph.get_token(node)));
  }
  return phrase;
}

}  // namespace driftless
