// The standard mutexes and locks, annotated for clang's thread safety analysis, which scripts/lint.sh runs.
// Mark fields with GUARDED_BY(mutex_), and functions with EXCLUSIVE_LOCKS_REQUIRED(mutex_) or
// SHARED_LOCKS_REQUIRED(mutex_). A lambda that runs under a lock, such as a wait predicate, needs the same.
#pragma once

#include <absl/base/thread_annotations.h>

#include <mutex>
#include <shared_mutex>

namespace driftless {

class LOCKABLE Mutex : public std::mutex {};
class LOCKABLE SharedMutex : public std::shared_mutex {};

// MutexLock is a std::unique_lock, so std::condition_variable accepts it.
template <typename AnnotatedMutex, typename StandardMutex>
class SCOPED_LOCKABLE ExclusiveLock : public std::unique_lock<StandardMutex> {
 public:
  explicit ExclusiveLock(AnnotatedMutex& mutex) EXCLUSIVE_LOCK_FUNCTION(mutex)
      : std::unique_lock<StandardMutex>(mutex) {}
  // The analysis assumes success, so test the lock before using a guarded field.
  ExclusiveLock(AnnotatedMutex& mutex, std::try_to_lock_t tag) EXCLUSIVE_LOCK_FUNCTION(mutex)
      : std::unique_lock<StandardMutex>(mutex, tag) {}
  ~ExclusiveLock() UNLOCK_FUNCTION() {}

  void lock() EXCLUSIVE_LOCK_FUNCTION() { std::unique_lock<StandardMutex>::lock(); }
  void unlock() UNLOCK_FUNCTION() { std::unique_lock<StandardMutex>::unlock(); }
};

using MutexLock = ExclusiveLock<Mutex, std::mutex>;
using WriterLock = ExclusiveLock<SharedMutex, std::shared_mutex>;

class SCOPED_LOCKABLE ReaderLock : std::shared_lock<std::shared_mutex> {
 public:
  explicit ReaderLock(SharedMutex& mutex) SHARED_LOCK_FUNCTION(mutex) : shared_lock(mutex) {}
  ~ReaderLock() UNLOCK_FUNCTION() {}
};

}  // namespace driftless
