// The requests that create, list, verify, restore and prune the backups of a repository.
#include <fmt/ranges.h>

#include "access/wall_guard.h"
#include "backup/prune.h"
#include "backup/repository_json.h"
#include "backup/store/authorized_store.h"
#include "common/json.h"
#include "gateway/access/key_cache.h"
#include "gateway/api/json_fields.h"
#include "gateway/api/query_parameters.h"
#include "gateway/api/routes.h"
#include "gateway/backup/backup_steps.h"
#include "gateway/backup/pack_steps.h"
#include "gateway/schema/schema_access.h"

namespace driftless {
namespace {

namespace json = boost::json;

constexpr uint32_t kMaxCount = std::numeric_limits<uint32_t>::max();

// The fields that a route does not accept keep their defaults.
struct BackupRequest {
  proto::RepositoryLocation location;
  PackStep step;
  json::value filter;
  bool is_full = false;
  bool is_only_missing = false;
  std::optional<uint32_t> keep_last_count;
  std::optional<uint32_t> keep_day_count;
};

using BackupHandler = Task<Result<json::object>> (*)(const RepositoryAccess&, KeyCache&, const ApiRequest&,
                                                     BackupRequest&);

struct BackupRoute {
  std::string_view action;
  std::vector<std::string_view> fields;
  BackupHandler serve;
};

Status parse_field(std::string_view field, const json::value& value, BackupRequest& request) {
  if (field == "repository") {
    return parse_repository_location(value).map(
        [&](auto location) { request.location = std::move(location); });
  }
  if (field == "filter") {
    request.filter = value;
    return {};
  }
  if (field == "full" || field == "only_missing" || field == "allow_wall_removal") {
    return parse_boolean_field(field, value).map([&](bool is_set) {
      (field == "full"           ? request.is_full
       : field == "only_missing" ? request.is_only_missing
                                 : request.step.may_remove_walls) = is_set;
    });
  }
  if (field == "cursor" || field == "keep_last" || field == "keep_days") {
    return parse_integer_field(field, value, field == "cursor" ? 0 : 1, kMaxCount).map([&](uint32_t count) {
      (field == "cursor"      ? request.step.cursor
       : field == "keep_last" ? request.keep_last_count
                              : request.keep_day_count) = count;
    });
  }
  if (!value.is_string() || value.get_string().empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{} is {}: expected a non-empty string", field,
                      abbreviate_json(value));
  }
  if (field == "attempt") {
    return parse_integer_parameter(field, value.get_string(), 1, std::numeric_limits<uint64_t>::max())
        .map([&](uint64_t id) { request.step.attempt_id = id; });
  }
  request.step.backup_id = value.get_string();
  return {};
}

Result<BackupRequest> parse_backup_request(const ApiRequest& request, const BackupRoute& route) {
  if (!request.caller.mandatory_filter.empty()) {
    return make_error(ErrorCode::kForbidden, "an API key with a filter may not use backups");
  }
  // The parser's message could quote a secret.
  const json::value body = parse_json(request.http.body).value_or(nullptr);
  if (!is_json_object(body) || !body.get_object().contains("repository")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the body must be a JSON object with the field repository");
  }
  BackupRequest parsed;
  for (const auto& [field, value] : body.get_object()) {
    if (field != "repository" && std::ranges::count(route.fields, std::string_view(field)) == 0) {
      return make_error(ErrorCode::kInvalidArgument, "unknown field \"{}\": expected repository{}{}",
                        abbreviate_text(field, 80), route.fields.empty() ? "" : ", ",
                        fmt::join(route.fields, ", "));
    }
    DRIFTLESS_RETURN_IF_ERROR(value.is_null() ? Status() : parse_field(field, value, parsed));
  }
  if (parsed.step.cursor && parsed.step.backup_id.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cursor needs the field backup of the reply that has returned it");
  }
  return parsed;
}

Task<Result<json::object>> serve_create(const RepositoryAccess& access, KeyCache& keys,
                                        const ApiRequest& request, BackupRequest& parsed) {
  const std::string& backup_id = parsed.step.backup_id;
  Task<Result<json::object>> step = backup_id.empty() ? start_repository_backup(access, keys, parsed.is_full)
                                                      : continue_repository_backup(access, keys, backup_id);
  Result<json::object> reply = co_await std::move(step);
  if (reply && request.caller.audit) {
    request.caller.audit->add_json("backup", format_json(reply->at("backup")));
  }
  co_return reply;
}

Task<Result<json::object>> serve_list(const RepositoryAccess& access, KeyCache& /*keys*/,
                                      const ApiRequest& /*request*/, BackupRequest& /*parsed*/) {
  const auto list = [&] {
    return list_backups(access.store).map([](const std::vector<BackupEntry>& entries) {
      json::array backups;
      std::ranges::transform(entries, std::back_inserter(backups), format_backup_entry);
      return json::object{{"backups", std::move(backups)}};
    });
  };
  co_return co_await access.threads.run_blocking_work(list);
}

Task<Result<json::object>> serve_prune(const RepositoryAccess& access, KeyCache& /*keys*/,
                                       const ApiRequest& request, BackupRequest& parsed) {
  const auto prune = [&] {
    return make_retention_policy(parsed.keep_last_count, parsed.keep_day_count, std::time(nullptr))
        .and_then([&](const RetentionPolicy& policy) {
          return prune_repository(access.store, policy, [&] { return Clock::now() > access.step_end_time; });
        });
  };
  const Result<PruneResult> result = co_await access.threads.run_blocking_work(prune);
  co_return result.map([&](const PruneResult& pruned) {
    json::object reply{{"finished", pruned.is_finished},
                       {"removed", json::value_from(pruned.removed_ids)},
                       {"deleted_object_count", pruned.deleted_object_count}};
    reply["blocked_by"] = pruned.blocking_id.empty() ? json::value() : json::value(pruned.blocking_id);
    if (request.caller.audit) {
      request.caller.audit->add_json("removed", format_json(reply.at("removed")));
    }
    return reply;
  });
}

Task<Result<json::object>> serve_verify(const RepositoryAccess& access, KeyCache& /*keys*/,
                                        const ApiRequest& request, BackupRequest& parsed) {
  parsed.step.unbound_filter = std::move(parsed.filter);
  return run_pack_step(access, request, parsed.step);
}

Task<Result<json::object>> serve_restore(const RepositoryAccess& access, KeyCache& keys,
                                         const ApiRequest& request, BackupRequest& parsed) {
  PackStep& step = parsed.step;
  if (parsed.is_only_missing == (step.attempt_id != 0)) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "a restore needs either only_missing, or the attempt of POST /v1/restore/begin");
  }
  step.purpose = parsed.is_only_missing ? proto::BackupPackRequest::RESTORE_MISSING
                                        : proto::BackupPackRequest::RESTORE_ALL;
  const auto guard =
      std::make_shared<WallGuard>(keys.check_lease() ? keys.get_walls() : AllWalls(), WallRemoval::kStrict);
  if (const WallFields& fields = guard->get_wall_fields();
      !step.may_remove_walls && (!fields || !fields->empty())) {
    step.wall_guard = guard;
  }
  if (!parsed.filter.is_null()) {
    const auto bind = [&](FilterBinder& binder) {
      Result<std::string> text = binder.bind_filter(parsed.filter);
      step.undeclared_fields = binder.get_undeclared_fields();
      return text;
    };
    Result<std::string> filter = co_await parse_with_schema(access.context, request.http.body.size(), bind);
    if (!filter) {
      co_return tl::unexpected(filter.error());
    }
    step.filter = std::move(*filter);
  }
  if (request.caller.audit) {
    request.caller.audit->add_json("filter", step.filter.empty() ? "{}" : step.filter);
    request.caller.audit->add_json("allow_wall_removal", format_json(step.may_remove_walls));
  }
  co_return co_await run_pack_step(access, request, step);
}

