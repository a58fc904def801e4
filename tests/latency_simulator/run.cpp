#include "latency_simulator/run.h"

#include "benchmark/gateway_chooser.h"
#include "benchmark/hedge_policy.h"
#include "latency_simulator/fleet.h"

namespace driftless::latency {
namespace {

constexpr size_t kClientCoreCount = 8;
// Longer than the timeout of a search.
constexpr Seconds kDrainDuration = 1200ms;

class Run {
 public:
  explicit Run(const Scenario& scenario) : fleet_(scenario), query_random_(~scenario.seed) {
    for (size_t index = 0; index < scenario.client_count; ++index) {
      clients_.push_back(fleet_.create_machine(kClientCoreCount, kClientCoreCount));
      choosers_.emplace_back(scenario.gateway_count, /*is_round_robin=*/false);
      hedge_policies_.emplace_back(scenario.gateway_count);
    }
  }

  Recorder execute_run() && {
    schedule_search(Seconds::zero());
    schedule_write();
    simulation_.run_until(scenario_.warm_up);
    fleet_.get_recorder() = {};
    simulation_.run_until(scenario_.warm_up + scenario_.duration / 10);
    std::ranges::for_each(scenario_.faults, std::bind_front(&Fleet::inject_fault, &fleet_));
    simulation_.run_until(end_time_);
    record_utilization();
    simulation_.run_until(end_time_ + kDrainDuration);
    fleet_.get_recorder().outcome_counts[Outcome::kRefused] += unanswered_count_;
    return std::move(fleet_.get_recorder());
  }

 private:
  struct Search {
    size_t client_index = 0;
    Seconds send_time{};
    QueryPointer query;
    HedgePolicy::Search hedging;
    bool is_hedged = false;
    bool is_answered = false;
  };

  // A load balancer is assumed to avoid a lost gateway at once. Its open searches count as refused.
  // With a client, the result is one of the gateways at which it has the fewest open searches.
  size_t select_gateway(Random& random, std::optional<size_t> client_index = std::nullopt) {
    std::vector<size_t> indexes;
    for (size_t index = 0; index < scenario_.gateway_count; ++index) {
      if (fleet_.get_gateway(index).get_machine().is_running()) {
        indexes.push_back(index);
      }
    }
    if (indexes.empty()) {
      return 0;
    }
    std::ranges::rotate(indexes, indexes.begin() + static_cast<ptrdiff_t>(random.draw_below(indexes.size())));
    return std::ranges::min(indexes, {}, [&](size_t index) { return open_counts_[{client_index, index}]; });
  }

  size_t select_search_gateway(size_t client_index) {
    if (scenario_.balancing == Balancing::kByLatency) {
      return choosers_[client_index].start_request(simulation_.get_time_point());
    }
    return select_gateway(query_random_, scenario_.balancing == Balancing::kRandom
                                             ? std::nullopt
                                             : std::optional(client_index));
  }

  void send_search(Seconds send_time) {
    const size_t client_index = search_count_++ % clients_.size();
    const size_t gateway_index = select_search_gateway(client_index);
    const auto search = std::make_shared<Search>(Search{
        client_index, send_time,
        fleet_.get_corpus().draw_query(query_random_, scenario_.traffic, scenario_.scan_costs.cost_sigma),
        hedge_policies_[client_index].start_search(simulation_.get_time_point(), gateway_index)});
    ++unanswered_count_;
    send_attempt(search, gateway_index, /*is_hedge=*/false);
    if (scenario_.has_client_hedges && scenario_.balancing == Balancing::kByLatency) {
      schedule_hedge_check(search);
    }
  }

  void send_attempt(const std::shared_ptr<Search>& search, size_t gateway_index, bool is_hedge) {
    const size_t client_index = search->client_index;
    ++open_counts_[{client_index, gateway_index}];
    const auto on_answered = [=, this, start_time = simulation_.get_time_point()](Outcome outcome) {
      --open_counts_[{client_index, gateway_index}];
      const TimePoint now = simulation_.get_time_point();
      if (scenario_.balancing == Balancing::kByLatency) {
        choosers_[client_index].finish_request(now, gateway_index, /*has_failed=*/false);
        choosers_[client_index].record_latency(now, gateway_index, now - start_time);
      }
      hedge_policies_[client_index].record_response(now, gateway_index, outcome == Outcome::kRefused);
      if (search->is_answered || (is_hedge && outcome != Outcome::kFull)) {
        return;
      }
      search->is_answered = true;
      --unanswered_count_;
      if (search->is_hedged && !is_hedge) {
        hedge_policies_[client_index].record_lost_hedge(search->hedging);
      }
      if (search->send_time >= scenario_.warm_up || outcome == Outcome::kWrong) {
        fleet_.get_recorder().record_search(outcome, simulation_.get_time() - search->send_time);
      }
    };
    fleet_.get_gateway(gateway_index).send_search(clients_[client_index], search->query, on_answered);
  }

