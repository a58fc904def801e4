#include "replica/vectors/space_vectors.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "common/concurrency/search_precedence.h"
#include "drift/write_parallelism.h"
#include "index/cells/eager_signatures.h"
#include "index/store/segment.h"
#include "replica/vectors/row_integrity.h"

namespace driftless {
namespace {

// Each step wakes all workers, which then visit every replica of the node.
constexpr Duration kMaintenanceQuantum = std::chrono::milliseconds(4);

}  // namespace

// Holds mutex_. At its end, it publishes the changes, and then runs the callbacks with no lock held.
class SCOPED_LOCKABLE SpaceVectors::Transaction {
 public:
  explicit Transaction(SpaceVectors& vectors) EXCLUSIVE_LOCK_FUNCTION(vectors.mutex_)
      : vectors_(vectors), lock_(vectors.mutex_) {}
  Transaction(const Transaction&) = delete;
  Transaction& operator=(const Transaction&) = delete;

  ~Transaction() UNLOCK_FUNCTION() {
    const bool is_state_changed = vectors_.publish();
    lock_.unlock();
    if (is_state_changed) {
      vectors_.replica_->node.notify_change();
      vectors_.replica_->node.wake_workers();
    }
  }

 private:
  SpaceVectors& vectors_;
  std::unique_lock<std::mutex> lock_;
};

SpaceVectors::SpaceVectors(std::shared_ptr<ReplicaContext> replica, proto::SpaceState space_state,
                           LogPosition applied_position, Version last_version)
    : replica_(std::move(replica)),
      space_state_(std::move(space_state)),
      index_(SpaceId{space_state_.space()},
             {.maintenance_quantum = kMaintenanceQuantum,
              .run_urgent_step = std::bind_front(&ThreadPool::run_task, &replica_->node.flush_pool),
              .layout_registry = &replica_->node.layout_registry}),
      tracker_(applied_position, last_version, replica_->node.repair_delay),
      published_(std::make_shared<PublishedVectors>(*replica_, index_, applied_position)) {
  index_.reserve(replica_->store->get_state().passage_count());
  publish();
}

std::shared_ptr<const ShardView> SpaceVectors::create_view() const {
  auto view = replica_->store->create_view();
  const bool is_open =
      std::ranges::any_of(view->get_state().open_spaces(), [&](const proto::SpaceState& state) {
        return state.space() == space_state_.space() &&
               state.opened_after_version() == space_state_.opened_after_version();
      });
  return is_open ? view : nullptr;
}

std::shared_ptr<MonitoredEmbedder> SpaceVectors::get_embedder() const {
  const MutexLock lock(mutex_);
  return own_embedder_ ? own_embedder_ : replica_->node.drift.find_embedder(get_space());
}

std::shared_ptr<MonitoredEmbedder> SpaceVectors::get_trusted_embedder() const {
  const auto embedder = get_embedder();
  const MutexLock lock(mutex_);
  return tracker_.is_embedder_trusted() && embedder && !embedder->is_drifted() ? embedder : nullptr;
}

std::shared_ptr<MonitoredEmbedder> SpaceVectors::transform_embedder(
    absl::FunctionRef<Embedder(const Embedder&)> transform) {
  const auto current = get_embedder();
  if (!current) {
    return nullptr;
  }
  auto derived = current->derive(transform(current->get_embedder()),
                                 [weak_self = weak_from_this()](const DriftEvidence& evidence) {
                                   if (const auto self = weak_self.lock()) {
                                     self->record_drift(evidence);
                                   }
                                 });
  {
    const MutexLock lock(mutex_);
    own_embedder_ = derived;
  }
  replica_->node.drift.monitor(derived);
  return derived;
}

bool SpaceVectors::run_diagnosis_step() {
  if (is_embedder_trusted_) {
    return false;
  }
  MutexLock lock(mutex_);
  if (tracker_.is_embedder_trusted() || is_diagnosing_ || !needs_diagnosis()) {
    return false;
  }
  const auto suspect = own_embedder_;
  diagnosed_embedder_ = suspect;
  is_diagnosing_ = true;
  lock.unlock();
  proto::DriftIncident diagnosis;
  suspect->diagnose(diagnosis);
  const Transaction transaction(*this);
  is_diagnosing_ = false;
  incident_.add_diagnosis(diagnosis);  // A reinstall that began earlier may have ended the incident.
  return true;
}

bool SpaceVectors::run_reinstall_step() {
  if (is_embedder_trusted_) {
    return false;
  }
  NodeContext& node = replica_->node;
  MutexLock lock(mutex_);
  if (is_diagnosing_ || needs_diagnosis() || !tracker_.begin_reinstall(Clock::now())) {
    return false;
  }
  own_embedder_.reset();
  lock.unlock();
  const auto pristine = node.drift.find_embedder(get_space());
  const bool has_passed = pristine && pristine->pass_all_anchors();

  const Transaction transaction(*this);
  if (!has_passed) {
    note_drift({Detector::kAnchorProbe, "the node's embedder has not passed its anchors"});
    return true;
  }
  incident_.record_reinstall();
  tracker_.finish_reinstall();
  return true;
}

// Its workers keep the vector file locked, and a write that waited for them would delay the other replicas.
bool SpaceVectors::has_large_restore() {
  constexpr size_t kMinPendingCount = 65'536;
  const MutexLock lock(mutex_);
  return tracker_.get_pending().get_size() >= kMinPendingCount;
}

// What one log entry changes in the space.
struct SpaceVectors::EntryPlan {
  EntryPlan(const AppliedEntry& entry, SpaceId space, bool has_embedder) : position(entry.position) {
    absl::flat_hash_set<Version> superseded;
    for (const auto& [previous, current, text] : entry.changes) {
      if (previous && (!current || current->version != previous->version)) {
        superseded.insert(previous->version);
      }
    }
    for (const PassageChange& change : entry.changes) {
      const auto& [previous, current, text] = change;
      const bool is_digest_update = previous && current && previous->version == current->version;
      if (is_digest_update && previous->find_digest(space) == current->find_digest(space)) {
        continue;
      }
      if (previous) {
        stale_records.push_back(&*previous);
      }
      if (!current || superseded.contains(current->version)) {
        continue;
      }
      if (has_embedder && !is_digest_update && current->find_digest(space)) {
        embedded_changes.push_back(&change);
      } else {
        deferred_versions.push_back(current->version);
      }
    }
  }

