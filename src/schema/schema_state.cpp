#include "schema/schema_state.h"

#include <algorithm>

namespace driftless {

proto::FieldDeclaration encode_declaration(const FieldDeclaration& declaration) {
  proto::FieldDeclaration message;
  message.set_field(declaration.field);
  message.set_type(std::string(declaration.type.get_kind_name()));
  message.set_format(declaration.type.get_format());
  message.set_is_required(declaration.is_required);
  return message;
}

FieldDeclaration decode_declaration(const proto::FieldDeclaration& message) {
  return {message.field(), FieldType::parse(message.type(), message.format()).value_or(FieldType()),
          message.is_required()};
}

Schema decode_schema(const proto::SchemaState& state) {
  std::vector<FieldDeclaration> declarations;
  std::ranges::transform(state.fields(), std::back_inserter(declarations), decode_declaration);
  return {state.version(), std::move(declarations)};
}

bool apply_schema_change(proto::SchemaState& state, const proto::SchemaChange& change) {
  if (change.has_successor() && change.successor().revision() == state.revision() + 1) {
    state = change.successor();
  } else if (change.has_copy() && change.copy().revision() > state.revision()) {
    state = change.copy();
  } else if (change.has_heartbeat_driver_id() && change.heartbeat_driver_id() == state.driver_id()) {
    state.set_heartbeat_count(state.heartbeat_count() + 1);
  } else {
    return false;
  }
  return true;
}

MetadataCheck::MetadataCheck(const proto::SchemaState& state) : schema_(decode_schema(state)) {
  if (state.has_pending()) {
    pending_schema_ = Schema(state.version(), {decode_declaration(state.pending())});
  }
}

Status MetadataCheck::check_metadata(std::string_view metadata) const {
  DRIFTLESS_RETURN_IF_ERROR(schema_.check_metadata(metadata));
  return pending_schema_.check_metadata(metadata).map_error([](const Error& error) {
    return Error{ErrorCode::kOverloaded,
                 "a new declaration is being checked, so retry; if it succeeds, then " + error.message};
  });
}

}  // namespace driftless
