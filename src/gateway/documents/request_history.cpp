#include "gateway/documents/request_history.h"

#include "common/passages/document_id.h"
#include "replication/document_locks.h"
#include "replication/recent_deletes.h"

namespace driftless {
namespace {

// Whether a delete of single passages may have removed one of the first passage_count since start.
bool may_have_later_delete(std::string_view document_id, const DocumentChange& change, size_t passage_count,
                           const proto::RequestStart& start, std::span<const proto::ChangeState> shards) {
  for (uint64_t index = 0; index < passage_count; ++index) {
    const std::string id = format_passage_id({document_id, index});
    const auto shard_index = to_underlying(compute_shard(id, shards.size()));
    if (!change.stored_versions.contains(index) &&
        is_possibly_deleted(shards[shard_index].lock_table().recent_deletes(), id,
                            start.last_versions(static_cast<int>(shard_index)))) {
      return true;
    }
  }
  return false;
}

}  // namespace

RequestHistory::RequestHistory(const GatewayContext& context, std::string_view change_id)
    : context_(context), request_hash_(change_id.empty() ? 0 : hash_identifier(change_id)) {}

void RequestHistory::add_deletes(std::span<const std::string> ids, std::span<const DocumentChange> changes,
                                 proto::ChangeStateUpdate& update) const {
  update.set_request_hash(request_hash_);
  for (size_t index = 0; index < changes.size(); ++index) {
    if (changes[index].line != nullptr && changes[index].line->texts.empty()) {
      update.add_changed_id_digests(compute_id_digest(ids[index]));
    }
  }
}

void RequestHistory::begin_request(std::span<const Version> last_versions, LogPosition lock_shard_position) {
  proto::RequestStart& start = start_.emplace();
  start.mutable_last_versions()->Add(last_versions.begin(), last_versions.end());
  start.set_position(to_underlying(lock_shard_position));
}

void RequestHistory::add_record(const proto::ChangeRecord& record) {
  if (record.has_request_start()) {
    start_ = record.request_start();
    is_repeated_ = true;
  }
}

Task<Status> RequestHistory::add_own_writes(const std::string& change_id) {
  if (!is_repeated_) {
    co_return Status();
  }
  const auto shards = co_await read_progress(context_, change_id);
  co_return shards.map([this](const std::vector<proto::ChangeState>& states) {
    for (size_t shard_index = 0; shard_index < states.size(); ++shard_index) {
      for (const proto::NumberRange& range : states[shard_index].progress().versions()) {
        own_versions_[{shard_index, range.last()}] = range.first();
      }
    }
  });
}

Task<Status> RequestHistory::mark_later_writes(std::span<const DocumentLine> lines,
                                               std::span<const std::string> ids,
                                               std::span<DocumentChange> changes) const {
  if (!is_repeated_ || !start_) {
    co_return Status();
  }
  const proto::RequestStart& start = *start_;
  proto::ChangeStateRequest request;
  request.set_changed_after_position(start.position());
  request.set_ignored_request_hash(request_hash_);
  for (const std::string& id : ids) {
    request.add_id_digests(compute_id_digest(id));
  }
  const auto lock_shard = co_await read_change_state(context_, kLockShard, request);
  if (!lock_shard) {
    co_return tl::unexpected(lock_shard.error());
  }
  const std::string no_change_id;
  const auto shards = co_await read_progress(context_, no_change_id);
  if (!shards) {
    co_return tl::unexpected(shards.error());
  }
  co_return co_await run_work(&context_.workers, [&] {
    const absl::flat_hash_set<std::string> changed_digests(lock_shard->changed_id_digests().begin(),
                                                           lock_shard->changed_id_digests().end());
    for (const DocumentLine& line : lines) {
      for (const std::string& id : line.ids) {
        DocumentChange& change = changes[std::ranges::lower_bound(ids, id) - ids.begin()];
        change.has_later_write |= changed_digests.contains(compute_id_digest(id)) ||
                                  has_later_put(id, change, start) ||
                                  may_have_later_delete(id, change, line.texts.size(), start, *shards);
      }
    }
    return Status();
  });
}

bool RequestHistory::has_later_put(std::string_view document_id, const DocumentChange& change,
                                   const proto::RequestStart& start) const {
  return std::ranges::any_of(change.stored_versions, [&](const auto& passage) {
    const auto& [index, version] = passage;
    const size_t shard_index =
        to_underlying(compute_shard(format_passage_id({document_id, index}), start.last_versions_size()));
    const auto range = own_versions_.lower_bound({shard_index, version});
    const bool is_own =
        range != own_versions_.end() && range->first.first == shard_index && range->second <= version;
    return version > start.last_versions(static_cast<int>(shard_index)) && !is_own;
  });
}

}  // namespace driftless