  LogPosition position;
  std::vector<const PassageRecord*> stale_records;
  std::vector<const PassageChange*> embedded_changes;
  // A passage without a vector stays pending, and the background work reads its text from the store.
  std::vector<Version> deferred_versions;
};

void SpaceVectors::apply(std::span<const AppliedEntry> entries) {
  const bool has_changes =
      std::ranges::any_of(entries, [](const AppliedEntry& entry) { return !entry.changes.empty(); });
  const auto embedder = !has_changes || has_large_restore() ? nullptr : get_trusted_embedder();
  std::vector<EntryPlan> plans;
  plans.reserve(entries.size());
  std::vector<const PassageRecord*> records;
  std::vector<std::string_view> texts;
  for (const AppliedEntry& entry : entries) {
    for (const PassageChange* change :
         plans.emplace_back(entry, get_space(), embedder != nullptr).embedded_changes) {
      records.push_back(&*change->current);
      texts.push_back(change->text);
    }
  }
  // A secondary embeds a whole batch of a bulk load here, and the next batch waits for it.
  const size_t texts_per_task = std::min(choose_texts_per_task(texts.size()), kWorkUnitPassageCount);
  const std::vector<VectorRow> rows =
      records.empty() ? std::vector<VectorRow>()
                      : compute_rows(*embedder, replica_->node.vector_cache, records, texts, texts_per_task);
  const CheckedRows checked = check_and_write_rows(*replica_, get_space(), rows, VectorSource::kWrite);
  std::span<const CheckedRow> remaining = checked;
  for (const EntryPlan& plan : plans) {
    if (plans.size() > 1) {
      yield_to_searches();
    }
    index_entry(plan, remaining.first(plan.embedded_changes.size()));
    remaining = remaining.subspan(plan.embedded_changes.size());
  }
  build_eager_signatures(*index_.peek_snapshot(), rows.size());
}

void SpaceVectors::index_entry(const EntryPlan& plan, std::span<const CheckedRow> rows) {
  const RowChunk first_chunk = take_row_chunk(rows);
  const Transaction transaction(*this);
  published_->retain_snapshot(plan.position);
  for (const PassageRecord* record : plan.stale_records) {
    is_index_changed_ |= index_.erase(record->id);
    tracker_.get_pending().erase(record->version);
    tracker_.get_undigested().erase(record->version);
  }
  index_rows(first_chunk, rows, VectorSource::kWrite);
  for (const Version version : plan.deferred_versions) {
    tracker_.get_pending().insert(version);
  }
  tracker_.set_applied_position(plan.position);
  if (!plan.deferred_versions.empty() && tracker_.is_embedder_trusted()) {
    replica_->node.wake_workers();
  }
}

void SpaceVectors::store_rows(std::span<const VectorRow> rows, VectorSource source) {
  if (rows.empty()) {
    return;
  }
  // The disk comes first: once a version is pending, its repair must not be overwritten by this write.
  const CheckedRows checked = check_and_write_rows(*replica_, get_space(), rows, source);
  std::span<const CheckedRow> later_rows = checked;
  const RowChunk first_chunk = take_row_chunk(later_rows);
  const MutexLock background_lock(background_mutex_);
  const Transaction transaction(*this);
  index_rows(first_chunk, later_rows, source);
}

void SpaceVectors::stage_vectors(std::span<const PassageRecord> records,
                                 std::span<const EncodedVector> witnessed) {
  std::vector<StoredVector> vectors(records.size());
  for (size_t index = 0; index < records.size(); ++index) {
    vectors[index] = {records[index].version, get_space(), witnessed[index]};
  }
  write_vectors(*replica_, get_space(), vectors);
}

void SpaceVectors::index_rows(const RowChunk& first_chunk, std::span<const CheckedRow> later_rows,
                              VectorSource source) {
  index_chunk(first_chunk, source);
  while (!later_rows.empty()) {
    index_chunk(take_row_chunk(later_rows), source);
  }
}

void SpaceVectors::index_chunk(const RowChunk& chunk, VectorSource source) {
  const auto& [rows, attributes] = chunk;
  std::vector<PreparedRow> prepared;
  prepared.reserve(rows.size());
  std::vector<const PassageRecord*> damaged;
  for (const CheckedRow& checked : rows) {
    const PassageRecord& record = *checked.row->record;
    if (source == VectorSource::kRewrite) {
      const std::optional<RowValues> indexed = index_.find(record.id);
      if (!indexed || indexed->version != record.version || tracker_.get_pending().contains(record.version) ||
          (checked.matches_digest && holds_vector(index_, record, checked.row->vector))) {
        continue;
      }
    } else if (source != VectorSource::kWrite && !tracker_.get_pending().complete(record.version)) {
      continue;
    }
    if (checked.matches_digest) {
      prepared.push_back(checked.prepare_for_index());
    } else {
      damaged.push_back(&record);
    }
  }
  adopt_model_if_loaded();
  if (!tracker_.is_model_ready()) {  // It was unloaded right after these rows were embedded.
    for (const PreparedRow& row : std::exchange(prepared, {})) {
      tracker_.get_pending().insert(row.values.version);
    }
  }
  const bool has_all_rows = attributes && attributes->table->get_row_count() == prepared.size();
  index_.put_rows(prepared, has_all_rows ? &*attributes : nullptr);
  is_index_changed_ |= !prepared.empty();
  std::vector<std::string_view> damaged_ids(damaged.size());
  std::ranges::transform(damaged, damaged_ids.begin(), &PassageRecord::id);
  is_index_changed_ |= index_.erase_rows(damaged_ids) > 0;
  for (const PassageRecord* record : damaged) {
    note_damaged_vector(record->version, Detector::kVectorStore, "a new vector");
  }
  incident_.count_repaired_vectors(source, prepared.size());
}

bool SpaceVectors::is_intact(const PassageRecord& record, const StoredVector* stored) const {
  return is_row_intact(index_, record, stored);
}

Result<size_t> SpaceVectors::check_versions(std::span<const Version> versions, Detector detector) {
  const Transaction transaction(*this);
  const auto view = create_view();
  size_t damaged_count = 0;
  for (const Version version : view ? versions : std::span<const Version>()) {
    if (tracker_.get_pending().contains(version) || tracker_.get_undigested().contains(version)) {
      continue;
    }
    const auto damaged =
        find_damaged_record(*replica_, index_, tracker_.get_applied_position(), *view, version);
    DRIFTLESS_RETURN_IF_ERROR(damaged);
    if (*damaged) {
      discard_row((*damaged)->id, version, detector, "the stored vector or indexed row");
      ++damaged_count;
    }
  }
  return damaged_count;
}

void SpaceVectors::check_next_attribute_tables() {
  const auto rows = index_.find_damaged_rows();
  if (rows.empty()) {
    return;
  }
  const Transaction transaction(*this);
  for (const auto& [id, version] : rows) {
    if (const std::optional<RowValues> indexed = index_.find(id); indexed && indexed->version == version) {
      discard_row(id, version, Detector::kScrub, "the index entry");
    }
  }
}

void SpaceVectors::check_row_count() {
  const proto::ShardState state = replica_->store->get_state();
  MutexLock lock(mutex_);
  const bool is_comparable = tracker_.get_applied_position() == LogPosition{state.applied_position()};
  const size_t row_count = index_.get_row_count();
  lock.unlock();
  if (is_comparable && row_count > state.passage_count()) {
    // Not kCorruption, because the database is intact.
    replica_->report_source_damage(
        {ErrorCode::kIoError,
         fmt::format("the index of shard {} is damaged in memory: row_count={}, passage_count={}",
                     to_underlying(replica_->shard), row_count, state.passage_count())});
  }
}

void SpaceVectors::check_segments(size_t check_number) {
  const IndexSnapshotPointer snapshot = index_.peek_snapshot();
  for (const std::vector<SegmentView>& views = snapshot->get_segments(); const SegmentView& view : views) {
    const bool is_due = &view == &views[check_number % views.size()];
    if (view.segment->is_damaged() || (is_due && !view.segment->verify_deletions(view.deletion_count))) {
      replica_->report_source_damage(
          {ErrorCode::kIoError, fmt::format("the index of shard {} is damaged in memory: segment={}",
                                            to_underlying(replica_->shard), view.segment->get_number())});
    }
  }
}

void SpaceVectors::discard_row(std::string_view id, Version version, Detector detector,
                               std::string_view subject) {
  is_index_changed_ |= index_.erase(id);
  note_damaged_vector(version, detector, subject);
}

void SpaceVectors::note_damaged_vector(Version version, Detector detector, std::string_view subject) {
  tracker_.get_pending().insert(version);
  note_drift({detector, incident_.is_open()
                            ? std::string()
                            : fmt::format("{} of version {} differs from its digest", subject, version)});
  incident_.count_discarded_vector();
}

void SpaceVectors::record_drift(const DriftEvidence& evidence) {
  const Transaction transaction(*this);
  note_drift(evidence);
}

void SpaceVectors::record_damage_on_disk(Version version) {
  const Transaction transaction(*this);
  if (!incident_.is_open()) {
    note_drift({Detector::kScrub,
                fmt::format("the vector of version {} on disk differs from its logged digest", version)},
               /*is_found_on_disk=*/true);
  }
}

void SpaceVectors::count_damage_on_disk(size_t vector_count) {
  if (vector_count > 0) {
    const MutexLock lock(mutex_);
    incident_.count_damage_on_disk(vector_count);
  }
}

void SpaceVectors::note_drift(const DriftEvidence& evidence, bool is_found_on_disk) {
  tracker_.record_drift(Clock::now());
  ++drift_count_;
  incident_.open_incident(evidence, is_found_on_disk);
}

void SpaceVectors::update_tracker(absl::FunctionRef<void(RepairTracker&)> update) {
  const Transaction transaction(*this);
  update(tracker_);
}

bool SpaceVectors::run_index_maintenance(MaintenanceScope scope) {
  if (scope == MaintenanceScope::kHeavy && !index_.has_heavy_job()) {
    return false;
  }
  // While damage is still being found, the rows that maintenance would move may be discarded next.
  if (!is_embedder_trusted_) {
    return false;
  }
  const bool has_worked = index_.run_maintenance_step(scope);
  if (has_worked && !is_reported_verified()) {
    const Transaction transaction(*this);  // Publishes the progress.
  }
  return has_worked;
}

size_t SpaceVectors::count_rows_awaiting_layout() const {
  if (!published_->permits_scans()) {
    return 0;
  }
  return index_.count_rows_awaiting_layout();
}

void SpaceVectors::adopt_model_if_loaded() {
  if (const auto model = tracker_.is_model_ready() ? nullptr : replica_->node.drift.find_model(get_space())) {
    index_.set_scorer(model->get_scorer());
    tracker_.set_model_ready();
  }
}

bool SpaceVectors::publish() {
  const TimePoint now = Clock::now();
  adopt_model_if_loaded();
  index_.set_missing_row_count(tracker_.get_remaining_count());
  tracker_.set_warm_up_progress(index_.get_warm_up_progress());
  if (tracker_.settle(now)) {
    incident_.close_incident();
  }
  is_embedder_trusted_ = tracker_.is_embedder_trusted();
  proto::SpaceReport report = tracker_.get_report(replica_->may_repair());
  const proto::ReplicaState state = tracker_.get_state(replica_->may_repair());
  report.set_space(space_state_.space());
  if (tracker_.is_embedder_trusted()) {
    report.set_measured_space(tracker_.is_model_ready() ? space_state_.space() : 0);
  } else {
    report.set_measured_space(to_underlying(incident_.get_measured_space()));
  }

  // Publishing the index can wait for its maintenance, so searches must not wait for that. This order keeps
  // them from seeing an incomplete index in the verified state.
  if (state == proto::REPLICA_VERIFIED && std::exchange(is_index_changed_, false)) {
    index_.publish();
  }
  const bool is_changed =
      published_->set_status({std::move(report), state, tracker_.needs_repair_grant()}, drift_count_);
  if (std::exchange(is_index_changed_, false)) {
    index_.publish();
  }
  return is_changed;
}

}  // namespace driftless
