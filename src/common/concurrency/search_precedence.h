// Lets the threads that apply writes leave their cores to searches. See journal/write-burst.md.
//
// A lower priority does not achieve that: the kernel leaves two scan threads on one core while such a thread
// has another, and preempts it while it holds locks that searches need.
#pragma once

#include "common/types.h"

namespace driftless {

// Tells yield_to_searches() whether every scan thread of this process has work. Thread-safe.
void set_scan_threads_saturated(bool is_saturated);
bool are_scan_threads_saturated();

// Whether this process has answered a search in the last second. Thread-safe.
void record_answered_search(TimePoint now);
bool is_serving_searches(TimePoint now);

// yield_to_searches() pauses the calling thread only before this time, which is initially in the past.
void set_yield_deadline(TimePoint deadline);

// Sleeps while the scan threads are saturated, for at most 10 ms. After such a timeout, it returns at once
// for 1 ms. Returns whether it has slept. The caller must hold no lock that a search needs.
bool yield_to_searches(TimePoint now = Clock::now());

}  // namespace driftless
