#include "gateway/backup/attachment_walls.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "access/deleted_wall_values.h"
#include "common/cluster_version.h"
#include "common/concurrency/mutex.h"
#include "common/hash.h"
#include "common/json.h"
#include "common/passages/document_id.h"
#include "gateway/backup/missing_passages.h"
#include "gateway/documents/document_states.h"
#include "replication/write_condition.h"
#include "schema/document_source.h"
#include "schema/passage.h"

namespace driftless {
namespace {

// After this, an update that has started on only some shards counts as failed.
constexpr Duration kUpdateStartTimeout = std::chrono::seconds(3);
constexpr Duration kUpdatePollInterval = std::chrono::milliseconds(50);

struct AttachmentPut {
  ShardId shard{};
  proto::WriteBatch* batch = nullptr;
  proto::Mutation* put = nullptr;
  uint64_t line_number = 0;
  std::vector<std::string> email_ids;
};

std::vector<AttachmentPut> list_attachment_puts(BulkPlan& plan) {
  std::vector<AttachmentPut> puts;
  for (uint32_t shard = 0; shard < plan.batches.size(); ++shard) {
    for (BulkBatch& planned : plan.batches[shard]) {
      for (size_t index = 0; proto::Mutation & put : *planned.batch.mutable_mutations()) {
        const uint64_t line_number = planned.line_numbers[index++];
        const std::optional<PassageLocation> location = parse_passage_id(put.id());
        if (!location || planned.batch.restore_attempt_id() != 0) {
          continue;
        }
        std::vector<std::string> email_ids = list_email_ids(location->document_id, put.metadata());
        std::erase(email_ids, "");
        if (!email_ids.empty()) {
          puts.push_back({ShardId{shard}, &planned.batch, &put, line_number, std::move(email_ids)});
        }
      }
    }
  }
  return puts;
}

struct ShardUpdates {
  std::set<uint64_t> last_ids;  // Several while an update has started on only some of the shards.
  bool is_running = false;
};

ShardUpdates collect_shard_updates(const EmailStates& states) {
  ShardUpdates updates;
  for (const DocumentStates* part : {&states.attachments, &states.emails}) {
    for (const auto& [id, state] : part->documents) {
      updates.last_ids.insert(state.last_update_id());
      updates.is_running |= state.has_running_update();
    }
  }
  return updates;
}

// After a failed update or a split, the shards' last updates differ until the next one. So a gateway waits
// once for each ID. Thread-safe.
class AwaitedUpdates {
 public:
  bool includes_ids(const std::set<uint64_t>& ids) const {
    const MutexLock lock(mutex_);
    return std::ranges::includes(ids_, ids);
  }

  void add_id(uint64_t id) {
    constexpr size_t kMaxIdCount = 4096;
    const MutexLock lock(mutex_);
    if (ids_.size() >= kMaxIdCount) {
      ids_.clear();
    }
    ids_.insert(id);
  }

