#include "replica/vectors/space_vectors.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/hash.h"
#include "common/metrics.h"

namespace driftless {
namespace {

// Fewer rows say nothing about the density of the damage.
constexpr size_t kMinClearedRowCount = 32;

void count_stored_vectors(VectorSource source, size_t row_count) {
  static const auto counters = [] {
    std::vector<prometheus::Counter*> by_source;
    for (const char* name : {"write", "disk", "reembedded", "copied", "rewrite"}) {
      by_source.push_back(&get_counter("indexed_vectors_total",
                                       "Vectors checked against their logged digests.", {{"source", name}}));
    }
    return by_source;
  }();
  counters.at(to_underlying(source))->Increment(static_cast<double>(row_count));
}

PreparedRow prepare_row(const VectorRow& row, RowAttributesPointer attributes) {
  return {row.record->id, {row.record->version, row.record->text_hash}, row.vector, std::move(attributes)};
}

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
      index_(SpaceId{space_state_.space()}),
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
  NodeContext& node = replica_->node;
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
  // A reinstall that began earlier may have ended the incident.
  if (incident_) {
    incident_->MergeFrom(diagnosis);
    node.drift.get_incidents().update(*incident_);
  }
  return true;
}

bool SpaceVectors::run_reinstall_step() {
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
  if (incident_) {
    // Without a diagnosis, only vectors were damaged.
    incident_->set_measured_space(incident_->measured_space() != 0 ? incident_->measured_space()
                                                                   : space_state_.space());
    node.drift.get_incidents().update(*incident_);
  }
  tracker_.finish_reinstall();
  return true;
}

void SpaceVectors::apply(std::span<const PassageChange> changes, LogPosition position) {
  absl::flat_hash_set<Version> superseded;
  for (const auto& [previous, current, text] : changes) {
    if (previous && (!current || current->version != previous->version)) {
      superseded.insert(previous->version);
    }
  }
  // A passage without a vector stays pending, and the background work reads its text from the store.
  std::vector<Version> deferred;
  std::vector<const PassageRecord*> records;
  std::vector<std::string_view> texts;
  std::vector<const PassageRecord*> stale_records;
  const auto embedder = changes.empty() ? nullptr : get_trusted_embedder();
  for (const auto& [previous, current, text] : changes) {
    const bool is_digest_update = previous && current && previous->version == current->version;
    if (is_digest_update && previous->find_digest(get_space()) == current->find_digest(get_space())) {
      continue;
    }
    if (previous) {
      stale_records.push_back(&*previous);
    }
    if (!current || superseded.contains(current->version)) {
      continue;
    }
    if (embedder && !is_digest_update && current->find_digest(get_space())) {
      records.push_back(&*current);
      texts.push_back(text);
    } else {
      deferred.push_back(current->version);
    }
  }
  const std::vector<VectorRow> rows =
      records.empty() ? std::vector<VectorRow>()
                      : compute_rows(*embedder, replica_->node.vector_cache, records, texts);
  CheckedRows checked = write_rows(rows, VectorSource::kWrite);
  extract_row_attributes(checked);

  const Transaction transaction(*this);
  published_->retain_snapshot(position);
  for (const PassageRecord* record : stale_records) {
    is_index_changed_ |= index_.erase(record->id);
    tracker_.get_pending().erase(record->version);
    tracker_.get_undigested().erase(record->version);
  }
  index_rows(checked, VectorSource::kWrite);
  for (const Version version : deferred) {
    tracker_.get_pending().insert(version);
  }
  tracker_.set_applied_position(position);
  if (!deferred.empty() && tracker_.is_embedder_trusted()) {
    replica_->node.wake_workers();
  }
}

void SpaceVectors::store_rows(std::span<const VectorRow> rows, VectorSource source) {
  if (rows.empty()) {
    return;
  }
  // The disk comes first: once a version is pending, its repair must not be overwritten by this write.
  CheckedRows checked = write_rows(rows, source);
  if (source != VectorSource::kRewrite && index_.has_cleared_codes()) {
    restore_cleared_codes(checked, source);
    if (checked.empty()) {
      return;
    }
  }
  extract_row_attributes(checked);
  const MutexLock background_lock(background_mutex_);
  const Transaction transaction(*this);
  index_rows(checked, source);
}

void SpaceVectors::restore_cleared_codes(CheckedRows& rows, VectorSource source) {
  const Transaction transaction(*this);
  VersionSet& pending = tracker_.get_pending();
  const auto is_unclaimed = [&](const CheckedRow& checked) {
    return !pending.is_claimed(checked.row->record->version);
  };
  std::erase_if(rows, is_unclaimed);
  std::vector<PreparedRow> prepared;
  prepared.reserve(rows.size());
  for (const CheckedRow& checked : rows) {
    if (checked.matches_digest) {
      prepared.push_back(prepare_row(*checked.row, nullptr));
    }
  }
  const std::vector<bool> are_restored = index_.restore_cleared_codes(prepared);
  for (size_t index = 0; index < prepared.size(); ++index) {
    if (are_restored[index]) {
      pending.complete(prepared[index].values.version);
    }
  }
  const size_t restored_count = std::erase_if(rows, is_unclaimed);
  count_repaired_rows(source, restored_count);
}

void SpaceVectors::stage_vectors(std::span<const PassageRecord> records,
                                 std::span<const EncodedVector> witnessed) {
  std::vector<StoredVector> vectors(records.size());
  for (size_t index = 0; index < records.size(); ++index) {
    vectors[index] = {records[index].version, get_space(), witnessed[index]};
  }
  write_vectors(vectors);
}

SpaceVectors::CheckedRows SpaceVectors::write_rows(std::span<const VectorRow> rows, VectorSource source) {
  CheckedRows checked;
  checked.reserve(rows.size());
  std::vector<StoredVector> vectors;
  vectors.reserve(source == VectorSource::kDisk ? 0 : rows.size());
  for (const VectorRow& row : rows) {
    const bool matches = compute_vector_digest(row.vector) == row.record->find_digest(get_space());
    checked.push_back({&row, matches});
    if (source != VectorSource::kDisk) {
      vectors.push_back({row.record->version, matches ? get_space() : row.measured_space, row.vector});
    }
  }
  count_stored_vectors(source, rows.size());
  write_vectors(vectors);
  return checked;
}

void SpaceVectors::extract_row_attributes(CheckedRows& rows) {
  const CheckedRow* previous = nullptr;
  for (CheckedRow& checked : rows) {
    if (checked.matches_digest) {
      const std::string& metadata = checked.row->record->metadata;
      checked.attributes = previous != nullptr && previous->row->record->metadata == metadata
                               ? previous->attributes
                               : std::make_shared<const RowAttributes>(extract_attributes(metadata));
      previous = &checked;
    }
  }
}

// The index stays right without the disk. The scrub writes missing vectors later.
void SpaceVectors::write_vectors(std::span<const StoredVector> vectors) {
  if (const Status status = vectors.empty() ? Status() : replica_->store->write_vectors(get_space(), vectors);
      !status) {
    spdlog::error("shard {}: cannot store {} vectors: {}", to_underlying(replica_->shard), vectors.size(),
                  status.error().message);
  }
}

void SpaceVectors::index_rows(const CheckedRows& rows, VectorSource source) {
  std::vector<PreparedRow> prepared;
  prepared.reserve(rows.size());
  std::vector<const PassageRecord*> damaged;
  for (const auto& [row, matches_digest, attributes] : rows) {
    const PassageRecord& record = *row->record;
    if (source == VectorSource::kRewrite) {
      const std::optional<RowValues> indexed = index_.find(record.id);
      if (!indexed || indexed->version != record.version || tracker_.get_pending().contains(record.version) ||
          (matches_digest && holds_vector(record, row->vector))) {
        continue;
      }
    } else if (source != VectorSource::kWrite && !tracker_.get_pending().complete(record.version)) {
      continue;
    }
    if (matches_digest) {
      prepared.push_back(prepare_row(*row, attributes));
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
  index_.put_rows(prepared);
  is_index_changed_ |= !prepared.empty();
  const bool are_codes_cleared = source == VectorSource::kRewrite && try_clear_codes(damaged);
  for (const PassageRecord* record : damaged) {
    is_index_changed_ |= !are_codes_cleared && index_.erase(record->id);
    note_damaged_vector(record->version, Detector::kVectorStore, "a new vector");
  }
  count_repaired_rows(source, prepared.size());
}

// Where most rows are damaged, their layouts are lost either way, and keeping the rows saves indexing them
// again.
bool SpaceVectors::try_clear_codes(std::span<const PassageRecord* const> records) {
  if (records.size() < kMinClearedRowCount ||
      2 * records.size() < records.back()->version - records.front()->version ||
      published_->permits_scans()) {
    return false;
  }
  std::vector<std::string_view> ids(records.size());
  std::ranges::transform(records, ids.begin(), &PassageRecord::id);
  return index_.try_clear_codes(ids);
}

void SpaceVectors::count_repaired_rows(VectorSource source, uint64_t indexed_count) {
  if (incident_ && source == VectorSource::kReembedded) {
    incident_->set_reembedded_vector_count(incident_->reembedded_vector_count() + indexed_count);
  } else if (incident_ && source == VectorSource::kCopied) {
    incident_->set_copied_vector_count(incident_->copied_vector_count() + indexed_count);
  }
}

bool SpaceVectors::is_intact(const PassageRecord& record, const StoredVector* stored) const {
  return stored && stored->measured_space == get_space() &&
         compute_vector_digest(stored->vector) == record.find_digest(get_space()) &&
         holds_vector(record, stored->vector);
}

bool SpaceVectors::holds_vector(const PassageRecord& record, std::string_view vector) const {
  return index_.holds_row({record.id, {record.version, record.text_hash}, vector, record.metadata});
}

Result<bool> SpaceVectors::rewrite_missing_vector(const ShardView& view, const PassageRecord& record) {
  const Result<std::vector<std::string>> texts = view.read_texts({&record, 1});
  DRIFTLESS_RETURN_IF_ERROR(texts);
  auto vectors = replica_->node.drift.embed_verified(get_space(), {{texts->front()}});
  if (!vectors) {
    return true;  // The next scrub tries again.
  }
  const StoredVector stored{record.version, get_space(), std::move(vectors->front())};
  if (!is_intact(record, &stored)) {
    return false;
  }
  write_vectors({&stored, 1});
  return true;
}

Result<size_t> SpaceVectors::check_versions(std::span<const Version> versions, Detector detector) {
  const Transaction transaction(*this);
  const auto view = create_view();
  size_t damaged_count = 0;
  for (const Version version : view ? versions : std::span<const Version>()) {
    if (tracker_.get_pending().contains(version) || tracker_.get_undigested().contains(version)) {
      continue;
    }
    const auto record = view->find_record(version);
    DRIFTLESS_RETURN_IF_ERROR(record);
    const auto stored = view->find_vector(get_space(), version);
    DRIFTLESS_RETURN_IF_ERROR(stored);
    if (!*record || is_intact(**record, *stored ? &**stored : nullptr)) {
      continue;
    }
    const std::optional<RowValues> indexed = index_.find((*record)->id);
    const bool is_indexed = indexed && indexed->version == version;
    if (!is_indexed && LogPosition{view->get_state().applied_position()} > tracker_.get_applied_position()) {
      continue;  // Its entry may be about to be applied.
    }
    const Result<bool> is_rewritten =
        is_indexed && !*stored ? rewrite_missing_vector(*view, **record) : false;
    DRIFTLESS_RETURN_IF_ERROR(is_rewritten);
    if (*is_rewritten) {
      continue;  // An earlier write failed, which is not drift.
    }
    discard_row((*record)->id, version, detector, "the stored vector or indexed row");
    ++damaged_count;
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

void SpaceVectors::discard_row(std::string_view id, Version version, Detector detector,
                               std::string_view subject) {
  is_index_changed_ |= index_.erase(id);
  note_damaged_vector(version, detector, subject);
}

void SpaceVectors::note_damaged_vector(Version version, Detector detector, std::string_view subject) {
  tracker_.get_pending().insert(version);
  note_drift({detector, incident_
                            ? std::string()
                            : fmt::format("{} of version {} differs from its digest", subject, version)});
  incident_->set_damaged_vector_count(incident_->damaged_vector_count() + 1);
}

void SpaceVectors::record_drift(const DriftEvidence& evidence) {
  const Transaction transaction(*this);
  note_drift(evidence);
}

void SpaceVectors::record_damage_on_disk(Version version) {
  const Transaction transaction(*this);
  if (!incident_) {
    note_drift({Detector::kScrub,
                fmt::format("the vector of version {} on disk differs from its logged digest", version)});
    is_damage_counted_on_load_ = true;
  }
}

void SpaceVectors::count_damage_on_disk(size_t vector_count) {
  const MutexLock lock(mutex_);
  if (incident_ && is_damage_counted_on_load_) {
    incident_->set_damaged_vector_count(incident_->damaged_vector_count() + vector_count);
  }
}

void SpaceVectors::note_drift(const DriftEvidence& evidence) {
  tracker_.record_drift(Clock::now());
  ++drift_count_;
  if (!incident_) {
    incident_ = replica_->node.drift.get_incidents().open(replica_->shard, get_space(), evidence);
    is_damage_counted_on_load_ = false;
  }
}

void SpaceVectors::update_tracker(absl::FunctionRef<void(RepairTracker&)> update) {
  const Transaction transaction(*this);
  update(tracker_);
}

bool SpaceVectors::run_index_maintenance() {
  // While damage is still being found, the rows that maintenance would move may be discarded next.
  if (const MutexLock lock(mutex_); !tracker_.is_embedder_trusted()) {
    return false;
  }
  const bool has_worked = index_.run_maintenance_step();
  if (has_worked && !is_reported_verified()) {
    const Transaction transaction(*this);  // Publishes the progress.
  }
  return has_worked;
}

size_t SpaceVectors::count_rows_awaiting_layout() const {
  if (!published_->permits_scans()) {
    return 0;  // Holding a snapshot would keep codes from being cleared.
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
    replica_->node.drift.get_incidents().close(*incident_);
    incident_.reset();
  }
  proto::SpaceReport report = tracker_.get_report(replica_->may_repair());
  const proto::ReplicaState state = tracker_.get_state(replica_->may_repair());
  report.set_space(space_state_.space());
  if (tracker_.is_embedder_trusted()) {
    report.set_measured_space(tracker_.is_model_ready() ? space_state_.space() : 0);
  } else {
    report.set_measured_space(incident_->measured_space());
  }

  DRIFTLESS_CHECK(state != proto::REPLICA_VERIFIED || !index_.has_cleared_codes());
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
