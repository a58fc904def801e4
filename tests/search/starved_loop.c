// For LD_PRELOAD. While the file STARVATION_PATH exists, the thread "node-loop" runs only once in three seconds,
// as it does at a low priority on a busy core.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <unistd.h>

int epoll_wait(int descriptor, struct epoll_event* events, int max_count, int timeout_ms) {
  char thread_name[16] = "";
  prctl(PR_GET_NAME, thread_name);
  const int is_node_loop = strcmp(thread_name, "node-loop") == 0;
  for (int count = 0; is_node_loop && count < 300 && access(getenv("STARVATION_PATH"), F_OK) == 0; ++count) {
    usleep(10000);
  }
  __typeof__(epoll_wait)* wait_for_events = dlsym(RTLD_NEXT, "epoll_wait");
  return wait_for_events(descriptor, events, max_count, timeout_ms);
}
