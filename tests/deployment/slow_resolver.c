// For LD_PRELOAD. Resolves the names under .test to loopback without a DNS query, and never answers for dead.test.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char* name, const char* service, const struct addrinfo* hints, struct addrinfo** result) {
  while (name != NULL && strcmp(name, "dead.test") == 0) {
    pause();
  }
  __typeof__(getaddrinfo)* resolve = dlsym(RTLD_NEXT, "getaddrinfo");
  return resolve(name != NULL && strstr(name, ".test") != NULL ? "127.0.0.1" : name, service, hints, result);
}
