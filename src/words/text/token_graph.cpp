#include "words/text/token_graph.h"

namespace driftless {

void TokenGraph::clear() {
  token_offsets_.resize(1);
  joins_.clear();
  skips_.clear();
  jumps_.clear();
}

size_t TokenGraph::compute_min_token_count() const {
  size_t saved_count = joins_.size();
  for (const Skip& skip : skips_) {
    saved_count += skip.end - skip.begin;
  }
  for (const Skip& jump : jumps_) {
    saved_count += jump.end - jump.begin;
  }
  return get_last_node() - std::min<size_t>(saved_count, get_last_node());
}

absl::InlinedVector<TokenNode, 4> TokenGraph::list_skip_closure(TokenNode node) const {
  absl::InlinedVector<TokenNode, 4> nodes{node};  // Ascending.
  if (const auto jump = std::ranges::lower_bound(jumps_, node, {}, &Skip::begin);
      jump != jumps_.end() && jump->begin == node) {
    nodes.push_back(jump->end);
  }
  for (auto skip = std::ranges::lower_bound(skips_, node, {}, &Skip::begin);
       skip != skips_.end() && skip->begin <= nodes.back(); ++skip) {
    if (const auto successor = std::ranges::lower_bound(nodes, skip->end);
        std::ranges::binary_search(nodes, skip->begin) &&
        (successor == nodes.end() || *successor != skip->end)) {
      nodes.insert(successor, skip->end);
    }
  }
  return nodes;
}

}  // namespace driftless
