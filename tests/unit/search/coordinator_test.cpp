#include "search/coordinator.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "common/hash.h"
#include "proto/epoch_floor.pb.h"
#include "search/scan_plan.h"
#include "unit/search/grouped_routes.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kPassageCount = 400;

// How a node treats one query.
struct QueryBehavior {
  Duration latency = 10ms;
  std::vector<ShardExclusion> refusals;
  Duration network_delay{};  // Part of the latency.
  // The node is outdated. It returns a deleted passage of this shard as its first hit.
  std::optional<ShardId> stale_shard;
};

// A coordinator in front of scripted nodes, on a simulated clock. The query's text seeds the distances.
class CoordinatorTest : public testing::Test {
 protected:
  struct Outcome {
    Result<SearchAnswer> answer;
    Duration latency;
    bool has_repeated_scan = false;
  };

  SearchId submit(SearchRequest request, std::optional<uint32_t> guessed_max_distance = {}) {
    const TimePoint deadline = now + request.timeout;
    const SearchId id =
        coordinator->submit(now, {.request = std::make_shared<SearchRequest>(std::move(request)),
                                  .deadline = deadline,
                                  .routes = routes,
                                  .guessed_max_distance = guessed_max_distance});
    submission_times[id] = now;
    return id;
  }

  // The floor of raised_shard is 2, and the others are 1.
  EpochFloorsPointer make_floors(std::optional<ShardId> raised_shard = {}) const {
    auto floors = std::make_shared<proto::ReadFloorsResponse>();
    for (const ShardId shard : *routes->all_shards) {
      floors->add_epochs(shard == raised_shard ? 2 : 1);
    }
    return floors;
  }

  SearchId submit_with_floors(const SearchRequest& request) {
    const SearchId id = coordinator->submit(now,
                                            {.request = std::make_shared<SearchRequest>(request),
                                             .deadline = now + request.timeout,
                                             .routes = routes,
                                             .epoch_floors = make_floors()},
                                            FloorState::kUnconfirmed);
    submission_times[id] = now;
    return id;
  }

  void widen_cluster() { routes = std::make_shared<RouteTable>(make_grouped_routes(30)); }

  void expect_exact_answer(SearchId id, const SearchRequest& request) const {
    const SearchAnswer& answer = outcomes.at(id).answer.value();
    const std::vector<SearchHit> expected =
        scan_passages(request.query, request.k, [&](ShardId shard, const SearchHit&) {
          return std::ranges::count(answer.excluded, shard, &ShardExclusion::shard) == 0;
        });
    EXPECT_TRUE(std::ranges::equal(
        answer.hits, expected, {}, [](const SearchHit& hit) { return hit.text.view(); }, &SearchHit::id))
        << request.query;
  }

