// For LD_PRELOAD. Resolves the names under .test to loopback without a DNS query, and never answers for dead.test.
// multihomed.test has the address 127.0.0.2 before 127.0.0.1.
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
  if (name != NULL && strcmp(name, "multihomed.test") == 0 && resolve("127.0.0.2", service, hints, result) == 0) {
    result = &(*result)->ai_next;
  }
  return resolve(name != NULL && strstr(name, ".test") != NULL ? "127.0.0.1" : name, service, hints, result);
}
