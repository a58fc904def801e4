#include "node/changes/change_service.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "common/cluster_version.h"
#include "common/files/disk_reserve.h"
#include "common/hash.h"
#include "common/limits.h"
#include "common/passages/document_id.h"
#include "common/passages/document_limits.h"
#include "node/changes/indexed_matches.h"
#include "node/split_service.h"
#include "replication/full_disk_error.h"
#include "storage/changes/change_applier.h"
#include "storage/changes/change_queue.h"

namespace driftless {
namespace {

using proto::FilterChangeStatusRequest;
using proto::FilterChangeStatusResponse;
using proto::FilterChangeSurveyRequest;
using proto::FilterChangeSurveyResponse;
using std::chrono::milliseconds;

// Below the delay after which a gateway asks a second replica.
constexpr milliseconds kMaxStatusWait{150};
constexpr milliseconds kStatusCheckInterval{2};
// One reply checks at most this many matches, and this much of their texts and old and new metadata.
constexpr size_t kCheckedMatchCount = 32768;
constexpr size_t kCheckedMetadataBytes = size_t{16} << 20;
// One log entry has all texts that an update writes again in one document. A document write has half as many.
constexpr size_t kMaxUpdatedTextBytes = 2 * kMaxDocumentBytes;
constexpr size_t kTextsPerCheck = 256;
constexpr size_t kMaxPendingSurveyBytes = size_t{64} << 20;
constexpr size_t kSurveyOverheadBytes = 4096;

// True for at least one of any passages of a document whose texts exceed kMaxUpdatedTextBytes.
bool needs_text_check(std::string_view passage_id) {
  return parse_passage_id(passage_id).value_or(PassageLocation()).index >=
         kMaxUpdatedTextBytes / kMaxTextBytes;
}

// Returns the bytes that it has read. Fails if the texts that verdict rewrites exceed kMaxUpdatedTextBytes.
// Earlier replies have checked the matches below first_version.
Result<size_t> check_updated_texts(const ShardView& view, std::vector<PassageRecord> records,
                                   const DocumentVerdict& verdict, Version first_version) {
  std::vector<PassageRecord> rewritten;
  for (size_t index = 0; index < records.size(); ++index) {
    if (verdict.passages[index].action == PassageVerdict::Action::kRewrite) {
      rewritten.push_back(std::move(records[index]));
    }
  }
  if (std::ranges::any_of(rewritten, [&](const PassageRecord& record) {
        return record.version < first_version && needs_text_check(record.id);
      })) {
    return 0;
  }
  std::ranges::sort(rewritten, {}, &PassageRecord::version);
  size_t text_bytes = 0;
  for (std::span<const PassageRecord> unread = rewritten;
       text_bytes <= kMaxUpdatedTextBytes &&
       text_bytes + unread.size() * kMaxTextBytes > kMaxUpdatedTextBytes;) {
    const std::span<const PassageRecord> chunk = unread.first(std::min(kTextsPerCheck, unread.size()));
    unread = unread.subspan(chunk.size());
    // The update itself waits for the repair of a damaged text.
    for (const std::string& text : view.read_texts(chunk).value_or(std::vector<std::string>())) {
      text_bytes += text.size();
    }
  }
  if (text_bytes > kMaxUpdatedTextBytes) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the matches in the document \"{}\" have over {} bytes (32 MiB) of text, which is the limit "
        "for an update: narrow the filter, or put those passages with their new metadata",
        get_routing_key(rewritten.front().id), kMaxUpdatedTextBytes);
  }
  return text_bytes;
}

// Returns the bytes of text that it has read. Fails if the update, applied alone, would refuse the document
// of passage_id, or if that is too large.
Result<size_t> check_whole_document(const ShardView& view, ChangeCache& cache,
                                    const proto::FilterChangeDefinition& definition,
                                    std::string_view passage_id, Version first_version) {
  proto::ShardState state;
  state.set_last_version(view.get_state().last_version());
  Result<ChangeQueue> queue = ChangeQueue::load(view, cache, state);
  DRIFTLESS_RETURN_IF_ERROR(queue);
  proto::FilterChangeStart start;
  *start.mutable_definition() = definition;
  DRIFTLESS_RETURN_IF_ERROR(queue->add_change("", start));
  Result<std::vector<PassageRecord>> records = view.read_document_records(passage_id);
  DRIFTLESS_RETURN_IF_ERROR(records);
  const DocumentVerdict verdict = queue->evaluate_document(*records);
  DRIFTLESS_RETURN_IF_ERROR(verdict.refusal);
  return check_updated_texts(view, std::move(*records), verdict, first_version);
}

