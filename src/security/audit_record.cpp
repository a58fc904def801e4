#include "security/audit_record.h"

#include "access/viewer.h"
#include "common/json.h"
#include "common/random_id.h"
#include "security/audit_log.h"

namespace driftless {
namespace {

constexpr std::string_view kIntentStatusField = R"(,"status":100)";
constexpr std::string_view kPartialListStatusField = R"(,"status":102)";

// Dashboards and monitoring poll these, and none returns a passage.
bool is_status_read(const HttpRequest& request) {
  constexpr size_t kMaxTargetBytes = 64;
  const std::string_view path = std::string_view(request.target).substr(0, request.target.find('?'));
  return request.method == "GET" && request.target.size() <= kMaxTargetBytes &&
         (path == "/v1/cluster" || path == "/v1/incidents" || path == "/metrics");
}

std::string format_json_field(std::string_view name, std::string_view json) {
  return fmt::format(",\"{}\":{}", name, json);
}

std::string format_string_field(std::string_view name, std::string_view value) {
  std::string field = format_json_field(name, "");
  append_json_string(field, value);
  return field;
}

std::string format_request_fields(std::string_view key_name, const HttpRequest& request) {
  std::string fields = format_string_field("key", key_name) + format_string_field("method", request.method) +
                       format_string_field("path", make_printable(request.target));
  if (key_name.starts_with(kUserPrincipal)) {
    fields += format_string_field("user", key_name.substr(kUserPrincipal.size()));
  }
  // Repeated status reads must have equal fields.
  if (!is_status_read(request)) {
    fields += format_string_field("request", fmt::format("{:016x}", generate_random_id()));
  }
  return fields;
}

}  // namespace

AuditRecord::AuditRecord(AuditLog& log, std::string_view key_name, const HttpRequest& request,
                         Duration timeout)
    : log_(log),
      timeout_(timeout),
      is_status_read_(is_status_read(request)),
      request_fields_(format_request_fields(key_name, request)),
      fields_(request_fields_) {}

void AuditRecord::add_string(std::string_view name, std::string_view value) {
  fields_ += format_string_field(name, value);
}

void AuditRecord::add_json(std::string_view name, std::string_view json) {
  fields_ += format_json_field(name, json);
}

void AuditRecord::record_intent(std::string_view fields, Callback<void(Status)> on_done) const {
  log_.append_line(fmt::format("{}{}{}", request_fields_, fields, kIntentStatusField),
                   AuditDurability::kSynced, timeout_, std::move(on_done));
}

Status AuditRecord::record_partial_list(std::string_view name, std::string_view json) const {
  return log_.append_line_in_background(
      fmt::format("{}{}{}", fields_, format_json_field(name, json), kPartialListStatusField));
}

void AuditRecord::finish(int http_status, AuditDurability durability, Callback<void(Status)> on_done) {
  add_json("status", std::to_string(http_status));
  if (is_status_read_) {
    log_.append_line_unless_repeated(fields_, durability, timeout_, std::move(on_done));
  } else {
    log_.append_line(fields_, durability, timeout_, std::move(on_done));
  }
}

}  // namespace driftless
