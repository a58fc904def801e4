#include "gateway/selection/change_audit.h"

#include "common/json.h"

namespace driftless {
namespace {

constexpr size_t kMaxAuditLineBytes = size_t{1} << 20;

}  // namespace

Status ChangeAudit::record_id(std::string_view id) {
  ++passage_count_;
  if (!request_.caller.audit) {
    return {};
  }
  ids_ += ids_.empty() ? "" : ",";
  append_json_string(ids_, id);
  return write_full_line();
}

Status ChangeAudit::record_json(std::string_view element) {
  ids_.append(ids_.empty() ? "" : ",").append(element);
  return write_full_line();
}

Status ChangeAudit::write_full_line() {
  if (ids_.size() < kMaxAuditLineBytes) {
    return {};
  }
  return request_.caller.audit->record_partial_list(field_, fmt::format("[{}]", std::exchange(ids_, {})));
}

void ChangeAudit::finish_audit() const {
  if (request_.caller.audit) {
    request_.caller.audit->add_json(field_, fmt::format("[{}]", ids_));
  }
}

}  // namespace driftless
