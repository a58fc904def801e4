// The routes of named walls.
#include "access/wall_definition.h"
#include "access/wall_index.h"
#include "access/wall_load.h"
#include "common/cluster_version.h"
#include "common/json.h"
#include "gateway/access/wall_commit.h"
#include "gateway/api/routes.h"
#include "gateway/schema/field_existence.h"
#include "gateway/schema/wall_schema.h"
#include "query/filter_binding.h"
#include "schema/line_reader.h"

namespace driftless {
namespace {

namespace json = boost::json;

struct ParsedWalls {
  // Without it, no filter is compared with the schema.
  bool binds_filters = true;
  WallRecords walls;
  std::map<std::pair<std::string, bool>, UndeclaredField> fields;
};

// Release 0.3.0 counts the name too, and cannot back up a cluster with a larger wall after a rollback.
Status check_rollback_size(proto::WallRecord wall) {
  wall.clear_field_types();
  if (!has_cluster_version(ClusterVersion::kRelease040) && wall.ByteSizeLong() > kMaxWallDefinitionBytes) {
    return make_error(ErrorCode::kTooLarge,
                      "the wall has {} bytes with its name, the limit is {} until the upgrade is finalized",
                      wall.ByteSizeLong(), kMaxWallDefinitionBytes);
  }
  return {};
}

Status add_definition(const json::value& definition, const SchemaPointer& schema, ParsedWalls& parsed) {
  FilterBinder binder(schema);
  Result<proto::WallRecord> wall =
      parsed.binds_filters ? parse_wall_definition(definition, binder) : parse_wall_members(definition);
  DRIFTLESS_RETURN_IF_ERROR(wall);
  DRIFTLESS_RETURN_IF_ERROR(check_rollback_size(*wall));
  parsed.walls.push_back(std::move(*wall));
  for (const UndeclaredField& field : binder.get_undeclared_fields()) {
    parsed.fields.try_emplace({field.name, field.is_folded}, field);
  }
  return {};
}

Status parse_single_wall(const ApiRequest& request, const SchemaPointer& schema, ParsedWalls& parsed) {
  Result<json::value> definition = parse_json(request.http.body);
  DRIFTLESS_RETURN_IF_ERROR(definition);
  if (const json::value name(make_printable(request.path_parameter));
      is_json_object(*definition) && definition->get_object().emplace("name", name).first->value() != name) {
    return make_error(ErrorCode::kInvalidArgument, "name is {}, but the path names the wall {}",
                      abbreviate_json(definition->at("name")), abbreviate_json(name));
  }
  return add_definition(*definition, schema, parsed);
}

Status parse_wall_lines(std::string_view body, const SchemaPointer& schema, ParsedWalls& parsed) {
  absl::flat_hash_set<std::string> names;
  return visit_buffer_lines(body, [&](const InputLine& line) -> Status {
    Status status = parse_json(line.text).and_then(
        [&](const json::value& definition) { return add_definition(definition, schema, parsed); });
    if (status && !names.insert(parsed.walls.back().name()).second) {
      status =
          make_error(ErrorCode::kInvalidArgument, "the name \"{}\" is repeated", parsed.walls.back().name());
    }
    return status ? Status()
                  : make_error(status.error().code, "line {}: {}; no wall was changed", line.number,
                               status.error().message);
  });
}

Status parse_wall_body(const ApiRequest& request, const SchemaPointer& schema, ParsedWalls& parsed) {
  return request.http.method == "PUT" ? parse_single_wall(request, schema, parsed)
                                      : parse_wall_lines(request.http.body, schema, parsed);
}

// A wall keeps the types that its fields have now.
Task<Result<WallRecords>> parse_walls(const GatewayContext& context, KeyCache& keys,
                                      const ApiRequest& request) {
  ParsedWalls parsed;
  const Result<SchemaPointer> schema = co_await read_wall_schema(context);
  if (!schema) {
    co_return tl::unexpected(schema.error());
  }
  Status status =
      co_await run_work(&context.workers, [&] { return parse_wall_body(request, *schema, parsed); });
  // A field that a wall uses has been checked, so that closing a matter does not read every shard.
  std::vector<UndeclaredField> new_fields;
  const WallIndexPointer walls = keys.get_named_walls();
  for (const auto& [key, field] : parsed.fields) {
    if (!walls->get_fields().contains({field.name, field.is_folded})) {
      new_fields.push_back(field);
    }
  }
  if (status) {
    status = co_await check_fields_exist(context, std::move(new_fields), request.caller.mandatory_filter);
  }
  co_return status.map([&] { return std::move(parsed.walls); });
}

// A success has body and the field unconfirmed_gateways.
HttpResponse make_commit_response(const WallCommit& commit, const Status& status, json::object body) {
  if (!status) {
    return make_error_response(status.error(), status.error().code == ErrorCode::kNotFound ? "wall" : "");
  }
  const std::set<std::string>& names = commit.get_unconfirmed_names();
  body["unconfirmed_gateways"] = json::array(names.begin(), names.end());
  return {.body = format_json(body)};
}

json::object format_stored_walls(const ApiRequest& request, const WallRecords& walls) {
  return request.http.method == "PUT" ? format_wall(walls.front())
                                      : json::object{{"acknowledged", walls.size()}};
}

// The schema or the passages may have changed since an earlier attempt of the request was applied.
Task<HttpResponse> handle_refusal(const GatewayContext& context, const ApiRequest& request,
                                  WallCommit& commit, Error refusal) {
  ParsedWalls parsed;
  parsed.binds_filters = false;
  if (refusal.code != ErrorCode::kInvalidArgument) {
    co_return make_error_response(refusal);
  }
  Status status =
      co_await run_work(&context.workers, [&] { return parse_wall_body(request, nullptr, parsed); });
  if (!status) {
    co_return make_error_response(refusal);
  }
  json::object body = format_stored_walls(request, parsed.walls);
  status = co_await commit.resolve_refusal(std::move(parsed.walls), std::move(refusal));
  co_return make_commit_response(commit, status, std::move(body));
}

Task<HttpResponse> handle_store(const GatewayContext& context, KeyCache& keys, ApiRequest request) {
  if (const Result<TopologyPointer> topology = context.topology_source.get_topology(); !topology) {
    co_return make_error_response(topology.error());
  }
  WallCommit commit(context, keys, request);
  Status status = co_await commit.identify_request();
  if (!status) {
    co_return make_error_response(status.error());
  }
  Result<WallRecords> walls = co_await parse_walls(context, keys, request);
  if (!walls) {
    co_return co_await handle_refusal(context, request, commit, walls.error());
  }
  json::object body = format_stored_walls(request, *walls);
  std::vector<WallRecords> stages;
  WallIndexPointer planned_walls;
  if (request.http.method == "PUT") {
    stages.push_back(std::move(*walls));
  } else {
    // Without a lease, the plan could take a replacement for a new wall.
    if (const Status lease = keys.check_lease(); !lease) {
      co_return make_error_response(lease.error());
    }
    planned_walls = keys.get_named_walls();
    stages = co_await run_work(&context.workers,
                               [&] { return plan_wall_load(*planned_walls, std::move(*walls)); });
  }
  status = co_await commit.commit_stages(std::move(stages), std::move(planned_walls));
  co_return make_commit_response(commit, status, std::move(body));
}

Task<HttpResponse> handle_delete(const GatewayContext& context, KeyCache& keys, ApiRequest request) {
  const std::string name = make_printable(abbreviate_text(request.path_parameter, 200));
  std::vector<WallRecords> stages(1);
  stages[0].push_back(make_wall_deletion(name));
  WallCommit commit(context, keys, request);
  Status status = co_await commit.identify_request();
  if (status) {
    status = co_await commit.commit_stages(std::move(stages));
  }
  co_return make_commit_response(commit, status, {{"name", name}, {"deleted", true}});
}

Task<HttpResponse> handle_wall_get(KeyCache& keys, ApiRequest request) {
  if (const Status status = keys.check_lease(); !status) {
    co_return make_error_response(status.error());
  }
  const WallIndexPointer walls = keys.get_named_walls();
  const NamedWall* wall = walls->find_record(request.path_parameter);
  if (wall == nullptr || wall->get_record().is_deleted()) {
    co_return make_error_response(
        {ErrorCode::kNotFound,
         fmt::format("no wall has the name \"{}\"", abbreviate_text(request.path_parameter, 200))},
        "wall");
  }
  co_return make_json_response(format_json(format_wall(wall->get_record())));
}

Task<HttpResponse> handle_wall_list(const GatewayContext& context, KeyCache& keys, ApiRequest /*request*/) {
  if (const Status status = keys.check_lease(); !status) {
    co_return make_error_response(status.error());
  }
  co_return co_await run_work(&context.workers, [&] {
    const WallIndexPointer walls = keys.get_named_walls();
    json::array entries;
    for (const proto::WallRecord* wall : walls->list_active_records()) {
      entries.push_back(format_wall(*wall));
    }
    return make_json_response(format_json(json::object{{"walls", std::move(entries)}}));
  });
}

}  // namespace

void add_wall_routes(Router& router, const GatewayContext& context, KeyCache& keys) {
  const auto bind_handler = [&](auto handler) {
    return ApiCoroutine(std::bind_front(handler, std::cref(context), std::ref(keys)));
  };
  router.add_route({"GET", "/v1/walls", Role::kAdmin, bind_handler(handle_wall_list)});
  router.add_route({.method = "POST",
                    .path = "/v1/walls",
                    .role = Role::kAdmin,
                    .handler = bind_handler(handle_store),
                    .max_body_bytes = kMaxRequestBodyBytes,
                    .accepts_json_array = true,
                    .is_cancellable = true});
  router.add_route({"GET", "/v1/walls/{name}", Role::kAdmin,
                    ApiCoroutine(std::bind_front(handle_wall_get, std::ref(keys)))});
  router.add_route({.method = "PUT",
                    .path = "/v1/walls/{name}",
                    .role = Role::kAdmin,
                    .handler = bind_handler(handle_store),
                    .is_cancellable = true});
  router.add_route({.method = "DELETE",
                    .path = "/v1/walls/{name}",
                    .role = Role::kAdmin,
                    .handler = bind_handler(handle_delete),
                    .is_cancellable = true});
}

}  // namespace driftless
