// The principals and named walls of the profile `walls`. It shares no code with the product's walls.
#pragma once

#include "benchmark/labels.h"

namespace driftless {

inline constexpr uint32_t kPrincipalCount = 9000;
inline constexpr uint32_t kMaxInitialWallCount = kClientCount / 5;

// Each wall covers one client. The initial walls exist before a run, and the closings are added during it.
struct WallState {
  uint32_t initial_count = 0;
  uint32_t closing_count = 0;

  bool hides_passage(uint32_t principal, const PassageLabels& labels) const;
};

// Who has sent a search, and the states between which the walls were meanwhile.
struct WallContext {
  uint32_t principal = 0;
  WallState acknowledged;  // Before it was sent.
  WallState requested;     // When its answer had arrived.
};

std::string format_principal_name(uint32_t principal);
std::vector<std::string> list_principal_groups(uint32_t principal);

// Both return a line of POST /v1/walls. An inactive wall hides nothing.
std::string format_initial_wall(uint32_t index, bool is_active);
std::string format_closing_wall(uint32_t index, bool is_active);

}  // namespace driftless