// Returns how many of the first matches it has checked. Fails with kInvalidArgument if one cannot take its
// new metadata.
Result<size_t> check_new_metadata(const ShardView& view, ChangeCache& cache,
                                  const proto::FilterChangeDefinition& definition, const ChangeRule& rule,
                                  std::span<const Version> versions) {
  const Result<proto::SchemaState> schema = view.read_schema();
  DRIFTLESS_RETURN_IF_ERROR(schema);
  const MetadataCheck check(*schema);
  std::optional<std::string> checked_metadata;
  size_t updated_bytes = 0;  // Of the successor of checked_metadata.
  absl::flat_hash_set<std::string> checked_documents;
  size_t checked_count = 0;
  for (size_t checked_bytes = 0;
       checked_count < std::min(versions.size(), kCheckedMatchCount) && checked_bytes < kCheckedMetadataBytes;
       ++checked_count) {
    Result<std::optional<PassageRecord>> found = view.find_record(versions[checked_count]);
    DRIFTLESS_RETURN_IF_ERROR(found);
    std::optional<PassageRecord>& record = *found;
    if (!record) {
      continue;
    }
    if (record->metadata != checked_metadata) {
      const Result<std::string> metadata = rule.update_metadata(record->id, record->metadata, check);
      DRIFTLESS_RETURN_IF_ERROR(metadata);
      updated_bytes = metadata->size();
      checked_bytes += record->metadata.size() + updated_bytes;
      checked_metadata = std::move(record->metadata);
    }
    // A document beyond the limit on metadata has a passage of more than this average size.
    const std::optional<PassageLocation> location = parse_passage_id(record->id);
    if (location &&
        (record->id.size() + updated_bytes > kMaxRepeatedBytes / kMaxDocumentPassageCount ||
         needs_text_check(record->id)) &&
        checked_documents.emplace(location->document_id).second) {
      const Result<size_t> text_bytes =
          check_whole_document(view, cache, definition, record->id, versions.front());
      DRIFTLESS_RETURN_IF_ERROR(text_bytes);
      checked_bytes += *text_bytes;
    }
  }
  return checked_count;
}

// A mark stores its passage again, like any update. Marks may take half of the reserve.
uint64_t compute_max_mark_count(const proto::NodeResources& resources) {
  constexpr uint64_t kBytesPerMark = 2048;
  const uint64_t min_free_bytes = compute_disk_reserve_bytes(resources.disk_size_bytes()) / 2;
  return (std::max(resources.disk_free_bytes(), min_free_bytes) - min_free_bytes) / kBytesPerMark;
}

