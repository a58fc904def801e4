#include "latency_simulator/servers/coordinator_driver.h"

#include "latency_simulator/fleet.h"

namespace driftless::latency {
namespace {

constexpr Seconds kPollCost = 3us;

}  // namespace

CoordinatorDriver::CoordinatorDriver(Fleet& fleet, Machine& machine)
    : fleet_(fleet),
      machine_(machine),
      simulation_(fleet.get_simulation()),
      coordinator_(fleet.get_scenario().search),
      floor_check_(fleet.get_scenario().search.objective) {}

void CoordinatorDriver::submit(SearchJob job, SearchCallback on_finished) {
  const TimePoint now = simulation_.get_time_point();
  job.epoch_floors = fleet_.get_scenario().has_floors ? floor_check_.select_floors(now, job) : nullptr;
  const SearchId id =
      coordinator_.submit(now, job, job.epoch_floors ? FloorState::kUnconfirmed : FloorState::kFinal);
  if (job.epoch_floors) {
    floor_check_.add_search(now, id, job);
  }
  callbacks_.emplace(id, std::move(on_finished));
  schedule_poll();
}

void CoordinatorDriver::schedule_poll() {
  if (!std::exchange(is_poll_scheduled_, true)) {
    machine_.run_task(ThreadKind::kEventLoop, kPollCost, [this] { poll_coordinator(); });
  }
}

void CoordinatorDriver::poll_coordinator() {
  is_poll_scheduled_ = false;
  std::vector<SearchAction> actions = coordinator_.poll(simulation_.get_time_point());
  poll_floor_check(std::ranges::any_of(
      actions, [](const auto& action) { return std::holds_alternative<SendScan>(action); }));
  for (SearchAction& action : actions) {
    std::visit([this](auto& alternative) { execute_action(std::move(alternative)); }, action);
  }
  if (const TimePoint time = std::min(coordinator_.get_wakeup_time(), floor_check_.get_wakeup_time());
      time < timer_time_) {
    timer_time_ = time;
    machine_.run_after(time - simulation_.get_time_point(), [this, time] {
      if (timer_time_ == time) {
        timer_time_ = TimePoint::max();
        schedule_poll();
      }
    });
  }
}

void CoordinatorDriver::poll_floor_check(bool has_sent_scans) {
  const TimePoint now = simulation_.get_time_point();
  const FloorActions actions = floor_check_.poll(now, has_sent_scans);
  for (const std::string& address : actions.read ? actions.read->addresses : std::vector<std::string>()) {
    fleet_.get_server(address).send_floor_read(
        machine_, [this, read = actions.read->read](proto::ReadFloorsResponse response) {
          floor_check_.receive_floors(simulation_.get_time_point(), read, std::move(response));
          schedule_poll();
        });
  }
  for (const auto& [id, verdict] : actions.verdicts) {
    // It fails only for a search that has reached its deadline.
    std::ignore = coordinator_.confirm_floors(
        now, id, verdict == FloorVerdict::kUnconfirmed ? nullptr : actions.confirmed_floors);
    schedule_poll();
  }
}

void CoordinatorDriver::end_scan(CallId call, const Status& status) {
  if (open_calls_.erase(call) != 0) {
    coordinator_.end_scan(simulation_.get_time_point(), call, status);
    schedule_poll();
  }
}

void CoordinatorDriver::execute_action(SendScan action) {
  fleet_.get_recorder().record_call(action);
  const CallId id = action.call;
  const auto receive_replies = [this, id, send_time = simulation_.get_time()](ScanReplies replies,
                                                                              bool is_last) {
    if (is_last) {
      fleet_.get_recorder().stage_latencies["network"].push_back(simulation_.get_time() - send_time -
                                                                 replies.elapsed);
    }
    if (open_calls_.contains(id)) {
      coordinator_.receive_scan_replies(simulation_.get_time_point(), id, std::move(replies));
      schedule_poll();
    }
    if (is_last) {
      end_scan(id, {});
    }
  };
  simulation_.schedule_after(action.timeout,
                             [this, id] { end_scan(id, make_error(ErrorCode::kTimeout, "no reply")); });
  const ScanCallPointer& call = open_calls_[id] =
      std::make_shared<ScanCall>(ScanCall{machine_, std::move(action), receive_replies});
  fleet_.get_server(call->request.address).send_scan(call);
}

void CoordinatorDriver::execute_action(const UpdateScan& action) {
  ++fleet_.get_recorder().update_count;
  fleet_.get_server(action.address).send_update(open_calls_.at(action.call), action);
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
  fleet_.get_node(std::stoul(action.address)).send_fetch(machine_, text_count, [finish, text_count] {
    finish(std::vector(text_count, PassageText{"text"}));
  });
  simulation_.schedule_after(action.timeout,
                             [finish] { finish(make_error(ErrorCode::kTimeout, "no reply")); });
}

void CoordinatorDriver::execute_action(FinishSearch action) {
  const auto entry = callbacks_.extract(action.search);
  entry.mapped()(std::move(action.result));
}

}  // namespace driftless::latency
