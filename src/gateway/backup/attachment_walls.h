// Keeps an attachment that a backup adds behind the walls of its e-mails, which are on other shards.
#pragma once

#include <string>
#include <vector>

#include "access/wall_guard.h"
#include "gateway/write/bulk_write.h"
#include "proto/document.pb.h"

namespace driftless {

// Returns the IDs of the e-mails that contain an attachment, from the outermost one. An attachment whose ID
// lacks its name, or that is nested deeper than AttachmentRules::kLastPassIndex, gets one empty ID, which no
// document has.
std::vector<std::string> list_email_ids(std::string_view document_id, std::string_view metadata);

// Whether put is outside a wall that hides the e-mail, or that may have hidden it when it was deleted.
bool may_lift_email_wall(const proto::Mutation& put, const std::string& email_id,
                         const proto::DocumentState& email, WallGuard& guard);

// Makes each put of plan for which may_lift_email_wall() holds conditional on a stored passage, so that it
// adds none. The shard decides that, so a retry gets the outcome of its first attempt. guard may be null.
// Returns the ascending numbers of those lines.
Task<Result<std::vector<uint64_t>>> restrict_attachment_puts(const GatewayContext& context, BulkPlan& plan,
                                                             WallGuard* guard);

// Replaces the errors of the conditions that restrict_attachment_puts() has added to line_numbers.
void describe_attachment_refusals(std::span<const uint64_t> line_numbers, BulkResult& result);

}  // namespace driftless
