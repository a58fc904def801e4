// The routes by which `load` finds the documents of its earlier runs.
#include <absl/container/flat_hash_map.h>
#include <absl/strings/numbers.h>

#include <set>

#include "access/wall_guard.h"
#include "common/json.h"
#include "gateway/api/json_routes.h"
#include "gateway/api/routes.h"
#include "gateway/backup/attachment_walls.h"
#include "gateway/documents/line_amendment.h"
#include "gateway/documents/loaded_files.h"
#include "gateway/selection/change_audit.h"
#include "query/filter.h"
#include "schema/document_source.h"
#include "schema/passage.h"

namespace driftless {
namespace {

namespace json = boost::json;

// Whether value is an object with these members, and no others.
bool has_members(const json::value& value, std::initializer_list<std::string_view> names) {
  return is_json_object(value) && value.get_object().size() == names.size() &&
         std::ranges::all_of(names, [&](std::string_view name) { return value.get_object().contains(name); });
}

// Removes the optional member "details" from body, and returns whether it was true.
bool take_details_member(json::value& body) {
  const json::value* details = is_json_object(body) ? body.get_object().if_contains("details") : nullptr;
  if (details == nullptr || !details->is_bool()) {
    return false;
  }
  const bool has_details = details->get_bool();
  body.get_object().erase("details");
  return has_details;
}

// Null if the gateway may have missed a wall.
json::value format_wall_fields(const Caller& caller) {
  if (!caller.wall_guard) {
    return json::array();
  }
  const WallFields& fields = caller.wall_guard->get_wall_fields();
  return fields ? json::value(json::array(fields->begin(), fields->end())) : json::value();
}

bool has_any_wall(const WallGuard* guard) {
  return guard != nullptr && (!guard->get_wall_fields() || !guard->get_wall_fields()->empty());
}

struct FileQueries {
  bool has_details = false;
  std::vector<std::string> ids;
  std::vector<std::pair<std::string, size_t>> files;  // The source of each, and the end of its part of ids.
  std::set<std::string> attachment_ids;  // Of the files whose two IDs are an e-mail's and its attachment's.
};

Result<FileQueries> parse_file_queries(std::string_view text) {
  Result<json::value> body = parse_json(text);
  DRIFTLESS_RETURN_IF_ERROR(body);
  FileQueries queries{.has_details = take_details_member(*body)};
  if (!has_members(*body, {"files"}) || !body->at("files").is_array()) {
    return make_error(ErrorCode::kInvalidArgument, "the body is {}: expected an object with the list files",
                      abbreviate_json(*body));
  }
  for (const json::value& file : body->at("files").get_array()) {
    if (!has_members(file, {"source", "ids"}) || !file.at("source").is_string() ||
        !file.at("ids").is_array() ||
        !std::ranges::all_of(file.at("ids").get_array(), &json::value::is_string)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "files has {}: expected an object with the string source and the list of strings ids",
                        abbreviate_json(file));
    }
    for (const json::value& id : file.at("ids").get_array()) {
      DRIFTLESS_RETURN_IF_ERROR(validate_id(queries.ids.emplace_back(id.get_string())));
    }
    if (const json::array& ids = file.at("ids").get_array();
        ids.size() == 2 && queries.ids.back().starts_with(std::string(ids[0].get_string()) + '/')) {
      queries.attachment_ids.insert(queries.ids.back());
    }
    queries.files.emplace_back(file.at("source").get_string(), queries.ids.size());
  }
  return queries;
}

// Records the returned IDs in the audit log. A null element stands for no document.
Result<json::array> format_files(const ApiRequest& request, std::span<const LoadedFile* const> files,
                                 bool adds_metadata_hash = false, bool has_details = false) {
  ChangeAudit audit(request, "documents");
  json::array elements;
  for (const LoadedFile* file : files) {
    if (file == nullptr) {
      elements.emplace_back(nullptr);
    } else if (!file->is_visible) {
      elements.push_back(json::object{{"id", nullptr}, {"digest", nullptr}, {"has_source", true}});
    } else {
      DRIFTLESS_RETURN_IF_ERROR(audit.record_id(file->id));
      elements.push_back(
          json::object{{"id", file->id},
                       {"digest", file->digest.empty() ? json::value() : json::value(file->digest)},
                       {"has_source", !file->source.empty()}});
      if (adds_metadata_hash || has_details) {
        elements.back().as_object()[kMetadataHashField] = file->metadata_hash;
      }
      if (has_details) {
        elements.back().as_object()["text_hash"] = format_text_hash(file->text_hash);
        elements.back().as_object()["metadata"] = parse_metadata(file->metadata);
        elements.back().as_object()["has_mixed_metadata"] = file->has_mixed_metadata;
        if (file->has_joint_wall) {
          elements.back().as_object()["has_joint_wall"] = true;
        }
      }
      if (file->has_wall_on_id) {
        elements.back().as_object()["has_wall_on_id"] = true;
      }
      if (file->has_later_wall) {
        elements.back().as_object()["has_later_wall"] = true;
        elements.back().as_object()["source"] = file->source;
      }
    }
  }
  audit.finish_audit();
  return elements;
}

// Returns the first document of each query that has its source, or else the first visible one that has none.
std::vector<const LoadedFile*> match_files(const FileQueries& queries,
                                           std::span<const LoadedFile> stored_files) {
  absl::flat_hash_map<std::pair<std::string, std::string>, const LoadedFile*> files_by_id_and_source;
  for (const LoadedFile& file : stored_files) {
    if (!file.source.empty() || file.is_visible) {
      files_by_id_and_source[{file.id, file.source}] = &file;
    }
  }
  std::vector<const LoadedFile*> matches;
  for (size_t index = 0; const auto& [source, end_index] : queries.files) {
    const LoadedFile*& match = matches.emplace_back();
    const std::span ids = std::span(queries.ids).subspan(index, end_index - index);
    index = end_index;
    for (const std::string& stored_source : {source, std::string()}) {
      for (const std::string& id : match == nullptr ? ids : ids.first(0)) {
        const auto found = files_by_id_and_source.find(std::pair(id, stored_source));
        match = match == nullptr && found != files_by_id_and_source.end() ? found->second : match;
      }
    }
  }
  return matches;
}

Result<std::string> format_find_reply(const ApiRequest& request, const FileQueries& queries,
                                      std::span<const LoadedFile> files) {
  Result<json::array> matches = format_files(request, match_files(queries, files));
  DRIFTLESS_RETURN_IF_ERROR(matches);
  json::object reply{{"files", std::move(*matches)}};
  if (queries.has_details) {
    std::vector<const LoadedFile*> visible_files;
    for (const LoadedFile& file : files) {
      if (file.is_visible) {
        visible_files.push_back(&file);
      }
    }
    Result<json::array> documents =
        format_files(request, visible_files, /*adds_metadata_hash=*/true, /*has_details=*/true);
    DRIFTLESS_RETURN_IF_ERROR(documents);
    reply["documents"] = std::move(*documents);
    reply["wall_fields"] = format_wall_fields(request.caller);
  }
  return format_json(reply);
}

// An update that had started before an attachment was written misses it, and may not have reached its e-mail
// yet. The two are therefore read once the updates of the attachment's shard have ended on both shards.
Task<Result<std::vector<LoadedFile>>> read_queried_files(const GatewayContext& context,
                                                         const FileQueries& queries, const Caller& caller) {
  if (queries.attachment_ids.empty() || !has_any_wall(caller.wall_guard.get())) {
    co_return co_await read_loaded_files(context, queries.ids, caller);
  }
  const std::set<std::string> distinct_ids(queries.ids.begin(), queries.ids.end());
  std::vector<std::string> ids(distinct_ids.begin(), distinct_ids.end());
  std::vector<std::string> attachment_ids(queries.attachment_ids.begin(), queries.attachment_ids.end());
  const Result<EmailStates> states =
      co_await read_email_states(context, *caller.wall_guard, std::move(attachment_ids), std::move(ids));
  if (!states) {
    co_return tl::unexpected(states.error());
  }
  co_return co_await run_work(&context.workers,
                              [&] { return describe_loaded_files(states->emails, caller); });
}

Task<Result<std::string>> serve_find(const GatewayContext& context, const ApiRequest& request) {
  const Result<FileQueries> queries =
      co_await run_work(&context.workers, [&] { return parse_file_queries(request.http.body); });
  if (!queries) {
    co_return tl::unexpected(queries.error());
  }
  const Result<std::vector<LoadedFile>> files =
      co_await read_queried_files(context, *queries, request.caller);
  if (!files) {
    co_return tl::unexpected(files.error());
  }
  co_return co_await run_work(&context.workers, [&] { return format_find_reply(request, *queries, *files); });
}

// A cursor is the bucket, a colon, and the last listed ID of that bucket.
Result<LoadCursor> parse_cursor(const json::value& value) {
  LoadCursor cursor;
  const std::string text(value.is_string() ? value.get_string().subview() : "");
  const size_t colon_index = text.find(':');
  if (value.is_null()) {
    return cursor;
  }
  if (colon_index == std::string::npos || !absl::SimpleAtoi(text.substr(0, colon_index), &cursor.bucket)) {
    return make_error(ErrorCode::kInvalidArgument, "cursor is {}: expected the next_cursor of this route",
                      abbreviate_json(value));
  }
  cursor.after_id = text.substr(colon_index + 1);
  return cursor;
}

struct ListRequest {
  std::string load_filter;
  LoadCursor cursor;
  bool checks_later_walls = false;
  bool lists_only_later_walls = false;
  bool has_details = false;
  bool lists_load = true;
};

// Whether value is an object that gives one of the fields that `load` adds a list of strings.
bool is_load_field_match(const json::value& value) {
  if (!is_json_object(value) || value.get_object().size() != 1) {
    return false;
  }
  const auto& [field, values] = *value.get_object().begin();
  return is_load_field(field) && values.is_array() &&
         std::ranges::all_of(values.get_array(), &json::value::is_string);
}

Result<ListRequest> parse_list_request(const ApiRequest& request) {
  Result<json::value> body = parse_json(request.http.body);
  DRIFTLESS_RETURN_IF_ERROR(body);
  if (is_json_object(*body)) {
    body->get_object().emplace("cursor", nullptr);
    body->get_object().emplace("later_walls", nullptr);
  }
  const bool has_details = take_details_member(*body);
  const bool lists_load =
      has_members(*body, {"load", "cursor", "later_walls"}) && body->at("load").is_string();
  if (!lists_load &&
      (!has_members(*body, {"match", "cursor", "later_walls"}) || !is_load_field_match(body->at("match")))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the body is {}: expected an object with the string load or the object match, and "
                      "optionally cursor, later_walls and details",
                      abbreviate_json(*body));
  }
  const json::value& later_walls = body->at("later_walls");
  if (!later_walls.is_null() && later_walls != "check" && later_walls != "only") {
    return make_error(ErrorCode::kInvalidArgument, R"(later_walls is {}: expected "check" or "only")",
                      abbreviate_json(later_walls));
  }
  Result<LoadCursor> cursor = parse_cursor(body->at("cursor"));
  DRIFTLESS_RETURN_IF_ERROR(cursor);
  json::object filter;
  if (lists_load) {
    filter[kLoadField] = body->at("load");
  } else {
    filter = body->at("match").get_object();
  }
  return ListRequest{format_json(filter),   std::move(*cursor), !later_walls.is_null(),
                     later_walls == "only", has_details,        lists_load};
}

