// Writes the types of the declared fields into a filter, which fixes its meaning.
#pragma once

#include <boost/json/object.hpp>
#include <functional>
#include <set>
#include <string>
#include <vector>

#include "schema/attribute.h"
#include "schema/date_order.h"
#include "schema/schema.h"

namespace driftless {

// A field that a filter names, and that the schema lacks.
struct UndeclaredField {
  std::string name;
  bool is_folded = false;  // Only folded operators name it, which cover all spellings of the name.

  // Returns the filter text that accepts the passages with a value in the field.
  std::string format_existence_filter() const;
};

// Binds the parts of one request to one schema.
class FilterBinder {
 public:
  explicit FilterBinder(SchemaPointer schema = std::make_shared<const Schema>())
      : schema_(std::move(schema)) {}

  // Validates the filter of a request. Returns compact JSON, or empty text if it accepts all passages. See
  // convert_operands() for date_order.
  [[nodiscard]] Result<std::string> bind_filter(boost::json::value filter,
                                                const DateOrderRules& date_order = {});
  // Returns encode_grouping() of the field.
  std::string bind_grouping(std::string_view field);
  // For a request that depends on the schema in another way.
  void mark_schema_used() { has_used_schema_ = true; }

  const SchemaPointer& get_schema() const { return schema_; }
  // Whether a result or an error may have been another under another schema.
  bool has_used_schema() const { return has_used_schema_; }
  // Of the filters. No two stand for the same names.
  const std::vector<UndeclaredField>& get_undeclared_fields() const { return undeclared_fields_; }
  // The input of add_field_types() that has bound the filters.
  const boost::json::object& get_field_types() const { return field_types_; }

 private:
  SchemaPointer schema_;
  bool has_used_schema_ = false;
  std::vector<UndeclaredField> undeclared_fields_;
  std::set<AttributeInterval> named_fields_;  // Those of undeclared_fields_.
  boost::json::object field_types_;
};

// Converts the operands as a write with date_order converts values. One that a write would refuse stays.
void convert_operands(boost::json::value& filter, const DateOrderRules& date_order);

// field_types maps the NFC names of fields to {"type"} or {"type", "format"}. Adds those members to the
// conditions on each field.
void add_field_types(boost::json::value& filter, const boost::json::object& field_types);

// Calls visit with the field and the operand of each condition, and skips whatever is no condition.
void visit_conditions(boost::json::value& filter,
                      const std::function<void(std::string_view field, boost::json::value& operand)>& visit);

// Gives operand the form of an object with operators, and returns that.
boost::json::object& expand_operators(boost::json::value& operand);

// Returns the type that the operators of a condition name.
[[nodiscard]] Result<FieldType> parse_condition_type(const boost::json::object& operators);

}  // namespace driftless
