// Keeps an attachment that a backup adds behind the walls of its e-mails, which are on other shards.
#pragma once

#include <string>
#include <vector>

#include "access/wall_guard.h"
#include "gateway/documents/document_states.h"
#include "gateway/write/bulk_write.h"
#include "proto/document.pb.h"

namespace driftless {

// Returns the IDs of the e-mails that contain an attachment, from the outermost one. An attachment whose ID
// lacks its name, or that is nested deeper than AttachmentRules::kLastPassIndex, gets one empty ID, which no
// document has.
std::vector<std::string> list_email_ids(std::string_view document_id, std::string_view metadata);

// An update by filter may put an e-mail behind a wall while its attachment is added. A write that precedes
// the update on the attachment's shard is one of its matches. So the e-mails are read once each update of
// that shard has ended or been fenced on theirs, and the write is conditional on the absence of another.
struct EmailStates {
  DocumentStates emails;
  DocumentStates attachments;
  uint64_t field_mask = 0;  // Only the updates of the walls' fields count.

  // Sets the condition. attachment_id is one that was read, and is on the shard of batch.
  void add_update_condition(const std::string& attachment_id, proto::WriteBatch& batch) const;
};

// attachment_ids has a document of each shard that gets attachments. Fails with kOverloaded while an update
// has not ended on the shard of an e-mail.
Task<Result<EmailStates>> read_email_states(const GatewayContext& context, const WallGuard& guard,
                                            std::vector<std::string> attachment_ids,
                                            std::vector<std::string> email_ids);

// Turns the rejection for that condition into an error that asks for a retry.
void describe_update_rejection(Error& error);

// Whether put is outside a wall that hides the e-mail, or that may have hidden it when it was deleted. With
// is_strict, that also holds if its own e-mail may have moved to another ID.
bool may_lift_email_wall(const proto::Mutation& put, const std::string& email_id,
                         const proto::DocumentState& email, WallGuard& guard, bool is_strict);

// Makes each put of plan for which may_lift_email_wall() holds conditional on a stored passage, so that it
// adds none. The shard decides that, so a retry gets the outcome of its first attempt. guard may be null.
// Returns the ascending numbers of those lines.
Task<Result<std::vector<uint64_t>>> restrict_attachment_puts(const GatewayContext& context, BulkPlan& plan,
                                                             WallGuard* guard);

// Replaces the errors of the conditions that restrict_attachment_puts() has added, to line_numbers and to
// batches.
void describe_attachment_refusals(std::span<const uint64_t> line_numbers, BulkResult& result);

}  // namespace driftless
