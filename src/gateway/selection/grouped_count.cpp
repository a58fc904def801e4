#include "gateway/selection/grouped_count.h"

#include <algorithm>

#include "common/concurrency/mutex.h"
#include "gateway/selection/shard_selection.h"
#include "schema/value_tally.h"

namespace driftless {
namespace {

// A reply can have tens of megabytes.
constexpr size_t kMaxConcurrentShardCount = 16;
// About what a ValueTally needs for one key, besides its bytes.
constexpr size_t kKeyOverheadBytes = 64;
// The same for one distinct value of one group.
constexpr size_t kGroupedValueBytes = 24;

size_t estimate_key_bytes(const std::string& key) {
  return key.size() + kKeyOverheadBytes;
}

size_t estimate_group_bytes(const proto::SelectedGroup& group) {
  return group.key().size() + group.value().size() + sizeof(ValueGroup);
}

// By how much a tally grows if all of the reply is new to it.
size_t estimate_max_growth(const proto::SelectResponse& reply) {
  size_t byte_count = 0;
  for (const std::string& key : reply.distinct_keys()) {
    byte_count += estimate_key_bytes(key);
  }
  for (const proto::SelectedGroup& group : reply.groups()) {
    byte_count += estimate_group_bytes(group) + kGroupedValueBytes * group.distinct_indexes_size();
  }
  return byte_count;
}

// Merges the replies of the shards, and reserves the memory for each one first. Thread-safe.
class GroupMerger {
 public:
  explicit GroupMerger(MemoryReservation& memory) : memory_(memory) {}

  Status add_reply(std::string_view payload) {
    Result<proto::SelectResponse> reply = parse_message<proto::SelectResponse>(payload);
    DRIFTLESS_RETURN_IF_ERROR(reply);
    const MutexLock lock(mutex_);
    DRIFTLESS_RETURN_IF_ERROR(status_);
    const size_t initial_bytes = memory_.get_byte_count();
    status_ = memory_.try_grow(estimate_max_growth(*reply));
    const Result<size_t> added_bytes = status_ ? merge_reply(*reply) : tl::unexpected(status_.error());
    if (!added_bytes) {
      status_ = tl::unexpected(added_bytes.error());
      tally_.reset();  // The request may wait for other shards for seconds.
    }
    memory_.resize(added_bytes ? initial_bytes + *added_bytes : 0);
    return status_;
  }

  GroupedCount make_count(bool counts_distinct_values) {
    const MutexLock lock(mutex_);
    const std::deque<std::string>& keys = tally_->get_group_keys();
    std::vector<std::pair<GroupedCount::Group, std::string_view>> keyed_groups;
    for (size_t index = 0; index < keys.size(); ++index) {
      ValueGroup& group = tally_->get_group(index);
      keyed_groups.push_back({{std::move(group.value),
                               counts_distinct_values ? group.distinct_indexes.size() : group.passage_count},
                              keys[index]});
    }
    std::ranges::sort(keyed_groups, [](const auto& left, const auto& right) {
      return std::tie(right.first.count, left.second) < std::tie(left.first.count, right.second);
    });
    GroupedCount count{counts_distinct_values ? tally_->get_distinct_keys().size() : match_count_};
    for (auto& [group, key] : keyed_groups) {
      count.groups.push_back(std::move(group));
    }
    return count;
  }

 private:
  // Returns by about how many bytes the tally has grown.
  Result<size_t> merge_reply(proto::SelectResponse& reply) EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    size_t added_bytes = 0;
    match_count_ += reply.match_count();
    std::vector<uint32_t> distinct_indexes;
    for (const std::string& key : reply.distinct_keys()) {
      const size_t key_count = tally_->get_distinct_keys().size();
      const Result<uint32_t> index = tally_->add_distinct_value(key);
      DRIFTLESS_RETURN_IF_ERROR(index);
      distinct_indexes.push_back(*index);
      added_bytes += *index == key_count ? estimate_key_bytes(key) : 0;
    }
    for (proto::SelectedGroup& message : *reply.mutable_groups()) {
      const Result<uint32_t> index = tally_->add_group(message.key());
      DRIFTLESS_RETURN_IF_ERROR(index);
      ValueGroup& group = tally_->get_group(*index);
      added_bytes += group.passage_count == 0 ? estimate_group_bytes(message) : 0;
      if (group.passage_count == 0 || message.spelling_id() < group.spelling_id) {
        group.value = std::move(*message.mutable_value());
        group.spelling_id = std::move(*message.mutable_spelling_id());
      }
      group.passage_count += message.passage_count();
      const size_t value_count = group.distinct_indexes.size();
      for (const uint32_t shard_index : message.distinct_indexes()) {
        if (shard_index >= distinct_indexes.size()) {
          return make_error(ErrorCode::kInternal, "a group names the distinct value {} of {}", shard_index,
                            distinct_indexes.size());
        }
        DRIFTLESS_RETURN_IF_ERROR(tally_->add_value_to_group(*index, distinct_indexes[shard_index]));
      }
      added_bytes += kGroupedValueBytes * (group.distinct_indexes.size() - value_count);
    }
    return added_bytes;
  }

  Mutex mutex_;
  MemoryReservation& memory_ GUARDED_BY(mutex_);
  Status status_ GUARDED_BY(mutex_);
  std::unique_ptr<ValueTally> tally_ GUARDED_BY(mutex_) =
      std::make_unique<ValueTally>();  // Null after a failure.
  uint64_t match_count_ GUARDED_BY(mutex_) = 0;
};

}  // namespace

Task<Result<GroupedCount>> count_groups(const GatewayContext& context, const GroupedCountRequest& request,
                                        MemoryReservation& memory) {
  proto::SelectRequest message;
  message.set_filter(request.filter);
  message.set_group_field(request.group_field);
  message.set_distinct_field(request.distinct_field);
  auto merger = std::make_unique<GroupMerger>(memory);
  // Merging can take a second, so it runs where neither an event loop nor a search's answer waits for it.
  const ShardVisitor merge_shard = [&](ShardId shard) -> Task<Status> {
    const Result<std::string> reply = co_await send_selection(context, shard, message);
    if (!reply) {
      co_return tl::unexpected(reply.error());
    }
    co_return co_await run_work(&context.workers, [&] { return merger->add_reply(*reply); });
  };
  const Status status = co_await visit_shards(context, kMaxConcurrentShardCount, merge_shard);
  co_return co_await run_work(&context.workers, [&] {
    const std::unique_ptr<GroupMerger> finished_merger = std::move(merger);
    return status.map([&] { return finished_merger->make_count(!request.distinct_field.empty()); });
  });
}

}  // namespace driftless
