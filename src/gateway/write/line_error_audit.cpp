#include "gateway/write/line_error_audit.h"

#include <absl/container/flat_hash_set.h>

#include "gateway/selection/change_audit.h"

namespace driftless {

Status audit_line_errors(const ApiRequest& request, std::span<const LineError> errors) {
  if (errors.empty() || !request.caller.audit) {
    return {};
  }
  ChangeAudit audit(request, "line_errors");
  absl::flat_hash_set<std::string_view> messages;
  for (const LineError& line : errors) {
    if (messages.insert(line.error.message).second) {
      DRIFTLESS_RETURN_IF_ERROR(audit.record_id(line.error.message));
    }
  }
  audit.finish_audit();
  return {};
}

}  // namespace driftless
