// Measures how many top-10 lists would be wrong if one shard's drift went undetected, and if its vectors were
// aligned to the reference by a scale and a rotation and then served.
#include <algorithm>

#include "common/concurrency/parallel.h"
#include "embedding/drift/alignment.h"
#include "embedding/drift/embedder_fault.h"
#include "passage_input.h"

namespace driftless {
namespace {

constexpr size_t kQueryCount = 1000;
constexpr size_t kShardCount = 16;
constexpr size_t kResultCount = 10;

// Rows of the corpus, in result order.
using ResultList = std::array<uint32_t, kResultCount>;
using RowView = Eigen::Map<const Eigen::RowVector<double, kDimensionCount>>;

std::vector<ResultList> search_exhaustively(std::span<const Code> corpus, std::span<const Code> queries) {
  std::vector<ResultList> lists(queries.size());
  run_in_parallel(queries.size(), 1, [&](size_t query, size_t /*count*/) {
    std::vector<std::pair<uint32_t, uint32_t>> candidates(corpus.size());
    for (uint32_t row = 0; row < corpus.size(); ++row) {
      candidates[row] = {compute_distance(corpus[row], queries[query]), row};
    }
    std::ranges::partial_sort(candidates, candidates.begin() + kResultCount);
    for (size_t rank = 0; rank < kResultCount; ++rank) {
      lists[query][rank] = candidates[rank].second;
    }
  });
  return lists;
}

Eigen::MatrixXd compute_anchor_vectors(const Embedder& embedder) {
  Eigen::MatrixXd vectors(kAnchorCount, kDimensionCount);
  for (size_t anchor = 0; anchor < kAnchorCount; ++anchor) {
    vectors.row(anchor) =
        RowView(embedder.compute_vector(embedder.get_bundle()->get_anchor_texts()[anchor]).data());
  }
  return vectors;
}

// Maps a stored code back to the reference space, as well as a rotation can, and restores its length.
Code align_code(const Code& code, const Alignment& alignment) {
  using CodeRow = Eigen::RowVector<int8_t, kDimensionCount>;
  const Eigen::RowVectorXd aligned =
      Eigen::Map<const CodeRow>(code.data()).cast<double>() * alignment.rotation.transpose();
  Code result;
  Eigen::Map<CodeRow>(result.data()) = (aligned.normalized() * INT8_MAX).array().round().cast<int8_t>();
  return result;
}

// Returns the shares of lists with other members, and with other members or another order.
std::string format_wrong_shares(std::span<const ResultList> expected, std::span<const ResultList> actual) {
  double wrong_member_count = 0;
  double wrong_order_count = 0;
  for (size_t query = 0; query < kQueryCount; ++query) {
    wrong_member_count += std::ranges::is_permutation(expected[query], actual[query]) ? 0 : 1;
    wrong_order_count += expected[query] == actual[query] ? 0 : 1;
  }
  return fmt::format("{:.1f}% ({:.1f}%)", 100 * wrong_member_count / kQueryCount,
                     100 * wrong_order_count / kQueryCount);
}

void print_impact_table(const ModelBundlePointer& model, std::span<const std::string_view> passages) {
  DRIFTLESS_CHECK(passages.size() > kQueryCount + kShardCount * kResultCount);
  const Embedder reference(model);
  std::vector<Code> codes(passages.size());
  reference.embed_batch(passages, codes);
  // The queries are passages that are left out of the corpus. Shard 0 is the start of the shuffled corpus.
  const std::span<const Code> queries = std::span(codes).last(kQueryCount);
  const std::span<const Code> corpus = std::span(codes).first(codes.size() - kQueryCount);
  const std::span<const std::string_view> shard_texts = passages.first(corpus.size() / kShardCount);
  const std::vector<ResultList> expected = search_exhaustively(corpus, queries);

  const std::vector<std::pair<std::string, EmbedderFault>> faults = {
      {"weights, 0.02", {.kind = FaultKind::kWeights}},
      {"rare_token, \"escrow\"", {.kind = FaultKind::kRareToken, .tokens = {"escrow"}}},
      {"tokenizer", {.kind = FaultKind::kTokenizer}},
      {"tokenizer, non_ascii", {.kind = FaultKind::kNonAsciiTokenizer}},
      {"normalization", {.kind = FaultKind::kCaseFolding}},
      {"normalization, unicode_form", {.kind = FaultKind::kUnicodeForm}},
      {"scale, +2%", {.kind = FaultKind::kScale}},
      {"scale, -2%", {.kind = FaultKind::kScale, .magnitude = -0.02}},
      {"scale, +0.01%", {.kind = FaultKind::kScale, .magnitude = 1e-4}},
      {"projection", {.kind = FaultKind::kProjection}},
      {"partial_upgrade", {.kind = FaultKind::kPartialUpgrade}}};
  fmt::print("| Fault | Undetected | Aligned |\n|---|---|---|\n");
  for (const auto& [name, fault] : faults) {
    const Embedder drifted = apply_fault(reference, fault, shard_texts);
    std::vector<Code> mixed(corpus.begin(), corpus.end());
    const std::span<Code> shard_codes = std::span(mixed).first(shard_texts.size());
    drifted.embed_batch(shard_texts, shard_codes);
    const std::string undetected = format_wrong_shares(expected, search_exhaustively(mixed, queries));
    const Alignment alignment =
        fit_alignment(compute_anchor_vectors(reference), compute_anchor_vectors(drifted));
    for (Code& code : shard_codes) {
      code = align_code(code, alignment);
    }
    fmt::print("| {} | {} | {} |\n", name, undetected,
               format_wrong_shares(expected, search_exhaustively(mixed, queries)));
  }
}

}  // namespace
}  // namespace driftless

int main(int argc, char** argv) {
  return driftless::run_on_passages(argc, argv, driftless::print_impact_table);
}
