#include "replica/scan/write_conflicts.h"

#include <absl/container/flat_hash_set.h>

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

// Whether the footprints may change or delete a passage on which the hits depend.
bool changes_relevant_passage(std::span<const FootprintPointer> footprints, const IndexQuery& query,
                              const IndexHits& hits) {
  // The hits at the distance of `after` do not count toward k, so the cutoff is unknown.
  if (query.collapse && query.after) {
    return true;
  }
  absl::flat_hash_set<std::string_view> hit_keys(hits.size());
  for (const IndexHit& hit : hits) {
    if (query.collapse && hit.copy_count > 1) {
      return true;
    }
    hit_keys.insert(get_routing_key(hit.id));
  }
  // Text conditions may depend on other passages of a document, so a change of one can make a new hit.
  const bool depends_on_other_passages = has_phrases(query);
  return std::ranges::any_of(footprints, [&](const FootprintPointer& footprint) {
    return (depends_on_other_passages && footprint->has_partial_document()) ||
           std::ranges::any_of(footprint->get_keys(),
                               [&](std::string_view key) { return hit_keys.contains(key); });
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
  bool may_be_undecided(const EntryFootprint& footprint, size_t candidate_index) const {
    return filter_ && std::ranges::any_of(filter_->conditions, [&](const Condition& condition) {
             return !condition.undecided_intervals.empty() &&
                    Condition{condition.fields, condition.undecided_intervals}.matches(
                        footprint.get_attributes(candidate_index));
           });
  }

  bool may_match(const EntryFootprint& footprint, size_t candidate_index) const {
    if (filter_ && !filter_->matches(footprint.get_attributes(candidate_index))) {
      return false;
    }
    if (phrases_ && phrases_->has_document_scope()) {
      return true;
    }
    const auto refuse_successor = [](TokenGraph& /*graph*/) -> Result<bool> {
      return make_error(ErrorCode::kUnavailable, "the match depends on the next passage");
    };
    const std::string& text = footprint.get_candidates()[candidate_index].text;
    return !phrases_ || evaluate_expression(phrases_->expression(), text, refuse_successor, [] {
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
    const auto vectors = candidates.empty()
                             ? std::span<const DecodedPassage>()
                             : footprint->find_vectors(writes.space, *writes.scorer, writes.embed);
    for (size_t index = 0; index < candidates.size(); ++index) {
      if (vectors.empty() || filter->may_be_undecided(*footprint, index)) {
        return true;
      }
      const bool is_copy = query.collapse && std::ranges::count(hits, candidates[index].text_digest,
                                                                &IndexHit::text_digest) != 0;
      if ((is_copy || scorer->compute_distance(vectors[index]) <= cutoff) &&
          filter->may_match(*footprint, index)) {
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
  const auto has_candidates = [](const FootprintPointer& footprint) {
    return !footprint->get_candidates().empty();
  };
  return !writes.footprints.empty() &&
         (changes_relevant_passage(writes.footprints, query, *hits) ||
          (std::ranges::any_of(writes.footprints, has_candidates) && may_add_hit(writes, query, *hits)));
}

}  // namespace driftless
