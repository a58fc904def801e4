#include "words/rows/match_bounds.h"

#include <map>

#include "words/rows/segment_map.h"

namespace driftless {
namespace {

// A proximity is followed through this many short passages. Beyond them, any short passage may lead to a
// match.
constexpr int kMaxFollowedPassageCount = 3;

using Phrases = google::protobuf::RepeatedPtrField<proto::Phrase>;

// lower is a subset of the matches, and upper a superset.
struct Bounds {
  ShardRowSet lower;
  ShardRowSet upper;
};

// Each method's result covers its scope, which is a subset of the permitted rows.
class BoundsEvaluator {
 public:
  BoundsEvaluator(const ShardRows& rows, const WordSegmentList& segments, PassageLinks& links,
                  absl::FunctionRef<Status()> check_deadline, TaskRunner run_tasks)
      : rows_(rows), links_(links), check_deadline_(check_deadline), run_tasks_(run_tasks) {
    SegmentMap map = map_segments(segments, rows, run_tasks);
    segments_ = std::move(map.segments);
    ShardRowSetBuilder omitted_rows(rows);
    for (const MappedSegment& segment : segments_) {
      segment.insert_rows(segment.map_offsets(SegmentLookup(segment.get_segment()).find_unindexed_offsets()),
                          omitted_rows);
    }
    unindexed_ =
        intersect_rows(unite_rows(map.unmapped_rows, omitted_rows.take_rows()), links.get_permitted_rows())
            .filter_rows([&](ShardRow row) { return rows_.is_visible(row); });
  }

  Bounds evaluate(const proto::TextExpression& expression, const ShardRowSet& scope) {
    switch (expression.kind_case()) {
      case proto::TextExpression::kPhrase:
        return evaluate_phrase(expression.phrase(), scope);
      case proto::TextExpression::kProximity:
        return {ShardRowSet(), evaluate_proximity(expression.proximity(), scope)};
      case proto::TextExpression::kNegation: {
        const Bounds bounds = evaluate(expression.negation(), scope);
        return {subtract_rows(scope, bounds.upper), subtract_rows(scope, bounds.lower)};
      }
      case proto::TextExpression::kConjunction:
        return evaluate_conjunction(expression.conjunction(), scope);
      default:
        return evaluate_disjunction(expression.disjunction(), scope);
    }
  }

  const Status& get_status() const { return status_; }
  const ShardRowSet& get_unindexed_rows() const { return unindexed_; }
  bool has_met_damage() const {
    return std::ranges::any_of(segments_, &WordSegment::is_damaged, &MappedSegment::get_segment);
  }

 private:
  Bounds evaluate_conjunction(const proto::TextExpression::Operands& conjunction, const ShardRowSet& scope) {
    if (conjunction.operands_size() == 1) {
      return evaluate(conjunction.operands(0), scope);
    }
    Bounds bounds{scope, scope};
    for (const proto::TextExpression& operand : conjunction.operands()) {
      const Bounds operand_bounds = evaluate(operand, bounds.upper);
      bounds = {intersect_rows(operand_bounds.lower, bounds.lower), operand_bounds.upper};
    }
    return bounds;
  }

  Bounds evaluate_disjunction(const proto::TextExpression::Operands& disjunction, const ShardRowSet& scope) {
    Bounds bounds;
    for (const proto::TextExpression& operand : disjunction.operands()) {
      const Bounds operand_bounds = evaluate(operand, scope);
      bounds.lower = unite_rows(bounds.lower, operand_bounds.lower);
      bounds.upper = unite_rows(bounds.upper, operand_bounds.upper);
    }
    return bounds;
  }

  Bounds evaluate_phrase(const proto::Phrase& phrase, const ShardRowSet& scope) {
    std::vector<MappedOffsets> matches(segments_.size());
    std::vector<MappedOffsets> candidates(segments_.size());
    std::vector<MappedOffsets> unfinished_offsets(segments_.size());
    visit_segments(scope, [&](size_t index, const MappedSegment& segment) {
      PhrasePostings postings = SegmentLookup(segment.get_segment()).find_phrase(phrase);
      (postings.are_candidates_exact ? matches : candidates)[index] =
          segment.map_offsets(std::move(postings.candidates));
      unfinished_offsets[index] = segment.map_offsets(std::move(postings.unfinished));
    });
    Bounds bounds{join_offsets(matches), unite_rows(join_offsets(candidates), unindexed_)};
    if (const ShardRowSet unfinished =
            intersect_rows(unite_rows(join_offsets(unfinished_offsets), unindexed_), scope);
        phrase.words_size() > 1 && !unfinished.is_empty()) {
      add_crossing_matches(phrase, unfinished, bounds);
    }
    const ShardRowSet lower = intersect_rows(bounds.lower, scope);
    return {lower, unite_rows(intersect_rows(bounds.upper, scope), lower)};
  }

