// In this program, Clock::now() changes only through advance_clock().
#pragma once

#include "common/types.h"

namespace driftless::simulator {

// Thread-safe.
void advance_clock(Duration duration);

}  // namespace driftless::simulator
