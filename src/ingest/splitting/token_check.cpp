#include "ingest/splitting/token_check.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "common/passages/stored_text.h"
#include "common/text.h"

namespace driftless {
namespace {

// Holds a page label and the part of a word beyond it. ASCII white space does not count.
constexpr size_t kContextBytes = 48;
constexpr size_t kMaxSpacedContextBytes = 1024;

// Returns the number of bytes from begin on that form the context.
template <typename Iterator>
size_t measure_context(Iterator begin, size_t size_bytes) {
  size_t length = 0;
  for (size_t visible_count = 0;
       length < std::min(size_bytes, kMaxSpacedContextBytes) && visible_count < kContextBytes; ++length) {
    visible_count += static_cast<uint8_t>(begin[length]) > ' ' ? 1 : 0;
  }
  return length;
}

// Returns the ends of the token and the joins that start at node, and then those of its skips.
absl::InlinedVector<TokenNode, 8> list_step_ends(const TokenGraph& graph, TokenNode node) {
  absl::InlinedVector<TokenNode, 8> ends;
  graph.visit_tokens(node, [&](std::string_view /*token*/, TokenNode end) { ends.push_back(end); });
  std::ranges::sort(ends);
  graph.visit_skip_closure(node, [&](TokenNode end) { ends.push_back(end); });
  return ends;
}

bool are_equal_graphs(const TokenGraph& first, const TokenGraph& second) {
  if (first.get_last_node() != second.get_last_node()) {
    return false;
  }
  const bool has_alternatives = first.has_alternatives() || second.has_alternatives();
  for (TokenNode node = 0; node < first.get_last_node(); ++node) {
    if (first.get_token(node) != second.get_token(node) ||
        (has_alternatives && list_step_ends(first, node) != list_step_ends(second, node))) {
      return false;
    }
  }
  return true;
}

}  // namespace

bool TokenCheck::is_safe_cut(std::string_view text, size_t offset) {
  std::string_view before = trim_white_space(text.substr(0, offset));
  std::string_view after = trim_white_space(text.substr(offset));
  if (before.empty() || after.empty() || before.ends_with(kPhraseBarrier)) {
    return true;
  }
  size_t begin = before.size() - measure_context(before.rbegin(), before.size());
  while (begin != 0 && (before[begin] & 0xC0) == 0x80) {
    --begin;
  }
  size_t end = measure_context(after.begin(), after.size());
  while (end != after.size() && (after[end] & 0xC0) == 0x80) {
    ++end;
  }
  before.remove_prefix(begin);
  after = after.substr(0, end);
  original_.clear();
  original_.append_excerpt({before.data(), after.data() + after.size()});
  changed_.clear();
  changed_.append_excerpt(before);
  changed_.append_excerpt(after);
  return are_equal_graphs(original_, changed_);
}

std::vector<bool> TokenCheck::mark_word_interiors(std::string_view text) {
  std::vector<size_t> offsets{0};  // Of each code point.
  for (std::string_view rest = text; !rest.empty();) {
    consume_code_point(rest);
    offsets.push_back(text.size() - rest.size());
  }
  const std::vector<TextRange> ranges = original_.locate_tokens(text);
  std::vector<bool> is_interior(text.size() + 1);
  for (TokenNode node = 0; node < ranges.size(); ++node) {
    original_.visit_tokens(node, [&](std::string_view /*token*/, TokenNode end) {
      for (size_t offset = offsets[ranges[node].begin] + 1; offset < offsets[ranges[end - 1].end]; ++offset) {
        is_interior[offset] = true;
      }
    });
  }
  return is_interior;
}

bool TokenCheck::has_same_tokens(std::string_view text, std::string_view changed_text) {
  original_.clear();
  original_.append_excerpt(text);
  changed_.clear();
  changed_.append_excerpt(changed_text);
  return are_equal_graphs(original_, changed_);
}

}  // namespace driftless
