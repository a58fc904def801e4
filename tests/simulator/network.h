// A network that loses, delays, reorders and duplicates packets, with one-way partitions.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <utility>

#include "simulator/scheduler.h"

namespace driftless::simulator {

struct NetworkConditions {
  SimulatedTime max_delay = std::chrono::microseconds(500);
  uint64_t loss_percent = 0;
  uint64_t duplication_percent = 0;
  // The share of packets that are held for up to five seconds, which outlasts restarts and epochs.
  uint64_t long_delay_percent = 0;
};

class Network {
 public:
  Network(Scheduler& scheduler, Random& random) : scheduler_(scheduler), random_(random) {}

  void set_conditions(const NetworkConditions& conditions) { conditions_ = conditions; }
  void cut_link(const std::string& sender, const std::string& receiver);
  void restore_links() { cut_links_.clear(); }
  bool is_link_cut(const std::string& sender, const std::string& receiver) const;

  // Runs deliver zero, one or two times.
  void send_packet(const std::string& sender, const std::string& receiver, std::function<void()> deliver);

 private:
  SimulatedTime draw_delay();

  Scheduler& scheduler_;
  Random& random_;
  NetworkConditions conditions_;
  std::set<std::pair<std::string, std::string>> cut_links_;
};

}  // namespace driftless::simulator
