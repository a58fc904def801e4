#include "benchmark/benchmark_run.h"

#include <gtest/gtest.h>

#include "benchmark/statistics.h"
#include "common/json.h"
#include "http/server.h"
#include "schema/line_reader.h"
#include "unit/benchmark/sample_corpus.h"

namespace driftless {
namespace {

// Runs the benchmark against a gateway that searches a ReferenceCluster.
class BenchmarkRunTest : public testing::Test {
 protected:
  void TearDown() override { loop.stop(); }

  RunReport run_against_gateway(double duration_s = 1) {
    const LoadOptions load{.urls = {"http://" + server.listen("127.0.0.1:0").value()}, .timeout_ms = 30'000};
    const RunOptions options{
        .rates = {100}, .duration_s = duration_s, .warmup_s = 0, .window_s = 0.5, .writes_per_s = 100};
    return run_benchmark(corpus, cluster.embedder, load, options).value();
  }

  HttpResponse search(std::string_view body) const {
    boost::json::array hits;
    for (const AnswerHit& hit : cluster.search(parse_json(body)->at("query").as_string(), 10)) {
      hits.push_back({{"id", hit.id}, {"distance", hit.distance}, {"text", cluster.rows.at(hit.id).first}});
    }
    const boost::json::object answer = {{"hits", hits},
                                        {"space", format_space_id(get_default_model()->get_space())},
                                        {"partial", false},
                                        {"took_ms", 10},
                                        {"shards", {{"total", 1}, {"excluded", boost::json::array()}}}};
    return {.body = boost::json::serialize(answer),
            .headers = {{"Server-Timing", "batch;dur=1, scan;dur=6.5, node;dur=2.25, fetch;dur=0"}}};
  }

  Status apply_line(const PassageLine& line) {
    if (!line.is_delete) {
      cluster.put(line.passage);
    } else if (!loses_deletes) {
      cluster.rows.erase(line.passage.id);
    }
    return {};
  }

  HttpResponse handle_request(const HttpRequest& request) {
    if (request.target == "/v1/search") {
      return refuses_searches ? make_error_response({ErrorCode::kOverloaded, "overloaded"})
                              : search(request.body);
    }
    const std::string id = decode_percent(request.target.substr(request.target.rfind('/') + 1)).value();
    if (request.method == "POST") {
      EXPECT_TRUE(visit_buffer_lines(request.body, [&](const InputLine& line) {
        return apply_line(parse_passage_line(line.text).value());
      }));
    } else if (request.method == "PUT") {
      cluster.put(parse_passage_body(id, request.body).value());
    } else {
      EXPECT_TRUE(apply_line({{id}, true}));
    }
    return {200, R"({"errors":[]})"};
  }

  Corpus corpus = create_sample_corpus({.passage_count = 200});
  ReferenceCluster cluster{corpus};
  bool loses_deletes = false;
  bool refuses_searches = false;
  EventLoop loop{"gateway"};
  HttpServer server{{&loop},
                    [this](const HttpRequest& request) { return make_ready_task(handle_request(request)); }};
};

TEST_F(BenchmarkRunTest, passes_a_correct_gateway_and_restores_the_corpus) {
  const RunReport report = run_against_gateway();
  const boost::json::value json = report.json;
  EXPECT_TRUE(report.status.has_value()) << json;
  EXPECT_GT(json.at_pointer("/check/checked").to_number<int>(), 50);
  EXPECT_EQ(json.at_pointer("/check/checked"), json.at_pointer("/steps/0/searches/full"));
  EXPECT_GT(json.at_pointer("/steps/0/writes/full").to_number<int>(), 50);
  EXPECT_EQ(json.at_pointer("/steps/0/windows").as_array().size(), 2);
  loop.stop();
  EXPECT_TRUE(cluster.rows == ReferenceCluster(corpus).rows);
}

TEST_F(BenchmarkRunTest, divides_the_latency_by_the_times_that_the_gateway_reports) {
  const boost::json::value step = run_against_gateway().json.at("steps").at(0);
  for (const auto& [part, expected_ms] :
       {std::pair("gateway", 2.5), {"batch", 1}, {"fan_out", 4.25}, {"node", 2.25}, {"fetch", 0}}) {
    EXPECT_EQ(step.at("latency_parts").at(part).at("tail_mean_ms"), expected_ms) << part;
  }
  EXPECT_GT(step.at_pointer("/latency_parts/client/p99_ms").as_double(), 0);
  EXPECT_EQ(step.at_pointer("/gateways/0"), step.at("searches"));
}

TEST_F(BenchmarkRunTest, fails_a_gateway_that_loses_deletes) {
  loses_deletes = true;
  // A search must start after a delete's reply, which can take over a second on a loaded machine.
  const RunReport report = run_against_gateway(/*duration_s=*/4);
  EXPECT_FALSE(report.status.has_value());
  EXPECT_GT(report.json.at("check").at("wrong").to_number<int>(), 0);
}

TEST_F(BenchmarkRunTest, counts_refusals_as_misses) {
  refuses_searches = true;
  const boost::json::value step = run_against_gateway().json.at("steps").at(0);
  EXPECT_EQ(step.at_pointer("/searches/refused"), step.at_pointer("/searches/count"));
  EXPECT_TRUE(step.at_pointer("/searches/p99_ms").is_null());
  EXPECT_EQ(step.at("meets_objective"), false);
}

TEST(RequestStatisticsTest, ranks_a_miss_as_infinitely_slow) {
  RequestStatistics statistics;
  for (int latency_ms = 1; latency_ms <= 100; ++latency_ms) {
    statistics.add_request({TimePoint(), TimePoint(std::chrono::milliseconds(latency_ms)),
                            latency_ms == 1 ? Outcome::kPartial : Outcome::kFull});
  }
  EXPECT_EQ(statistics.compute_latency_ms(0.5), 51);
  EXPECT_EQ(statistics.compute_latency_ms(0.99), 100);
  EXPECT_EQ(statistics.compute_latency_ms(0.999), std::numeric_limits<double>::infinity());
}

TEST(PlanPhasesTest, splits_steps_at_the_ends_of_a_write_burst) {
  std::vector<std::array<double, 3>> phases;
  for (const LoadPhase& phase :
       plan_phases({.rates = {100, 200}, .duration_s = 10, .burst_start_s = 8, .burst_duration_s = 5})) {
    phases.push_back({phase.duration_s, phase.searches_per_s, phase.writes_per_s});
  }
  const std::vector<std::array<double, 3>> expected = {
      {2, 100, 35}, {8, 100, 35}, {2, 100, 3500}, {3, 200, 3500}, {7, 200, 35}};
  EXPECT_EQ(phases, expected);
}

}  // namespace
}  // namespace driftless
