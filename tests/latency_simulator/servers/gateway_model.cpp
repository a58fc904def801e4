#include "latency_simulator/servers/gateway_model.h"

#include "latency_simulator/fleet.h"

namespace driftless::latency {
namespace {

constexpr size_t kRequestBytes = 500;
constexpr Seconds kRequestCost = 25us;
constexpr Seconds kSearchCost = 10us;  // On the event loop.
constexpr Seconds kWinnerCost = 7us;
constexpr Seconds kUtilizationInterval = 50ms;

Outcome classify_answer(const Fleet& fleet, const Query& query, const SearchAnswer& answer) {
  if (!Corpus::is_exact(query, answer)) {
    return Outcome::kWrong;
  }
  if (!std::ranges::all_of(answer.excluded, std::bind_front(&Fleet::has_drifted, &fleet),
                           &ShardExclusion::shard)) {
    return Outcome::kHealthyShardExcluded;
  }
  return answer.excluded.empty() ? Outcome::kFull : Outcome::kPartial;
}

}  // namespace

GatewayModel::GatewayModel(Fleet& fleet)
    : machine_(fleet.create_machine(fleet.get_scenario().gateway_core_count,
                                    fleet.get_scenario().gateway_thread_count - 1)),
      fleet_(fleet),
      admission_(fleet.get_scenario().search) {}

void GatewayModel::send_search(Machine& client, QueryPointer query, OutcomeCallback on_answered) {
  auto respond = [this, &client, k = query->k, on_answered = std::move(on_answered)](Outcome outcome) {
    const size_t hit_count = outcome == Outcome::kRefused ? 0 : k;
    get_machine().run_task(ThreadKind::kWorker, kWinnerCost * hit_count, [=, this, &client] {
      get_machine().send_message(client, kTextBytes * hit_count, {}, std::bind_front(on_answered, outcome),
                                 ThreadKind::kWorker);
    });
  };
  auto start = [this, query = std::move(query), respond = std::move(respond)]() mutable {
    start_search(std::move(query), std::move(respond));
  };
  client.send_message(
      get_machine(), kRequestBytes, kRequestCost,
      [this, start = std::move(start)]() mutable {
        get_machine().run_task(ThreadKind::kEventLoop, kSearchCost, std::move(start));
      },
      ThreadKind::kWorker);
}

bool GatewayModel::is_busy() {
  if (const TimePoint now = machine_.get_time_point(); now - utilization_time_ >= kUtilizationInterval) {
    const Seconds busy_time = machine_.get_event_loop_time();
    utilization_ = (busy_time - std::exchange(event_loop_time_, busy_time)) /
                   (now - std::exchange(utilization_time_, now));
  }
  return utilization_ >= AdmissionControl::kBusyUtilization;
}

void GatewayModel::start_search(QueryPointer query, OutcomeCallback on_finished) {
  if (!admission_.acquire(fleet_.get_scenario().gateway_count)) {
    get_machine().run_after(fleet_.get_scenario().search.objective.latency,
                            std::bind_front(std::move(on_finished), Outcome::kRefused));
    return;
  }
  const TimePoint start_time = get_machine().get_time_point();
  const auto request = std::make_shared<SimulatedRequest>();
  request->k = query->k;
  request->source = query;
  searches_.submit(
      {.request = request, .deadline = start_time + request->timeout, .routes = routes_},
      [this, query, start_time,
       on_finished = std::move(on_finished)](const Result<UnverifiedAnswer>& result) {
        const TimePoint now = get_machine().get_time_point();
        if (result) {
          const SearchTimes& times = result->answer.times;
          admission_.release(now, now - start_time,
                             is_busy() ? Duration::zero() : now - start_time - times.node);
          fleet_.get_recorder().record_stages(times);
          if (std::ranges::any_of(result->answer.excluded, [&](const ShardExclusion& exclusion) {
                return !routes_->get_route(exclusion.shard).expected_exclusion;
              })) {
            fleet_.request_routes(*this);
          }
        } else {
          admission_.release(now, std::nullopt);
        }
        on_finished(result ? classify_answer(fleet_, *query, result->answer) : Outcome::kRefused);
      });
}

}  // namespace driftless::latency
