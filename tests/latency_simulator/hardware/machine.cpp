#include "latency_simulator/hardware/machine.h"

#include <algorithm>

namespace driftless::latency {
namespace {

constexpr size_t kTunnelIndex = 0;
constexpr size_t kEventLoopIndex = 1;
constexpr size_t kFirstPacketIndex = 2;
// A core that has been idle for less still runs on its host.
constexpr Seconds kCoreHaltDelay = 50us;
constexpr double kMaxContention = 8;

}  // namespace

Machine::Machine(Simulation& simulation, const Environment& environment, size_t core_count,
                 size_t worker_count)
    : simulation_(simulation),
      environment_(environment),
      core_count_(core_count),
      speed_random_(simulation.get_random().draw_below(UINT64_MAX)),
      stall_random_(speed_random_.draw_below(UINT64_MAX)),
      flow_hash_(speed_random_.draw_below(UINT64_MAX)),
      host_random_(flow_hash_),
      link_delay_(environment.one_way_delay / 2 * draw_lognormal(speed_random_, environment.delay_sigma)),
      mean_stall_interval_(core_count == 1 ? environment.mean_single_core_stall_interval
                                           : environment.mean_stall_interval),
      contention_(std::min(kMaxContention, draw_lognormal(host_random_, environment.contention_sigma))),
      threads_(kFirstPacketIndex + core_count + worker_count),
      mean_speed_(draw_lognormal(speed_random_, environment.speed_sigma)),
      speed_drift_(draw_lognormal(host_random_, environment.speed_drift_sigma)),
      period_end_time_(environment.period * draw_uniform(speed_random_)),
      stalls_(1) {}

void Machine::advance_period() {
  for (; period_end_time_ <= simulation_.get_time(); period_end_time_ += environment_.period) {
    speed_factor_ = draw_lognormal(speed_random_, environment_.speed_change_sigma / std::sqrt(core_count_));
    if (draw_uniform(host_random_) < environment_.period / environment_.mean_speed_drift_interval) {
      speed_drift_ = draw_lognormal(host_random_, environment_.speed_drift_sigma);
    }
    used_quota_ = environment_.period * background_core_count_;
  }
}

double Machine::get_speed() {
  advance_period();
  return mean_speed_ * speed_factor_ * speed_drift_;
}

void Machine::charge_quota(Seconds duration) {
  advance_period();
  used_quota_ += duration;
}

Seconds Machine::add_stalls(Seconds start_time, Seconds duration) {
  advance_period();
  if (used_quota_ > environment_.period * core_count_) {
    start_time = std::max(start_time, period_end_time_);
  }
  Seconds end_time = start_time + duration;
  for (size_t index = 0; stalls_[index].first < end_time; ++index) {
    const auto [stall_start, stall_end] = stalls_[index];
    end_time += std::max(Seconds::zero(), stall_end - std::max(stall_start, start_time));
    if (index + 1 == stalls_.size()) {
      const Seconds next_start =
          stall_end + mean_stall_interval_ / contention_ * draw_exponential(stall_random_);
      stalls_.emplace_back(next_start,
                           next_start + environment_.mean_stall_duration *
                                            draw_lognormal(stall_random_, environment_.stall_sigma));
    }
  }
  std::erase_if(stalls_, [&](const auto& stall) { return stall.second < simulation_.get_time(); });
  return end_time;
}

Machine::Thread& Machine::select_thread(ThreadKind kind) {
  const auto workers = std::span(threads_).subspan(kFirstPacketIndex + core_count_);
  return kind == ThreadKind::kEventLoop || workers.empty()
             ? threads_[kEventLoopIndex]
             : *std::ranges::min_element(workers, {}, &Thread::idle_time);
}

Seconds Machine::reserve_thread(Thread& thread, Seconds ready_time, Seconds cost) {
  // The kernel handles packets in interrupts, which do not wait for the scheduler.
  const size_t index = &thread - threads_.data();
  const bool is_scheduled = index < kFirstPacketIndex || index >= kFirstPacketIndex + core_count_;
  if (thread.idle_time < ready_time && is_scanning_) {
    cost += environment_.wakeup_cost;
    if (is_scheduled) {
      ready_time += environment_.mean_wakeup_delay * draw_exponential(simulation_.get_random());
    }
  } else if (is_scheduled && thread.idle_time + kCoreHaltDelay < ready_time &&
             environment_.mean_core_wakeup_delay > Seconds::zero()) {
    ready_time += environment_.mean_core_wakeup_delay * contention_ *
                  draw_lognormal(simulation_.get_random(), environment_.core_wakeup_sigma);
  }
  const auto running_count = std::ranges::count_if(threads_, [&](const Thread& other) {
    return &other == &thread || other.idle_time > simulation_.get_time();
  });
  const Seconds duration = cost / get_speed();
  thread.busy_time += duration;
  task_time_ += duration;
  charge_quota(duration);
  preempted_time_ += is_scanning_ ? duration : Seconds::zero();
  const double sharing_factor =
      std::max(1.0, static_cast<double>(running_count) / static_cast<double>(core_count_));
  return thread.idle_time = add_stalls(std::max(ready_time, thread.idle_time), duration * sharing_factor);
}

Seconds Machine::reserve_packet_path(const Machine& peer, size_t size_bytes) {
  const Seconds cost = environment_.message_cost + environment_.byte_cost * size_bytes;
  const Seconds serial_cost = cost * environment_.serial_packet_share;
  charge_quota(environment_.host_message_cost);
  Seconds time = simulation_.get_time();
  if (serial_cost > Seconds::zero()) {
    time = reserve_thread(threads_[kTunnelIndex], time, serial_cost);
  }
  return reserve_thread(threads_[kFirstPacketIndex + peer.flow_hash_ % core_count_], time,
                        cost - serial_cost);
}

void Machine::run_at(Seconds time, Callback<void()> task) {
  simulation_.schedule_at(time, [this, task = std::move(task)]() mutable {
    if (is_running_) {
      task();
    }
  });
}

void Machine::run_task(ThreadKind kind, Seconds cost, Callback<void()> task) {
  run_at(reserve_thread(select_thread(kind), simulation_.get_time(), cost), std::move(task));
}

void Machine::run_after(Seconds delay, Callback<void()> task) {
  simulation_.schedule_after(delay, [this, task = std::move(task)]() mutable {
    run_at(add_stalls(std::max(simulation_.get_time(), threads_[kEventLoopIndex].idle_time), 1us),
           std::move(task));
  });
}

void Machine::run_scan_step(Seconds cost, Callback<void()> task) {
  is_scanning_ = true;
  const Seconds duration = cost / get_speed();
  scan_time_ += duration;
  const double core_count = static_cast<double>(core_count_) - background_core_count_;
  run_at(add_stalls(simulation_.get_time(), (duration + std::exchange(preempted_time_, {})) / core_count),
         [this, core_count, duration, task = std::move(task)]() mutable {
           charge_quota(duration);
           // The tasks that ran meanwhile have delayed the step.
           run_at(simulation_.get_time() + std::exchange(preempted_time_, {}) / core_count,
                  [this, task = std::move(task)]() mutable {
                    is_scanning_ = false;
                    task();
                  });
         });
}

void Machine::send_message(Machine& receiver, size_t size_bytes, Seconds handler_cost,
                           Callback<void()> on_received, ThreadKind kind) {
  ++sent_count_;
  Thread& thread = select_thread(kind);
  thread.idle_time = std::max(thread.idle_time, simulation_.get_time());  // It is awake.
  reserve_thread(thread, simulation_.get_time(), compute_socket_cost(size_bytes));
  Seconds& arrival_time = last_arrival_times_[&receiver];
  const Seconds departure_time = reserve_packet_path(receiver, size_bytes);
  arrival_time =
      std::max(arrival_time, departure_time + link_delay_ + receiver.link_delay_ +
                                 environment_.mean_jitter * draw_exponential(simulation_.get_random()));
  simulation_.schedule_at(arrival_time, [=, this, &receiver, on_received = std::move(on_received)]() mutable {
    simulation_.schedule_at(receiver.reserve_packet_path(*this, size_bytes),
                            [=, &receiver, on_received = std::move(on_received)]() mutable {
                              receiver.run_task(kind, receiver.compute_socket_cost(size_bytes) + handler_cost,
                                                std::move(on_received));
                            });
  });
}

Seconds Machine::compute_socket_cost(size_t size_bytes) const {
  return environment_.socket_cost + environment_.socket_byte_cost * size_bytes;
}

Seconds Machine::get_event_loop_time() const {
  return threads_[kEventLoopIndex].busy_time;
}

Seconds Machine::get_busiest_thread_time() const {
  return std::ranges::max(threads_, {}, &Thread::busy_time).busy_time;
}

}  // namespace driftless::latency
