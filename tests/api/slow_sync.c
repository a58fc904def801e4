// For LD_PRELOAD. While the file SLOW_SYNC_PATH exists, each fdatasync takes 200 ms longer.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>

int fdatasync(int descriptor) {
  if (access(getenv("SLOW_SYNC_PATH"), F_OK) == 0) {
    usleep(200000);
  }
  __typeof__(fdatasync)* sync_data = dlsym(RTLD_NEXT, "fdatasync");
  return sync_data(descriptor);
}
