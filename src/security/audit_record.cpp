#include "security/audit_record.h"

#include <utility>

#include "access/viewer.h"
#include "common/hash.h"
#include "common/json.h"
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

void append_json_field(std::string& fields, std::string_view name, std::string_view json) {
  fields.append(",\"").append(name).append("\":").append(json);
}

void append_string_field(std::string& fields, std::string_view name, std::string_view value) {
  append_json_field(fields, name, "");
  append_json_string(fields, value);
}

// Returns 16 random hexadecimal digits. Most of the generator's time is for the call, not for its bytes.
std::string_view generate_request_id() {
  constexpr size_t kDigitCount = 16;
  constexpr size_t kBlockBytes = 512;
  thread_local std::string digits;
  thread_local size_t offset = 0;
  if (offset == digits.size()) {
    digits = encode_hex(generate_random_bytes(kBlockBytes));
    offset = 0;
  }
  return std::string_view(digits).substr(std::exchange(offset, offset + kDigitCount), kDigitCount);
}

std::string format_request_fields(std::string_view key_name, const HttpRequest& request,
                                  std::string_view request_id) {
  std::string fields;
  append_string_field(fields, "key", key_name);
  append_string_field(fields, "method", request.method);
  append_string_field(fields, "path", make_printable(request.target));
  if (key_name.starts_with(kUserPrincipal)) {
    append_string_field(fields, "user", key_name.substr(kUserPrincipal.size()));
  }
  if (!request_id.empty()) {
    append_string_field(fields, "request", request_id);
  }
  return fields;
}

}  // namespace

AuditRecord::AuditRecord(AuditLog& log, std::string_view key_name, const HttpRequest& request,
                         Duration timeout)
    : log_(log),
      timeout_(timeout),
      is_status_read_(is_status_read(request)),
      request_id_(is_status_read_ ? "" : generate_request_id()),
      request_fields_(format_request_fields(key_name, request, request_id_)),
      fields_(request_fields_) {}

void AuditRecord::add_string(std::string_view name, std::string_view value) {
  append_string_field(fields_, name, value);
}

void AuditRecord::add_json(std::string_view name, std::string_view json) {
  append_json_field(fields_, name, json);
}

void AuditRecord::record_intent(std::string_view fields, Callback<void(Status)> on_done) const {
  log_.append_line(fmt::format("{}{}{}", request_fields_, fields, kIntentStatusField),
                   AuditDurability::kSynced, timeout_, std::move(on_done));
}

Status AuditRecord::record_partial_list(std::string_view name, std::string_view json) const {
  std::string fields = fields_;
  append_json_field(fields, name, json);
  return log_.append_line_in_background(fields.append(kPartialListStatusField));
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
