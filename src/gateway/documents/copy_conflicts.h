// Builds one error from all the reasons for which a file may leave a wall. Once the user acts on the first
// reason, the stored text that showed the others may have been replaced.
#pragma once

#include <set>
#include <string>

#include "common/result.h"

namespace driftless {

class CopyConflicts {
 public:
  // id is the file's document, and must outlive this object.
  explicit CopyConflicts(std::string_view id) : id_(id) {}

  // In both, field is an encoded name, and stored_id the document that the file was compared with.
  void add_missing_field(std::string_view relation, std::string_view stored_id, const std::string& field);
  void add_kept_field(std::string_view stored_id, const std::string& field, bool is_absent_from_stored);
  // Ignores a status that is no error.
  void add_wall_status(const Status& status);

  // Counts repeated reasons too.
  size_t get_count() const { return count_; }
  [[nodiscard]] Status get_status() const;

 private:
  // Returns true for the first field, whose message the caller writes.
  bool add_field(std::string_view stored_id, const std::string& field);

  std::string_view id_;
  size_t count_ = 0;
  std::set<std::string> fields_;
  std::string field_message_;
  std::string delete_advice_;
  Status wall_status_;
};

}  // namespace driftless
