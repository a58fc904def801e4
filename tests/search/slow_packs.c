// For LD_PRELOAD. While the file SLOW_PACKS_PATH exists, no text pack is in the page cache, and each read of one
// takes 600 ms.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>

static int is_slow_pack(int descriptor) {
  char link[64];
  char path[4096] = "";
  snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
  return access(getenv("SLOW_PACKS_PATH"), F_OK) == 0 && readlink(link, path, sizeof(path) - 1) > 0 &&
         strstr(path, ".pack") != NULL;
}

ssize_t preadv2(int descriptor, const struct iovec* buffers, int count, off_t offset, int flags) {
  if (is_slow_pack(descriptor)) {
    errno = EAGAIN;
    return -1;
  }
  __typeof__(preadv2)* read_buffers = dlsym(RTLD_NEXT, "preadv2");
  return read_buffers(descriptor, buffers, count, offset, flags);
}

ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  if (is_slow_pack(descriptor)) {
    usleep(600000);
  }
  __typeof__(pread)* read_bytes = dlsym(RTLD_NEXT, "pread");
  return read_bytes(descriptor, buffer, size, offset);
}
