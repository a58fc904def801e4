#include "node/node.h"

#include <spdlog/spdlog.h>

#include "common/metrics.h"
#include "node/node_instance.h"
#include "replica/io/replica_owner.h"
#include "storage/database_files.h"
#include "storage/page_cache_warmer.h"

namespace driftless {
namespace {

constexpr Duration kMinRestartDelay = std::chrono::milliseconds(250);
constexpr Duration kMaxRestartDelay = std::chrono::seconds(4);
// This many consecutive failures to read a table or a header file count as a bad sector. They take at least
// 7 s. A fault of the whole disk does not count, because it fails the reads of other files too.
constexpr size_t kMaxReadFailureCount = 5;
// An instance that ran for this long resets the delay.
constexpr Duration kStableDuration = std::chrono::seconds(30);

}  // namespace

Node::Node(NodeOptions options) : options_(std::move(options)) {}

Result<std::unique_ptr<Node>> Node::start(NodeOptions options) {
  std::unique_ptr<Node> node(new Node(std::move(options)));
  const Result<std::string> address = node->start_instance(false);
  DRIFTLESS_RETURN_IF_ERROR(address);
  node->options_.listen_address = *address;
  node->options_.model_path.clear();  // It seeds the model store once, and may be gone by a restart.
  node->supervisor_ = std::thread(&Node::supervise_instances, node.get());
  node->page_cache_warmer_ = start_page_cache_warmer(get_database_path(node->options_.data_directory));
  return node;
}

Node::~Node() {
  {
    const MutexLock lock(mutex_);
    is_stopping_ = true;
  }
  state_changed_.notify_all();
  if (supervisor_.joinable()) {
    supervisor_.join();
  }
  if (instance_) {
    instance_->hand_over_shards();
  }
  instance_.reset();
  record_shutdown(options_.data_directory);
}

Result<std::string> Node::start_instance(bool is_database_corrupt) {
  try {
    instance_ = std::make_unique<NodeInstance>(options_, is_database_corrupt,
                                               [this](const Error& error) { report_failure(error); });
  } catch (const std::runtime_error& error) {  // The process has no free descriptor or thread.
    return make_error(ErrorCode::kIoError, "cannot start the node's threads: {}", error.what());
  }
  return instance_->start();
}

void Node::report_failure(const Error& error) {
  const MutexLock lock(mutex_);
  if (!failure_) {
    failure_ = error;
    state_changed_.notify_all();
  }
}

void Node::supervise_instances() {
  set_thread_name("supervisor");
  prometheus::Counter& failure_counter =
      get_counter("node_storage_failures_total", "Storage failures that took this node's replicas out");
  Duration delay = kMinRestartDelay;
  size_t read_failure_count = 0;
  MutexLock lock(mutex_);
  while (true) {
    const TimePoint start_time = Clock::now();
    state_changed_.wait(lock, [this]() EXCLUSIVE_LOCKS_REQUIRED(mutex_) { return is_stopping_ || failure_; });
    if (is_stopping_) {
      return;
    }
    const Error failure = *failure_;
    delay = Clock::now() - start_time > kStableDuration ? kMinRestartDelay
                                                        : std::min(delay * 2, kMaxRestartDelay);
    failure_counter.Increment();
    spdlog::error("taking all replicas out of service and retrying in {} ms: {}",
                  std::chrono::duration_cast<std::chrono::milliseconds>(delay).count(), failure.message);
    lock.unlock();
    instance_.reset();
    const bool is_read_failure = is_table_read_error(failure) ||
                                 has_unreadable_header_file(get_database_path(options_.data_directory));
    read_failure_count = is_read_failure ? read_failure_count + 1 : 0;
    lock.lock();
    if (state_changed_.wait_for(lock, delay,
                                [this]() EXCLUSIVE_LOCKS_REQUIRED(mutex_) { return is_stopping_; })) {
      return;
    }
    failure_.reset();
    lock.unlock();
    if (const auto address = start_instance(failure.code == ErrorCode::kCorruption ||
                                            read_failure_count >= kMaxReadFailureCount);
        !address) {
      report_failure(address.error());
    }
    lock.lock();
  }
}

}  // namespace driftless
