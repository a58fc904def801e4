// The routes that declare fields.
#include "common/hash.h"
#include "common/json.h"
#include "gateway/access/key_cache.h"
#include "gateway/api/command_identity.h"
#include "gateway/api/json_routes.h"
#include "gateway/api/routes.h"
#include "gateway/schema/declaration.h"
#include "gateway/schema/schema_access.h"
#include "gateway/schema/wall_schema.h"
#include "gateway/write/shard_write.h"
#include "schema/schema_export.h"

namespace driftless {
namespace {

namespace json = boost::json;

Task<Result<std::string>> serve_schema(const GatewayContext& context, const ApiRequest& /*request*/) {
  const Result<SchemaPointer> schema = co_await read_schema(context);
  co_return schema.map([](const SchemaPointer& current) { return format_schema(*current); });
}

// A wall keeps the type that its field had. Under another one, it would misread the values of later writes.
Status check_walls_agree(const KeyTable& table, const FieldDeclaration& declaration) {
  for (const auto& [name, key] : table.get_keys()) {
    if (const auto options = key.is_revoked() || key.field_types().empty()
                                 ? std::nullopt
                                 : find_conflicting_type(key.field_types(), declaration)) {
      return make_error(ErrorCode::kConflict,
                        "the wall of the key {} compares the field \"{}\" as {}: revoke the key, change the "
                        "declaration, and create a new key",
                        name, declaration.field, *options);
    }
  }
  absl::flat_hash_set<std::string_view> checked_types{""};
  for (const proto::WallRecord* wall : table.get_wall_table().get_index()->list_active_records()) {
    if (const auto options = checked_types.insert(wall->field_types()).second
                                 ? find_conflicting_type(wall->field_types(), declaration)
                                 : std::nullopt) {
      return make_error(ErrorCode::kConflict,
                        "the wall {} compares the field \"{}\" as {}: delete the wall, change the "
                        "declaration, and store the wall again",
                        wall->name(), declaration.field, *options);
    }
  }
  return {};
}

Result<FieldDeclaration> parse_request(const ApiRequest& request) {
  if (request.http.method == "DELETE") {
    return parse_declared_name(request.path_parameter).map([](std::string field) {
      return FieldDeclaration{std::move(field)};
    });
  }
  return parse_json(request.http.body).and_then([&](const json::value& definition) {
    return parse_declaration(request.path_parameter, definition);
  });
}

// keys and declaration must outlive the result.
DeclarationChecks make_checks(KeyCache& keys, const ApiRequest& request,
                              const FieldDeclaration& declaration) {
  const ClientConnection connection = make_client_connection(request);
  const auto check_connection = [connection]() -> Status {
    if (has_client_left(connection)) {
      return make_error(ErrorCode::kUnavailable, "the client has closed its connection");
    }
    return {};
  };
  const auto check_access = [connection, &keys, &declaration]() -> Status {
    DRIFTLESS_RETURN_IF_ERROR(connection.check_credentials ? connection.check_credentials() : Status());
    return keys.read_table([&](const KeyTable& table) { return check_walls_agree(table, declaration); })
        .and_then([](Status outcome) { return outcome; });
  };
  return {check_connection, check_access};
}

Task<HttpResponse> handle_change(const GatewayContext& context, KeyCache& keys, ApiRequest request) {
  const Result<FieldDeclaration> declaration = parse_request(request);
  if (!declaration) {
    co_return make_error_response(declaration.error());
  }
  std::string reply = format_json(request.http.method == "DELETE"
                                      ? json::object{{"field", declaration->field}, {"removed", true}}
                                      : format_declaration(*declaration));
  if (request.caller.audit) {
    request.caller.audit->add_json("declaration", reply);
  }
  const DeclarationChecks checks = make_checks(keys, request, *declaration);
  const Result<CommandIdentity> identity = context.topology_source.get_topology().and_then(
      [&](const TopologyPointer&) { return identify_command(request); });
  // For a request with a recorded outcome, the walls no longer matter. The driver checks them for any other.
  Status status = identity.and_then([&](const CommandIdentity& command) {
    return command.request_id.empty() ? checks.check_access() : Status();
  });
  if (status) {
    const DeclarationRequest attempt{identity->request_id.empty() ? 0 : hash_bytes(identity->request_id) | 1U,
                                     identity->is_cancellation};
    status = co_await declare_field(context, *declaration, checks, attempt);
    // The shards have checked all passages, and quote one that does not fit.
    if (const Caller& caller = request.caller; !status &&
                                               status.error().code == ErrorCode::kInvalidArgument &&
                                               caller.get_visibility && caller.get_visibility()) {
      status =
          make_error(ErrorCode::kInvalidArgument,
                     "the field \"{}\" cannot have this declaration, and the reason may quote a passage that "
                     "a wall hides from the caller: repeat the request with a key that no wall denies",
                     abbreviate_text(declaration->field, 80));
    }
  }
  co_return make_json_response(status.map([&] { return reply; }));
}

}  // namespace

void add_schema_routes(Router& router, const GatewayContext& context, KeyCache& keys) {
  add_json_route(router, context, {"GET", "/v1/schema", Role::kRead}, serve_schema);
  for (const char* method : {"PUT", "DELETE"}) {
    router.add_route(
        {.method = method,
         .path = "/v1/schema/{field}",
         .role = Role::kAdmin,
         .handler = ApiCoroutine(std::bind_front(handle_change, std::cref(context), std::ref(keys))),
         .is_cancellable = true});
  }
}

}  // namespace driftless
