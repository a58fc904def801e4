#include "access/wall_definition.h"
#include "common/exception_report.h"
#include "common/hash.h"
#include "common/json.h"
#include "gateway/access/key_change.h"
#include "gateway/api/key_response.h"
#include "gateway/api/routes.h"
#include "gateway/backup/export_response.h"
#include "gateway/changes/revoked_changes.h"
#include "gateway/schema/field_existence.h"
#include "gateway/schema/schema_access.h"
#include "gateway/schema/wall_schema.h"
#include "query/filter_cost.h"
#include "security/api_key.h"
#include "security/audit_log.h"
#include "security/backup_keys.h"
#include "security/key_export.h"

namespace driftless {
namespace {

namespace json = boost::json;

HttpResponse make_change_response(json::object body, const KeyChangeOutcome& outcome) {
  if (outcome.unconfirmed_names) {
    body["unconfirmed_gateways"] = json::value_from(*outcome.unconfirmed_names);
    return {.body = format_json(body)};
  }
  const Error& error = outcome.unconfirmed_names.error();
  return outcome.may_be_stored ? make_error_response_with_secret(error, body) : make_error_response(error);
}

// Responds with body and the field unconfirmed_gateways. It first records an intent whose field field_name is
// keys_json, because the gateway may stop before it records the outcome. Nothing is stored once the client
// has left, since a first key whose secret nobody has would lock the cluster.
Task<> commit_new_keys(const GatewayContext& context, KeyCache& keys, ApiRequest request,
                       std::string field_name, std::string keys_json, proto::KeyTableRequest change,
                       json::object body, HttpResponder respond) {
  const Caller& caller = request.caller;
  if (caller.audit) {
    caller.audit->add_json(field_name, keys_json);
    const Status status = co_await await_callback<Status>([&](auto on_done) {
      caller.audit->record_intent(fmt::format(",\"{}\":{}", field_name, keys_json), std::move(on_done));
    });
    if (!status) {
      respond(make_error_response(status.error()));
      co_return;
    }
  }
  change.mutable_condition()->set_issuer_name(caller.key_name);
  commit_key_change(
      context, keys, std::move(change),
      [body = std::move(body), respond = std::move(respond)](const KeyChangeOutcome& outcome) mutable {
        respond(make_change_response(std::move(body), outcome));
      },
      make_client_connection(request));
}

// A wall keeps the types that its fields have now.
Task<Result<proto::ApiKey>> parse_new_key(const GatewayContext& context, const ApiRequest& request) {
  const std::string& body = request.http.body;
  std::vector<UndeclaredField> fields;
  const auto parse = [&](FilterBinder& binder) {
    Result<proto::ApiKey> key = parse_key_definition(body, binder);
    fields = binder.get_undeclared_fields();
    return key;
  };
  Result<proto::ApiKey> key = co_await parse_with_schema(context, estimate_filter_bytes(body), parse);
  if (!key) {
    co_return key;
  }
  const Status status =
      co_await check_fields_exist(context, std::move(fields), request.caller.mandatory_filter);
  co_return status.and_then([&] { return std::move(key); });
}

// response is the 200 for the creation of key. A key cannot be edited, so one with outdated types is revoked.
Task<HttpResponse> confirm_new_key(const GatewayContext& context, KeyCache& keys, const Caller& caller,
                                   const proto::ApiKey& key, HttpResponse response) {
  std::set<std::string> field_types;
  field_types.insert(key.field_types());
  const Status status = co_await confirm_wall_types(context, std::move(field_types));
  if (status) {
    co_return response;
  }
  if (status.error().code != ErrorCode::kConflict) {
    co_return make_error_response_with_secret(
        {ErrorCode::kUnavailable,
         "the key is stored, but the types of its wall are not confirmed: " + status.error().message},
        parse_json(response.body).value_or(nullptr));
  }
  proto::KeyTableRequest revocation;
  revocation.set_revoked_name(key.name());
  revocation.mutable_condition()->set_issuer_name(caller.key_name);
  // Nobody has its secret, so a failure of this does no harm.
  std::ignore = co_await await_callback<KeyChangeOutcome>(
      [&](auto on_done) { commit_key_change(context, keys, std::move(revocation), std::move(on_done)); });
  co_return make_error_response(
      {ErrorCode::kConflict,
       status.error().message + " while the key was created: create it under another name"});
}

Task<> create_key(const GatewayContext& context, KeyCache& keys, ApiRequest request, HttpResponder respond) {
  Result<proto::ApiKey> key = co_await parse_new_key(context, request);
  if (!key) {
    respond(make_error_response(key.error()));
    co_return;
  }
  json::object body = format_key(*key);
  std::string key_json = format_json(body);
  const std::string secret = generate_key_secret();
  body["secret"] = secret;
  key->set_secret_sha256(compute_sha256(secret));
  proto::KeyTableRequest change;
  *change.mutable_created_key() = *key;
  HttpResponse response = co_await await_callback<HttpResponse>([&](HttpResponder on_done) {
    spawn_task(context.cluster_loop,
               run_request_task(commit_new_keys(context, keys, std::move(request), "created_key",
                                                std::move(key_json), std::move(change), std::move(body),
                                                std::move(on_done))));
  });
  if (response.status < get_http_status(ErrorCode::kInvalidArgument)) {
    response = co_await confirm_new_key(context, keys, request.caller, *key, std::move(response));
  }
  respond(std::move(response));
}

void handle_create(const GatewayContext& context, KeyCache& keys, ApiRequest request, HttpResponder respond) {
  spawn_task(context.cluster_loop,
             run_request_task(create_key(context, keys, std::move(request), std::move(respond))));
}

Task<> revoke_key(const GatewayContext& context, KeyCache& keys, std::string issuer_name, std::string name,
                  HttpResponder respond) {
  proto::KeyTableRequest change;
  change.set_revoked_name(name);
  change.mutable_condition()->set_issuer_name(issuer_name);
  KeyChangeOutcome outcome = co_await await_callback<KeyChangeOutcome>(
      [&](auto on_done) { commit_key_change(context, keys, std::move(change), std::move(on_done)); });
  json::object body{{"name", name}, {"revoked", true}};
  if (outcome.unconfirmed_names) {
    const Result<json::object> changes = co_await wait_for_revoked_changes(context, name);
    if (changes) {
      body.insert(changes->begin(), changes->end());
    } else {
      outcome.unconfirmed_names = tl::unexpected(changes.error());
    }
  }
  respond(make_change_response(std::move(body), outcome));
}

void handle_revoke(const GatewayContext& context, KeyCache& keys, const ApiRequest& request,
                   HttpResponder respond) {
  spawn_task(context.cluster_loop,
             run_request_task(revoke_key(context, keys, request.caller.key_name,
                                         make_printable(request.path_parameter), std::move(respond))));
}

void handle_list(KeyCache& keys, const ApiRequest& /*request*/, HttpResponder respond) {
  respond(make_json_response(keys.read_table([](const KeyTable& table) {
    json::array entries;
    for (const auto& [name, key] : table.get_keys()) {
      entries.push_back(format_key(key));
    }
    return format_json(json::object{{"keys", std::move(entries)}});
  })));
}

void handle_export(const GatewayContext& context, KeyCache& keys, const ApiRequest& /*request*/,
                   HttpResponder respond) {
  const Result<std::string> lines =
      keys.read_table(format_key_table).and_then([](Result<std::string> text) { return text; });
  respond(make_export_response(context, lines, "application/x-ndjson"));
}

void handle_import(const GatewayContext& context, KeyCache& keys, const ApiRequest& request,
                   HttpResponder respond) {
  auto [list, errors, has_invalid_wall] = parse_key_lines(request.http.body);
  if (std::cmp_greater(list.walls_size(), kMaxChangedWallCount)) {
    errors.push_back({ErrorCode::kTooLarge, fmt::format("the import has {} walls, the limit is {}",
                                                        list.walls_size(), kMaxChangedWallCount)});
  }
  if (std::cmp_greater(list.keys_size(), kMaxImportedKeyCount)) {
    errors.push_back({ErrorCode::kTooLarge, fmt::format("the import has {} keys, the limit is {}",
                                                        list.keys_size(), kMaxImportedKeyCount)});
  }
  if (!errors.empty()) {
    respond(make_error_response(errors.front()));
    return;
  }
  json::array entries;
  std::ranges::transform(list.keys(), std::back_inserter(entries), format_key);
  for (const proto::WallRecord& wall : list.walls()) {
    entries.emplace_back(json::object()).get_object()["wall"] = format_wall(wall);
  }
  proto::KeyTableRequest change;
  *change.mutable_imported_keys() = std::move(list);
  spawn_task(context.cluster_loop,
             run_request_task(commit_new_keys(context, keys, request, "imported_keys", format_json(entries),
                                              std::move(change), {}, std::move(respond))));
}

}  // namespace

void add_key_routes(Router& router, const GatewayContext& context, KeyCache& keys) {
  router.add_route(
      {"POST", "/v1/keys", Role::kAdmin, std::bind_front(handle_create, std::cref(context), std::ref(keys))});
  router.add_route({"GET", "/v1/keys", Role::kAdmin, std::bind_front(handle_list, std::ref(keys))});
  router.add_route({"DELETE", "/v1/keys/{name}", Role::kAdmin,
                    std::bind_front(handle_revoke, std::cref(context), std::ref(keys))});
  router.add_route({"GET", "/v1/export/keys", Role::kAdmin,
                    std::bind_front(handle_export, std::cref(context), std::ref(keys))});
  router.add_route({"POST", "/v1/import/keys", Role::kAdmin,
                    std::bind_front(handle_import, std::cref(context), std::ref(keys)), kMaxKeyImportBytes});
}

}  // namespace driftless