  void schedule_hedge_check(const std::shared_ptr<Search>& search) {
    const Duration delay = search->hedging.check_time - simulation_.get_time_point();
    simulation_.schedule_after(delay + 1us, [this, search] {
      const TimePoint now = simulation_.get_time_point();
      if (search->is_answered) {
        return;
      }
      if (!hedge_policies_[search->client_index].try_start_hedge(now, search->hedging)) {
        schedule_hedge_check(search);
        return;
      }
      search->is_hedged = true;
      const size_t gateway_index = choosers_[search->client_index].start_request(now, [&](size_t index) {
        return index == search->hedging.gateway_index ? GatewayChooser::Availability::kExcluded
                                                      : GatewayChooser::Availability::kReady;
      });
      send_attempt(search, gateway_index, /*is_hedge=*/true);
    });
  }

  void schedule_search(Seconds send_time) {
    if (send_time >= end_time_) {
      return;
    }
    simulation_.schedule_at(send_time, [this, send_time] {
      send_search(send_time);
      const double rate_share =
          std::lerp(scenario_.initial_rate_share, 1,
                    2 * send_time < scenario_.warm_up ? 2 * send_time / scenario_.warm_up : 1);
      schedule_search(send_time + Seconds(draw_exponential(query_random_) /
                                          (rate_share * scenario_.traffic.searches_per_s)));
    });
  }

  void schedule_write() {
    Random& random = simulation_.get_random();
    simulation_.schedule_after(
        Seconds(draw_exponential(random) / scenario_.traffic.writes_per_s), [this, &random] {
          const auto shard = static_cast<ShardId>(random.draw_below(scenario_.shard_count));
          fleet_.record_write(shard);
          fleet_.get_node(fleet_.get_routes().get_route(shard).primary_node.value())
              .send_write(fleet_.get_gateway(select_gateway(random)).get_machine(), shard);
          if (simulation_.get_time() < end_time_) {
            schedule_write();
          }
        });
  }

  void record_utilization() {
    Recorder& recorder = fleet_.get_recorder();
    const Seconds node_time = end_time_ * scenario_.node_count * scenario_.node_core_count;
    for (size_t index = 0; index < scenario_.node_count; ++index) {
      const Machine& machine = fleet_.get_node(index).get_machine();
      recorder.node_scan_utilization += machine.get_scan_time() / node_time;
      recorder.node_task_utilization += machine.get_task_time() / node_time;
    }
    for (size_t index = 0; index < scenario_.gateway_count; ++index) {
      const Machine& machine = fleet_.get_gateway(index).get_machine();
      recorder.max_gateway_utilization =
          std::max(recorder.max_gateway_utilization,
                   machine.get_task_time() / (end_time_ * scenario_.gateway_core_count));
      recorder.max_gateway_thread_utilization =
          std::max(recorder.max_gateway_thread_utilization, machine.get_busiest_thread_time() / end_time_);
    }
  }

  Fleet fleet_;
  const Scenario& scenario_ = fleet_.get_scenario();
  Simulation& simulation_ = fleet_.get_simulation();
  const Seconds end_time_ = scenario_.warm_up + scenario_.duration;
  std::deque<Machine> clients_;
  std::deque<GatewayChooser> choosers_;                                     // By client.
  std::deque<HedgePolicy> hedge_policies_;                                  // By client.
  std::map<std::pair<std::optional<size_t>, size_t>, size_t> open_counts_;  // By client and gateway.
  size_t search_count_ = 0;
  Random query_random_;  // Separate, so that a seed gives every design the same queries.
  size_t unanswered_count_ = 0;
};

}  // namespace

Recorder run_scenario(const Scenario& scenario) {
  return Run(scenario).execute_run();
}

}  // namespace driftless::latency
