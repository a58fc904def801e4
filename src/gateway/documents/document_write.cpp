#include "gateway/documents/document_write.h"

#include "common/json.h"
#include "common/passages/document_id.h"
#include "common/passages/document_source.h"
#include "gateway/documents/document_change.h"
#include "gateway/documents/document_lock.h"
#include "gateway/documents/group_repetition.h"
#include "gateway/documents/incomplete_documents.h"
#include "gateway/documents/line_check.h"
#include "gateway/documents/request_history.h"
#include "gateway/documents/stored_copies.h"
#include "gateway/documents/text_digests.h"
#include "gateway/selection/change_audit.h"
#include "gateway/selection/document_selection.h"
#include "gateway/selection/shard_selection.h"
#include "gateway/write/bulk_write.h"
#include "gateway/write/line_error_audit.h"
#include "replication/number_ranges.h"

namespace driftless {
namespace {

// Each passage repeats its document's metadata, so a group is expanded only this much at a time.
constexpr size_t kMaxStepBytes = size_t{8} << 20;
// How often a passage is sent again because another request has just written it.
constexpr size_t kMaxRetryCount = 32;
constexpr std::chrono::milliseconds kTaskTimeSlice{20};

enum class RequestMode { kWrite, kCheck };

// What the groups of one request share.
struct RequestState {
  const GatewayContext& context;
  const ApiRequest& request;
  DocumentRules rules;
  std::string change_id;  // Empty without an idempotency key.
  size_t group_count = 0;
  RequestHistory history{context, change_id};
  ChangeAudit documents{request, "documents"};
  ChangeAudit deletions{request, "deleted_ids"};
  BulkResult result;  // Its errors are in no order yet.
  size_t passage_count = 0;
  bool has_sent_mutations = false;
  // Only for RequestMode::kCheck.
  ChangeAudit copies{request, "copied_ids"};
  boost::json::array line_checks;
};

std::vector<std::string> list_sorted_ids(std::span<const DocumentLine> lines,
                                         bool includes_possible_duplicates) {
  std::vector<std::string> ids;
  for (const DocumentLine& line : lines) {
    ids.insert(ids.end(), line.ids.begin(), line.ids.end());
    if (includes_possible_duplicates) {
      ids.insert(ids.end(), line.possible_duplicates.begin(), line.possible_duplicates.end());
      ids.insert(ids.end(), line.copy_ids.begin(), line.copy_ids.end());
    }
  }
  std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  return ids;
}

// Sets the fields of document that follow from the stored passages and from change.line.
void describe_change(const DocumentChange& change, proto::UnfinishedDocument& document) {
  for (const auto& [index, version] : change.stored_versions) {
    document.set_stored_end_index(std::max<uint64_t>(document.stored_end_index(), index + 1));
  }
  for (uint64_t index = 0; index < change.line->texts.size(); ++index) {
    add_number(*document.mutable_written_indexes(), index);
  }
  for (const uint64_t index : list_deleted_indexes(change)) {
    add_number(*document.mutable_written_indexes(), index);
  }
  document.set_metadata_hash(change.metadata.empty() ? 0 : hash_metadata(*change.metadata.begin()));
}

// Writes consecutive lines under one lock.
class GroupWrite {
 public:
  GroupWrite(RequestState& state, const DocumentGroup& group, std::span<const DocumentLine> lines,
             CopyTable copy_table)
      : state_(state),
        lines_(lines),
        copy_table_(std::move(copy_table)),
        change_id_(derive_change_id(state.change_id, std::to_string(group.first_line_index))) {}

  Task<Status> write_group() {
    if (const Status status = audit_locked_ids(); !status) {
      co_return status;
    }
    lock_.set_progress_id(progress_id_);
    const std::function<Task<Status>()> write = [this] { return replace_documents(); };
    Status status = co_await lock_.run_locked(state_.request, write);
    if (status) {
      status = co_await state_.history.add_own_writes(change_id_);
    }
    co_return status ? put_conflict_ : status;
  }

  // Changes nothing. It takes the lock so that it sees no part of a running write or update.
  Task<Status> check_group() {
    if (const Status status = audit_locked_ids(); !status) {
      co_return status;
    }
    const std::function<Task<Status>()> check = [this] { return check_lines(); };
    co_return co_await lock_.run_locked(state_.request, check);
  }

 private:
  struct PassageReference {
    size_t document_index = 0;
    uint64_t passage_index = 0;
    size_t retry_count = 0;
  };
  enum class Phase { kPut, kDelete };
  using StoredPassageVisitor =
      std::function<Status(const proto::DocumentPassage&, const std::string& metadata)>;

