// The declared fields of a cluster.
#pragma once

#include <boost/json/fwd.hpp>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "schema/field_type.h"

namespace driftless {

inline constexpr size_t kMaxDeclaredFieldCount = 256;
inline constexpr size_t kMaxDeclaredNameBytes = 256;

struct FieldDeclaration {
  std::string field;  // In NFC.
  FieldType type;     // Undeclared in a request that removes the declaration.
  bool is_required = false;

  bool operator==(const FieldDeclaration&) const = default;
};

// Returns the name in NFC, unless the field cannot be declared.
[[nodiscard]] Result<std::string> parse_declared_name(std::string_view field);

// definition is {"type", "format", "required"}.
[[nodiscard]] Result<FieldDeclaration> parse_declaration(std::string_view field,
                                                         const boost::json::value& definition);
// Returns the same object with the member "field".
boost::json::object format_declaration(const FieldDeclaration& declaration);

// Immutable.
class Schema {
 public:
  Schema() = default;
  Schema(uint64_t version, std::vector<FieldDeclaration> declarations);

  // Counts the changes of the declarations.
  uint64_t get_version() const { return version_; }
  // By field.
  const std::map<std::string, FieldDeclaration, std::less<>>& get_declarations() const {
    return declarations_;
  }
  // Both take a name in any Unicode form.
  const FieldDeclaration* find_declaration(std::string_view field) const;
  const FieldType& get_type(std::string_view field) const;
  // Returns a declaration whose name differs from the undeclared field only in case, spaces or punctuation,
  // or null.
  const FieldDeclaration* find_other_spelling(std::string_view field) const;
  std::vector<std::string> list_required_fields() const;

  // Fails with kInvalidArgument if a value does not fit its field, or a required field is not named. Null
  // fits every type, and names its field. metadata has the form of Passage::metadata.
  [[nodiscard]] Status check_metadata(std::string_view metadata) const;
  // The same for the fields that an update sets, in that form too, and for one that it removes.
  [[nodiscard]] Status check_assignments(std::string_view assignments) const;
  [[nodiscard]] Status check_removal(std::string_view field) const;

 private:
  // Returns the required fields that metadata names.
  [[nodiscard]] Result<std::vector<const FieldDeclaration*>> check_values(std::string_view metadata) const;

  uint64_t version_ = 0;
  std::map<std::string, FieldDeclaration, std::less<>> declarations_;
  std::map<std::string, std::string> fields_by_folded_name_;
};

using SchemaPointer = std::shared_ptr<const Schema>;

}  // namespace driftless
