// What counts as one value in a group, a distinct count or a collapse. That depends on the field's type.
#pragma once

#include <boost/json/fwd.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/cluster_version.h"

namespace driftless {

class FieldType;

// Returns the bytes by which a request names the field, and the rules of its keys in that cluster version.
// For an identifier, that is encode_field().
std::string encode_grouping(std::string_view name, const FieldType& type,
                            ClusterVersion version = get_cluster_version());

// Returns an operand with which an equality on a field of this type accepts every value that has the key of
// value, and possibly others.
boost::json::value make_group_operand(const FieldType& type, const boost::json::value& value);

class Grouping {
 public:
  // encoded is a result of encode_grouping(), or empty. It must outlive this object.
  explicit Grouping(std::string_view encoded);

  // From encode_field().
  std::string_view get_field() const { return field_; }
  // Whether texts that differ only in case or punctuation have one position in a sorted list.
  bool sorts_by_folded_text() const;

  // Returns the bytes that identify the attribute's value, under which 7 equals "7". Exactly one attribute of
  // each value that fits the type has a key.
  std::optional<std::string> make_value_key(std::string_view attribute) const;

 private:
  std::string_view field_;
  uint32_t key_types_;  // Has a bit for each AttributeType with keys.
};

// Returns the string that a key stands for. Returns nothing if it may stand for a number, a date or a
// boolean, whose spelling only the stored metadata has.
std::optional<std::string> find_key_string(std::string_view value_key);

}  // namespace driftless
