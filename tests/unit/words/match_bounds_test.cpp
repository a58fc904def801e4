#include "words/rows/match_bounds.h"

#include <gtest/gtest.h>

#include <map>

#include "common/concurrency/parallel.h"
#include "index/selection.h"
#include "index/shard_index.h"
#include "unit/words/plain_scan.h"
#include "words/index/segment_builder.h"
#include "words/rows/document_matcher.h"
#include "words/text/evaluation.h"
#include "words/text/match_parser.h"

namespace driftless {
namespace {

Status ignore_deadline() {
  return {};
}

void run_tasks(size_t task_count, absl::FunctionRef<void(size_t)> run_task) {
  run_in_parallel(task_count, 1, [&](size_t index, size_t /*count*/) { run_task(index); });
}

// A shard with documents in every order of rows, with edits, deletes and hidden passages, and a word index
// that lacks some versions.
class GeneratedShard {
 public:
  explicit GeneratedShard(uint32_t seed) : generator_(seed) {
    std::vector<std::string> ids;
    for (size_t document = 0; document < 100; ++document) {
      for (size_t index = 0, count = 1 + generator_.draw_below(12); index < count; ++index) {
        ids.push_back(document % 10 == 0 ? fmt::format("p{}#0{}", document, index)
                                         : fmt::format("d{}#{}", document, index));
      }
    }
    std::shuffle(ids.begin(), ids.begin() + std::ssize(ids) * (seed % 3) / 2, std::mt19937(seed));
    std::ranges::for_each(ids, std::bind_front(&GeneratedShard::put_passage, this));
    for (size_t count = 0; count < 60; ++count) {
      put_passage(ids[generator_.draw_below(ids.size())]);
      const std::string& deleted_id = ids[generator_.draw_below(ids.size())];
      index_.erase(deleted_id);
      versions_.erase(deleted_id);
    }
    while (seed % 2 == 0 && index_.run_maintenance_step()) {
    }
    index_.publish();
    snapshot_ = index_.get_snapshot();
    for (Version begin = 0, end = 0; begin < passages_.size(); begin = end) {
      end = std::min<Version>(passages_.size(), begin + 1 + generator_.draw_below(500));
      WordSegmentBuilder builder(begin);
      for (Version version = begin; version < end; ++version) {
        if (generator_.draw_below(40) != 0) {
          builder.add_passage(version, passages_[version].stored_text);
        }
      }
      if (generator_.draw_below(6) != 0) {
        segment_bytes_.push_back(builder.serialize_segment(end).value());
      }
    }
  }

  // Returns the number of matches and of candidates that have been read. is_damaged flips a bit in each
  // segment.
  std::pair<size_t, size_t> check_expression(
      const GeneratedExpression& generated, bool is_damaged = false,
      const std::function<bool(Version)>& is_selected = [](Version version) { return version % 7 != 0; }) {
    SCOPED_TRACE(generated.match);
    const proto::TextExpression expression = parse_match(generated.match).value();
    WordSegmentList segments;
    for (std::string bytes : segment_bytes_) {
      bytes[generator_.draw_below(bytes.size())] ^=
          static_cast<char>(is_damaged ? 1 << generator_.draw_below(8) : 0);
      if (const auto segment = WordSegment::open_bytes(bytes)) {
        segments.push_back(*segment);
      }
    }
    const ShardRows rows(*snapshot_);
    const ShardRowSet permitted_rows = select_permitted_rows(rows);
    const ShardRowSet selected_rows =
        permitted_rows.filter_rows([&](ShardRow row) { return is_selected(rows.get_version(row)); });
    PassageLinks links(rows, permitted_rows);
    const MatchBounds bounds =
        compute_match_bounds(expression, rows, selected_rows, segments, links, ignore_deadline, run_tasks)
            .value();
    EXPECT_TRUE(subtract_rows(bounds.matches, selected_rows).is_empty());
    EXPECT_TRUE(subtract_rows(bounds.candidates, selected_rows).is_empty());
    std::pair<size_t, size_t> counts;
    selected_rows.visit_rows([&](ShardRow row) {
      if (rows.is_visible(row)) {
        const bool is_match = bounds.candidates.contains(row) ? evaluate_row(expression, rows, links, row)
                                                              : bounds.matches.contains(row);
        EXPECT_EQ(is_match, generated.is_satisfied(list_chain(rows.get_id(row).format())))
            << rows.get_id(row).format() << ": " << passages_[rows.get_version(row)].stored_text;
        counts.first += is_match ? 1 : 0;
        counts.second += bounds.candidates.contains(row) ? 1 : 0;
      }
    });
    return counts;
  }

