#include "replica/vectors/vector_replica.h"

#include <algorithm>

#include "common/cluster_version.h"
#include "replica/vectors/digest_check.h"
#include "replication/batch_passages.h"

namespace driftless {
namespace {

// A group ends with the entry that opens or retires a space, or that fills it.
size_t count_grouped_entries(std::span<const AppliedEntry> entries) {
  constexpr size_t kFullGroupChangeCount = 32;  // A larger group saves nothing more.
  size_t change_count = 0;
  const auto last = std::ranges::find_if(entries.first(entries.size() - 1), [&](const AppliedEntry& entry) {
    change_count += entry.changes.size();
    return entry.opened_space || entry.retired_space || change_count >= kFullGroupChangeCount;
  });
  return last - entries.begin() + 1;
}

}  // namespace

VectorReplica::Activity::Activity(VectorReplica& replica) : replica_(replica) {
  const MutexLock lock(replica_.mutex_);
  is_open_ = !replica_.is_closed_;
  ++replica_.activity_count_;
}

VectorReplica::Activity::~Activity() {
  const MutexLock lock(replica_.mutex_);
  if (--replica_.activity_count_ == 0 && replica_.is_closed_) {
    replica_.idle_condition_.notify_all();
  }
}

VectorReplica::VectorReplica(NodeContext& node, std::shared_ptr<ShardStore> store, VectorReplicaHooks hooks)
    : context_(std::make_shared<ReplicaContext>(node, std::move(store), std::move(hooks))),
      store_(context_->store),
      hide_rows_(context_->hooks.hide_rows) {
  const proto::ShardState state = context_->store->get_state();
  for (const proto::SpaceState& space_state : state.open_spaces()) {
    open_space(space_state, LogPosition{state.applied_position()}, state.last_version());
  }
}

void VectorReplica::set_role(ReplicaRole role) {
  const bool has_new_work =
      (role.is_primary && !context_->is_primary()) || (role.may_repair && !context_->may_repair());
  context_->set_role(std::move(role));
  if (has_new_work) {
    context_->node.wake_workers();
  }
}

Status VectorReplica::check_digests(const proto::WriteBatch& batch) {
  const auto spaces = list_spaces();
  if (spaces.empty()) {
    return make_error(ErrorCode::kSpaceMismatch, "shard {} has no open space yet",
                      to_underlying(context_->shard));
  }
  for (const auto& space : spaces) {
    const SpaceId space_id = space->get_space();
    const int space_index =
        std::ranges::find(batch.spaces(), to_underlying(space_id)) - batch.spaces().begin();
    std::vector<std::string_view> texts;
    std::vector<uint64_t> digests;
    for (const proto::Mutation* mutation : list_batch_passages(batch)) {
      if (mutation->is_delete()) {
        continue;
      }
      if (space_index >= std::min(batch.spaces_size(), mutation->code_digests_size())) {
        return make_error(ErrorCode::kSpaceMismatch, "the write has no digest for open space {} of shard {}",
                          format_space_id(space_id), to_underlying(context_->shard));
      }
      texts.push_back(mutation->text());
      digests.push_back(mutation->code_digests(space_index));
    }
    if (!texts.empty()) {
      Result<std::vector<EncodedVector>> vectors = verify_digests(*space, texts, digests);
      DRIFTLESS_RETURN_IF_ERROR(vectors);
      context_->node.vector_cache.insert(std::move(*vectors));
    }
  }
  return {};
}

void VectorReplica::apply(std::span<const AppliedEntry> entries) {
  const Activity activity(*this);
  if (!activity) {
    return;
  }
  while (!entries.empty()) {
    const std::span<const AppliedEntry> group = entries.first(count_grouped_entries(entries));
    entries = entries.subspan(group.size());
    const auto spaces = list_spaces();  // Also keeps a retired space from being destroyed under the lock.
    for (const auto& space : spaces) {
      space->apply(group);
    }
    const AppliedEntry& entry = group.back();
    if (entry.opened_space) {
      open_space(*entry.opened_space, entry.position, entry.opened_space->opened_after_version());
    }
    if (entry.retired_space) {
      const MutexLock lock(mutex_);
      std::erase_if(spaces_, [&](const auto& space) { return space->get_space() == entry.retired_space; });
    }
    if (entry.opened_space || entry.retired_space) {
      context_->node.notify_change();
      context_->node.wake_workers();
    }
  }
}

tl::expected<VerifiedSnapshot, proto::ExclusionReason> VectorReplica::acquire_snapshot(
    SpaceId space, size_t query_count, LogPosition position) const {
  const auto vectors = find_vectors(space);
  auto snapshot = vectors ? vectors->get_published().acquire_snapshot(query_count, position)
                          : tl::unexpected(proto::EXCLUSION_UNVERIFIED);
  if (!snapshot || hide_rows_ == nullptr) {
    return snapshot;
  }
  const std::shared_ptr<const ShardStore> store = store_.lock();
  if (!store) {
    return tl::unexpected(proto::EXCLUSION_UNVERIFIED);
  }
  snapshot->index = hide_rows_(*store, std::move(snapshot->index), snapshot->position);
  return snapshot;
}

void VectorReplica::release_snapshots(LogPosition end_position) const {
  for (const auto& space : list_spaces()) {
    space->get_published().release_snapshots(end_position);
  }
}

proto::VectorReport VectorReplica::get_report() const {
  proto::VectorReport report;
  report.set_has_intact_texts(context_->has_intact_texts);
  report.set_has_unrepaired_texts(has_unrepaired_texts() && has_cluster_version(ClusterVersion::kRelease040));
  for (const auto& space : list_spaces()) {
    space->get_published().add_to_report(report);
  }
  return report;
}

bool VectorReplica::has_unrepaired_texts() const {
  return context_->has_unrepaired_texts;
}

void VectorReplica::close() {
  std::vector<std::shared_ptr<SpaceVectors>> spaces;  // Destroyed after the lock is released.
  MutexLock lock(mutex_);
  is_closed_ = true;
  while (activity_count_ != 0) {
    idle_condition_.wait(lock);
  }
  spaces.swap(spaces_);
  context_->store.reset();
  context_->hooks = {};
}

void VectorReplica::open_space(const proto::SpaceState& state, LogPosition applied_position,
                               Version last_version) {
  auto space = std::make_shared<SpaceVectors>(context_, state, applied_position, last_version);
  const MutexLock lock(mutex_);
  spaces_.push_back(std::move(space));
}

std::vector<std::shared_ptr<SpaceVectors>> VectorReplica::list_spaces() const {
  const MutexLock lock(mutex_);
  return spaces_;
}

std::shared_ptr<SpaceVectors> VectorReplica::find_vectors(SpaceId space) const {
  const MutexLock lock(mutex_);
  const auto entry = std::ranges::find(spaces_, space, &SpaceVectors::get_space);
  return entry == spaces_.end() ? nullptr : *entry;
}

}  // namespace driftless
