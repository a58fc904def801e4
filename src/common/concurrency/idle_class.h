// Keeps sustained background work from delaying a thread that wakes up. See journal/idle-class.md.
#pragma once

#include <pthread.h>

#include "common/types.h"

namespace driftless {

// Calls set_background_priority(), and also moves the calling thread to SCHED_IDLE while it is busy and finds
// idle cores. The kernel treats a core that runs such a thread as idle, and preempts it at once. A thread
// that starves there, perhaps with a lock, returns to the background priority within 60 ms.
//
// That return needs CAP_SYS_NICE, or an RLIMIT_NICE that permits the thread's nice value. Without either, the
// thread never enters SCHED_IDLE.
void set_idle_priority();

// The same for a thread that has inherited its nice value from a background thread, and perhaps SCHED_IDLE.
void adopt_idle_priority();

// Returns the processor time that a running thread has used.
Duration read_cpu_time(pthread_t thread);

}  // namespace driftless
