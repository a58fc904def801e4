// Preloaded into a process, so that it seems to run alone on a machine: its PID namespace has a name of its own,
// unless SHARED_MACHINE is set. With CLONED_BLOCK_DEVICES set, all files have the same birth time, as those on a
// clone or a snapshot of a block device keep theirs.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

ssize_t readlink(const char* path, char* buffer, size_t size) {
  if (strcmp(path, "/proc/self/ns/pid") == 0 && getenv("SHARED_MACHINE") == NULL) {
    return snprintf(buffer, size, "pid:[%d]", getpid());
  }
  const __typeof__(&readlink) call_original = dlsym(RTLD_NEXT, "readlink");
  return call_original(path, buffer, size);
}

int statx(int directory, const char* path, int flags, unsigned mask, struct statx* status) {
  const __typeof__(&statx) call_original = dlsym(RTLD_NEXT, "statx");
  const int result = call_original(directory, path, flags, mask, status);
  if (result == 0 && getenv("CLONED_BLOCK_DEVICES") != NULL) {
    status->stx_btime = (struct statx_timestamp){.tv_sec = 1};
  }
  return result;
}
