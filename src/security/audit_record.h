// The lines that one request adds to the audit log. docs/security.md specifies them.
#pragma once

#include <string>

#include "common/types.h"
#include "http/message.h"

namespace driftless {

class AuditLog;

// When a line counts as appended.
enum class AuditDurability : uint8_t {
  // It survives a crash of the process, and its sync starts within 20 ms. While syncs fail or lag, this
  // means kSynced.
  kWritten,
  kSynced,  // It survives a power loss too. Concurrent lines share one sync.
};

// Used by one thread at a time, except for record_intent. Each on_done runs once, on any thread.
class AuditRecord {
 public:
  // timeout limits the wait for each line.
  AuditRecord(AuditLog& log, std::string_view key_name, const HttpRequest& request, Duration timeout);

  // The field `request` of its lines.
  const std::string& get_request_id() const { return request_id_; }

  void add_string(std::string_view name, std::string_view value);
  void add_json(std::string_view name, std::string_view json);

  // Syncs a line that announces a change. After an error, do not make the change. fields is a sequence of
  // `,"name":value`. Thread-safe.
  void record_intent(std::string_view fields, Callback<void(Status)> on_done) const;
  // Appends a line with a part of a long list, and does not wait for it.
  [[nodiscard]] Status record_partial_list(std::string_view name, std::string_view json) const;
  // Writes the last line. After an error, withhold the response, so that nothing is disclosed without a
  // record.
  void finish(int http_status, AuditDurability durability, Callback<void(Status)> on_done);

 private:
  AuditLog& log_;
  const Duration timeout_;
  const bool is_status_read_;
  const std::string request_id_;      // Empty for a status read, whose repetitions must have equal fields.
  const std::string request_fields_;  // Every line of the request starts with them.
  std::string fields_;
};

}  // namespace driftless