 private:
  mutable Mutex mutex_;
  std::set<uint64_t> ids_ GUARDED_BY(mutex_);
};

// Whether the attachment's e-mail may have left email_id, or been deleted, behind a wall that no record
// shows.
bool may_have_other_email(const proto::Mutation& put, const proto::DocumentState& email,
                          const WallGuard& guard) {
  if (email.metadata().empty()) {
    return has_cluster_version(ClusterVersion::kRelease040)
               ? email.had_other_metadata() &&
                     !has_all_wall_fields(email.deleted_wall_values(), guard.get_wall_fields())
               : has_file_source(put.metadata());
  }
  const std::string digest = find_document_digest(put.metadata());
  return !digest.empty() && std::ranges::none_of(email.metadata(), [&](const std::string& metadata) {
    return get_bytes_digest(find_document_digest(metadata)) == get_bytes_digest(digest);
  });
}

}  // namespace

void EmailStates::add_update_condition(const std::string& attachment_id, proto::WriteBatch& batch) const {
  if (has_cluster_version(ClusterVersion::kRelease040)) {
    batch.set_expected_update_id(attachments.documents.at(attachment_id).last_update_id());
  }
}

Task<Result<EmailStates>> read_email_states(const GatewayContext& context,
                                            std::vector<std::string> attachment_ids,
                                            std::vector<std::string> email_ids) {
  static AwaitedUpdates awaited_updates;
  // With a request ID, a replica also applies the entries that change no passage before it answers.
  const std::string request_id = generate_random_bytes(kRequestIdBytes);
  const bool reports_updates = has_cluster_version(ClusterVersion::kRelease040);
  std::map<uint64_t, TimePoint> first_report_times;  // By the ID of an update.
  for (const TimePoint start_time = Clock::now();;) {
    EmailStates states;
    states.attachments = co_await read_document_states(context, attachment_ids, request_id, reports_updates);
    states.emails = co_await read_document_states(context, email_ids, request_id, reports_updates);
    if (const Status status = states.attachments.status.and_then([&] { return states.emails.status; });
        !status) {
      co_return tl::unexpected(status.error());
    }
    const ShardUpdates updates = collect_shard_updates(states);
    const TimePoint now = Clock::now();
    for (const uint64_t id : updates.last_ids) {
      if (now - first_report_times.try_emplace(id, now).first->second >= kUpdateStartTimeout) {
        awaited_updates.add_id(id);
      }
    }
    if (!updates.is_running &&
        (updates.last_ids.size() == 1 || awaited_updates.includes_ids(updates.last_ids))) {
      co_return states;
    }
    if (now - start_time >= 2 * kUpdateStartTimeout) {
      co_return make_error(
          ErrorCode::kOverloaded,
          "an update by filter is running, which may put the e-mails of the attachments behind a "
          "wall: repeat the request");
    }
    co_await sleep_for(kUpdatePollInterval);
  }
}

void describe_update_rejection(Error& error) {
  if (error.code == ErrorCode::kPreconditionFailed &&
      error.message.find(kOvertakingUpdateMessage) != std::string::npos) {
    error.code = ErrorCode::kOverloaded;
  }
}

std::vector<std::string> list_email_ids(std::string_view document_id, std::string_view metadata) {
  if (metadata.find(kAttachmentField) == std::string_view::npos) {
    return {};
  }
  const boost::json::value name = parse_metadata(metadata)[kAttachmentField];
  if (!name.is_string()) {
    return {};
  }
  const std::string suffix = '/' + std::string(name.get_string());
  if (!document_id.ends_with(suffix) ||
      std::cmp_greater(std::ranges::count(suffix, '/'), AttachmentRules::kLastPassIndex)) {
    return {""};
  }
  std::vector<std::string> ids;
  for (size_t end_offset = document_id.size() - suffix.size(); end_offset != std::string_view::npos;
       end_offset = document_id.find('/', end_offset + 1)) {
    ids.emplace_back(document_id.substr(0, end_offset));
  }
  return ids;
}

bool may_lift_email_wall(const proto::Mutation& put, const std::string& email_id,
                         const proto::DocumentState& email, WallGuard& guard, bool is_strict) {
  if (email.has_more_metadata() || (is_strict && may_have_other_email(put, email, guard)) ||
      std::ranges::any_of(email.metadata(), [&](const std::string& metadata) {
        return !guard.check_replacement(put.id(), metadata, put.metadata());
      })) {
    return true;
  }
  if (!email.metadata().empty() || email.deleted_wall_values().empty()) {
    return false;
  }
  // The record has hashes of the values, so the fields that identify the document have to be the e-mail's.
  boost::json::object metadata = parse_metadata(put.metadata());
  const size_t name_bytes = metadata[kAttachmentField].as_string().size();
  const size_t name_offset = get_routing_key(put.id()).size() - name_bytes;
  metadata[kDocumentField] = email_id;
  metadata[kAttachmentField] =
      email_id.size() > name_offset ? boost::json::value(email_id.substr(name_offset)) : boost::json::value();
  return !guard.check_creation(email_id, email.deleted_wall_values(), format_json(metadata));
}

Task<Result<std::vector<uint64_t>>> restrict_attachment_puts(const GatewayContext& context, BulkPlan& plan,
                                                             WallGuard* guard) {
  std::vector<uint64_t> line_numbers;
  if (guard == nullptr || guard->get_removal() == WallRemoval::kAllow ||
      (guard->get_wall_fields() && guard->get_wall_fields()->empty())) {
    co_return line_numbers;
  }
  std::set<std::string> email_ids;
  std::map<ShardId, std::string> attachment_ids;
  const std::vector<AttachmentPut> puts = co_await run_work(&context.workers, [&] {
    std::vector<AttachmentPut> listed_puts = list_attachment_puts(plan);
    for (const AttachmentPut& attachment : listed_puts) {
      email_ids.insert(attachment.email_ids.begin(), attachment.email_ids.end());
      attachment_ids.try_emplace(attachment.shard, get_routing_key(attachment.put->id()));
    }
    return listed_puts;
  });
  if (puts.empty()) {
    co_return line_numbers;
  }
  std::vector<std::string> shard_attachment_ids;
  std::ranges::copy(std::views::values(attachment_ids), std::back_inserter(shard_attachment_ids));
  std::vector<std::string> email_id_list(email_ids.begin(), email_ids.end());
  const Result<EmailStates> states =
      co_await read_email_states(context, std::move(shard_attachment_ids), std::move(email_id_list));
  if (!states) {
    co_return tl::unexpected(states.error());
  }
  co_return co_await run_work(&context.workers, [&] {
    for (const AttachmentPut& attachment : puts) {
      states->add_update_condition(attachment_ids.at(attachment.shard), *attachment.batch);
      if (std::ranges::any_of(attachment.email_ids, [&](const std::string& id) {
            return may_lift_email_wall(*attachment.put, id, states->emails.documents.at(id), *guard,
                                       guard->get_removal() == WallRemoval::kStrict);
          })) {
        attachment.put->mutable_condition()->mutable_if_match()->set_matches_any(true);
        line_numbers.push_back(attachment.line_number);
      }
    }
    std::ranges::sort(line_numbers);
    return std::move(line_numbers);
  });
}

void describe_attachment_refusals(std::span<const uint64_t> line_numbers, BulkResult& result) {
  for (size_t index = 0; LineError & line : result.errors) {
    const bool has_message = index++ < kMaxInvalidLineCount;
    describe_update_rejection(line.error);
    if (line.error.code != ErrorCode::kPreconditionFailed ||
        !std::ranges::binary_search(line_numbers, line.line_number)) {
      continue;
    }
    line.error.code = ErrorCode::kConflict;
    if (has_message) {
      line.error.message =
          "the passage belongs to an attachment, and metadata omits or changes a field by which a wall may "
          "hide its e-mail, or that e-mail is not stored under its ID: repeat the e-mail's value, load the "
          "e-mail first, or lift the wall with --allow-wall-removal or the "
          "header Wall-Removal: allow";
    }
  }
}

}  // namespace driftless
