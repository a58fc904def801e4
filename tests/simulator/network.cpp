#include "simulator/network.h"

namespace driftless::simulator {

void Network::cut_link(const std::string& sender, const std::string& receiver) {
  scheduler_.write_trace("cut link {} -> {}", sender, receiver);
  cut_links_.emplace(sender, receiver);
}

bool Network::is_link_cut(const std::string& sender, const std::string& receiver) const {
  return !cut_links_.empty() && cut_links_.contains({sender, receiver});
}

SimulatedTime Network::draw_delay() {
  const bool is_long = random_.draw_percent(conditions_.long_delay_percent);
  return std::chrono::microseconds(50) +
         random_.draw_duration(is_long ? std::chrono::seconds(5) : conditions_.max_delay);
}

void Network::send_packet(const std::string& sender, const std::string& receiver,
                          std::function<void()> deliver) {
  if (is_link_cut(sender, receiver) || random_.draw_percent(conditions_.loss_percent)) {
    return;
  }
  if (random_.draw_percent(conditions_.duplication_percent)) {
    scheduler_.schedule_task(draw_delay(), deliver);
  }
  scheduler_.schedule_task(draw_delay(), std::move(deliver));
}

}  // namespace driftless::simulator