  // Returns the number of matches and of other rows.
  std::pair<size_t, size_t> check_document_scope(const GeneratedExpression& generated, bool has_filter) {
    SCOPED_TRACE(generated.match);
    const proto::TextExpression expression = parse_match(generated.match).value();
    WordSegmentList segments;
    for (const std::string& bytes : segment_bytes_) {
      segments.push_back(WordSegment::open_bytes(bytes).value());
    }
    const ShardRows rows(*snapshot_);
    PassageLinks links(rows, select_permitted_rows(rows));
    const ShardRowSet selected_rows = links.get_permitted_rows().filter_rows(
        [&](ShardRow row) { return !has_filter || rows.get_version(row) % 3 == 0; });
    DocumentMatcher matcher(expression, rows, run_tasks);
    const auto bound_term = [&](const proto::TextExpression& term, const ShardRowSet& scope) {
      return compute_match_bounds(term, rows, scope, segments, links, ignore_deadline, run_tasks);
    };
    const MatchBounds bounds =
        matcher.compute_bounds(selected_rows, links.get_permitted_rows(), bound_term).value();
    size_t read_count = 0;
    const auto read_term = [&](const proto::TextExpression& term, std::vector<ShardRow> candidates) {
      read_count += candidates.size();
      std::erase_if(candidates, [&](ShardRow row) { return !evaluate_row(term, rows, links, row); });
      return Result<std::vector<ShardRow>>(std::move(candidates));
    };
    ShardRowSet matches = bounds.matches;
    std::array<std::vector<ShardRow>, 3> batches;
    bounds.candidates.filter_rows(std::bind_front(&ShardRows::is_visible, &rows))
        .visit_rows([&](ShardRow row) { batches[generator_.draw_below(3)].push_back(row); });
    for (const std::vector<ShardRow>& batch : batches) {
      matches = unite_rows(matches, ShardRowSet(matcher.read_matches(batch, read_term).value()));
    }
    EXPECT_LE(read_count, bounds.read_count.value());
    EXPECT_TRUE(subtract_rows(matches, selected_rows).is_empty());

    std::map<std::string, std::vector<PassageChain>> chains_by_document;
    for (const auto& [id, version] : versions_) {
      if (!is_hidden(version)) {
        chains_by_document[get_document_key(id)].push_back(list_chain(id));
      }
    }
    std::map<std::string, bool> expected;
    for (const auto& [key, chains] : chains_by_document) {
      expected[key] = generated.is_satisfied_by_document(chains);
    }
    std::pair<size_t, size_t> counts;
    selected_rows.visit_rows([&](ShardRow row) {
      if (const std::string id = rows.get_id(row).format(); rows.is_visible(row)) {
        EXPECT_EQ(matches.contains(row), expected.at(get_document_key(id))) << id;
        ++(matches.contains(row) ? counts.first : counts.second);
      }
    });
    return counts;
  }

 private:
  static std::string get_document_key(const std::string& id) {
    return id.starts_with('d') ? id.substr(0, id.find('#')) : id;
  }

  ShardRowSet select_permitted_rows(const ShardRows& rows) const {
    RowBitmap permitted_rows = rows.join_segments(select_rows(*snapshot_, {}, TimePoint::max()).value());
    permitted_rows.retain_rows([&](ShardRow row) { return !is_hidden(rows.get_version(row)); });
    return ShardRowSet(std::move(permitted_rows));
  }

  static bool is_hidden(Version version) { return version % 13 == 0; }

