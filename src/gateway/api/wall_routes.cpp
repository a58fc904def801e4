// The routes of named walls.
#include "access/wall_definition.h"
#include "access/wall_index.h"
#include "access/wall_load.h"
#include "common/json.h"
#include "gateway/access/key_change.h"
#include "gateway/api/routes.h"
#include "gateway/schema/field_existence.h"
#include "gateway/schema/wall_schema.h"
#include "query/filter_binding.h"
#include "schema/line_reader.h"

namespace driftless {
namespace {

namespace json = boost::json;

using WallRecords = std::vector<proto::WallRecord>;

struct ParsedWalls {
  WallRecords walls;
  std::map<std::pair<std::string, bool>, UndeclaredField> fields;
};

Status add_definition(const json::value& definition, const SchemaPointer& schema, ParsedWalls& parsed) {
  FilterBinder binder(schema);
  Result<proto::WallRecord> wall = parse_wall_definition(definition, binder);
  DRIFTLESS_RETURN_IF_ERROR(wall);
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

// A wall keeps the types that its fields have now.
Task<Result<WallRecords>> parse_walls(const GatewayContext& context, KeyCache& keys,
                                      const ApiRequest& request) {
  ParsedWalls parsed;
  const Result<SchemaPointer> schema = co_await read_wall_schema(context);
  if (!schema) {
    co_return tl::unexpected(schema.error());
  }
  Status status = co_await run_work(&context.workers, [&] {
    return request.http.method == "PUT" ? parse_single_wall(request, *schema, parsed)
                                        : parse_wall_lines(request.http.body, *schema, parsed);
  });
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

// Adds the gateways that have not confirmed the change to unconfirmed_names.
Task<Status> commit_wall_stage(const GatewayContext& context, KeyCache& keys, const ApiRequest& request,
                               WallRecords walls, std::set<std::string>& unconfirmed_names) {
  const Caller& caller = request.caller;
  for (auto next = walls.begin(); next != walls.end();) {
    proto::KeyTableRequest change;
    change.mutable_condition()->set_issuer_name(caller.key_name);
    json::array audited_walls;
    std::set<std::string> field_types;
    for (size_t size_bytes = 0; next != walls.end() && audited_walls.size() < kMaxChangedWallCount &&
                                size_bytes < kMaxKeyImportBytes;
         ++next) {
      size_bytes += next->ByteSizeLong();
      field_types.insert(next->field_types());
      audited_walls.push_back(next->is_deleted() ? json::object{{"name", next->name()}, {"deleted", true}}
                                                 : format_wall(*next));
      *change.mutable_changed_walls()->add_walls() = std::move(*next);
    }
    if (caller.audit) {
      const Status status = co_await await_callback<Status>([&](auto on_done) {
        caller.audit->record_intent(",\"walls\":" + format_json(std::move(audited_walls)),
                                    std::move(on_done));
      });
      if (!status) {
        co_return status;
      }
    }
    const KeyChangeOutcome outcome = co_await await_callback<KeyChangeOutcome>([&](auto on_done) {
      commit_key_change(context, keys, std::move(change), std::move(on_done),
                        make_client_connection(request));
    });
    if (!outcome.unconfirmed_names) {
      co_return tl::unexpected(outcome.unconfirmed_names.error());
    }
    const Status types = co_await confirm_wall_types(context, std::move(field_types));
    if (!types) {
      co_return make_error(
          ErrorCode::kUnavailable,
          "the wall is stored, but may read its fields by outdated types, so store it again: {}",
          types.error().message);
    }
    unconfirmed_names.insert(outcome.unconfirmed_names->begin(), outcome.unconfirmed_names->end());
  }
  co_return Status();
}

// Responds with body and the field unconfirmed_gateways.
Task<HttpResponse> commit_walls(const GatewayContext& context, KeyCache& keys, const ApiRequest& request,
                                std::vector<WallRecords> stages, json::object body) {
  std::set<std::string> unconfirmed_names;
  for (WallRecords& walls : stages) {
    const Status status =
        co_await commit_wall_stage(context, keys, request, std::move(walls), unconfirmed_names);
    if (!status) {
      co_return make_error_response(status.error(),
                                    status.error().code == ErrorCode::kNotFound ? "wall" : "");
    }
  }
  body["unconfirmed_gateways"] = json::array(unconfirmed_names.begin(), unconfirmed_names.end());
  co_return HttpResponse{.body = format_json(body)};
}

Task<HttpResponse> handle_store(const GatewayContext& context, KeyCache& keys, ApiRequest request) {
  if (const Result<TopologyPointer> topology = context.topology_source.get_topology(); !topology) {
    co_return make_error_response(topology.error());
  }
  Result<WallRecords> walls = co_await parse_walls(context, keys, request);
  if (!walls) {
    co_return make_error_response(walls.error());
  }
  json::object body;
  std::vector<WallRecords> stages;
  if (request.http.method == "PUT") {
    body = format_wall(walls->front());
    stages.push_back(std::move(*walls));
  } else {
    // Without a lease, the plan could take a replacement for a new wall.
    if (const Status status = keys.check_lease(); !status) {
      co_return make_error_response(status.error());
    }
    body["acknowledged"] = walls->size();
    stages = co_await run_work(&context.workers,
                               [&] { return plan_wall_load(*keys.get_named_walls(), std::move(*walls)); });
  }
  co_return co_await commit_walls(context, keys, request, std::move(stages), std::move(body));
}

Task<HttpResponse> handle_delete(const GatewayContext& context, KeyCache& keys, ApiRequest request) {
  const std::string name = make_printable(abbreviate_text(request.path_parameter, 200));
  std::vector<WallRecords> stages(1);
  stages[0].push_back(make_wall_deletion(name));
  json::object body;
  body["name"] = name;
  body["deleted"] = true;
  co_return co_await commit_walls(context, keys, request, std::move(stages), std::move(body));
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
                    .accepts_json_array = true});
  router.add_route({"GET", "/v1/walls/{name}", Role::kAdmin,
                    ApiCoroutine(std::bind_front(handle_wall_get, std::ref(keys)))});
  router.add_route({"PUT", "/v1/walls/{name}", Role::kAdmin, bind_handler(handle_store)});
  router.add_route({"DELETE", "/v1/walls/{name}", Role::kAdmin, bind_handler(handle_delete)});
}

}  // namespace driftless
