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
#include "gateway/backup/export_lines.h"
#include "gateway/backup/missing_passages.h"
#include "gateway/changes/update_fence.h"
#include "gateway/documents/document_states.h"
#include "gateway/selection/shard_selection.h"
#include "gateway/write/shard_write.h"
#include "replication/update_history.h"
#include "replication/write_condition.h"
#include "schema/document_source.h"
#include "schema/passage.h"

namespace driftless {
namespace {

constexpr Duration kUpdateWaitTimeout = std::chrono::seconds(6);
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

// When this gateway has first found each update missing on a shard. Thread-safe.
class LateUpdates {
 public:
  // Returns whether the update's own gateway has stopped trying to start it.
  bool has_timed_out(const std::string& change_id) {
    constexpr size_t kMaxIdCount = 4096;
    const MutexLock lock(mutex_);
    if (first_report_times_.size() >= kMaxIdCount) {
      first_report_times_.clear();
    }
    const TimePoint now = Clock::now();
    return now - first_report_times_.try_emplace(change_id, now).first->second >= kWriteTimeout;
  }

 private:
  Mutex mutex_;
  std::map<std::string, TimePoint> first_report_times_ GUARDED_BY(mutex_);
};

// Returns whether the e-mails of states show each update that has started on a shard of the attachments, or
// that update cannot change them. Otherwise it fences the updates that have timed out.
Task<Result<bool>> check_shard_updates(const GatewayContext& context, const EmailStates& states) {
  static LateUpdates late_updates;
  std::set<std::string> started_ids;
  for (const proto::UpdateReport& report : std::views::values(states.attachments.updates)) {
    started_ids.insert(report.unconfirmed_change_ids().begin(), report.unconfirmed_change_ids().end());
  }
  const ShardMap shard_map = context.topology_source.get_shard_map();
  bool is_current = true;
  std::map<ShardId, std::vector<std::string>> fenced_ids;
  for (const auto& [email_id, report] : states.emails.updates) {
    is_current &= !report.has_running_update();
    for (const std::string& change_id : list_late_updates(started_ids, report)) {
      is_current = false;
      if (late_updates.has_timed_out(change_id)) {
        fenced_ids[shard_map.find_document_shard(email_id)].push_back(change_id);
      }
    }
  }
  const ShardVisitor commit_fences = [&](ShardId shard) -> Task<Status> {
    for (const std::string& change_id : fenced_ids.at(shard)) {
      proto::WriteBatch batch;
      *batch.mutable_filter_change() = make_fence_record(change_id);
      const ClientConnection no_client;
      if (const auto reply = co_await commit_to_shard(context, shard, std::move(batch), no_client); !reply) {
        co_return tl::unexpected(reply.error());
      }
    }
    co_return Status();
  };
  std::vector<ShardId> shards;
  std::ranges::copy(std::views::keys(fenced_ids), std::back_inserter(shards));
  const Status status = co_await visit_shards(std::move(shards), SIZE_MAX, commit_fences);
  co_return status.map([&] { return is_current; });
}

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
  if (field_mask != 0) {
    batch.set_update_field_mask(field_mask);
    batch.set_expected_update_version(attachments.updates.at(attachment_id).last_update_version());
  }
}

Task<Result<EmailStates>> read_email_states(const GatewayContext& context, const WallGuard& guard,
                                            std::vector<std::string> attachment_ids,
                                            std::vector<std::string> email_ids) {
  // With a request ID, a replica also applies the entries that change no passage before it answers.
  const std::string request_id = generate_random_bytes(kRequestIdBytes);
  const std::optional<uint64_t> field_mask = has_cluster_version(ClusterVersion::kRelease040)
                                                 ? std::optional(compute_field_mask(guard.get_wall_fields()))
                                                 : std::nullopt;
  for (const TimePoint deadline = Clock::now() + kUpdateWaitTimeout;;) {
    EmailStates states{.field_mask = field_mask.value_or(0)};
    states.attachments = co_await read_document_states(context, attachment_ids, request_id, field_mask);
    states.emails = co_await read_document_states(context, email_ids, request_id, field_mask);
    if (const Status status = states.attachments.status.and_then([&] { return states.emails.status; });
        !status) {
      co_return tl::unexpected(status.error());
    }
    const Result<bool> is_current = co_await check_shard_updates(context, states);
    if (is_current.value_or(true)) {
      co_return is_current.map([&](bool /*is_current*/) { return std::move(states); });
    }
    if (Clock::now() >= deadline) {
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
      co_await read_email_states(context, *guard, std::move(shard_attachment_ids), std::move(email_id_list));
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
  for (LineError& line : result.errors) {
    describe_update_rejection(line.error);
  }
  describe_creation_refusals(
      line_numbers,
      "the passage belongs to an attachment, and metadata omits or changes a field by which a wall may "
      "hide its e-mail, or that e-mail is not stored under its ID: repeat the e-mail's value, load the "
      "e-mail first, or lift the wall with --allow-wall-removal or the "
      "header Wall-Removal: allow",
      result);
}

}  // namespace driftless
