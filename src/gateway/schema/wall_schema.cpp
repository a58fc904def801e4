#include "gateway/schema/wall_schema.h"

#include "common/json.h"
#include "gateway/schema/declaration.h"
#include "gateway/schema/schema_access.h"
#include "gateway/selection/shard_selection.h"
#include "schema/schema_state.h"

namespace driftless {
namespace {

constexpr Duration kAnyShardTimeout = std::chrono::seconds(1);
// With three replicas each, these rarely share the nodes that have failed.
constexpr size_t kMaxAskedShardCount = 8;

// A declaration commits only after every shard has a copy in the stage CHECKING. Any other copy is current.
Task<Result<proto::SchemaState>> read_current_state(const GatewayContext& context) {
  if (const Result<TopologyPointer> topology = context.topology_source.get_topology(); !topology) {
    co_return tl::unexpected(topology.error());
  }
  Result<proto::SchemaState> state = co_await read_schema_state(context, kSchemaShard, kAnyShardTimeout);
  std::vector<ShardId> shards = context.topology_source.get_shard_map().list_shards();
  std::erase(shards, kSchemaShard);
  shards.resize(state ? 0 : std::min(shards.size(), kMaxAskedShardCount));
  const ShardVisitor read_copy = [&](ShardId shard) -> Task<Status> {
    Result<proto::SchemaState> copy = co_await read_schema_state(context, shard, kAnyShardTimeout);
    if (copy && copy->stage() != proto::SchemaState::CHECKING) {
      state = std::move(copy);
    }
    co_return Status();
  };
  std::ignore = co_await visit_shards(std::move(shards), kMaxAskedShardCount, read_copy);
  if (!state) {
    state = co_await read_schema_state(context, kSchemaShard, kShardReadTimeout);
  }
  co_return state;
}

boost::json::object parse_type_options(std::string_view field_types) {
  const boost::json::value types = parse_json(field_types).value_or(nullptr);
  return types.is_object() ? types.get_object() : boost::json::object();
}

}  // namespace

Task<Result<SchemaPointer>> read_wall_schema(const GatewayContext& context) {
  const Result<proto::SchemaState> state = co_await read_current_state(context);
  co_return state.map([](const proto::SchemaState& current) {
    return std::make_shared<const Schema>(decode_schema(current));
  });
}

Task<Status> confirm_wall_types(const GatewayContext& context, std::set<std::string> field_types) {
  field_types.erase("");
  if (field_types.empty()) {
    co_return Status();
  }
  Result<proto::SchemaState> state = co_await read_current_state(context);
  // The fence of the wall's own change may have failed.
  if (state && state->stage() == proto::SchemaState::CHECKING) {
    const Status status = co_await await_callback<Status>(
        [&](auto on_done) { fence_declarations(context, std::move(on_done)); });
    if (!status) {
      co_return status;
    }
    state = co_await read_current_state(context);
  }
  if (!state) {
    co_return tl::unexpected(state.error());
  }
  const Schema schema = decode_schema(*state);
  for (const std::string& types : field_types) {
    for (const auto& member : parse_type_options(types)) {
      const std::string field(member.key());
      if (find_conflicting_type(types, {field, schema.get_type(field)})) {
        co_return make_error(ErrorCode::kConflict, "a declaration has changed the type of the field \"{}\"",
                             field);
      }
    }
  }
  co_return Status();
}

std::optional<std::string> find_conflicting_type(std::string_view field_types,
                                                 const FieldDeclaration& declaration) {
  const boost::json::object types = parse_type_options(field_types);
  const boost::json::value* options = types.if_contains(declaration.field);
  return options != nullptr && options->is_object() &&
                 parse_condition_type(options->get_object()) != declaration.type
             ? std::optional(format_json(*options))
             : std::nullopt;
}

}  // namespace driftless