  Status audit_locked_ids() {
    for (const std::string& id : locked_ids_) {
      DRIFTLESS_RETURN_IF_ERROR(state_.documents.record_id(id));
    }
    return {};
  }

  Task<Status> check_lines() {
    const StoredPassageVisitor add_passage = std::bind_front(&GroupWrite::add_stored_passage, this);
    Status status = co_await visit_stored_passages(add_passage);
    if (status) {
      status = co_await read_text_digests(context_, lines_, ids_, changes_, state_.rules);
    }
    for (size_t index = 0; status && index < lines_.size(); ++index) {
      status = co_await run_work(&context_.workers, [&] { return record_line_check(lines_[index]); });
    }
    co_return status;
  }

  Status record_line_check(const DocumentLine& line) {
    const LineCheck check = check_line(line, ids_, changes_, copy_table_, state_.rules);
    if (check.status) {
      ++state_.result.acknowledged_count;
    } else {
      append_line_error(state_.result.errors, line.line_number, check.status.error());
    }
    state_.line_checks.push_back(format_line_check(line.line_number, check));
    for (const std::string& id : check.copied_ids) {
      DRIFTLESS_RETURN_IF_ERROR(state_.copies.record_id(id));
    }
    return {};
  }

  Task<Status> replace_documents() {
    const Result<LockShardState> stored = co_await read_lock_shard(context_, locked_ids_, change_id_);
    if (!stored) {
      co_return tl::unexpected(stored.error());
    }
    const std::optional<proto::ChangeRecord>& record = stored->record;
    if (record) {
      state_.history.add_record(*record);
    }
    if (is_cancellation(state_.request) && !(record && record->is_finished())) {
      co_return co_await cancel_change(*stored);
    }
    Task<Status> start =
        record ? continue_change(*record, stored->unfinished_documents) : begin_change(*stored);
    Status status = co_await std::move(start);
    for (const Phase phase : {Phase::kPut, Phase::kDelete}) {
      for (std::vector<PassageReference> passages = list_passages(phase); status && !passages.empty();) {
        status = co_await write_step(phase, passages);
      }
    }
    if (status) {
      lock_.set_final_state(make_final_update());
      count_results();
    }
    co_return status;
  }

  Task<Status> cancel_change(const LockShardState& stored) {
    if (!stored.record) {
      results_.assign(lines_.size(),
                      make_error(ErrorCode::kConflict, "the write with this Idempotency-Key is cancelled"));
    } else if (const Status status = co_await continue_change(*stored.record, stored.unfinished_documents);
               !status) {
      co_return status;
    }
    count_results();
    proto::ChangeStateUpdate update = make_final_update();
    co_return co_await lock_.commit_state(state_.request, std::move(update));
  }

  // Uses several tasks, so that other flows get the workers in between, and a disconnect ends the work.
  // Call it once.
  Task<Status> apply_lines(std::span<DocumentChange> changes, std::vector<LineResult>& results) {
    results.clear();
    Status status = co_await read_text_digests(context_, lines_, ids_, changes, state_.rules);
    while (status && results.size() < lines_.size()) {
      status = co_await run_work(&context_.workers, [&] {
        apply_document_lines(lines_, ids_, changes, copy_table_, state_.rules, Clock::now() + kTaskTimeSlice,
                             results);
        return Status();
      });
    }
    co_return status;
  }

  Task<Status> begin_change(const LockShardState& stored) {
    const StoredPassageVisitor add_passage = std::bind_front(&GroupWrite::add_stored_passage, this);
    if (const Status status = co_await visit_stored_passages(add_passage); !status) {
      co_return status;
    }
    RequestHistory& history = state_.history;
    if (!change_id_.empty() && state_.group_count > 1 && !history.get_start()) {
      history.begin_request(last_versions_, stored.position);
    }
    if (const Status status = co_await history.mark_later_writes(lines_, ids_, changes_); !status) {
      co_return status;
    }
    const auto incomplete = co_await select_incomplete_documents(context_, stored.unfinished_documents);
    if (!incomplete) {
      co_return tl::unexpected(incomplete.error());
    }
    if (const Status status = co_await apply_lines(changes_, results_); !status) {
      co_return status;
    }
    std::optional<proto::ReplacedFields> replaced_fields;
    proto::ChangeStateUpdate update = co_await run_work(&context_.workers, [&] {
      replaced_fields = list_replaced_fields(changes_);
      return make_initial_update(*incomplete);
    });
    if (update.unfinished_documents().empty()) {
      co_return Status();
    }
    if (replaced_fields) {
      lock_.set_replaced_fields(std::move(*replaced_fields));
    }
    state_.has_sent_mutations = true;  // A read refuses the documents from here on.
    co_return co_await lock_.commit_state(state_.request, std::move(update));
  }