  // Adds the rows of unfinished whose successor may continue the phrase.
  void add_crossing_matches(const proto::Phrase& phrase, const ShardRowSet& unfinished, Bounds& bounds) {
    const size_t max_inner_token_count = phrase.words_size() - 2;
    const std::optional<ShardRowSet> next_rows = find_only_successors(unfinished, max_inner_token_count);
    const ShardRowSet continuations =
        collect_rows(next_rows.value_or(links_.get_permitted_rows()),
                     [&](const SegmentLookup& lookup) { return lookup.find_continuations(phrase); });
    const ShardRowSet successors =
        next_rows ? intersect_rows(continuations, *next_rows) : unite_rows(find_short_rows(0), continuations);
    // A match may also pass through a whole passage, whose link the evaluation then needs.
    const ShardRowSet inner_rows =
        next_rows ? ShardRowSet() : intersect_rows(find_short_rows(max_inner_token_count), successors);
    ShardRowSetBuilder matches(rows_);
    ShardRowSetBuilder candidates(rows_);
    links_.visit_links(unite_rows(inner_rows, unfinished), successors, [&](ShardRow row, ShardRow successor) {
      const bool is_match =
          phrase.words_size() == 2 && !unindexed_.contains(row) && continuations.contains(successor);
      if (unfinished.contains(row)) {
        (is_match ? matches : candidates).insert_row(row);
      }
    });
    bounds = {unite_rows(bounds.lower, matches.take_rows()),
              unite_rows(bounds.upper, candidates.take_rows())};
  }

  // Returns the successors of a few rows, if each is the next row and has more than max_token_count tokens.
  // No match then leaves those, so most segments need no lookup.
  std::optional<ShardRowSet> find_only_successors(const ShardRowSet& rows, size_t max_token_count) {
    if (rows.count_rows() > segments_.size()) {
      return std::nullopt;
    }
    std::vector<ShardRow> next_rows;
    bool are_all_next = true;
    rows.visit_rows([&](ShardRow row) {
      next_rows.push_back(row + 1);
      are_all_next = are_all_next && links_.is_followed_by_next_row(row);
    });
    const ShardRowSet successors(std::move(next_rows));
    return are_all_next &&
                   intersect_rows(successors, collect_short_rows(successors, max_token_count)).is_empty()
               ? std::optional(successors)
               : std::nullopt;
  }

  ShardRowSet evaluate_proximity(const proto::Proximity& proximity, const ShardRowSet& scope) {
    const ShardRowSet first = find_possible_starts(proximity.first());
    if (first.is_empty()) {
      return {};
    }
    const ShardRowSet second = find_possible_starts(proximity.second());
    ShardRowSet upper = intersect_rows(first, second);
    upper = unite_rows(
        upper,
        find_preceding_rows(first, second, count_max_words(proximity.first()) + proximity.distance() - 2));
    upper = unite_rows(
        upper,
        find_preceding_rows(second, first, count_max_words(proximity.second()) + proximity.distance() - 2));
    return intersect_rows(upper, scope);
  }

  static size_t count_max_words(const Phrases& phrases) {
    size_t word_count = 1;
    for (const proto::Phrase& phrase : phrases) {
      word_count = std::max<size_t>(word_count, phrase.words_size());
    }
    return word_count;
  }

  ShardRowSet find_possible_starts(const Phrases& phrases) {
    ShardRowSet rows;
    for (const proto::Phrase& phrase : phrases) {
      rows = unite_rows(rows, evaluate_phrase(phrase, links_.get_permitted_rows()).upper);
    }
    return rows;
  }

