#include "gateway/selection/grouped_count.h"

#include <algorithm>
#include <queue>

#include "common/concurrency/mutex.h"
#include "common/passages/document_id.h"
#include "gateway/selection/shard_selection.h"
#include "schema/attribute.h"
#include "schema/value_tally.h"

namespace driftless {
namespace {

// A reply can have tens of megabytes.
constexpr size_t kMaxConcurrentShardCount = 16;
// About what a ValueTally needs for one key, besides its bytes.
constexpr size_t kKeyOverheadBytes = 64;
// The same for one distinct value of one group.
constexpr size_t kGroupedValueBytes = 24;
// All shards together send about this many groups for one page, at most.
constexpr size_t kMaxReceivedGroupCount = 4'000'000;
// Beyond this size of proto::DocumentCounting, all documents are counted by their keys.
constexpr size_t kMaxSharedKeyBytes = size_t{1} << 20;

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
  GroupMerger(uint32_t group_limit, MemoryReservation& memory)
      : group_limit_(group_limit),
        memory_(memory),
        tally_(std::make_unique<ValueTally>(group_limit == 0 ? kMaxGroupCount : kMaxReceivedGroupCount)) {}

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

  // Returns the keys that a shard has reported and another may have counted among its documents. They are in
  // addition to `counting`, under which the replies were made.
  std::vector<std::string> list_new_shared_keys(const proto::DocumentCounting& counting) {
    const MutexLock lock(mutex_);
    const absl::flat_hash_set<std::string_view> known_keys(counting.shared_keys().begin(),
                                                           counting.shared_keys().end());
    std::vector<std::string> keys;
    if (document_count_ != 0) {
      std::ranges::copy_if(tally_->get_distinct_keys(), std::back_inserter(keys),
                           [&](const std::string& key) { return !known_keys.contains(key); });
    }
    return keys;
  }

  GroupedCount make_count(bool counts_distinct_values) {
    const MutexLock lock(mutex_);
    std::vector<std::pair<GroupedCount::Group, std::string_view>> keyed_groups;
    for (size_t index = 0; const std::string& key : tally_->get_group_keys()) {
      if (ValueGroup& group = tally_->get_group(index++); is_in_page(key)) {
        keyed_groups.push_back({{std::move(group.value),
                                 counts_distinct_values ? group.document_count + group.distinct_indexes.size()
                                                        : group.passage_count},
                                key});
      }
    }
    std::ranges::sort(keyed_groups, [is_page = group_limit_ != 0](const auto& left, const auto& right) {
      return is_page || left.first.count == right.first.count ? left.second < right.second
                                                              : left.first.count > right.first.count;
    });
    GroupedCount count{counts_distinct_values ? document_count_ + tally_->get_distinct_keys().size()
                                              : match_count_};
    for (auto& [group, key] : keyed_groups) {
      count.groups.push_back(std::move(group));
    }
    count.last_key = last_key_;
    return count;
  }

 private:
  bool is_in_page(std::string_view key) const EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return last_key_.empty() || key <= last_key_;
  }

  void end_page_at(std::string_view key) EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    if (!key.empty() && is_in_page(key)) {
      last_key_ = key;
    }
  }

  // Takes the key of a new group of the tally.
  void limit_page(std::string_view key) EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    smallest_keys_.push(key);
    if (smallest_keys_.size() > group_limit_) {
      smallest_keys_.pop();
      end_page_at(smallest_keys_.top());
    }
  }

  // Returns by about how many bytes the tally has grown.
  Result<size_t> merge_reply(proto::SelectResponse& reply) EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    size_t added_bytes = 0;
    match_count_ += reply.match_count();
    document_count_ += reply.document_count();
    end_page_at(reply.last_group_key());
    std::vector<uint32_t> distinct_indexes;
    for (const std::string& key : reply.distinct_keys()) {
      const size_t key_count = tally_->get_distinct_keys().size();
      const Result<uint32_t> index = tally_->add_distinct_value(key);
      DRIFTLESS_RETURN_IF_ERROR(index);
      distinct_indexes.push_back(*index);
      added_bytes += *index == key_count ? estimate_key_bytes(key) : 0;
    }
    for (proto::SelectedGroup& message : *reply.mutable_groups()) {
      if (!is_in_page(message.key())) {
        continue;
      }
      const Result<uint32_t> index = tally_->add_group(message.key());
      DRIFTLESS_RETURN_IF_ERROR(index);
      ValueGroup& group = tally_->get_group(*index);
      added_bytes += group.passage_count == 0 ? estimate_group_bytes(message) : 0;
      if (group.passage_count == 0 && group_limit_ != 0) {
        limit_page(tally_->get_group_keys()[*index]);
      }
      if (group.passage_count == 0 || message.spelling_id() < group.spelling_id) {
        group.value = std::move(*message.mutable_value());
        group.spelling_id = std::move(*message.mutable_spelling_id());
      }
      group.passage_count += message.passage_count();
      group.document_count += message.document_count();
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

  const uint32_t group_limit_;
  Mutex mutex_;
  MemoryReservation& memory_ GUARDED_BY(mutex_);
  Status status_ GUARDED_BY(mutex_);
  std::unique_ptr<ValueTally> tally_ GUARDED_BY(mutex_);  // Null after a failure.
  uint64_t match_count_ GUARDED_BY(mutex_) = 0;
  uint64_t document_count_ GUARDED_BY(mutex_) = 0;
  // Unless it is empty, the groups with larger keys belong to later pages, and their counts are incomplete.
  std::string last_key_ GUARDED_BY(mutex_);
  std::priority_queue<std::string_view> smallest_keys_ GUARDED_BY(mutex_);
};

