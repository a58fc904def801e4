// A library for LD_PRELOAD that fails or blocks file operations. See disk_faults.py.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

// Returns the error number of the rule, which is 0 for blocking, or -1 if the rule does not match.
// No rule matches the standard streams, which the cluster redirects to a file named NAME.log.
static int match_rule(const char* operation, int descriptor) {
  const char* rule_path = getenv("DISK_FAULT_RULE");
  char rule[256] = "", rule_operation[16], pattern[128], link[64], path[PATH_MAX] = "";
  int error_number = 0, is_one_shot = 0;
  snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
  if (descriptor <= STDERR_FILENO || readlink(rule_path, rule, sizeof(rule) - 1) < 0 ||
      sscanf(rule, "%15s %127s %d %d", rule_operation, pattern, &error_number, &is_one_shot) < 3 ||
      strcmp(operation, rule_operation) != 0 || readlink(link, path, sizeof(path) - 1) < 0 ||
      strstr(basename(path), pattern) == NULL) {
    return -1;
  }
  snprintf(path, sizeof(path), "%s matched %s", rule_path, rule);
  mkdir(path, S_IRWXU);
  if (is_one_shot) {
    unlink(rule_path);
  }
  return error_number;
}

static int inject_fault(const char* operation, int descriptor) {
  const int initial_errno = errno;
  int error_number = 0;
  while ((error_number = match_rule(operation, descriptor)) == 0) {
    if (getenv("DISK_FAULT_SPINS") == NULL) {  // Otherwise the operation stands for a long computation.
      usleep(10000);
    }
  }
  errno = error_number > 0 ? error_number : initial_errno;
  return error_number > 0;
}

#define INTERCEPT(operation, type, name, parameters, ...)                    \
  type name parameters {                                                     \
    static type(*_Atomic original) parameters;                               \
    if (original == NULL) {                                                  \
      original = dlsym(RTLD_NEXT, #name);                                    \
    }                                                                        \
    return inject_fault(operation, descriptor) ? -1 : original(__VA_ARGS__); \
  }

INTERCEPT("read", ssize_t, pread, (int descriptor, void* data, size_t size, off_t offset), descriptor, data,
          size, offset)
INTERCEPT("read", ssize_t, preadv2,
          (int descriptor, const struct iovec* parts, int count, off_t offset, int flags), descriptor, parts,
          count, offset, flags)
INTERCEPT("write", ssize_t, write, (int descriptor, const void* data, size_t size), descriptor, data, size)
INTERCEPT("pwrite", ssize_t, pwrite, (int descriptor, const void* data, size_t size, off_t offset),
          descriptor, data, size, offset)
INTERCEPT("sync", int, fsync, (int descriptor), descriptor)
INTERCEPT("sync", int, fdatasync, (int descriptor), descriptor)

int statvfs(const char* path, struct statvfs* file_system) {
  const int descriptor = open(path, O_PATH | O_CLOEXEC);
  const int result = descriptor < 0 ? -1 : fstatvfs(descriptor, file_system);
  if (result == 0 && inject_fault("space", descriptor)) {
    file_system->f_bavail = 0;
  } else if (result == 0 && inject_fault("reserve", descriptor)) {
    file_system->f_blocks = (1 << 30) / file_system->f_frsize;
    file_system->f_bavail = file_system->f_blocks / 16;
  } else if (result == 0 && inject_fault("below-reserve", descriptor)) {
    file_system->f_blocks = (1 << 30) / file_system->f_frsize;
    file_system->f_bavail = file_system->f_blocks / 20;
  }
  if (descriptor >= 0) {
    close(descriptor);
  }
  return result;
}
