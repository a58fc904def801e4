// Finds the declarations that a field's values allow. It only advises: nothing is read by a suggested type.
#pragma once

#include <boost/json/fwd.hpp>
#include <span>
#include <vector>

#include "schema/field_type.h"

namespace driftless {

class TypeSuggestion {
 public:
  TypeSuggestion();

  // value is a string, number or boolean.
  void add_value(const boost::json::value& value);

  // Returns the date types that fit all values and read them differently, and then the number types that do.
  // Returns the keyword type if none fits. Several results mean that only the user can choose.
  std::vector<FieldType> list_types() const;

 private:
  struct Candidate {
    FieldType type;
    uint64_t reading_hash = 0;  // Of the numbers or dates that it has read.
  };

  std::vector<Candidate> candidates_;  // Those that fit so far, the simplest first.
};

// Returns the commands that declare the types, each in backticks, joined by "or".
std::string format_suggested_commands(std::string_view field, std::span<const FieldType> types);

}  // namespace driftless