proto::SelectRequest make_message(const GroupedCountRequest& request, const ShardMap& shard_map) {
  const std::string document_field = encode_field(kDocumentField);
  proto::SelectRequest message;
  message.set_filter(request.filter);
  message.set_group_field(request.group_field);
  message.set_distinct_field(request.distinct_field);
  if (request.distinct_field == document_field && !shard_map.is_migrating()) {
    message.mutable_document_counting();
  }
  if (request.group_limit != 0) {
    // Each document is on one shard, but any other value may be on all.
    const size_t shard_count = shard_map.get_shards().size();
    const size_t min_limit = request.group_field == document_field ? 0 : kMaxReceivedGroupCount / shard_count;
    message.mutable_group_page()->set_limit(std::min<size_t>(
        request.group_limit,
        std::max<size_t>(min_limit, estimate_shard_share(request.group_limit, shard_count))));
    message.mutable_group_page()->set_after_key(request.after_key);
  }
  return message;
}

// Returns false if the replies have counted each document once. Otherwise it changes message for a retry.
bool share_document_keys(GroupMerger& merger, proto::SelectRequest& message) {
  const std::vector<std::string> keys = merger.list_new_shared_keys(message.document_counting());
  if (keys.empty()) {
    return false;
  }
  const bool is_retry = !message.document_counting().shared_keys().empty();
  message.mutable_document_counting()->mutable_shared_keys()->Add(keys.begin(), keys.end());
  if (is_retry || message.document_counting().ByteSizeLong() > kMaxSharedKeyBytes) {
    message.clear_document_counting();
  }
  return true;
}

}  // namespace

Task<Result<GroupedCount>> count_groups(const GatewayContext& context, const GroupedCountRequest& request,
                                        MemoryReservation& memory) {
  proto::SelectRequest message = make_message(request, context.topology_source.get_shard_map());
  std::unique_ptr<GroupMerger> merger;
  // Merging can take a second, so it runs where neither an event loop nor a search's answer waits for it.
  const ShardVisitor merge_shard = [&](ShardId shard) -> Task<Status> {
    const Result<std::string> reply = co_await send_selection(context, shard, message);
    if (!reply) {
      co_return tl::unexpected(reply.error());
    }
    co_return co_await run_work(&context.workers, [&] { return merger->add_reply(*reply); });
  };
  // It takes three attempts at most, and one unless a plain passage has the field `document`.
  for (const size_t initial_bytes = memory.get_byte_count();; memory.resize(initial_bytes)) {
    merger = std::make_unique<GroupMerger>(request.group_limit, memory);
    const Status status = co_await visit_shards(context, kMaxConcurrentShardCount, merge_shard);
    Result<std::optional<GroupedCount>> count = co_await run_work(&context.workers, [&] {
      const std::unique_ptr<GroupMerger> finished_merger = std::move(merger);
      return status.map([&] {
        return share_document_keys(*finished_merger, message)
                   ? std::nullopt
                   : std::optional(finished_merger->make_count(!request.distinct_field.empty()));
      });
    });
    if (!count || *count) {
      co_return count.map([](std::optional<GroupedCount>& result) { return std::move(result).value(); });
    }
  }
}

}  // namespace driftless
