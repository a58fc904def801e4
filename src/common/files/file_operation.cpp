#include "common/files/file_operation.h"

#include <set>

#include "common/concurrency/mutex.h"

namespace driftless {
namespace {

struct OperationRegistry {
  Mutex mutex;
  uint64_t last_id GUARDED_BY(mutex) = 0;
  std::set<uint64_t> pending_ids GUARDED_BY(mutex);
};

OperationRegistry& get_operation_registry() {
  // Never destroyed, because an operation may end while the process exits.
  static auto* const registry = new OperationRegistry;
  return *registry;
}

}  // namespace

FileOperation::FileOperation() {
  OperationRegistry& registry = get_operation_registry();
  const MutexLock lock(registry.mutex);
  id_ = ++registry.last_id;
  registry.pending_ids.insert(id_);
}

FileOperation::~FileOperation() {
  OperationRegistry& registry = get_operation_registry();
  const MutexLock lock(registry.mutex);
  registry.pending_ids.erase(id_);
}

uint64_t FileOperation::get_oldest_id() {
  OperationRegistry& registry = get_operation_registry();
  const MutexLock lock(registry.mutex);
  return registry.pending_ids.empty() ? 0 : *registry.pending_ids.begin();
}

}  // namespace driftless
