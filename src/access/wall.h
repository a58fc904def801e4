// The walls of keys: the conditions on metadata that a passage must meet to be visible to one key.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "access/wall_fields.h"
#include "query/filter.h"

namespace driftless {

// A field as a wall names it.
struct WallField {
  std::string name;        // In NFC.
  bool is_folded = false;  // The wall also tests each other name with the same fold_field_name().

  static WallField describe_condition(std::string_view name, const boost::json::value& operand);
  bool has_name(std::string_view other_name) const;
  auto operator<=>(const WallField&) const = default;
};

// What a wall requires of one field. It is compiled once, on its first use. Thread-safe.
class WallCondition {
 public:
  WallCondition(WallField field, std::string filter_text);

  const WallField& get_field() const { return field_; }
  const std::string& get_folded_name() const { return folded_name_; }
  const std::string& get_filter_text() const { return filter_text_; }
  const Result<Filter>& get_filter() const;
  bool is_compiled() const { return is_compiled_; }
  // Whether the condition hides a passage with the attributes before, and none with the attributes after.
  bool is_lifted(std::span<const FieldAttributes> before, std::span<const FieldAttributes> after) const;

 private:
  const WallField field_;
  const std::string folded_name_;
  const std::string filter_text_;
  mutable std::once_flag compile_flag_;
  mutable Result<Filter> filter_;
  mutable std::atomic<bool> is_compiled_ = false;
};

using Wall = std::vector<std::shared_ptr<const WallCondition>>;

// filter_text is the JSON of the filter that accepts the visible passages, or empty. Any other text gives a
// wall that hides every passage.
Wall parse_wall(std::string_view filter_text);

// A key's `allow` and `deny`. Thread-safe.
class KeyWall {
 public:
  // As for parse_wall().
  explicit KeyWall(std::string filter_text);

  // Derived from the text, so it means the same in every process.
  const std::string& get_id() const { return id_; }
  const std::string& get_filter_text() const { return filter_text_; }
  const Wall& get_conditions() const { return conditions_; }
  bool is_compiled() const;

 private:
  const std::string filter_text_;
  const std::string id_;
  const Wall conditions_;
};

// The walls of all keys. Immutable, and cheap to build from walls that another set has compiled.
class WallSet {
 public:
  WallSet() = default;
  explicit WallSet(std::span<const Wall* const> walls);

  const std::set<WallField>& get_fields() const { return fields_; }
  const WallFields& get_folded_names() const { return folded_names_; }

  void visit_conditions(absl::FunctionRef<void(const WallCondition&)> visit) const;

  // Returns the field by which change lifts a wall, or null. The walls of skipped_walls do not count.
  const WallField* find_lifted_field(const WallFieldChange& change,
                                     const WallSet* skipped_walls = nullptr) const;

 private:
  std::set<WallField> fields_;
  WallFields folded_names_{std::in_place};
  // By folded name.
  std::map<std::string, absl::flat_hash_set<std::shared_ptr<const WallCondition>>> conditions_;
};

}  // namespace driftless
