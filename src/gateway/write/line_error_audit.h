// Records the messages of failed lines in the audit log, because a message can name a stored document.
#pragma once

#include <span>

#include "gateway/api/router.h"
#include "gateway/write/bulk_plan.h"

namespace driftless {

// Adds each distinct message of errors to the list line_errors of the request's audit record.
[[nodiscard]] Status audit_line_errors(const ApiRequest& request, std::span<const LineError> errors);

}  // namespace driftless
