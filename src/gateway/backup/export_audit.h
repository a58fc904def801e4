// Records what a page of an export has disclosed.
#pragma once

#include "security/audit_record.h"

namespace driftless {

// Each line is a result of format_passage_line. Consecutive passages of one document take one element of
// `documents`, so that a backup adds far less to the audit log than the ID of each passage.
void audit_exported_lines(AuditRecord& audit, std::string_view lines);

}  // namespace driftless
