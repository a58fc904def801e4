// Counts the IDs that a request changes, and lists them in the audit log, however many they are.
#pragma once

#include "gateway/api/router.h"

namespace driftless {

// Not thread-safe. The arguments must outlive it.
class ChangeAudit {
 public:
  // field is the name of the list in the audit record.
  ChangeAudit(const ApiRequest& request, std::string_view field) : request_(request), field_(field) {}

  // Writes a line of its own for each MiB of IDs.
  [[nodiscard]] Status record_id(std::string_view id);
  // The same for an element of another type. Requires an audit record.
  [[nodiscard]] Status record_json(std::string_view element);
  // Adds the remaining IDs to the request's audit record.
  void finish_audit() const;

  uint64_t get_passage_count() const { return passage_count_; }

 private:
  Status write_full_line();

  const ApiRequest& request_;
  const std::string_view field_;
  uint64_t passage_count_ = 0;
  std::string ids_;  // JSON values, separated by commas.
};

}  // namespace driftless
