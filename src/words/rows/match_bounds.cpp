#include "words/rows/match_bounds.h"

#include <map>

#include "words/rows/row_sets.h"
#include "words/rows/segment_map.h"

namespace driftless {
namespace {

// A proximity is followed through this many short passages. Beyond them, any short passage may lead to a
// match.
constexpr int kMaxFollowedPassageCount = 3;

using Phrases = google::protobuf::RepeatedPtrField<proto::Phrase>;

// lower is a subset of the matches, and upper a superset.
struct Bounds {
  RowBitmap lower;
  RowBitmap upper;
};

// Each method's result covers its scope, which is a subset of the permitted rows.
class BoundsEvaluator {
 public:
  BoundsEvaluator(const ShardRows& rows, const WordSegmentList& segments, PassageLinks& links,
                  absl::FunctionRef<Status()> check_deadline)
      : rows_(rows), segments_(map_segments(segments, rows)), links_(links), check_deadline_(check_deadline) {
    unindexed_ =
        subtract_rows(links.get_permitted_rows(), collect_rows(&SegmentLookup::find_indexed_passages));
    unindexed_.retain_rows([&](ShardRow row) { return rows_.is_visible(row); });
  }

  Bounds evaluate(const proto::TextExpression& expression, const RowBitmap& scope) {
    switch (expression.kind_case()) {
      case proto::TextExpression::kPhrase:
        return evaluate_phrase(expression.phrase(), scope);
      case proto::TextExpression::kProximity:
        return {rows_.create_bitmap(), evaluate_proximity(expression.proximity(), scope)};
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
  const RowBitmap& get_unindexed_rows() const { return unindexed_; }
  bool has_met_damage() const {
    return std::ranges::any_of(segments_, &WordSegment::is_damaged, &MappedSegment::get_segment);
  }

 private:
  Bounds evaluate_conjunction(const proto::TextExpression::Operands& conjunction, const RowBitmap& scope) {
    if (conjunction.operands_size() == 1) {
      return evaluate(conjunction.operands(0), scope);
    }
    Bounds bounds{scope, scope};
    for (const proto::TextExpression& operand : conjunction.operands()) {
      Bounds operand_bounds = evaluate(operand, bounds.upper);
      bounds = {intersect_rows(std::move(operand_bounds.lower), bounds.lower),
                std::move(operand_bounds.upper)};
    }
    return bounds;
  }

  Bounds evaluate_disjunction(const proto::TextExpression::Operands& disjunction, const RowBitmap& scope) {
    Bounds bounds{rows_.create_bitmap(), rows_.create_bitmap()};
    for (const proto::TextExpression& operand : disjunction.operands()) {
      const Bounds operand_bounds = evaluate(operand, scope);
      bounds.lower.unite(operand_bounds.lower);
      bounds.upper.unite(operand_bounds.upper);
    }
    return bounds;
  }

  Bounds evaluate_phrase(const proto::Phrase& phrase, const RowBitmap& scope) {
    Bounds bounds{rows_.create_bitmap(), unindexed_};
    RowBitmap unfinished = unindexed_;
    for (const MappedSegment& segment : segments_) {
      if (segment.may_have_any(scope) && has_time()) {
        const PhrasePostings postings = SegmentLookup(segment.get_segment()).find_phrase(phrase);
        segment.insert_rows(postings.candidates, postings.are_candidates_exact ? bounds.lower : bounds.upper);
        segment.insert_rows(postings.unfinished, unfinished);
      }
    }
    unfinished.intersect(scope, /*is_negated=*/false);
    if (phrase.words_size() > 1 && !has_no_rows(unfinished)) {
      add_crossing_matches(phrase, unfinished, bounds);
    }
    bounds.upper.unite(bounds.lower);
    return {intersect_rows(std::move(bounds.lower), scope), intersect_rows(std::move(bounds.upper), scope)};
  }

  // Adds the rows of unfinished whose successor may continue the phrase.
  void add_crossing_matches(const proto::Phrase& phrase, const RowBitmap& unfinished, Bounds& bounds) {
    const RowBitmap continuations =
        collect_rows([&](const SegmentLookup& lookup) { return lookup.find_continuations(phrase); });
    const RowBitmap successors = unite_rows(find_short_rows(0), continuations);
    // A match may also pass through a whole passage, whose link the evaluation then needs.
    const RowBitmap inner_rows = intersect_rows(find_short_rows(phrase.words_size() - 2), successors);
    links_.visit_links(unite_rows(inner_rows, unfinished), successors, [&](ShardRow row, ShardRow successor) {
      const bool is_match =
          phrase.words_size() == 2 && !unindexed_.contains(row) && continuations.contains(successor);
      if (unfinished.contains(row)) {
        (is_match ? bounds.lower : bounds.upper).insert(row);
      }
    });
  }

  RowBitmap evaluate_proximity(const proto::Proximity& proximity, const RowBitmap& scope) {
    RowBitmap first = find_possible_starts(proximity.first());
    if (has_no_rows(first)) {
      return first;
    }
    const RowBitmap second = find_possible_starts(proximity.second());
    RowBitmap upper = intersect_rows(first, second);
    upper.unite(
        find_preceding_rows(first, second, count_max_words(proximity.first()) + proximity.distance() - 2));
    upper.unite(
        find_preceding_rows(second, first, count_max_words(proximity.second()) + proximity.distance() - 2));
    return intersect_rows(std::move(upper), scope);
  }

  static size_t count_max_words(const Phrases& phrases) {
    size_t word_count = 1;
    for (const proto::Phrase& phrase : phrases) {
      word_count = std::max<size_t>(word_count, phrase.words_size());
    }
    return word_count;
  }

  RowBitmap find_possible_starts(const Phrases& phrases) {
    RowBitmap rows = rows_.create_bitmap();
    for (const proto::Phrase& phrase : phrases) {
      rows.unite(evaluate_phrase(phrase, links_.get_permitted_rows()).upper);
    }
    return rows;
  }

  // Includes each of starts that one of targets follows, after passages of at most max_token_count tokens
  // each.
  RowBitmap find_preceding_rows(const RowBitmap& starts, RowBitmap targets, size_t max_token_count) {
    const RowBitmap short_rows = find_short_rows(max_token_count);
    const RowBitmap predecessors = unite_rows(starts, short_rows);
    RowBitmap preceding_rows = rows_.create_bitmap();
    for (int depth = 0; depth <= kMaxFollowedPassageCount && !has_no_rows(targets) && has_time(); ++depth) {
      RowBitmap linked_rows = rows_.create_bitmap();
      links_.visit_links(predecessors, depth < kMaxFollowedPassageCount ? targets : short_rows,
                         [&](ShardRow row, ShardRow /*successor*/) { linked_rows.insert(row); });
      preceding_rows.unite(linked_rows);
      targets = intersect_rows(std::move(linked_rows), short_rows);
    }
    return intersect_rows(std::move(preceding_rows), starts);
  }

  // Includes each row with a path of at most max_token_count tokens.
  const RowBitmap& find_short_rows(size_t max_token_count) {
    const auto [entry, is_new] = short_rows_.try_emplace(std::bit_width(max_token_count));
    if (is_new) {
      entry->second = unite_rows(collect_rows([&](const SegmentLookup& lookup) {
                                   return lookup.find_short_passages(max_token_count);
                                 }),
                                 unindexed_);
    }
    return entry->second;
  }

  template <typename Lookup>
  RowBitmap collect_rows(const Lookup& find_offsets) {
    RowBitmap rows = rows_.create_bitmap();
    for (const MappedSegment& segment : segments_) {
      if (has_time()) {
        segment.insert_rows(std::invoke(find_offsets, SegmentLookup(segment.get_segment())), rows);
      }
    }
    return rows;
  }

  bool has_time() {
    status_ = status_ ? check_deadline_() : status_;
    return status_.has_value();
  }

  const ShardRows& rows_;
  const std::vector<MappedSegment> segments_;
  PassageLinks& links_;
  absl::FunctionRef<Status()> check_deadline_;
  Status status_;
  RowBitmap unindexed_;
  std::map<size_t, RowBitmap> short_rows_;  // By the bit width of the token count.
};

}  // namespace

Result<MatchBounds> compute_match_bounds(const proto::TextExpression& expression, const ShardRows& rows,
                                         const RowBitmap& selected_rows, const WordSegmentList& segments,
                                         PassageLinks& links, absl::FunctionRef<Status()> check_deadline) {
  // Each retry omits a further segment.
  while (true) {
    BoundsEvaluator evaluator(rows, segments, links, check_deadline);
    Bounds bounds = evaluator.evaluate(expression, selected_rows);
    DRIFTLESS_RETURN_IF_ERROR(evaluator.get_status());
    if (!evaluator.has_met_damage()) {
      bounds.upper.intersect(bounds.lower, /*is_negated=*/true);
      return MatchBounds{std::move(bounds.lower), std::move(bounds.upper),
                         evaluator.get_unindexed_rows().count_common_rows(selected_rows)};
    }
  }
}

}  // namespace driftless
