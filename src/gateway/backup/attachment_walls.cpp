#include "gateway/backup/attachment_walls.h"

#include <algorithm>
#include <set>

#include "common/json.h"
#include "common/passages/document_id.h"
#include "gateway/backup/missing_passages.h"
#include "gateway/documents/document_states.h"
#include "schema/document_source.h"
#include "schema/passage.h"

namespace driftless {
namespace {

struct AttachmentPut {
  proto::Mutation* put = nullptr;
  uint64_t line_number = 0;
  std::vector<std::string> email_ids;
};

std::vector<AttachmentPut> list_attachment_puts(BulkPlan& plan) {
  std::vector<AttachmentPut> puts;
  for (std::vector<BulkBatch>& batches : plan.batches) {
    for (BulkBatch& planned : batches) {
      for (size_t index = 0; proto::Mutation & put : *planned.batch.mutable_mutations()) {
        const uint64_t line_number = planned.line_numbers[index++];
        const std::optional<PassageLocation> location = parse_passage_id(put.id());
        if (!location || planned.batch.restore_attempt_id() != 0) {
          continue;
        }
        std::vector<std::string> email_ids = list_email_ids(location->document_id, put.metadata());
        std::erase(email_ids, "");
        if (!email_ids.empty()) {
          puts.push_back({&put, line_number, std::move(email_ids)});
        }
      }
    }
  }
  return puts;
}

}  // namespace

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
                         const proto::DocumentState& email, WallGuard& guard) {
  if (email.has_more_metadata() || std::ranges::any_of(email.metadata(), [&](const std::string& metadata) {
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
  const std::vector<AttachmentPut> puts = co_await run_work(&context.workers, [&] {
    std::vector<AttachmentPut> listed_puts = list_attachment_puts(plan);
    for (const AttachmentPut& attachment : listed_puts) {
      email_ids.insert(attachment.email_ids.begin(), attachment.email_ids.end());
    }
    return listed_puts;
  });
  if (puts.empty()) {
    co_return line_numbers;
  }
  std::vector<std::string> id_list(email_ids.begin(), email_ids.end());
  const std::string no_request_id;
  const DocumentStates emails = co_await read_document_states(context, std::move(id_list), no_request_id);
  if (!emails.status) {
    co_return tl::unexpected(emails.status.error());
  }
  co_return co_await run_work(&context.workers, [&] {
    for (const AttachmentPut& attachment : puts) {
      if (std::ranges::any_of(attachment.email_ids, [&](const std::string& id) {
            return may_lift_email_wall(*attachment.put, id, emails.documents.at(id), *guard);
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
    if (line.error.code != ErrorCode::kPreconditionFailed ||
        !std::ranges::binary_search(line_numbers, line.line_number)) {
      continue;
    }
    line.error.code = ErrorCode::kConflict;
    if (has_message) {
      line.error.message =
          "the passage belongs to an attachment, and metadata omits or changes a field by which a wall may "
          "hide its e-mail: repeat the e-mail's value, or lift the wall with --allow-wall-removal or the "
          "header Wall-Removal: allow";
    }
  }
}

}  // namespace driftless
