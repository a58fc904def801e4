#include "gateway/search/answer_reranking.h"

#include <algorithm>

#include "embedding/rerank.h"

namespace driftless {

Status rerank_answer(const DriftService& drift, const SearchRequest& request, SearchAnswer& answer) {
  const ModelBundlePointer model = drift.find_model(answer.space);
  if (!model) {
    return make_error(ErrorCode::kUnavailable, "the model of space {} is not loaded",
                      format_space_id(answer.space));
  }
  for (const std::span<SearchHit> hits : {std::span(answer.hits), std::span(answer.member_hits)}) {
    if (hits.empty()) {
      continue;
    }
    std::vector<std::string_view> texts(hits.size());
    std::vector<uint32_t> distances(hits.size());
    std::ranges::transform(hits, texts.begin(), &SharedText::view, &SearchHit::text);
    std::ranges::transform(hits, distances.begin(), &SearchHit::distance);
    const std::vector<double> scores = compute_rerank_scores(*model, request.query, texts, distances);
    for (size_t index = 0; index < scores.size(); ++index) {
      hits[index].rerank_score = scores[index];
    }
  }
  std::ranges::stable_sort(answer.hits, std::greater(), &SearchHit::rerank_score);
  answer.hits.resize(std::min<size_t>(answer.hits.size(), request.reranked_hit_count.value()));
  return {};
}

}  // namespace driftless
