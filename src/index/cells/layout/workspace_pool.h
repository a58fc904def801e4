// Lends posting workspaces to the builds of all indexes, since fresh memory costs as much as a small build.
#pragma once

#include <memory>
#include <vector>

#include "common/concurrency/mutex.h"
#include "index/cells/layout/source_rows.h"

namespace driftless {

// Thread-safe.
class WorkspacePool {
 public:
  // Returns the process's pool. It is freed with its last reference, so an idle node keeps no workspace.
  static std::shared_ptr<WorkspacePool> acquire_pool() {
    static Mutex mutex;
    static std::weak_ptr<WorkspacePool> shared_pool;
    const MutexLock lock(mutex);
    std::shared_ptr<WorkspacePool> pool = shared_pool.lock();
    if (!pool) {
      shared_pool = pool = std::make_shared<WorkspacePool>();
    }
    return pool;
  }

  std::unique_ptr<PostingWorkspace> take_workspace() {
    const MutexLock lock(mutex_);
    if (idle_workspaces_.empty()) {
      return std::make_unique<PostingWorkspace>();
    }
    std::unique_ptr<PostingWorkspace> workspace = std::move(idle_workspaces_.back());
    idle_workspaces_.pop_back();
    return workspace;
  }
  void return_workspace(std::unique_ptr<PostingWorkspace> workspace) {
    const MutexLock lock(mutex_);
    idle_workspaces_.push_back(std::move(workspace));
  }

 private:
  Mutex mutex_;
  std::vector<std::unique_ptr<PostingWorkspace>> idle_workspaces_ GUARDED_BY(mutex_);
};

}  // namespace driftless