  // Includes each of starts that one of targets follows, after passages of at most max_token_count tokens
  // each.
  ShardRowSet find_preceding_rows(const ShardRowSet& starts, ShardRowSet targets, size_t max_token_count) {
    const ShardRowSet short_rows = find_short_rows(max_token_count);
    const ShardRowSet predecessors = unite_rows(starts, short_rows);
    ShardRowSet preceding_rows;
    for (int depth = 0; depth <= kMaxFollowedPassageCount && !targets.is_empty() && has_time(); ++depth) {
      ShardRowSetBuilder builder(rows_);
      links_.visit_links(predecessors, depth < kMaxFollowedPassageCount ? targets : short_rows,
                         [&](ShardRow row, ShardRow /*successor*/) { builder.insert_row(row); });
      const ShardRowSet linked_rows = builder.take_rows();
      preceding_rows = unite_rows(preceding_rows, linked_rows);
      targets = intersect_rows(linked_rows, short_rows);
    }
    return intersect_rows(preceding_rows, starts);
  }

  // Includes each permitted row with a path of at most max_token_count tokens.
  const ShardRowSet& find_short_rows(size_t max_token_count) {
    const auto [entry, is_new] = short_rows_.try_emplace(std::bit_width(max_token_count));
    if (is_new) {
      entry->second = collect_short_rows(links_.get_permitted_rows(), max_token_count);
    }
    return entry->second;
  }

  ShardRowSet collect_short_rows(const ShardRowSet& scope, size_t max_token_count) {
    const auto find_offsets = [&](const SegmentLookup& lookup) {
      return lookup.find_short_passages(max_token_count);
    };
    return unite_rows(collect_rows(scope, find_offsets), unindexed_);
  }

  // The result may lack the rows outside scope.
  ShardRowSet collect_rows(const ShardRowSet& scope,
                           absl::FunctionRef<OffsetSet(const SegmentLookup&)> find_offsets) {
    std::vector<MappedOffsets> offsets(segments_.size());
    visit_segments(scope, [&](size_t index, const MappedSegment& segment) {
      offsets[index] = segment.map_offsets(find_offsets(SegmentLookup(segment.get_segment())));
    });
    return join_offsets(offsets);
  }

  // Visits in parallel those that may have a row of scope, and skips the remaining segments after the
  // deadline.
  void visit_segments(const ShardRowSet& scope,
                      absl::FunctionRef<void(size_t index, const MappedSegment&)> visit) {
    std::vector<size_t> indexes;
    for (size_t index = 0; index < segments_.size(); ++index) {
      if (segments_[index].may_have_any(scope)) {
        indexes.push_back(index);
      }
    }
    visit_in_parallel(run_tasks_, indexes.size(), [&](size_t rank) {
      if (check_deadline_()) {
        visit(indexes[rank], segments_[indexes[rank]]);
      }
    });
    std::ignore = has_time();
  }

  // offsets is parallel to segments_.
  ShardRowSet join_offsets(std::span<const MappedOffsets> offsets) const {
    ShardRowSetBuilder rows(rows_);
    for (size_t index = 0; index < segments_.size(); ++index) {
      segments_[index].insert_rows(offsets[index], rows);
    }
    return rows.take_rows();
  }

  bool has_time() {
    status_ = status_ ? check_deadline_() : status_;
    return status_.has_value();
  }

  const ShardRows& rows_;
  std::vector<MappedSegment> segments_;
  PassageLinks& links_;
  absl::FunctionRef<Status()> check_deadline_;
  TaskRunner run_tasks_;
  Status status_;
  ShardRowSet unindexed_;
  std::map<size_t, ShardRowSet> short_rows_;  // By the bit width of the token count.
};

}  // namespace

Result<MatchBounds> compute_match_bounds(const proto::TextExpression& expression, const ShardRows& rows,
                                         const ShardRowSet& selected_rows, const WordSegmentList& segments,
                                         PassageLinks& links, absl::FunctionRef<Status()> check_deadline,
                                         TaskRunner run_tasks) {
  // Each retry omits a further segment.
  while (true) {
    BoundsEvaluator evaluator(rows, segments, links, check_deadline, run_tasks);
    const Bounds bounds = evaluator.evaluate(expression, selected_rows);
    DRIFTLESS_RETURN_IF_ERROR(evaluator.get_status());
    if (!evaluator.has_met_damage()) {
      return MatchBounds{bounds.lower, subtract_rows(bounds.upper, bounds.lower),
                         intersect_rows(evaluator.get_unindexed_rows(), selected_rows).count_rows()};
    }
  }
}

}  // namespace driftless
