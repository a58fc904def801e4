#include "latency_simulator/servers/coordinator_driver.h"

#include "latency_simulator/fleet.h"

namespace driftless::latency {
namespace {

constexpr Seconds kPollCost = 3us;

}  // namespace

CoordinatorDriver::CoordinatorDriver(GatewayModel& gateway)
    : gateway_(gateway),
      simulation_(gateway.get_fleet().get_simulation()),
      coordinator_(gateway.get_fleet().get_scenario().search) {}

void CoordinatorDriver::submit(SearchJob job, SearchCallback on_finished) {
  callbacks_.emplace(coordinator_.submit(simulation_.get_time_point(), std::move(job)),
                     std::move(on_finished));
  schedule_poll();
}

void CoordinatorDriver::schedule_poll() {
  if (!std::exchange(is_poll_scheduled_, true)) {
    gateway_.get_machine().run_task(ThreadKind::kEventLoop, kPollCost, [this] { poll_coordinator(); });
  }
}

void CoordinatorDriver::poll_coordinator() {
  is_poll_scheduled_ = false;
  for (SearchAction& action : coordinator_.poll(simulation_.get_time_point())) {
    std::visit([this](auto& alternative) { execute_action(std::move(alternative)); }, action);
  }
  if (const TimePoint time = coordinator_.get_wakeup_time(); time < timer_time_) {
    timer_time_ = time;
    gateway_.get_machine().run_after(time - simulation_.get_time_point(), [this, time] {
      if (timer_time_ == time) {
        timer_time_ = TimePoint::max();
        schedule_poll();
      }
    });
  }
}

void CoordinatorDriver::end_scan(CallId call, const Status& status) {
  if (open_calls_.erase(call) != 0) {
    coordinator_.end_scan(simulation_.get_time_point(), call, status);
    schedule_poll();
  }
}

void CoordinatorDriver::execute_action(SendScan action) {
  if (std::exchange(last_plans_, action.plans) != action.plans) {
    last_queries_ = std::make_shared<std::vector<ScanQuery>>();
    for (const ScanPlan& plan : *action.plans) {
      last_queries_->push_back({static_cast<const SimulatedRequest&>(*plan.job->request).source, plan.k,
                                plan.text_count, plan.max_distance, plan.deadline});
    }
  }
  gateway_.get_fleet().get_recorder().record_scan(action.shards.size() * action.plans->size(),
                                                  action.purpose == CallPurpose::kRetry);
  const CallId id = action.call;
  const auto receive_replies = [this, id](std::vector<QueryReply> replies, bool is_last) {
    if (open_calls_.contains(id)) {
      coordinator_.record_timing(simulation_.get_time_point(), id, open_calls_.at(id)->timing);
      coordinator_.receive_scan_replies(simulation_.get_time_point(), id, std::move(replies));
      schedule_poll();
    }
    if (is_last) {
      end_scan(id, {});
    }
  };
  const ScanCallPointer& call = open_calls_[id] = std::make_shared<ScanCall>(
      ScanCall{gateway_.get_machine(), std::move(action.shards), last_queries_, receive_replies});
  gateway_.get_fleet().get_server(action.address).send_scan(call);
  simulation_.schedule_after(action.timeout,
                             [this, id] { end_scan(id, make_error(ErrorCode::kTimeout, "no reply")); });
}

void CoordinatorDriver::execute_action(CancelScan action) {
  gateway_.get_fleet()
      .get_server(action.address)
      .send_cancellation(open_calls_.at(action.call), std::move(action.query_indexes));
}

void CoordinatorDriver::execute_action(const SendFetch& action) {
  open_calls_.try_emplace(action.call);
  const auto finish = [this, id = action.call](Result<std::vector<PassageText>> texts) {
    if (open_calls_.erase(id) != 0) {
      coordinator_.receive_texts(simulation_.get_time_point(), id, std::move(texts));
      schedule_poll();
    }
  };
  const size_t text_count = action.references.size();
  gateway_.get_fleet()
      .get_node(std::stoul(action.address))
      .send_fetch(gateway_.get_machine(), text_count,
                  [finish, text_count] { finish(std::vector(text_count, PassageText{"text"})); });
  simulation_.schedule_after(action.timeout,
                             [finish] { finish(make_error(ErrorCode::kTimeout, "no reply")); });
}

void CoordinatorDriver::execute_action(const ConfirmCodes& action) {
  gateway_.confirm_codes(action.searches.size(), [this, searches = action.searches] {
    coordinator_.receive_confirmation(searches, {});
    schedule_poll();
  });
}

void CoordinatorDriver::execute_action(FinishSearch action) {
  const auto entry = callbacks_.extract(action.search);
  entry.mapped()(std::move(action));
}

}  // namespace driftless::latency
