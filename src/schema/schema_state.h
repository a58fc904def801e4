// The schema as a shard stores it.
#pragma once

#include "proto/schema.pb.h"
#include "schema/schema.h"

namespace driftless {

proto::FieldDeclaration encode_declaration(const FieldDeclaration& declaration);
// Both take messages that encode_declaration() has filled.
FieldDeclaration decode_declaration(const proto::FieldDeclaration& message);
Schema decode_schema(const proto::SchemaState& state);

// Returns whether state has changed.
bool apply_schema_change(proto::SchemaState& state, const proto::SchemaChange& change);

// Decides whether a shard may store metadata. Every replica decides it at the write's log position.
class MetadataCheck {
 public:
  explicit MetadataCheck(const proto::SchemaState& state);

  // Fails as Schema::check_metadata does. Fails with kOverloaded, which asks for a retry, if metadata only
  // violates a declaration that is still being checked.
  [[nodiscard]] Status check_metadata(std::string_view metadata) const;

 private:
  Schema schema_;
  Schema pending_schema_;  // Has at most one declaration.
};

}  // namespace driftless