// max_mark_count is set if the shard's disks are full.
Result<FilterChangeSurveyResponse> survey_shard(const ReplicaData& data,
                                                const FilterChangeSurveyRequest& request,
                                                std::optional<uint64_t> max_mark_count, TimePoint deadline) {
  DRIFTLESS_RETURN_IF_ERROR(data.check_restore_finished());
  const auto view = create_shard_view(data);
  DRIFTLESS_RETURN_IF_ERROR(view);
  const proto::ShardState& state = (*view)->get_state();
  Result<proto::FilterChangeOutcome> outcome = find_change(**view, state, request.change_id());
  DRIFTLESS_RETURN_IF_ERROR(outcome);
  FilterChangeSurveyResponse response;
  *response.mutable_outcome() = std::move(*outcome);
  response.set_last_version(state.last_version());
  response.set_document_field_use(state.document_field_use());
  for (const proto::UnconfirmedUpdate& update : state.update_history().unconfirmed_updates()) {
    response.add_unconfirmed_change_ids(update.change_id());
  }
  response.set_is_at_change_limit(has_cluster_version(ClusterVersion::kRelease040) &&
                                  state.filter_changes_size() >= kMaxRunningChangeCount);
  if (!request.has_definition() ||
      response.outcome().progress().stage() != proto::FilterChangeProgress::UNKNOWN) {
    return response;
  }
  if (max_mark_count && request.definition().has_update() && !is_delete_mark_update(request.definition())) {
    return make_full_disk_error(ShardId{request.shard()});
  }
  const Result<ChangeRulePointer> rule = ChangeRule::parse(request.definition());
  DRIFTLESS_RETURN_IF_ERROR(rule);
  const Result<IndexedMatches> matches = list_indexed_matches(data, (*rule)->get_filter(), deadline);
  if (!matches && matches.error().code == ErrorCode::kInvalidArgument) {
    response.set_filter_error(matches.error().message);
    return response;
  }
  DRIFTLESS_RETURN_IF_ERROR(matches);
  const std::vector<Version>& versions = matches->versions;
  response.set_match_count(versions.size());
  if (!(*rule)->is_update()) {
    return response;
  }
  if (max_mark_count && versions.size() > *max_mark_count) {
    return make_error(
        ErrorCode::kOverloaded,
        "the disks of shard {} are too full to mark {} passages for their delete: the limit is {}",
        request.shard(), versions.size(), *max_mark_count);
  }
  const std::span<const Version> unchecked(std::ranges::upper_bound(versions, request.after_version()),
                                           versions.end());
  const Result<size_t> checked_count =
      check_new_metadata(**view, data.store->get_change_cache(), request.definition(), **rule, unchecked);
  if (!checked_count && checked_count.error().code == ErrorCode::kInvalidArgument) {
    response.set_metadata_error(checked_count.error().message);
    return response;
  }
  if (!checked_count && checked_count.error().code == ErrorCode::kConflict &&
      !request.definition().update().wall_filter().empty()) {
    response.set_wall_error(checked_count.error().message);
    return response;
  }
  DRIFTLESS_RETURN_IF_ERROR(checked_count);
  if (*checked_count < unchecked.size()) {
    response.set_next_after_version(unchecked[*checked_count - 1]);
  }
  return response;
}

Result<FilterChangeStatusResponse> read_status(const ReplicaData& data,
                                               const FilterChangeStatusRequest& request) {
  const auto view = create_shard_view(data);
  DRIFTLESS_RETURN_IF_ERROR(view);
  const auto outcome = find_change(**view, (*view)->get_state(), request.change_id());
  DRIFTLESS_RETURN_IF_ERROR(outcome);
  FilterChangeStatusResponse response;
  *response.mutable_progress() = outcome->progress();
  if (const auto& running = (*view)->get_state().filter_changes(); !running.empty()) {
    *response.mutable_oldest_progress() = running[0];
  }
  if (request.has_first_id_index()) {
    MatchIds matches =
        data.store->get_change_cache().list_match_ids(request.change_id(), request.first_id_index());
    response.set_next_id_index(matches.ids.empty()
                                   ? std::max(request.first_id_index(), outcome->progress().passage_count())
                                   : matches.first_index + matches.ids.size());
    std::ranges::move(matches.ids, google::protobuf::RepeatedFieldBackInserter(response.mutable_ids()));
  }
  return response;
}

// Whether a reply would tell the gateway nothing that it can use yet.
bool should_wait(const proto::ShardState& state, const FilterChangeStatusRequest& request) {
  return std::ranges::any_of(state.filter_changes(), [&](const proto::FilterChangeProgress& progress) {
    return progress.change_id() == request.change_id() &&
           (!request.has_first_id_index() || progress.passage_count() <= request.first_id_index());
  });
}

}  // namespace

ChangeService::ChangeService(ReplicaHost& host, EventLoop& loop, size_t thread_count)
    : host_(host),
      loop_(loop),
      survey_budget_(std::make_shared<MemoryBudget>("pending surveys", kMaxPendingSurveyBytes)),
      readers_("change-read", thread_count) {}

void ChangeService::register_methods(RpcServer& server) {
  server.register_method<FilterChangeSurveyRequest, FilterChangeSurveyResponse>(
      std::bind_front(&ChangeService::handle_survey, this));
  server.register_method<FilterChangeStatusRequest, FilterChangeStatusResponse>(
      std::bind_front(&ChangeService::handle_status, this));
  server.register_method<proto::RevokedChangesRequest, proto::RevokedChangesResponse>(
      std::bind_front(&ChangeService::handle_revoked_changes, this));
}

