// For LD_PRELOAD. A stream that opens /proc/meminfo reads the file FAKE_MEMINFO_PATH instead.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

FILE* fopen64(const char* path, const char* mode) {
  __typeof__(fopen64)* open_stream = dlsym(RTLD_NEXT, "fopen64");
  return open_stream(strcmp(path, "/proc/meminfo") == 0 ? getenv("FAKE_MEMINFO_PATH") : path, mode);
}
