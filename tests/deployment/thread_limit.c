// For LD_PRELOAD. Refuses new threads, as the kernel does at a limit, while the file THREAD_LIMIT_PATH exists.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>

int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*run)(void*), void* argument) {
  __typeof__(pthread_create)* create_thread = dlsym(RTLD_NEXT, "pthread_create");
  return access(getenv("THREAD_LIMIT_PATH"), F_OK) == 0 ? EAGAIN : create_thread(thread, attributes, run, argument);
}