  void put_passage(const std::string& id) {
    versions_[id] = passages_.size();
    passages_.push_back(generator_.draw_passage());
    index_.put({id, {versions_[id]}, EncodedVector(sizeof(Code), 0), "{}"});
  }

  PassageChain list_chain(std::string_view id) const {
    PassageChain chain{&passages_[versions_.at(std::string(id))]};
    const size_t separator = id.find('#');
    for (int index = std::stoi(std::string(id.substr(separator + 1))) + 1; id.starts_with('d'); ++index) {
      const auto next = versions_.find(fmt::format("{}#{}", id.substr(0, separator), index));
      if (next == versions_.end() || is_hidden(next->second)) {
        break;
      }
      chain.push_back(&passages_[next->second]);
    }
    return chain;
  }

  bool evaluate_row(const proto::TextExpression& expression, const ShardRows& rows, const PassageLinks& links,
                    ShardRow row) const {
    const auto append_successor = [&](TokenGraph& graph) -> Result<bool> {
      const std::optional<ShardRow> successor = links.find_successor(row);
      if (successor) {
        row = *successor;
        graph.append_passage(passages_[rows.get_version(row)].stored_text);
      }
      return successor.has_value();
    };
    return evaluate_expression(expression, passages_[rows.get_version(row)].stored_text, append_successor,
                               ignore_deadline)
        .value();
  }

  TextGenerator generator_;
  ShardIndex index_{SpaceId{1}, {.segment_capacity = 200}};
  IndexSnapshotPointer snapshot_;
  std::vector<GeneratedPassage> passages_;  // By version.
  std::map<std::string, Version> versions_;
  std::vector<std::string> segment_bytes_;
};

TEST(MatchBoundsTest, generated_expressions_equal_a_plain_scan) {
  size_t match_count = 0;
  for (uint32_t seed = 0; seed < 6 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    GeneratedShard shard(seed);
    TextGenerator generator(seed);
    for (int count = 0; count < 45 && !HasFailure(); ++count) {
      match_count += shard.check_expression(generator.draw_expression(count % 3)).first;
    }
  }
  EXPECT_GT(match_count, 5000);
}

TEST(MatchBoundsTest, generated_expressions_with_document_scope_equal_a_plain_scan) {
  std::pair<size_t, size_t> total_counts;
  for (uint32_t seed = 0; seed < 6 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    GeneratedShard shard(seed);
    TextGenerator generator(seed);
    for (int count = 0; count < 24 && !HasFailure(); ++count) {
      const auto counts = shard.check_document_scope(generator.draw_expression(count % 4), count % 3 == 0);
      total_counts.first += counts.first;
      total_counts.second += counts.second;
    }
  }
  EXPECT_GT(total_counts.first, 5000);
  EXPECT_GT(total_counts.second, 5000);
}

// A narrow selection leaves few unfinished matches, whose successors are looked up by themselves.
TEST(MatchBoundsTest, generated_expressions_on_few_rows_equal_a_plain_scan) {
  size_t match_count = 0;
  for (uint32_t seed = 0; seed < 6 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    GeneratedShard shard(seed);
    TextGenerator generator(seed);
    for (int count = 0; count < 600 && !HasFailure(); ++count) {
      const auto is_selected = [&](Version version) { return version % 100 == count % 100U; };
      match_count +=
          shard.check_expression(generator.draw_expression(0), /*is_damaged=*/false, is_selected).first;
    }
  }
  EXPECT_GT(match_count, 1000);
}

TEST(MatchBoundsTest, a_flipped_bit_in_each_segment_changes_no_result) {
  size_t added_read_count = 0;
  for (uint32_t seed = 0; seed < 4 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    GeneratedShard shard(seed);
    TextGenerator generator(seed);
    for (int count = 0; count < 10; ++count) {
      const GeneratedExpression expression = generator.draw_expression(0);
      const size_t read_count = shard.check_expression(expression).second;
      added_read_count += shard.check_expression(expression, /*is_damaged=*/true).second - read_count;
    }
  }
  EXPECT_GT(added_read_count, 300);
}

}  // namespace
}  // namespace driftless
