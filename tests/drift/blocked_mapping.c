// For LD_PRELOAD. While the file BLOCKED_MAPPING_PATH exists, the construction of a small MappedArray waits.
// The arrays of a segment have at least 128 KiB, so this blocks only the builds of layouts with under 32,768
// rows.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

int madvise(void* address, size_t size_bytes, int advice) {
  const int is_small_array = advice == MADV_NOHUGEPAGE && size_bytes < 128 * 1024;
  while (is_small_array && access(getenv("BLOCKED_MAPPING_PATH"), F_OK) == 0) {
    usleep(10000);
  }
  return (int)syscall(SYS_madvise, address, size_bytes, advice);
}