template <typename Response>
void ChangeService::run_after_fence(uint32_t shard, ReadScope scope, Responder<Response> respond,
                                    Callback<void(ReplicaDataPointer, Responder<Response>)> on_fenced) {
  ReplicaDriver* driver = host_.find_replica(ShardId{shard});
  if (driver == nullptr) {
    respond(make_error(ErrorCode::kUnavailable, "this node has no replica of shard {}", shard));
    return;
  }
  driver->fence([respond = driver->withhold_until_stable(std::move(respond), scope),
                 on_fenced = std::move(on_fenced)](Result<ReplicaDataPointer> data) mutable {
    if (data) {
      on_fenced(std::move(*data), std::move(respond));
    } else {
      respond(tl::unexpected(data.error()));
    }
  });
}

void ChangeService::handle_survey(FilterChangeSurveyRequest request,
                                  Responder<FilterChangeSurveyResponse> respond) {
  const uint32_t shard = request.shard();
  const TimePoint deadline = Clock::now() + milliseconds(request.timeout_ms());
  auto memory = std::make_unique<MemoryReservation>(survey_budget_);
  if (const Status status = memory->try_grow(kSurveyOverheadBytes + request.definition().filter().size());
      !status) {
    respond(tl::unexpected(status.error()));
    return;
  }
  run_after_fence<FilterChangeSurveyResponse>(
      shard, ReadScope::kWriteOutcomes, std::move(respond),
      [this, deadline, memory = std::move(memory), request = std::move(request)](ReplicaDataPointer data,
                                                                                 auto reply) mutable {
        const FlowId flow_id{hash_bytes(request.change_id())};
        const bool is_awaiting_split =
            has_cluster_version(ClusterVersion::kRelease040) &&
            find_requested_stage(host_.get_view(), ShardId{request.shard()}) == proto::SPLIT_SEALED;
        const auto max_mark_count = host_.is_disk_full(ShardId{request.shard()})
                                        ? std::optional(compute_max_mark_count(host_.get_resources()))
                                        : std::nullopt;
        readers_.submit(
            [deadline, is_awaiting_split, max_mark_count, memory = std::move(memory), data = std::move(data),
             request = std::move(request), reply = std::move(reply)]() mutable {
              Result<FilterChangeSurveyResponse> response =
                  survey_shard(*data, request, max_mark_count, deadline);
              if (response) {
                response->set_is_awaiting_split(is_awaiting_split);
              }
              reply(std::move(response));
            },
            flow_id);
      });
}

void ChangeService::handle_status(FilterChangeStatusRequest request,
                                  Responder<FilterChangeStatusResponse> respond) {
  const uint32_t shard = request.shard();
  const TimePoint deadline = Clock::now() + kMaxStatusWait;
  run_after_fence<FilterChangeStatusResponse>(
      shard, ReadScope::kWriteOutcomes, std::move(respond),
      [this, deadline, request = std::move(request)](ReplicaDataPointer data, auto reply) mutable {
        wait_for_progress(std::move(data), std::move(request), deadline, std::move(reply));
      });
}

void ChangeService::handle_revoked_changes(proto::RevokedChangesRequest request,
                                           Responder<proto::RevokedChangesResponse> respond) {
  const uint32_t shard = request.shard();
  run_after_fence<proto::RevokedChangesResponse>(
      shard, ReadScope::kPassages, std::move(respond),
      [request = std::move(request)](const ReplicaDataPointer& data, auto reply) {
        const std::shared_ptr<const proto::ShardState> state = data->store->share_state();
        proto::RevokedChangesResponse response;
        response.set_has_running_change(
            std::ranges::any_of(state->filter_changes(), [&](const proto::FilterChangeProgress& progress) {
              return progress.origin().key_name() == request.key_name();
            }));
        for (const proto::FilterChangeOrigin& origin : state->revoked_filter_changes()) {
          if (origin.key_name() == request.key_name()) {
            *response.add_stopped_changes() = origin;
          }
        }
        reply(std::move(response));
      });
}

void ChangeService::wait_for_progress(ReplicaDataPointer data, FilterChangeStatusRequest request,
                                      TimePoint deadline, Responder<FilterChangeStatusResponse> respond) {
  if (Clock::now() < deadline && should_wait(*data->store->share_state(), request)) {
    loop_.post_after(kStatusCheckInterval,
                     [this, deadline, data = std::move(data), request = std::move(request),
                      respond = std::move(respond)]() mutable {
                       wait_for_progress(std::move(data), std::move(request), deadline, std::move(respond));
                     });
    return;
  }
  readers_.submit([data = std::move(data), request = std::move(request),
                   respond = std::move(respond)]() mutable { respond(read_status(*data, request)); });
}

}  // namespace driftless
