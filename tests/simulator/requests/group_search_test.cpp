// Runs search_groups() and the merge of hits against model shards, which writes change between any two scans.
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "common/cluster_version.h"
#include "gateway/search/group_expansion.h"
#include "gateway/search/search_service.h"
#include "query/filter.h"
#include "schema/attribute.h"
#include "schema/value_key.h"
#include "search/merge.h"
#include "simulator/scheduler.h"

namespace driftless::simulator {
namespace {

struct GroupedPassage {
  uint32_t distance = 0;
  uint64_t group = 0;  // Zero if the passage lacks the field.
};

using ShardSnapshot = std::map<std::string, GroupedPassage>;    // By ID.
using RankedHit = std::tuple<uint32_t, std::string, uint32_t>;  // Distance, ID and group index.

class GroupSearchSimulation {
 public:
  explicit GroupSearchSimulation(uint64_t seed)
      : random_(seed),
        field_(random_.draw_percent(50) ? "matter" : "document"),
        group_count_(random_.draw_element<uint64_t>({2, 5, 30})),
        passage_count_(group_count_ * (1 + random_.draw_below(4))),
        shards_(1 + random_.draw_below(3)) {
    request_.k = 1 + random_.draw_below(group_count_);
    request_.hits_per_group = 2 + random_.draw_below(3);
    request_.collapse_field = encode_grouping(field_, schema_->get_type(field_));
    request_.memory = std::make_shared<MemoryReservation>(std::make_shared<MemoryBudget>("hits", 1 << 30));
    for (uint64_t index = 0; index < 2 * passage_count_; ++index) {
      write_passage(random_.draw_below(passage_count_));
    }
  }

  // Returns the number of searches that the answer took.
  size_t check_search() {
    const GatewayContext context;
    SearchService service([&](const SearchRequest& request) { return run_search(request); });
    std::optional<Result<SearchAnswer>> answer;
    const auto search = [&]() -> Task<> {
      answer = co_await search_groups(context, service, schema_, request_);
    };
    boost::asio::io_context io_context;
    spawn_task(io_context.get_executor(), search());
    io_context.run();

    if (!answer.value()) {
      ADD_FAILURE() << "the search has failed, although the writes end: " << answer->error().message;
      return exact_answers_.size();
    }
    std::vector<RankedHit> hits;
    for (const SearchHit& hit : (*answer)->hits) {
      hits.emplace_back(hit.distance, hit.id, hit.group_index.value());
    }
    EXPECT_NE(std::ranges::find(exact_answers_, hits), exact_answers_.end())
        << "the answer is exact for the snapshots of none of its searches: " << testing::PrintToString(hits);
    return exact_answers_.size();
  }

 private:
  // Inserts, deletes or amends a passage, or moves it to another group.
  void write_passage(uint64_t index) {
    const std::string id = fmt::format("note-{}", index);
    ShardSnapshot& shard = shards_[index % shards_.size()];
    if (random_.draw_percent(15)) {
      shard.erase(id);
      return;
    }
    const auto [entry, is_new] = shard.try_emplace(id);
    entry->second.group = random_.draw_below(group_count_ + 1);
    if (is_new || random_.draw_percent(25)) {
      entry->second.distance = random_.draw_below(2 * passage_count_);
    }
  }

