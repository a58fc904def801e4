#include <future>
#include <set>
#include <thread>

#include "backup/store/object_store.h"
#include "common/concurrency/mutex.h"

namespace driftless {
namespace {

// The repositories on which a thread of this process is blocked, once for each thread.
struct BlockedRepositories {
  Mutex mutex;
  std::multiset<std::string> urls GUARDED_BY(mutex);
};

std::shared_ptr<BlockedRepositories> get_blocked_repositories() {
  static const auto repositories = std::make_shared<BlockedRepositories>();
  return repositories;
}

class TimeoutStore final : public ObjectStore {
 public:
  TimeoutStore(std::unique_ptr<ObjectStore> store, std::string url, std::chrono::seconds timeout)
      : store_(std::move(store)), url_(std::move(url)), timeout_(timeout) {}

  Status create_object(const std::string& name, std::string_view content) override {
    return call_with_timeout<Status>(
        [store = store_, name, bytes = std::string(content)] { return store->create_object(name, bytes); });
  }
  Result<std::string> read_object(const std::string& name, uint64_t offset) override {
    return call_with_timeout<Result<std::string>>(
        [store = store_, name, offset] { return store->read_object(name, offset); });
  }
  Result<uint64_t> read_stamp(const std::string& name) override {
    return call_with_timeout<Result<uint64_t>>([store = store_, name] { return store->read_stamp(name); });
  }
  Result<std::vector<std::string>> list_objects(const std::string& prefix) override {
    return store_->list_objects(prefix);
  }
  Status delete_object(const std::string& name) override { return store_->delete_object(name); }
  size_t get_concurrency() const override { return store_->get_concurrency(); }

 private:
  // No system call on a stale mount can be interrupted, so it gets a thread that may outlive the store.
  template <typename Value, typename Call>
  Value call_with_timeout(Call call) {
    const std::shared_ptr<BlockedRepositories> blocked = get_blocked_repositories();
    const auto make_timeout_error = [&] {
      return make_error(ErrorCode::kUnavailable, "an access to {} has been blocked for over {} s", url_,
                        timeout_.count());
    };
    if (const MutexLock lock(blocked->mutex); blocked->urls.contains(url_)) {
      return make_timeout_error();
    }
    std::promise<Value> promise;
    std::future<Value> future = promise.get_future();
    const auto is_abandoned = std::make_shared<bool>(false);  // Guarded by blocked->mutex.
    std::thread([call = std::move(call), promise = std::move(promise), is_abandoned, url = url_,
                 repositories = blocked]() mutable {
      promise.set_value(call());
      if (const MutexLock lock(repositories->mutex); *is_abandoned) {
        repositories->urls.erase(repositories->urls.find(url));
      }
    }).detach();
    if (future.wait_for(timeout_) != std::future_status::ready) {
      const MutexLock lock(blocked->mutex);
      if (future.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
        *is_abandoned = true;
        blocked->urls.insert(url_);
        return make_timeout_error();
      }
    }
    return future.get();
  }

  const std::shared_ptr<ObjectStore> store_;
  const std::string url_;
  const std::chrono::seconds timeout_;
};

}  // namespace

std::unique_ptr<ObjectStore> create_timeout_store(std::unique_ptr<ObjectStore> store, std::string url,
                                                  std::chrono::seconds timeout) {
  return std::make_unique<TimeoutStore>(std::move(store), std::move(url), timeout);
}

}  // namespace driftless
