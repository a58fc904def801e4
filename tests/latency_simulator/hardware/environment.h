// The properties of machines and of their network. journal/latency-simulator.md gives the source of each
// value.
#pragma once

#include "latency_simulator/simulation.h"

namespace driftless::latency {

// Costs are processor times on a machine of mean speed.
struct Environment {
  Seconds one_way_delay;
  double delay_sigma = 0.4;  // Of the logarithm of each machine's half of that delay.
  Seconds mean_jitter;
  // At each end of a message.
  Seconds message_cost;
  Seconds byte_cost;
  double serial_packet_share = 0;  // The part of those costs that one thread of the machine bears.
  // The host's work for a message. It counts toward the machine's quota, which is its cores' time in each
  // period. A machine that has used its quota stops until the next period.
  Seconds host_message_cost{};
  Seconds period = 100ms;

  // Of the logarithm of the speed: between machines, and between the periods of one core.
  double speed_sigma = 0;
  double speed_change_sigma = 0.22;
  // The host stops a whole machine this often, for a lognormal duration.
  Seconds mean_stall_interval = 500ms;
  Seconds mean_single_core_stall_interval = 120ms;  // There, other processes have the same effect.
  Seconds mean_stall_duration = 1500us;
  double stall_sigma = 1.3;
  // Of the logarithm of a machine's contention, which multiplies the rate of its stalls.
  double contention_sigma = 0;
  // Of the logarithm of a further factor of the speed, which is drawn anew at this mean interval.
  double speed_drift_sigma = 0;
  Seconds mean_speed_drift_interval = 3s;
  // For a thread that wakes while the scan occupies every core.
  Seconds mean_wakeup_delay = 400us;
  Seconds wakeup_cost = 20us;
  // A thread that has slept wakes on an idle core, which waits this long for its host, times the machine's
  // contention.
  Seconds mean_core_wakeup_delay{};
  double core_wakeup_sigma = 1.3;
  // Of the system call, TLS and the RPC layer, on the thread that sends or receives a message.
  Seconds socket_cost = 8us;
  Seconds socket_byte_cost{};
};

// Virtual machines on shared hosts, joined by user-space tunnels.
inline constexpr Environment kTunnelledMachines{.one_way_delay = 700us,
                                                .mean_jitter = 250us,
                                                .message_cost = 55us,
                                                .byte_cost = 8ns,
                                                .serial_packet_share = 0.28,
                                                .host_message_cost = 100us,
                                                .speed_sigma = 0.15};

// The same while hundreds of them run.
inline constexpr Environment kBusyTunnelledMachines = [] {
  Environment environment = kTunnelledMachines;
  environment.one_way_delay = 1150us;
  environment.mean_jitter = 700us;
  environment.byte_cost = 14ns;
  return environment;
}();

// Such machines as they were in the width run: a few of them share their cores with busy neighbors.
inline constexpr Environment kContendedMachines{.one_way_delay = 700us,
                                                .mean_jitter = 400us,
                                                .message_cost = 90us,
                                                .byte_cost = 10ns,
                                                .serial_packet_share = 0.15,
                                                .host_message_cost = 100us,
                                                .speed_sigma = 0.18,
                                                .mean_stall_interval = 85ms,
                                                .mean_stall_duration = 3ms,
                                                .stall_sigma = 1.1,
                                                .contention_sigma = 1.2,
                                                .speed_drift_sigma = 0.15};

// Such machines as they were in the runs of 32 groups, with TLS. Their hosts withheld up to four fifths of
// the time for which a core was runnable.
inline constexpr Environment kOversubscribedMachines = [] {
  Environment environment = kContendedMachines;
  environment.mean_core_wakeup_delay = 350us;
  environment.socket_cost = 30us;
  environment.socket_byte_cost = 2ns;
  return environment;
}();

// The same machines on an ordinary network. These values are assumed, not measured.
inline constexpr Environment kDataCenter{.one_way_delay = 100us,
                                         .mean_jitter = 50us,
                                         .message_cost = 8us,
                                         .byte_cost = 0.5ns,
                                         .speed_sigma = 0.15};

}  // namespace driftless::latency