  Task<Status> continue_change(const proto::ChangeRecord& record, const UnfinishedDocuments& unfinished) {
    // The walls decide whether a later put may stay beside the lines.
    if (state_.rules.are_walls_unknown && !is_cancellation(state_.request)) {
      co_return make_error(
          ErrorCode::kUnavailable,
          "the gateway cannot verify that its API keys are current, and needs their walls to "
          "continue an earlier attempt of this request");
    }
    const auto progress = co_await read_progress(context_, change_id_);
    if (!progress) {
      co_return tl::unexpected(progress.error());
    }
    GroupRepetition repetition(lines_, ids_, state_.request.caller, change_id_, record, unfinished,
                               *progress);
    const StoredPassageVisitor add_passage = [&](const proto::DocumentPassage& passage,
                                                 const std::string& metadata) {
      repetition.add_stored_passage(passage, metadata);
      return add_stored_passage(passage, metadata);
    };
    if (const Status status = co_await visit_stored_passages(add_passage); !status) {
      co_return status;
    }
    std::vector<DocumentChange> trial_changes =
        co_await run_work(&context_.workers, [&] { return changes_; });
    std::vector<LineResult> trial_results;
    if (const Status status = co_await apply_lines(trial_changes, trial_results); !status) {
      co_return status;
    }
    proto::ChangeStateUpdate update = co_await run_work(&context_.workers, [&] {
      results_ =
          repetition.continue_lines(changes_, trial_results, state_.rules, is_cancellation(state_.request));
      return repetition.make_completion_update(changes_);
    });
    // Other requests may have begun since the first attempt has listed them.
    state_.history.add_deletes(ids_, changes_, update);
    if (update.changed_id_digests().empty() && update.unfinished_documents().empty() &&
        update.finished_documents().empty()) {
      co_return Status();
    }
    co_return co_await lock_.commit_state(state_.request, std::move(update));
  }

  Status add_stored_passage(const proto::DocumentPassage& passage, const std::string& metadata) {
    DocumentChange& change = changes_[passage.document_index()];
    change.stored_versions[passage.passage_index()] = passage.version();
    change.metadata.insert(metadata);
    return {};
  }

  proto::ChangeStateUpdate make_initial_update(const UnfinishedDocuments& incomplete) const {
    proto::ChangeStateUpdate update = make_record_update(/*is_finished=*/false);
    state_.history.add_deletes(ids_, changes_, update);
    for (size_t index = 0; index < changes_.size(); ++index) {
      const DocumentChange& change = changes_[index];
      if (change.line == nullptr) {
        continue;
      }
      proto::UnfinishedDocument& document = *update.add_unfinished_documents() = make_document_row(index);
      document.set_lock_owner(lock_.get_owner());
      document.set_was_incomplete(incomplete.contains(ids_[index]));
      describe_change(change, document);
    }
    return update;
  }

  proto::ChangeStateUpdate make_final_update() const {
    proto::ChangeStateUpdate update = make_record_update(/*is_finished=*/true);
    for (size_t index = 0; index < changes_.size(); ++index) {
      if (changes_[index].line != nullptr) {
        *update.add_finished_documents() = make_document_row(index);
      }
    }
    return update;
  }

  proto::UnfinishedDocument make_document_row(size_t document_index) const {
    proto::UnfinishedDocument document;
    document.set_id_digest(compute_id_digest(ids_[document_index]));
    document.set_change_id(owner_id_);
    return document;
  }

  proto::ChangeStateUpdate make_record_update(bool is_finished) const {
    proto::ChangeStateUpdate update;
    if (!change_id_.empty()) {
      update.set_change_id(change_id_);
      proto::ChangeRecord& record = *update.mutable_record();
      record.set_is_finished(is_finished);
      record_line_results(lines_, ids_, changes_, results_, record);
      if (!is_finished) {
        record.mutable_last_versions()->Add(last_versions_.begin(), last_versions_.end());
      }
      if (const std::optional<proto::RequestStart>& start = state_.history.get_start()) {
        *record.mutable_request_start() = *start;
      }
    }
    return update;
  }