  void run_for(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time;) {
      while (!events.empty() && events.begin()->first <= now) {
        events.extract(events.begin()).mapped()();
      }
      for (const SearchAction& action : coordinator->poll(now)) {
        std::visit([this](const auto& alternative) { execute_action(alternative); }, action);
      }
      now = std::max(now, std::min({end_time, coordinator->get_wakeup_time(),
                                    events.empty() ? end_time : events.begin()->first}));
    }
  }

  // Submits one search per millisecond, waits for all, and returns the highest latency.
  Duration run_searches(size_t search_count, std::chrono::milliseconds timeout = 1s) {
    outcomes.clear();
    for (size_t index = 0; index < search_count; ++index) {
      submit({.query = std::to_string(index), .timeout = timeout});
      run_for(1ms);
    }
    run_for(timeout + 1ms);
    DRIFTLESS_CHECK(outcomes.size() == search_count);
    return std::ranges::max_element(outcomes, {}, [](const auto& entry) { return entry.second.latency; })
        ->second.latency;
  }

  size_t count_full_answers() const {
    return std::ranges::count_if(outcomes, [](const auto& entry) {
      return entry.second.answer && entry.second.answer->excluded.empty();
    });
  }

  std::vector<SearchHit> scan_passages(const std::string& query, size_t k, const auto& accepts_hit) const {
    std::vector<SearchHit> hits;
    for (Version version = 1; version <= kPassageCount; ++version) {
      const std::string id = std::to_string(version);
      const auto distance = static_cast<uint32_t>(hash_bytes(fmt::format("{}/{}", query, id)) % 200);
      if (SearchHit hit{id, distance, version}; accepts_hit(routes->find_shard(id), hit)) {
        hits.push_back(std::move(hit));
      }
    }
    std::ranges::sort(hits, {}, [](const SearchHit& hit) { return std::tie(hit.distance, hit.id); });
    hits.resize(std::min(k, hits.size()));
    return hits;
  }

  void execute_action(const SendScan& scan) {
    retried_query_count += scan.purpose == CallPurpose::kRetry ? scan.plans->size() : 0;
    query_counts[scan.address] += scan.plans->size();
    if (scan.address == silent_node) {
      events.emplace(now + scan.timeout, [=, this] {
        coordinator->end_scan(now, scan.call, make_error(ErrorCode::kTimeout, "no reply"));
      });
      return;
    }
    TimePoint end_time = now + 1ms;
    for (uint32_t index = 0; const ScanPlan& plan : *scan.plans) {
      const QueryBehavior behavior = get_behavior(scan, plan);
      const auto accepts_hit = [&](ShardId shard, const SearchHit& hit) {
        return std::ranges::count(*scan.shards, shard) >
                   std::ranges::count(behavior.refusals, shard, &ShardExclusion::shard) &&
               !(plan.limits.threshold && plan.limits.threshold->precedes(hit));
      };
      QueryReply reply{.query_index = index,
                       .hits = scan_passages(plan.job->request->query, plan.limits.k, accepts_hit),
                       .excluded = behavior.refusals,
                       .is_confirmed = std::ranges::count(scan.witnessed_indexes, index) != 0};
      if (behavior.stale_shard && std::ranges::count(*scan.shards, *behavior.stale_shard) != 0) {
        reply.hits.insert(reply.hits.begin(), SearchHit{"deleted", 0, kPassageCount + 1});
      }
      limit_reply_documents(reply, plan.limits.max_document_count);
      ++index;
      for (uint32_t rank = 0; SearchHit & hit : reply.hits) {
        if (rank++ < plan.limits.text_count && metadata_bytes == 0) {
          hit.text = SharedText(hit.id);
          ++text_count;
        }
      }
      events.emplace(now + behavior.latency, [=, this]() mutable {
        if (const auto entry = late_max_distances.find({scan.call, reply.query_index});
            entry != late_max_distances.end()) {
          std::erase_if(reply.hits, [&](const SearchHit& hit) { return hit.distance > entry->second; });
        }
        coordinator->receive_scan_replies(now, scan.call,
                                          {{reply}, behavior.latency - behavior.network_delay});
      });
      end_time = std::max(end_time, now + behavior.latency);
    }
    events.emplace(end_time, [=, this] { coordinator->end_scan(now, scan.call, {}); });
  }

  void execute_action(const SendFetch& fetch) {
    ++fetch_count;
    Result<std::vector<PassageText>> texts;
    for (const TextReference& reference : fetch.references) {
      texts->push_back({std::to_string(reference.version), std::string(metadata_bytes, ' ')});
    }
    texts->resize(std::min(texts->size(), max_fetched_count));
    if (fetch.address == silent_node) {
      texts = make_error(ErrorCode::kTimeout, "no reply");
    }
    events.emplace(now + (texts ? 2ms : fetch.timeout),
                   [=, this] { coordinator->receive_texts(now, fetch.call, texts); });
  }

  void execute_action(const UpdateScan& update) {
    cancelled_query_count += update.cancelled_indexes.size();
    for (const auto& [query_index, max_distance] : update.thresholds) {
      late_max_distances[{update.call, query_index}] = max_distance;
    }
  }
  void execute_action(const FinishSearch& finish) {
    confirmed_count += finish.result && finish.result->is_confirmed ? 1 : 0;
    const Outcome outcome{finish.result.map([](const UnverifiedAnswer& result) { return result.answer; }),
                          now - submission_times.at(finish.search),
                          finish.result && finish.result->answer.times.has_repeated_scan};
    EXPECT_TRUE(outcomes.emplace(finish.search, outcome).second);
  }

  std::shared_ptr<RouteTable> routes = std::make_shared<RouteTable>(make_grouped_routes(8));
  std::unique_ptr<SearchCoordinator> coordinator = std::make_unique<SearchCoordinator>(SearchOptions{});
  TimePoint now{1h};
  std::multimap<TimePoint, std::function<void()>> events;

  std::function<QueryBehavior(const SendScan&, const ScanPlan&)> get_behavior = [](const auto&...) {
    return QueryBehavior();
  };
  std::string silent_node;
  size_t max_fetched_count = SIZE_MAX;
  size_t metadata_bytes = 0;  // If not zero, texts are too large for a scan's reply.

  std::map<SearchId, Outcome> outcomes;
  std::map<std::string, size_t> query_counts;                          // By node.
  std::map<std::pair<CallId, uint32_t>, uint32_t> late_max_distances;  // By call and query index.
  size_t retried_query_count = 0;
  size_t cancelled_query_count = 0;
  size_t fetch_count = 0;
  size_t text_count = 0;  // In the replies to scans.
  size_t confirmed_count = 0;
  std::map<SearchId, TimePoint> submission_times;
};

class RandomFaultTest : public CoordinatorTest, public testing::WithParamInterface<std::tuple<bool, bool>> {
 protected:
  RandomFaultTest() {
    if (is_wide) {
      widen_cluster();
    }
    if (!has_spare_texts) {
      coordinator = std::make_unique<SearchCoordinator>(SearchOptions{.max_spare_text_count = 0});
    }
  }

  void TearDown() override { EXPECT_TRUE(has_spare_texts || fetch_count > 0); }

  const bool is_wide = std::get<0>(GetParam());
  const bool has_spare_texts = std::get<1>(GetParam());
};

