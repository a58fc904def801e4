// Sets a process's clocks back by the seconds in the file $CLOCK_LAG_FILE, which holds two int64_t: one for the
// monotonic clock, and one for the wall clock. A test that raises them during a pause emulates a stopped clock.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const volatile int64_t* lags_s;

__attribute__((constructor)) static void map_lag_file(void) {
  lags_s = mmap(NULL, 2 * sizeof(int64_t), PROT_READ, MAP_SHARED, open(getenv("CLOCK_LAG_FILE"), O_RDONLY), 0);
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (lags_s != NULL && (clock == CLOCK_MONOTONIC || clock == CLOCK_REALTIME)) {
    time->tv_sec -= lags_s[clock == CLOCK_REALTIME];
  }
  return result;
}
