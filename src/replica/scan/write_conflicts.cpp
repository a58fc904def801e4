#include "replica/scan/write_conflicts.h"

#include <algorithm>

#include "common/passages/document_id.h"
#include "index/scan/filter_parser.h"
#include "replica/selection/text_search.h"
#include "words/text/evaluation.h"
#include "words/text_conditions.h"

namespace driftless {
namespace {

bool has_phrases(const IndexQuery& query) {
  return query.filter_text && has_text_conditions(*query.filter_text);
}

// Returns the distance beyond which a new passage cannot enter the reply.
uint32_t compute_cutoff(const IndexQuery& query, const IndexHits& hits) {
  const bool is_full = hits.size() >= query.k || has_max_document_count(query, hits);
  return std::min(query.get_max_distance(), is_full ? hits.back().distance : UINT32_MAX);
}

// Whether the footprint may change or delete a passage on which the hits depend.
bool changes_relevant_passage(const EntryFootprint& footprint, const IndexQuery& query,
                              const IndexHits& hits) {
  // Text conditions may depend on other passages of a document, so a change of one can make a new hit.
  if (has_phrases(query) && footprint.has_partial_document()) {
    return true;
  }
  // The hits at the distance of `after` do not count toward k, so the cutoff is unknown.
  if (query.collapse && query.after) {
    return true;
  }
  return std::ranges::any_of(hits, [&](const IndexHit& hit) {
    return footprint.has_key(get_routing_key(hit.id)) || (query.collapse && hit.copy_count > 1);
  });
}

// The filter and the phrases of a query.
class CandidateFilter {
 public:
  static Result<CandidateFilter> parse(const IndexQuery& query) {
    CandidateFilter result;
    IndexQuery parsed = query;
    if (has_phrases(query)) {
      std::string_view text = *query.filter_text;
      Result<TextConditions> conditions = detach_text_conditions(text);
      DRIFTLESS_RETURN_IF_ERROR(conditions);
      result.phrases_ = std::move(*conditions);
      parsed.filter_text = std::make_shared<const std::string>(text);
    }
    DRIFTLESS_RETURN_IF_ERROR(parse_query_filter(parsed));
    result.filter_ = std::move(parsed.filter);
    return result;
  }

  // Such a passage makes the search fail, at any distance.
  bool may_be_undecided(const EntryFootprint::Candidate& candidate) const {
    return filter_ && std::ranges::any_of(filter_->conditions, [&](const Condition& condition) {
             return !condition.undecided_intervals.empty() &&
                    Condition{condition.fields, condition.undecided_intervals}.matches(candidate.attributes);
           });
  }

  bool may_match(const EntryFootprint::Candidate& candidate) const {
    if (filter_ && !filter_->matches(candidate.attributes)) {
      return false;
    }
    if (phrases_ && phrases_->has_document_scope()) {
      return true;
    }
    const auto refuse_successor = [](TokenGraph& /*graph*/) -> Result<bool> {
      return make_error(ErrorCode::kUnavailable, "the match depends on the next passage");
    };
    return !phrases_ || evaluate_expression(phrases_->expression(), candidate.text, refuse_successor, [] {
                          return Status();
                        }).value_or(true);
  }

 private:
  std::shared_ptr<const Filter> filter_;
  std::optional<TextConditions> phrases_;
};

bool may_add_hit(const UnstableWrites& writes, const IndexQuery& query, const IndexHits& hits) {
  const Result<CandidateFilter> filter = CandidateFilter::parse(query);
  Result<QueryScorer> scorer = QueryScorer::create(writes.scorer, query.vector);
  if (!filter || !scorer) {
    return true;
  }
  const uint32_t cutoff = compute_cutoff(query, hits);
  for (const FootprintPointer& footprint : writes.footprints) {
    const std::span<const EntryFootprint::Candidate> candidates = footprint->get_candidates();
    const auto vectors = candidates.empty() ? nullptr : footprint->find_vectors(writes.space, writes.embed);
    for (size_t index = 0; index < candidates.size(); ++index) {
      if (!vectors || filter->may_be_undecided(candidates[index])) {
        return true;
      }
      const bool is_copy = query.collapse && std::ranges::count(hits, candidates[index].text_digest,
                                                                &IndexHit::text_digest) != 0;
      if ((is_copy || scorer->compute_distance((*vectors)[index]) <= cutoff) &&
          filter->may_match(candidates[index])) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace

bool has_conflict(const UnstableWrites& writes, const IndexQuery& query, const Result<IndexHits>& hits) {
  if (!hits) {
    // A rejection may be caused by any passage. Other errors only make the caller retry.
    const ErrorCode code = hits.error().code;
    return !writes.footprints.empty() &&
           (code == ErrorCode::kInvalidArgument || code == ErrorCode::kTooLarge);
  }
  bool has_candidates = false;
  for (const FootprintPointer& footprint : writes.footprints) {
    if (changes_relevant_passage(*footprint, query, *hits)) {
      return true;
    }
    has_candidates |= !footprint->get_candidates().empty();
  }
  return has_candidates && may_add_hit(writes, query, *hits);
}

}  // namespace driftless
