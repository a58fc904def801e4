// The thresholds that nodes and the controller apply to a node's disk and memory.
#pragma once

#include <cstdint>
#include <string>

#include "common/files/disk_reserve.h"
#include "proto/control.pb.h"

namespace driftless {

// Returns the free memory that is kept for requests and buffers.
uint64_t compute_memory_reserve_bytes(const proto::NodeResources& resources);

// True if less than the reserve of the disk is free. Unreported resources have no shortage.
bool is_disk_full(const proto::NodeResources& resources);

// True if a large change by filter should slow down, because RocksDB's backlog grows with the rate of writes.
bool is_disk_low(const proto::NodeResources& resources);

// A model upgrade pauses while either is above zero, which is well before writes are refused.
uint64_t get_upgrade_disk_shortage_bytes(const proto::NodeResources& resources);
uint64_t get_upgrade_memory_shortage_bytes(const proto::NodeResources& resources);

// Rounds up, and returns a text such as "12 MiB" or "3.4 GiB".
std::string format_byte_size(uint64_t size_bytes);

}  // namespace driftless