// A caller cannot tell whether the file of a hidden document is among those that it loads.
Task<Status> check_hidden_documents(const GatewayContext& context, const Caller& caller,
                                    const std::string& load_filter) {
  for (std::optional<LoadCursor> cursor = LoadCursor(); cursor;) {
    Result<DocumentIdPage> page = co_await list_document_id_page(context, load_filter, *cursor);
    if (!page) {
      co_return tl::unexpected(page.error());
    }
    const Result<std::vector<LoadedFile>> files = co_await read_loaded_files(context, page->ids, caller);
    if (!files) {
      co_return tl::unexpected(files.error());
    }
    if (std::ranges::any_of(*files,
                            [](const LoadedFile& file) { return !file.is_visible && file.has_later_wall; })) {
      co_return make_error(
          ErrorCode::kForbidden,
          "a wall that no load has declared hides a document of this source from the caller, "
          "so its renamed file could leave that wall: load with a key that sees the whole source");
    }
    cursor = std::move(page->next_cursor);
  }
  co_return Status();
}

Task<Result<std::string>> serve_file_list(const GatewayContext& context, const ApiRequest& request) {
  const Result<ListRequest> list =
      co_await run_work(&context.workers, [&] { return parse_list_request(request); });
  if (!list) {
    co_return tl::unexpected(list.error());
  }
  const WallGuard* guard = request.caller.wall_guard.get();
  const bool has_walls = has_any_wall(guard);
  if (list->lists_only_later_walls && !has_walls) {
    co_return R"({"files":[],"next_cursor":null})";
  }
  const bool is_first_page = list->cursor.bucket == 0 && list->cursor.after_id.empty();
  if (list->lists_load && list->checks_later_walls && is_first_page && has_walls &&
      guard->is_caller_restricted()) {
    const Status status = co_await check_hidden_documents(context, request.caller, list->load_filter);
    if (!status) {
      co_return tl::unexpected(status.error());
    }
  }
  const std::string filter = co_await run_work(
      &context.workers, [&] { return combine_filters(list->load_filter, request.caller.mandatory_filter); });
  const Result<DocumentIdPage> page = co_await list_document_id_page(context, filter, list->cursor);
  if (!page) {
    co_return tl::unexpected(page.error());
  }
  const Result<std::vector<LoadedFile>> files =
      co_await read_loaded_files(context, page->ids, request.caller);
  if (!files) {
    co_return tl::unexpected(files.error());
  }
  co_return co_await run_work(&context.workers, [&] {
    std::vector<const LoadedFile*> listed_files;
    for (const LoadedFile& file : *files) {
      if (file.is_visible && (file.has_later_wall || !list->lists_only_later_walls)) {
        listed_files.push_back(&file);
      }
    }
    const std::optional<LoadCursor>& next = page->next_cursor;
    return format_files(request, listed_files, list->checks_later_walls, list->has_details)
        .map([&](json::array elements) {
          json::object reply{
              {"files", std::move(elements)},
              {"next_cursor",
               next ? json::value(fmt::format("{}:{}", next->bucket, next->after_id)) : json::value()}};
          if (list->has_details) {
            reply["wall_fields"] = format_wall_fields(request.caller);
          }
          return format_json(reply);
        });
  });
}

}  // namespace

void add_file_routes(Router& router, const GatewayContext& context) {
  add_json_route(router, context, {"POST", "/v1/files/find", Role::kWrite}, serve_find);
  add_json_route(router, context, {"POST", "/v1/files/list", Role::kWrite}, serve_file_list);
}

}  // namespace driftless