  Task<Status> visit_stored_passages(const StoredPassageVisitor& visit_passage) {
    const ShardVisitor read_shard = [&](ShardId shard) -> Task<Status> {
      const DocumentPageVisitor add_page = [&](const proto::DocumentResponse& page) {
        last_versions_[to_underlying(shard)] = page.state().last_version();
        Status status = copy_table_.check_no_later_restore(shard, page.state());
        for (const proto::DocumentPassage& passage : page.passages()) {
          status = status ? visit_passage(passage, page.metadata(static_cast<int>(passage.metadata_index())))
                          : status;
        }
        return make_ready_task(std::move(status));
      };
      co_return co_await visit_document_passages(context_, shard, ids_, add_page);
    };
    co_return co_await visit_shards(context_, kMaxConcurrentReadCount, read_shard);
  }

  void count_results() {
    for (size_t index = 0; index < lines_.size(); ++index) {
      if (results_[index]) {
        ++state_.result.acknowledged_count;
        state_.passage_count += lines_[index].texts.size();
      } else {
        append_line_error(state_.result.errors, lines_[index].line_number, results_[index].error());
      }
    }
  }

  std::vector<PassageReference> list_passages(Phase phase) const {
    std::vector<PassageReference> passages;
    for (size_t document_index = 0; document_index < changes_.size(); ++document_index) {
      const DocumentChange& change = changes_[document_index];
      if (change.line == nullptr) {
        continue;
      }
      const size_t passage_count = change.line->texts.size();
      for (size_t index = 0; phase == Phase::kPut && index < passage_count; ++index) {
        passages.push_back({document_index, index});
      }
      for (const auto& [index, version] : change.stored_versions) {
        if (phase == Phase::kDelete && index >= passage_count) {
          passages.push_back({document_index, index});
        }
      }
    }
    remove_kept_passages(passages);
    return passages;
  }

  void remove_kept_passages(std::vector<PassageReference>& passages) const {
    std::erase_if(passages, [this](const PassageReference& passage) {
      return changes_[passage.document_index].kept_indexes.contains(passage.passage_index);
    });
  }

  std::string get_passage_id(PassageReference passage) const {
    return format_passage_id({ids_[passage.document_index], passage.passage_index});
  }

  // Returns zero if the passage was absent.
  Version get_stored_version(PassageReference passage) const {
    const auto& versions = changes_[passage.document_index].stored_versions;
    const auto found = versions.find(passage.passage_index);
    return found == versions.end() ? 0 : found->second;
  }

  // Puts of single passages take no lock, and one may have added a wall's field since the read.
  void require_stored_version(PassageReference passage, proto::WriteCondition& condition) const {
    if (const Version version = get_stored_version(passage); version != 0) {
      condition.mutable_if_match()->add_versions(version);
    } else {
      condition.mutable_if_none_match()->set_matches_any(true);
    }
  }

  // Plans a prefix of passages. A line number is an index in passages.
  Result<BulkPlan> plan_step(Phase phase, std::span<const PassageReference> passages,
                             size_t& planned_count) const {
    BulkPlan plan;
    plan.batches.resize(context_.topology_source.get_shard_count());
    for (size_t size_bytes = 0; planned_count < passages.size() && size_bytes < kMaxStepBytes;
         ++planned_count) {
      const PassageReference passage = passages[planned_count];
      PassageLine line{.passage = {get_passage_id(passage)}, .is_delete = phase == Phase::kDelete};
      if (const DocumentChange& change = changes_[passage.document_index]; !line.is_delete) {
        line.passage.text = change.line->texts[passage.passage_index];
        line.passage.metadata = *change.metadata.begin();
      }
      size_bytes += line.passage.id.size() + line.passage.text.size() + line.passage.metadata.size();
      // apply_document_line has checked the metadata against the mandatory filter.
      proto::Mutation& mutation = add_bulk_line(plan, planned_count, std::move(line));
      require_stored_version(passage, *mutation.mutable_condition());
      mutation.set_amends_document(phase == Phase::kPut && passage.passage_index == 0 &&
                                   !changes_[passage.document_index].stored_versions.empty());
    }
    identify_batches(plan, state_.request.caller.mandatory_filter);
    return plan;
  }