  SearchAnswer run_search(const SearchRequest& request) {
    EXPECT_TRUE(has_unexpanded_group_)
        << "a search is repeated, although the previous one found no new group";
    std::vector<HitList> lists;
    ShardSnapshot scanned_passages;
    for (const ShardSnapshot& shard : shards_) {
      for (; remaining_write_count_ != 0 && random_.draw_percent(60); --remaining_write_count_) {
        write_passage(random_.draw_percent(hot_passage_percent_) ? 0 : random_.draw_below(passage_count_));
      }
      scanned_passages.insert(shard.begin(), shard.end());
      HitList& list = lists.emplace_back(scan_shard(shard, {request.filter, request.k, request.group_keys}));
      for (const MemberSearch& search : request.member_searches) {
        for (SearchHit& hit : scan_shard(shard, search)) {
          list.emplace_back(std::move(hit)).is_member = true;
        }
      }
    }
    exact_answers_.push_back(compute_exact_answer(scanned_passages));

    SearchAnswer answer;
    answer.member_hits = merge_member_hits(request, lists);
    answer.hits = merge_hits({.request = std::make_shared<const SearchRequest>(request)}, lists);
    std::set<ValueDigest> expanded_keys{0};
    for (const MemberSearch& search : request.member_searches) {
      expanded_keys.insert(search.group_keys.begin(), search.group_keys.end());
    }
    has_unexpanded_group_ =
        request.member_searches.empty() || std::ranges::any_of(answer.hits, [&](const SearchHit& hit) {
          return !expanded_keys.contains(hit.collapse_key);
        });
    return answer;
  }

  // Without group_keys, it returns the best hit of each of the first k groups.
  HitList scan_shard(const ShardSnapshot& shard, const MemberSearch& search) const {
    const Filter filter = parse_filter_text(search.filter).value();
    const std::vector<ValueDigest>& keys = search.group_keys;
    std::map<ValueDigest, size_t> hit_counts;
    HitList hits;
    for (SearchHit& hit : sort_passages(shard)) {
      if (hits.size() == search.k || !filter.matches(extract_attributes(hit.metadata.view()))) {
        continue;
      }
      const size_t rank = hit_counts[hit.collapse_key]++;
      if (keys.empty() ? hit.collapse_key == 0 || rank == 0
                       : std::ranges::count(keys, hit.collapse_key) != 0 && rank < search.k / keys.size()) {
        hits.push_back(std::move(hit));
      }
    }
    return hits;
  }

  HitList sort_passages(const ShardSnapshot& passages) const {
    HitList hits;
    for (const auto& [id, passage] : passages) {
      const SharedText metadata(passage.group == 0 ? "{}"
                                                   : fmt::format(R"({{"{}":"g{}"}})", field_, passage.group));
      hits.push_back(
          {.id = id, .distance = passage.distance, .collapse_key = passage.group, .metadata = metadata});
    }
    std::ranges::stable_sort(hits, {}, &SearchHit::distance);
    return hits;
  }

  std::vector<RankedHit> compute_exact_answer(const ShardSnapshot& passages) const {
    std::vector<ValueDigest> keys;  // By group index.
    std::map<size_t, size_t> hit_counts;
    std::vector<RankedHit> hits;
    for (const SearchHit& hit : sort_passages(passages)) {
      const size_t index =
          hit.collapse_key == 0 ? keys.size() : std::ranges::find(keys, hit.collapse_key) - keys.begin();
      if (index == keys.size()) {
        keys.push_back(hit.collapse_key);
      }
      if (index < request_.k && ++hit_counts[index] <= request_.hits_per_group) {
        hits.emplace_back(hit.distance, hit.id, index);
      }
    }
    return hits;
  }

  Random random_;
  const std::string field_;
  const uint64_t group_count_;
  const uint64_t passage_count_;
  const SchemaPointer schema_ = std::make_shared<const Schema>();
  std::vector<ShardSnapshot> shards_;
  SearchRequest request_;
  const uint64_t hot_passage_percent_ = random_.draw_element<uint64_t>({0, 100});
  size_t remaining_write_count_ = 14;  // Too few to exhaust the 16 attempts.
  bool has_unexpanded_group_ = true;
  std::vector<std::vector<RankedHit>> exact_answers_;  // For the snapshots of each search.
};

TEST(GroupSearchSimulationTest, answer_is_exact_for_one_snapshot_of_each_shard) {
  ASSERT_TRUE(raise_cluster_version(ClusterVersion::kRelease040));
  size_t repeated_count = 0;
  for (uint64_t seed = 1; seed <= 5000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    repeated_count += GroupSearchSimulation(seed).check_search() > 2 ? 1 : 0;
  }
  EXPECT_GE(repeated_count, 250);
}

}  // namespace
}  // namespace driftless::simulator