Task<HttpResponse> handle_backup_request(const GatewayContext& context, KeyCache& keys,
                                         const std::shared_ptr<RepositoryThreads>& threads,
                                         const BackupRoute& route, ApiRequest request) {
  Result<BackupRequest> parsed = co_await run_request_parser(context, request.http.body.size(), [&] {
    return context.topology_source.get_topology().and_then(
        [&](const TopologyPointer&) { return parse_backup_request(request, route); });
  });
  if (!parsed) {
    co_return make_error_response(parsed.error());
  }
  const auto open = [&] {
    return open_repository(parsed->location, threads->get_stop_token(),
                           /*may_create=*/route.serve == serve_create && parsed->step.backup_id.empty());
  };
  Result<std::unique_ptr<ObjectStore>> store = co_await threads->run_blocking_work(open);
  if (!store) {
    co_return make_error_response(store.error());
  }
  if (request.caller.check_credentials) {
    store = create_authorized_store(std::move(*store), request.caller.check_credentials);
  }
  if (request.caller.audit) {
    request.caller.audit->add_string("repository", parsed->location.url());
    request.caller.audit->add_string("endpoint", parsed->location.endpoint());
  }
  // The nodes upload without waiting for the request's last line.
  if (request.caller.audit && route.serve != serve_list && route.serve != serve_verify) {
    const Status status = co_await await_callback<Status>([&](auto on_done) {
      request.caller.audit->record_intent(
          R"(,"repository":)" + format_json(json::value(parsed->location.url())), std::move(on_done));
    });
    if (!status) {
      co_return make_error_response(status.error());
    }
  }
  const RepositoryAccess access{context,
                                *threads,
                                parsed->location,
                                **store,
                                Clock::now() + kBackupStepDuration,
                                request.caller.key_name};
  const Result<json::object> reply = co_await route.serve(access, keys, request, *parsed);
  co_return reply
      ? HttpResponse{.body = format_json(*reply)}
      : make_error_response(reply.error(), reply.error().code == ErrorCode::kNotFound ? "backup" : "");
}

}  // namespace

void add_backup_routes(Router& router, const GatewayContext& context, KeyCache& keys) {
  const auto threads = std::make_shared<RepositoryThreads>();
  for (const BackupRoute& route : std::initializer_list<BackupRoute>{
           {"create", {"backup", "full"}, serve_create},
           {"list", {}, serve_list},
           {"prune", {"keep_last", "keep_days"}, serve_prune},
           {"verify", {"backup", "cursor", "filter"}, serve_verify},
           {"restore",
            {"backup", "cursor", "filter", "only_missing", "allow_wall_removal", "attempt"},
            serve_restore}}) {
    router.add_route(
        {"POST", fmt::format("/v1/backups/{}", route.action), Role::kAdmin,
         std::bind_front(handle_backup_request, std::cref(context), std::ref(keys), threads, route)});
  }
}

}  // namespace driftless