  // Writes a prefix of passages, and replaces it by those that have to be sent again.
  Task<Status> write_step(Phase phase, std::vector<PassageReference>& passages) {
    size_t planned_count = 0;
    Result<BulkPlan> plan =
        co_await run_work(&context_.workers, [&] { return plan_step(phase, passages, planned_count); });
    if (!plan) {
      co_return tl::unexpected(plan.error());
    }
    for (std::vector<BulkBatch>& batches : plan->batches) {
      for (BulkBatch& batch : batches) {
        lock_.add_fencing_token(batch.batch);
        batch.batch.set_progress_id(progress_id_);
        batch.batch.set_records_id_hashes(true);
      }
    }
    state_.has_sent_mutations = true;
    ClientConnection connection = make_client_connection(state_.request);
    if (state_.rules.are_walls_unknown) {
      connection.check_walls = nullptr;  // The lines that depend on the walls have been refused.
    }
    const BulkResult result = co_await await_callback<BulkResult>(
        [&](auto on_done) { write_bulk(context_, std::move(*plan), connection, std::move(on_done)); });
    const Result<std::vector<PassageReference>> conflicts = record_result(phase, passages, result);
    if (!conflicts) {
      co_return tl::unexpected(conflicts.error());
    }
    passages.erase(passages.begin(), passages.begin() + static_cast<ptrdiff_t>(planned_count));
    passages.insert(passages.begin(), conflicts->begin(), conflicts->end());
    if (conflicts->empty()) {
      co_return Status();
    }
    const Status status = co_await read_edited_passages(*conflicts, result.errors.front().error);
    remove_kept_passages(passages);
    co_return status;
  }

  // The document is completed as if the put had come later. That is no success, because the put may have
  // required the old version.
  void keep_edited_passage(size_t document_index, uint64_t passage_index) {
    changes_[document_index].kept_indexes.insert(passage_index);
    put_conflict_ =
        make_error(ErrorCode::kConflict,
                   "another request has changed the metadata of the passage \"{}\", which keeps that edit",
                   get_passage_id({document_index, passage_index}));
    for (LineResult& result : results_) {
      if (result == document_index) {
        result = tl::unexpected(put_conflict_.error());
      }
    }
  }

  // Updates the stored versions of the conflicts. Keeps those in which a write would change a field. Fails
  // with `rejection` if none has changed, which means that the lock is revoked or a passage is hidden.
  Task<Status> read_edited_passages(std::span<const PassageReference> conflicts, const Error& rejection) {
    absl::flat_hash_map<std::pair<size_t, uint64_t>, Version> versions;
    for (const PassageReference& passage : conflicts) {
      versions[{passage.document_index, passage.passage_index}] = 0;
    }
    const StoredPassageVisitor check_passage = [&](const proto::DocumentPassage& passage,
                                                   const std::string& metadata) -> Status {
      const auto found = versions.find({passage.document_index(), passage.passage_index()});
      if (found == versions.end()) {
        return {};
      }
      found->second = passage.version();
      if (!keeps_unnamed_fields(changes_[passage.document_index()], metadata)) {
        keep_edited_passage(passage.document_index(), passage.passage_index());
      }
      return {};
    };
    if (const Status status = co_await visit_stored_passages(check_passage); !status) {
      co_return status;
    }
    bool has_changed = false;
    for (const PassageReference& passage : conflicts) {
      const Version version = versions.at({passage.document_index, passage.passage_index});
      has_changed |= version != get_stored_version(passage);
      changes_[passage.document_index].stored_versions[passage.passage_index] = version;
    }
    co_return has_changed ? Status() : tl::unexpected(rejection);
  }

  // Returns the passages whose condition has failed.
  Result<std::vector<PassageReference>> record_result(Phase phase, std::span<const PassageReference> passages,
                                                      const BulkResult& result) {
    for (const auto& [index, version] : result.versions) {
      if (phase == Phase::kDelete) {
        DRIFTLESS_RETURN_IF_ERROR(state_.deletions.record_id(get_passage_id(passages[index])));
      }
    }
    std::vector<PassageReference> conflicts;
    for (const auto& [index, error] : result.errors) {
      PassageReference& passage = conflicts.emplace_back(passages[index]);
      // This includes a passage that a put has moved behind the caller's wall since the read. The other
      // passages are written, so that is no 403 either.
      if (error.code != ErrorCode::kPreconditionFailed || ++passage.retry_count > kMaxRetryCount) {
        return tl::unexpected(error);
      }
    }
    return conflicts;
  }

