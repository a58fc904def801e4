#include "latency_simulator/servers/gateway_model.h"

#include "latency_simulator/fleet.h"

namespace driftless::latency {
namespace {

constexpr size_t kRequestBytes = 500;
constexpr Seconds kRequestCost = 25us;
constexpr Seconds kSearchCost = 10us;  // On the event loop.
constexpr Seconds kWinnerCost = 7us;
constexpr Seconds kWitnessCost = 5us;

}  // namespace

GatewayModel::GatewayModel(Fleet& fleet)
    : ScanServer(fleet.create_machine(fleet.get_scenario().gateway_core_count,
                                      fleet.get_scenario().gateway_thread_count - 1)),
      fleet_(fleet) {}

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

void GatewayModel::confirm_codes(size_t query_count, std::function<void()> on_confirmed) {
  ask_witness(query_count, std::make_shared<std::function<void()>>(std::move(on_confirmed)));
}

void GatewayModel::ask_witness(size_t query_count,
                               const std::shared_ptr<std::function<void()>>& on_confirmed) {
  if (!*on_confirmed) {
    return;
  }
  const Scenario& scenario = fleet_.get_scenario();
  Machine& witness =
      fleet_.get_node(fleet_.get_simulation().get_random().draw_below(scenario.node_count)).get_machine();
  get_machine().send_message(witness, kRequestBytes * query_count, kWitnessCost * query_count,
                             [=, this, &witness] {
                               witness.send_message(get_machine(), kSmallMessageBytes, {}, [on_confirmed] {
                                 if (*on_confirmed) {
                                   std::exchange(*on_confirmed, nullptr)();
                                 }
                               });
                             });
  get_machine().run_after(scenario.search.objective.get_witness_hedge_delay(),
                          [=, this] { ask_witness(query_count, on_confirmed); });
}

}  // namespace driftless::latency