INSTANTIATE_TEST_SUITE_P(WidthsAndSpareTexts, RandomFaultTest,
                         testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(RandomFaultTest, answers_are_exact_over_the_searched_shards_under_random_delays_and_refusals) {
  std::mt19937 generator(1);
  std::map<std::string, Duration> total_delays;  // By query.
  get_behavior = [&](const SendScan& scan, const ScanPlan& plan) {
    QueryBehavior behavior{1ms * (1 + generator() % (generator() % 10 == 0 ? 300 : 10))};
    total_delays[plan.job->request->query] += behavior.latency > 10ms ? behavior.latency : 0ms;
    for (const ShardId shard : *scan.shards) {
      if (generator() % 8 == 0) {
        behavior.refusals.push_back(
            {shard, generator() % 2 == 0 ? proto::EXCLUSION_DRIFTED : proto::EXCLUSION_UNREACHABLE});
      }
    }
    return behavior;
  };
  std::map<SearchId, SearchRequest> requests;
  for (uint32_t index = 0; index < 1000; ++index) {
    const SearchRequest request{.query = std::to_string(index), .k = 1 + index % 30, .timeout = 200ms};
    requests[submit(request)] = request;
    run_for(1ms);
  }
  run_for(1s);
  size_t refusal_count = 0;
  for (const auto& [id, request] : requests) {
    if (outcomes.at(id).answer) {
      expect_exact_answer(id, request);
      continue;
    }
    // Only a late shard justifies a refusal.
    ASSERT_EQ(outcomes.at(id).answer.error().code, ErrorCode::kOverloaded);
    EXPECT_GE(total_delays[request.query], request.timeout / 2) << request.query;
    ++refusal_count;
  }
  EXPECT_LE(refusal_count, is_wide ? 100 : 35);  // A wide search has more calls that can be late.
  EXPECT_THAT(count_full_answers(), testing::AllOf(testing::Gt(100), testing::Lt(1000)));
}

TEST_P(RandomFaultTest, any_guessed_distance_gives_an_exact_answer_under_delays_and_refusals) {
  std::mt19937 generator(1);
  get_behavior = [&](const SendScan& scan, const ScanPlan&) {
    QueryBehavior behavior{1ms * (1 + generator() % (generator() % 10 == 0 ? 60 : 10))};
    if (generator() % 8 == 0) {
      behavior.refusals.push_back({scan.shards->front(), proto::EXCLUSION_DRIFTED});
    }
    return behavior;
  };
  std::map<SearchId, SearchRequest> requests;
  for (uint32_t index = 0; index < 500; ++index) {
    const SearchRequest request{.query = std::to_string(index), .k = 1 + index % 30, .timeout = 5s};
    requests[submit(request, generator() % 20)] = request;
    run_for(5ms);
  }
  run_for(6s);
  size_t repeated_count = 0;
  for (const auto& [id, request] : requests) {
    expect_exact_answer(id, request);
    repeated_count += outcomes.at(id).has_repeated_scan ? 1 : 0;
  }
  EXPECT_THAT(repeated_count, testing::AllOf(testing::Gt(100), testing::Lt(400)));
}

TEST_P(RandomFaultTest, no_reply_below_a_raised_floor_reaches_the_answer) {
  std::mt19937 generator(1);
  const auto get_raised_shard = [&](const std::string& query) {
    return ShardId{static_cast<uint32_t>(std::stoul(query) % routes->shards.size())};
  };
  get_behavior = [&](const SendScan& scan, const ScanPlan& plan) {
    QueryBehavior behavior{1ms * (1 + generator() % (generator() % 10 == 0 ? 60 : 10))};
    for (const ShardId shard : *scan.shards) {
      if (generator() % 16 == 0) {
        behavior.refusals.push_back({shard, proto::EXCLUSION_DRIFTED});
      }
    }
    const ShardId shard = get_raised_shard(plan.job->request->query);
    if (plan.job->epoch_floors->epochs(static_cast<int>(to_underlying(shard))) == 1 &&
        std::ranges::count(behavior.refusals, shard, &ShardExclusion::shard) == 0) {
      behavior.stale_shard = shard;
    }
    return behavior;
  };
  std::map<SearchId, SearchRequest> requests;
  for (uint32_t index = 0; index < 400; ++index) {
    const SearchRequest request{.query = std::to_string(index), .k = 1 + index % 30, .timeout = 1s};
    const SearchId id = submit_with_floors(request);
    requests[id] = request;
    events.emplace(now + 1ms * (generator() % 80), [this, id, shard = get_raised_shard(request.query)] {
      EXPECT_TRUE(coordinator->confirm_floors(now, id, make_floors(shard)));
    });
    run_for(1ms);
  }
  run_for(2s);
  for (const auto& [id, request] : requests) {
    expect_exact_answer(id, request);
  }
  EXPECT_GT(count_full_answers(), 360);
}

TEST_F(CoordinatorTest, a_raised_floor_repeats_only_the_request_of_its_group) {
  for (const Duration verdict_delay : {4ms, 15ms}) {
    retried_query_count = 0;
    const SearchRequest request{.query = "notice"};
    const SearchId id = submit_with_floors(request);
    run_for(verdict_delay);
    EXPECT_FALSE(outcomes.contains(id));
    ASSERT_TRUE(coordinator->confirm_floors(now, id, make_floors(ShardId{4})));
    run_for(1s);
    expect_exact_answer(id, request);
    EXPECT_EQ(outcomes.at(id).latency, verdict_delay + 10ms);
    EXPECT_EQ(retried_query_count, 1);
  }
}

TEST_F(CoordinatorTest, unchanged_floors_end_a_scan_at_once_and_unknown_ones_repeat_all_of_it) {
  const SearchId id = submit_with_floors({.query = "notice"});
  const SearchId repeated_id = submit_with_floors({.query = "notice"});
  const SearchId late_id = submit_with_floors({.query = "notice", .timeout = 12ms});
  run_for(15ms);
  EXPECT_TRUE(coordinator->confirm_floors(now, id, make_floors()));
  EXPECT_TRUE(coordinator->confirm_floors(now, repeated_id, nullptr));
  EXPECT_FALSE(coordinator->confirm_floors(now, late_id, nullptr));
  run_for(1s);
  EXPECT_EQ(outcomes.at(id).latency, 15ms);
  EXPECT_EQ(outcomes.at(repeated_id).latency, 25ms);
  EXPECT_EQ(retried_query_count, routes->groups.size());
}

TEST_F(CoordinatorTest, a_guess_needs_a_second_scan_only_if_it_is_below_the_kth_distance) {
  for (const uint32_t k : {5U, 10U, 11U, kPassageCount + 1}) {
    const SearchRequest request{.query = "a", .k = k};
    const uint32_t distance = scan_passages("a", k, [](const auto&...) { return true; }).back().distance;
    for (const uint32_t guess : {distance - 1, distance, distance + 1}) {
      const SearchId id = submit(request, guess);
      run_for(1s);
      expect_exact_answer(id, request);
      EXPECT_EQ(outcomes.at(id).has_repeated_scan, guess < distance || k > kPassageCount) << k;
    }
  }
}

TEST_F(CoordinatorTest, a_wide_search_fetches_only_the_texts_of_its_winners_and_a_batch_shares_the_requests) {
  coordinator = std::make_unique<SearchCoordinator>(SearchOptions{.max_spare_text_count = 48});
  widen_cluster();
  run_searches(200);
  EXPECT_EQ(count_full_answers(), 200);
  EXPECT_EQ(text_count, 0);
  EXPECT_LE(fetch_count, 200 * 5);
  EXPECT_EQ(retried_query_count, 0);
}

TEST_F(CoordinatorTest, a_wide_scan_brings_its_texts_and_confirms_its_vector) {
  coordinator = std::make_unique<SearchCoordinator>(SearchOptions{.max_spare_text_count = 120});
  widen_cluster();
  run_searches(200);
  EXPECT_EQ(count_full_answers(), 200);
  EXPECT_EQ(confirmed_count, 200);
  EXPECT_LE(fetch_count, 10);
  EXPECT_GT(text_count, 200 * 60);
}

TEST_F(CoordinatorTest, a_slow_node_gets_the_threshold_of_the_other_replies_unless_the_search_is_collapsed) {
  get_behavior = [](const SendScan& scan, const ScanPlan&) {
    return QueryBehavior{scan.shards->front() == ShardId{0} ? 14ms : 10ms};
  };
  submit({.query = "a", .collapse = true});
  run_for(1s);
  EXPECT_THAT(late_max_distances, testing::IsEmpty());

  const SearchRequest request{.query = "a"};
  const SearchId id = submit(request);
  run_for(1s);
  const std::vector<SearchHit> other_hits =
      scan_passages("a", request.k, [](ShardId shard, const SearchHit&) { return shard >= ShardId{3}; });
  EXPECT_THAT(late_max_distances,
              testing::ElementsAre(testing::Pair(testing::_, other_hits.back().distance)));
  expect_exact_answer(id, request);
  EXPECT_FALSE(outcomes.at(id).has_repeated_scan);
}

TEST_F(CoordinatorTest, a_node_gets_a_late_threshold_beside_a_guess_unless_only_its_network_is_slow) {
  for (const Duration network_delay : {0ms, 13ms}) {
    get_behavior = [&](const SendScan& scan, const ScanPlan&) {
      return scan.shards->front() == ShardId{0} ? QueryBehavior{14ms, {}, network_delay}
                                                : QueryBehavior{10ms};
    };
    for (size_t index = 0; index < 20; ++index) {
      late_max_distances.clear();
      submit({.query = "a"}, /*guessed_max_distance=*/100);
      run_for(20ms);
    }
    EXPECT_EQ(late_max_distances.size(), network_delay == 0ms ? 1 : 0);
  }
}

TEST_F(CoordinatorTest, an_idle_gateway_waits_for_no_timer) {
  get_behavior = [](const auto&...) { return QueryBehavior{1ms}; };
  for (int repetition = 0; repetition < 5; ++repetition) {
    const SearchId id = submit({.query = "a", .k = 1});
    run_for(1100us);
    EXPECT_EQ(outcomes.at(id).latency, 1ms);
  }
}

TEST_F(CoordinatorTest, batches_grow_with_the_backlog_but_not_for_an_expensive_query) {
  widen_cluster();
  const auto count_batches = [&](Duration latency, Duration first_query_latency, bool fetches = false) {
    coordinator =
        std::make_unique<SearchCoordinator>(SearchOptions{.max_spare_text_count = fetches ? 0U : 120U});
    size_t batch_count = 0;
    get_behavior = [&](const SendScan& scan, const ScanPlan& plan) {
      const bool is_first = &plan == scan.plans->data();
      batch_count += is_first && scan.shards->front() == ShardId{0} ? 1 : 0;
      return QueryBehavior{is_first && scan.plans->size() > 1 ? first_query_latency : latency};
    };
    run_searches(200);
    EXPECT_EQ(count_full_answers(), 200);
    return batch_count;
  };
  EXPECT_GE(count_batches(2ms, 2ms), 60);
  EXPECT_GE(count_batches(2ms, 15ms), 60);
  EXPECT_LE(count_batches(60ms, 60ms), 20);
  // Fetches count too, but at most double the interval.
  EXPECT_THAT(count_batches(2ms, 15ms, /*fetches=*/true), testing::AllOf(testing::Ge(30), testing::Lt(60)));
}

TEST_F(CoordinatorTest, retries_after_delays_stay_within_the_budget_and_their_searches_wait) {
  const TimePoint recovery_time = now + 400ms;
  get_behavior = [&](const SendScan& scan, const ScanPlan&) {
    return now < recovery_time ? QueryBehavior{1ms, {{scan.shards->front(), proto::EXCLUSION_DELAYED}}}
                               : QueryBehavior{1ms};
  };
  for (int index = 0; index < 100; ++index) {
    submit({.query = std::to_string(index), .timeout = 10s});
    run_for(1ms);
  }
  run_for(300ms);
  // A token pays for a retry in each of the 8 groups.
  EXPECT_LE(retried_query_count, 8 * 120);
  run_for(5s);
  EXPECT_EQ(count_full_answers(), 100);
}

TEST_F(CoordinatorTest, delayed_searches_end_soon_after_the_delay_whatever_the_budget) {
  const TimePoint recovery_time = now + 300ms;
  get_behavior = [&](const SendScan& scan, const ScanPlan&) {
    return now < recovery_time ? QueryBehavior{1ms, {{scan.shards->front(), proto::EXCLUSION_DELAYED}}}
                               : QueryBehavior{1ms};
  };
  EXPECT_LE(run_searches(500), 450ms);
  EXPECT_EQ(count_full_answers(), 500);
}

TEST_F(CoordinatorTest, refusals_for_a_delay_send_no_search_to_a_node_that_is_down) {
  silent_node = "2";
  get_behavior = [](const SendScan& scan, const ScanPlan&) {
    return scan.shards->front() == ShardId{0} && scan.search_age < 20ms
               ? QueryBehavior{1ms, {{ShardId{0}, proto::EXCLUSION_DELAYED}}}
               : QueryBehavior{1ms};
  };
  run_searches(100);
  EXPECT_GT(std::exchange(query_counts[silent_node], 0), 0);
  run_searches(20);
  EXPECT_EQ(count_full_answers(), 20);
  EXPECT_EQ(query_counts[silent_node], 0);
}

TEST_F(CoordinatorTest, a_retry_tells_its_node_how_long_the_search_has_waited) {
  get_behavior = [](const SendScan& scan, const ScanPlan&) {
    return scan.search_age < 50ms ? QueryBehavior{20ms, {{scan.shards->front(), proto::EXCLUSION_DELAYED}}}
                                  : QueryBehavior();
  };
  EXPECT_LE(run_searches(1), 100ms);
  EXPECT_EQ(count_full_answers(), 1);
}

TEST_F(CoordinatorTest, a_search_does_not_wait_for_the_last_refusal_of_a_repairing_shard) {
  routes->shards[0].verified_replicas = 0;
  routes->shards[0].expected_exclusion = proto::EXCLUSION_REPAIRING;
  routes->summarize_shards();
  get_behavior = [](const SendScan& scan, const ScanPlan&) {
    return scan.shards->front() == ShardId{0}
               ? QueryBehavior{scan.address == "2" ? 90ms : 1ms, {{ShardId{0}, proto::EXCLUSION_REPAIRING}}}
               : QueryBehavior();
  };
  EXPECT_LE(run_searches(1), 25ms);
  EXPECT_THAT(outcomes.begin()->second.answer.value().excluded,
              testing::ElementsAre(ShardExclusion{ShardId{0}, proto::EXCLUSION_REPAIRING}));
}

TEST_F(CoordinatorTest, single_searches_renew_the_refusals_of_a_repairing_shard_and_notice_its_return) {
  routes->shards[0].verified_replicas = 0;
  routes->shards[0].expected_exclusion = proto::EXCLUSION_REPAIRING;
  routes->summarize_shards();
  bool is_repairing = true;
  get_behavior = [&](const SendScan& scan, const ScanPlan&) {
    return is_repairing && scan.shards->front() == ShardId{0}
               ? QueryBehavior{10ms, {{ShardId{0}, proto::EXCLUSION_REPAIRING}}}
               : QueryBehavior{10ms};
  };
  const auto search_each_millisecond = [&](int count) {
    for (int index = 0; index < count; ++index) {
      submit({.query = std::to_string(index)});
      run_for(1ms);
    }
  };
  search_each_millisecond(50);
  retried_query_count = 0;
  search_each_millisecond(1000);
  EXPECT_LE(retried_query_count, 3 * 4);
  EXPECT_EQ(count_full_answers(), 0);
  is_repairing = false;
  search_each_millisecond(500);
  run_for(100ms);
  EXPECT_GE(count_full_answers(), 200);
}

TEST_F(CoordinatorTest, the_first_repaired_replica_of_a_shard_neither_delays_nor_fails_searches) {
  routes->shards[0].verified_replicas = 1;
  routes->shards[0].is_returning = true;
  routes->summarize_shards();
  QueryBehavior returning_behavior{10ms};
  get_behavior = [&](const SendScan& scan, const ScanPlan&) {
    if (std::ranges::count(*scan.shards, ShardId{0}) == 0) {
      return QueryBehavior();
    }
    EXPECT_EQ(scan.address, routes->nodes[routes->shards[0].replica_nodes[0]].address);
    return returning_behavior;
  };
  run_searches(200);
  EXPECT_EQ(count_full_answers(), 200);

  for (const QueryBehavior& behavior :
       {QueryBehavior{800ms}, QueryBehavior{1ms, {{ShardId{0}, proto::EXCLUSION_OVERLOADED}}}}) {
    returning_behavior = behavior;
    EXPECT_LE(run_searches(200), 50ms);
    for (const auto& [id, outcome] : outcomes) {
      ASSERT_TRUE(outcome.answer) << outcome.answer.error().message;
      EXPECT_THAT(outcome.answer->excluded,
                  testing::ElementsAre(ShardExclusion{ShardId{0}, proto::EXCLUSION_REPAIRING}));
    }
  }
}

TEST_F(CoordinatorTest, a_returning_shard_is_part_of_the_first_requests) {
  routes->shards[0].verified_replicas = 1;
  routes->shards[0].is_returning = true;
  routes->summarize_shards();
  run_searches(100);
  EXPECT_EQ(count_full_answers(), 100);
  EXPECT_EQ(retried_query_count, 0);
}

TEST_F(CoordinatorTest, a_full_answer_waits_for_a_returning_shard_as_long_as_other_nodes_stall) {
  routes->shards[0].verified_replicas = 1;
  routes->shards[0].is_returning = true;
  Duration stall = 55ms;
  const auto count_returning_exclusions = [&] {
    routes->summarize_shards();
    get_behavior = [&](const SendScan& scan, const ScanPlan& plan) {
      const int query_number = std::stoi(plan.job->request->query);
      const auto has_shard = [&](uint32_t number) {
        return std::ranges::count(*scan.shards, ShardId{number}) != 0;
      };
      if (routes->shards[9].expected_exclusion && has_shard(9)) {
        return QueryBehavior{1ms, {{ShardId{9}, proto::EXCLUSION_REPAIRING}}};
      }
      const bool is_stalled = (query_number == 10 && has_shard(6)) || (query_number == 150 && has_shard(0));
      return QueryBehavior{is_stalled ? stall : 10ms};
    };
    run_searches(200);
    return std::ranges::count_if(outcomes, [](const auto& entry) {
      return std::ranges::count(entry.second.answer.value().excluded, ShardId{0}, &ShardExclusion::shard) !=
             0;
    });
  };
  EXPECT_EQ(count_returning_exclusions(), 0);
  stall = 70ms;  // More than an objective after the other shards.
  EXPECT_EQ(count_returning_exclusions(), 1);
  stall = 55ms;
  // The answer is partial anyway.
  routes->shards[9].verified_replicas = 0;
  routes->shards[9].expected_exclusion = proto::EXCLUSION_REPAIRING;
  EXPECT_EQ(count_returning_exclusions(), 1);
}

TEST_F(CoordinatorTest, expected_exclusions_cause_no_repeated_scan) {
  for (size_t shard = 1; shard < routes->shards.size(); ++shard) {
    routes->shards[shard].expected_exclusion = proto::EXCLUSION_DRIFTED;
  }
  routes->shard_map = ShardMap(routes->shards.size());
  routes->summarize_shards();
  get_behavior = [](const SendScan& scan, const ScanPlan&) {
    QueryBehavior behavior{*scan.shards == std::vector{ShardId{0}} ? 15ms : 1ms};
    for (const ShardId shard : *scan.shards) {
      if (shard != ShardId{0}) {
        behavior.refusals.push_back({shard, proto::EXCLUSION_DRIFTED});
      }
    }
    return behavior;
  };
  const SearchId id = submit({.query = "a", .k = 12});
  run_for(1s);
  EXPECT_EQ(outcomes.at(id).answer.value().hits.size(), 12);
  EXPECT_LT(outcomes.at(id).latency, 30ms);
}

TEST_F(CoordinatorTest, evictions_in_turn_exclude_no_shard) {
  for (const bool is_admitted_replica_delayed : {false, true}) {
    const TimePoint epoch_time = now + 300ms;
    get_behavior = [&](const SendScan& scan, const ScanPlan&) {
      if (scan.shards->front() != ShardId{0}) {
        return QueryBehavior();
      }
      if (scan.address == (now < epoch_time ? "0" : "1")) {
        return QueryBehavior{1ms, {{ShardId{0}, proto::EXCLUSION_UNVERIFIED}}};
      }
      return scan.address == "0" && !is_admitted_replica_delayed
                 ? QueryBehavior()
                 : QueryBehavior{20ms, {{ShardId{0}, proto::EXCLUSION_DELAYED}}};
    };
    const SearchId id = submit({.query = "a", .timeout = 1s});
    run_for(2s);
    const Result<SearchAnswer>& answer = outcomes.at(id).answer;
    ASSERT_EQ(answer.has_value(), !is_admitted_replica_delayed);
    EXPECT_TRUE(answer ? answer->excluded.empty() : answer.error().code == ErrorCode::kOverloaded);
  }
}

TEST_F(CoordinatorTest, a_shard_without_replicas_is_excluded) {
  for (const bool is_controller_connected : {true, false}) {
    routes->shards[1] = {};
    if (is_controller_connected) {
      routes->shards[1].expected_exclusion = proto::EXCLUSION_UNREACHABLE;
    }
    routes->summarize_shards();
    const SearchId id = submit({.query = "a"});
    run_for(1s);
    expect_exact_answer(id, {.query = "a"});
    ASSERT_EQ(outcomes.at(id).answer->excluded.size(), 1);
    EXPECT_EQ(outcomes.at(id).answer->excluded[0].reason, proto::EXCLUSION_UNREACHABLE);
  }
}

TEST_F(CoordinatorTest, a_lost_node_costs_no_search_its_objective) {
  run_searches(200);
  silent_node = routes->nodes[0].address;
  EXPECT_LE(run_searches(1500), 50ms);
  EXPECT_EQ(count_full_answers(), 1500);

  silent_node.clear();
  query_counts.clear();
  run_searches(200);
  EXPECT_GT(query_counts["0"], 20);
}

TEST_F(CoordinatorTest, searches_do_not_wait_for_a_lost_replica_of_a_repairing_shard) {
  routes->shards[0].verified_replicas = 0;
  routes->shards[0].expected_exclusion = proto::EXCLUSION_REPAIRING;
  routes->summarize_shards();
  std::string repaired_node;
  get_behavior = [&](const SendScan& scan, const ScanPlan&) {
    return scan.shards->front() == ShardId{0} && scan.address != repaired_node
               ? QueryBehavior{1ms, {{ShardId{0}, proto::EXCLUSION_REPAIRING}}}
               : QueryBehavior();
  };
  run_searches(200);
  silent_node = "0";
  EXPECT_LE(run_searches(1500), 120ms);
  for (const auto& [id, outcome] : outcomes) {
    ASSERT_TRUE(outcome.answer) << outcome.answer.error().message;
    ASSERT_EQ(outcome.answer->excluded.size(), 1);
    ASSERT_EQ(outcome.answer->excluded[0].reason, proto::EXCLUSION_REPAIRING);
  }

  repaired_node = "1";  // The controller has not reported that yet.
  run_searches(200);
  EXPECT_EQ(count_full_answers(), 200);
}

TEST_F(CoordinatorTest, a_straggler_is_hedged_with_a_threshold_and_then_cancelled) {
  get_behavior = [](const SendScan& scan, const ScanPlan& plan) {
    EXPECT_EQ(plan.limits.threshold.has_value(), scan.purpose == CallPurpose::kRetry);
    return QueryBehavior{scan.address == "0" ? 500ms : 10ms};
  };
  EXPECT_LE(run_searches(1), 35ms);
  EXPECT_EQ(retried_query_count, 1);
  EXPECT_EQ(cancelled_query_count, 1);
}

TEST_F(CoordinatorTest, an_expensive_query_neither_delays_its_batch_nor_is_hedged) {
  get_behavior = [](const SendScan&, const ScanPlan& plan) {
    return QueryBehavior{plan.job->request->query == "100" ? 90ms : 10ms};
  };
  run_searches(300);
  EXPECT_EQ(std::ranges::count_if(outcomes, [](const auto& entry) { return entry.second.latency > 20ms; }),
            1);
  EXPECT_EQ(retried_query_count, 0);
}

TEST_F(CoordinatorTest, overload_is_refused_with_few_retries_and_excludes_no_shard) {
  get_behavior = [](const SendScan& scan, const ScanPlan&) {
    QueryBehavior behavior{1ms};
    for (const ShardId shard : *scan.shards) {
      behavior.refusals.push_back({shard, proto::EXCLUSION_OVERLOADED});
    }
    return behavior;
  };
  run_searches(2000);
  for (const auto& [id, outcome] : outcomes) {
    ASSERT_EQ(outcome.answer.error().code, ErrorCode::kOverloaded);
  }
  EXPECT_LT(retried_query_count, 2000 * 8 / 5);
}

TEST_F(CoordinatorTest, a_late_refusal_for_overload_excludes_no_shard) {
  get_behavior = [](const SendScan& scan, const ScanPlan&) {
    return QueryBehavior{700ms, {{scan.shards->front(), proto::EXCLUSION_OVERLOADED}}};
  };
  run_searches(1);
  EXPECT_EQ(outcomes.begin()->second.answer.error().code, ErrorCode::kOverloaded);
}

TEST_F(CoordinatorTest, a_slow_shard_with_a_healthy_majority_is_never_excluded) {
  // The controller may have lost its own links to the nodes.
  for (const bool is_expected_unreachable : {false, true}) {
    routes = std::make_shared<RouteTable>(*routes);
    if (is_expected_unreachable) {
      routes->shards[0].expected_exclusion = proto::EXCLUSION_UNREACHABLE;
      routes->summarize_shards();
    }
    for (const QueryBehavior& slow_behavior :
         {QueryBehavior{300ms}, QueryBehavior{900ms},
          QueryBehavior{1ms, {{ShardId{0}, proto::EXCLUSION_DELAYED}}}}) {
      get_behavior = [&](const SendScan& scan, const ScanPlan&) {
        if (scan.address == "0") {
          return QueryBehavior{1ms, {{ShardId{0}, proto::EXCLUSION_UNVERIFIED}}};
        }
        return scan.shards->front() == ShardId{0} ? slow_behavior : QueryBehavior();
      };
      run_searches(20);
      for (const auto& [id, outcome] : outcomes) {
        ASSERT_TRUE(outcome.answer ? outcome.answer->excluded.empty()
                                   : outcome.answer.error().code == ErrorCode::kOverloaded);
      }
      if (slow_behavior.latency == 300ms) {
        EXPECT_EQ(count_full_answers(), 20);
      }
    }
  }
}

TEST_F(CoordinatorTest, a_pause_of_the_gateway_does_not_make_nodes_look_dead) {
  for (const std::chrono::milliseconds timeout : {1000ms, 10000ms}) {
    const SearchId id = submit({.query = "paused", .timeout = timeout});
    // Every node has an open request when the pause starts, and the timers run before the replies are read.
    get_behavior = [](const auto&...) { return QueryBehavior{2400ms}; };
    for (int index = 0; index < 800; ++index) {
      submit({.query = std::to_string(index), .timeout = timeout});
      run_for(1ms);
    }
    now += 1500ms;
    get_behavior = [](const auto&...) { return QueryBehavior(); };
    for (const SearchAction& action : coordinator->poll(now)) {
      std::visit([this](const auto& alternative) { execute_action(alternative); }, action);
    }
    run_for(20s);
    const Result<SearchAnswer>& answer = outcomes.at(id).answer;
    EXPECT_TRUE(answer ? answer->excluded.empty() : answer.error().code == ErrorCode::kOverloaded);
  }
}

TEST_F(CoordinatorTest, a_replica_that_is_being_added_does_not_count_against_a_slow_shard) {
  ShardRoute& route = routes->shards.front();
  route.replica_nodes.resize(2);
  route.verified_replicas = 1;
  route.read_majority = 2;
  routes->summarize_shards();
  get_behavior = [&](const SendScan& scan, const ScanPlan&) {
    const bool is_refused = scan.address == routes->nodes[route.replica_nodes[1]].address &&
                            std::ranges::count(*scan.shards, ShardId{0}) != 0;
    return is_refused
               ? QueryBehavior{1ms, {{ShardId{0}, proto::EXCLUSION_UNVERIFIED}}}
               : QueryBehavior{scan.address == routes->nodes[route.replica_nodes[0]].address ? 900ms : 10ms};
  };
  run_searches(1);
  const Result<SearchAnswer>& answer = outcomes.begin()->second.answer;
  ASSERT_FALSE(answer);
  EXPECT_EQ(answer.error().code, ErrorCode::kOverloaded);
}

TEST_F(CoordinatorTest, short_timeouts_do_not_make_nodes_look_dead) {
  for (ShardRoute& route : routes->shards) {
    route.expected_exclusion = proto::EXCLUSION_UNREACHABLE;
  }
  routes->summarize_shards();
  run_searches(100, 4ms);
  EXPECT_EQ(count_full_answers(), 0);
  run_searches(20);
  EXPECT_EQ(count_full_answers(), 20);
}

TEST_F(CoordinatorTest, a_search_ends_when_its_client_disconnects_or_its_deadline_passes) {
  get_behavior = [](const auto&...) { return QueryBehavior{15ms}; };
  std::stop_source disconnect;
  const SearchId abandoned = submit({.query = "a", .cancellation = disconnect.get_token()});
  run_for(1ms);
  disconnect.request_stop();
  run_for(10ms);
  EXPECT_FALSE(outcomes.at(abandoned).answer);
  EXPECT_EQ(cancelled_query_count, 8);

  get_behavior = [](const auto&...) { return QueryBehavior{2s}; };
  EXPECT_LE(run_searches(1, 100ms), 100ms);
  EXPECT_EQ(outcomes.begin()->second.answer.error().code, ErrorCode::kOverloaded);
}

TEST_F(CoordinatorTest, large_answers_yield_to_small_ones_and_stay_within_the_memory_budget) {
  max_fetched_count = 4;
  metadata_bytes = 16384;
  const auto budget = std::make_shared<MemoryBudget>("responses", 20 << 20);
  const auto submit_with_budget = [&](uint32_t k) {
    return submit(
        {.query = "a", .k = k, .timeout = 60s, .memory = std::make_shared<MemoryReservation>(budget)});
  };
  MemoryReservation first_unread_response(budget);
  MemoryReservation second_unread_response(budget);
  first_unread_response.resize(10 << 20);
  second_unread_response.resize(4 << 20);
  std::vector<SearchId> large_searches(20);
  std::ranges::generate(large_searches, [&] { return submit_with_budget(kPassageCount); });
  run_for(1ms);
  const SearchId small_search = submit_with_budget(10);
  run_for(2s);
  EXPECT_TRUE(outcomes.at(small_search).answer);
  EXPECT_LE(outcomes.at(small_search).latency, 20ms);
  for (const SearchId id : large_searches) {
    EXPECT_EQ(outcomes.at(id).answer.error().code, ErrorCode::kOverloaded);
  }
}

}  // namespace
}  // namespace driftless