  RequestState& state_;
  const GatewayContext& context_ = state_.context;
  const std::span<const DocumentLine> lines_;
  CopyTable copy_table_;
  const std::string change_id_;  // Empty without an idempotency key.
  const std::string owner_id_ = change_id_.empty() ? generate_random_bytes(kRequestIdBytes) : change_id_;
  const std::string progress_id_ = derive_progress_id(owner_id_);
  const std::vector<std::string> locked_ids_ =
      list_sorted_ids(lines_, /*includes_possible_duplicates=*/false);
  const std::vector<std::string> ids_ = list_sorted_ids(lines_, /*includes_possible_duplicates=*/true);
  std::vector<DocumentChange> changes_{ids_.size()};  // Parallel to ids_.
  std::vector<LineResult> results_;                   // Parallel to lines_.
  std::vector<Version> last_versions_ = std::vector<Version>(context_.topology_source.get_shard_count());
  Status put_conflict_;
  DocumentLock lock_{context_, locked_ids_};
};

Task<Status> write_groups(RequestState& state, RequestMode mode, std::span<const DocumentGroup> groups,
                          const DateOrderRules& date_order) {
  for (const DocumentGroup& group : groups) {
    std::vector<DocumentLine> lines =
        co_await run_work(&state.context.workers, [&] { return parse_document_group(group, date_order); });
    if (lines.empty()) {
      continue;
    }
    Result<CopyTable> copy_table =
        co_await find_stored_copies(state.context, lines, state.request.caller.mandatory_filter);
    if (!copy_table) {
      co_return tl::unexpected(copy_table.error());
    }
    GroupWrite write(state, group, lines, std::move(*copy_table));
    Task<Status> task = mode == RequestMode::kCheck ? write.check_group() : write.write_group();
    if (const Status status = co_await std::move(task); !status) {
      co_return status;
    }
  }
  co_return Status();
}

Result<std::string> format_reply(RequestState& state, RequestMode mode) {
  std::ranges::sort(state.result.errors, {}, &LineError::line_number);
  DRIFTLESS_RETURN_IF_ERROR(audit_line_errors(state.request, state.result.errors));
  if (mode == RequestMode::kCheck) {
    return fmt::format(R"({{{},"lines":{}}})", format_bulk_fields(state.result),
                       format_json(std::move(state.line_checks)));
  }
  return fmt::format(R"({{{},"passage_count":{}}})", format_bulk_fields(state.result), state.passage_count);
}

Task<Result<std::string>> serve_request(const GatewayContext& context, const ApiRequest& request,
                                        RequestMode mode) {
  const std::string& body = request.http.body;
  const Result<WriteOrigin> origin = parse_write_origin(request);
  if (!origin) {
    co_return tl::unexpected(origin.error());
  }
  std::string change_id;
  Result<DocumentPlan> plan = co_await run_sized_work(context, body.size(), [&] {
    Result<DocumentPlan> result = plan_documents(body, origin->date_order);
    if (result && mode == RequestMode::kWrite && !origin->idempotency_key.empty()) {
      change_id = compute_change_id(*origin, "documents", compute_plan_digest(*result, origin->date_order));
    }
    return result;
  });
  Result<Filter> mandatory_filter = parse_filter_text(request.caller.mandatory_filter);
  if (!plan || !mandatory_filter) {
    co_return tl::unexpected(plan ? mandatory_filter.error() : plan.error());
  }
  RequestState state{
      context, request, {std::move(*mandatory_filter)}, std::move(change_id), plan->groups.size()};
  state.rules.are_walls_unknown = origin->are_walls_unknown;
  state.rules.allows_source_change = find_header(request.http.headers, kSourceChangeHeader) == "allow";
  state.result.errors = std::move(plan->errors);
  const Status status = co_await write_groups(state, mode, plan->groups, origin->date_order);
  state.documents.finish_audit();
  (mode == RequestMode::kCheck ? state.copies : state.deletions).finish_audit();
  if (status) {
    co_return co_await run_work(state.result.errors.empty() ? nullptr : &context.workers,
                                [&] { return format_reply(state, mode); });
  }
  if (!state.has_sent_mutations && status.error().code == ErrorCode::kOverloaded) {
    co_return tl::unexpected(status.error());
  }
  co_return make_error(ErrorCode::kUnavailable, "the documents {}, so repeat the request: {}",
                       mode == RequestMode::kCheck ? "were not checked" : "may be partly written",
                       status.error().message);
}

}  // namespace

Task<Result<std::string>> write_documents(const GatewayContext& context, const ApiRequest& request) {
  return serve_request(context, request, RequestMode::kWrite);
}

Task<Result<std::string>> check_documents(const GatewayContext& context, const ApiRequest& request) {
  return serve_request(context, request, RequestMode::kCheck);
}

}  // namespace driftless
