// A machine's processor time, and the messages that it sends and receives.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "latency_simulator/hardware/environment.h"

namespace driftless::latency {

enum class ThreadKind : uint8_t {
  kEventLoop,
  kWorker,  // HTTP on a gateway, and text reads and applies on a node. Without workers, the event loop.
};

// Short tasks queue on their threads, and take precedence over the scan, which gets the remaining time.
class Machine {
 public:
  Machine(Simulation& simulation, const Environment& environment, size_t core_count, size_t worker_count);

  // Runs task when the thread has spent cost on it.
  void run_task(ThreadKind kind, Seconds cost, Callback<void()> task);
  void run_after(Seconds delay, Callback<void()> task);
  // Runs task when all cores together have spent cost. One step runs at a time.
  void run_scan_step(Seconds cost, Callback<void()> task);
  // Runs on_received on the receiver's thread, after handler_cost. Messages to one receiver stay in order.
  void send_message(Machine& receiver, size_t size_bytes, Seconds handler_cost, Callback<void()> on_received,
                    ThreadKind kind = ThreadKind::kEventLoop);

  // The machine runs nothing more, and closes no connection.
  void cut_power() { is_running_ = false; }
  bool is_running() const { return is_running_; }
  void scale_speed(double factor) { mean_speed_ *= factor; }
  void set_contention(double contention) { contention_ = contention; }
  void add_background_cores(double core_count) { background_core_count_ += core_count; }

  TimePoint get_time_point() const { return simulation_.get_time_point(); }
  size_t get_core_count() const { return core_count_; }
  Seconds get_scan_time() const { return scan_time_; }
  Seconds get_task_time() const { return task_time_; }
  Seconds get_busiest_thread_time() const;
  Seconds get_event_loop_time() const;
  uint64_t get_sent_count() const { return sent_count_; }

 private:
  struct Thread {
    Seconds idle_time{};  // When its queue ends.
    Seconds busy_time{};
  };

  Thread& select_thread(ThreadKind kind);
  // Both return the time at which the work ends.
  Seconds reserve_thread(Thread& thread, Seconds ready_time, Seconds cost);
  Seconds reserve_packet_path(const Machine& peer, size_t size_bytes);
  // Returns the end of work that starts at start_time and needs duration, with the stalls in between.
  Seconds add_stalls(Seconds start_time, Seconds duration);
  Seconds compute_socket_cost(size_t size_bytes) const;
  void advance_period();
  double get_speed();
  void charge_quota(Seconds duration);
  void run_at(Seconds time, Callback<void()> task);

  Simulation& simulation_;
  const Environment environment_;
  const size_t core_count_;
  // Speeds and stalls have their own generators, so that a seed gives every design the same machines.
  Random speed_random_;
  Random stall_random_;
  const uint64_t flow_hash_;
  Random host_random_;
  const Seconds link_delay_;
  const Seconds mean_stall_interval_;
  double contention_;
  // The tunnel, the event loop, one for packets on each core, and the workers.
  std::vector<Thread> threads_;
  absl::flat_hash_map<const Machine*, Seconds> last_arrival_times_;

  bool is_running_ = true;
  double mean_speed_;
  double speed_factor_ = 1;
  double speed_drift_;
  Seconds period_end_time_;
  Seconds used_quota_{};
  std::vector<std::pair<Seconds, Seconds>> stalls_;  // The start and the end of the next ones.
  double background_core_count_ = 0;

  bool is_scanning_ = false;
  Seconds preempted_time_{};  // Taken from the scan, and not yet added to a step.
  Seconds scan_time_{};
  Seconds task_time_{};
  uint64_t sent_count_ = 0;
};

}  // namespace driftless::latency
