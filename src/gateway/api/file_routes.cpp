// The routes by which `load` finds the documents of its earlier runs.
#include <absl/container/flat_hash_map.h>
#include <absl/strings/numbers.h>

#include "access/wall_guard.h"
#include "common/json.h"
#include "gateway/api/json_routes.h"
#include "gateway/api/routes.h"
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

struct FileQueries {
  std::vector<std::string> ids;
  std::vector<std::pair<std::string, size_t>> files;  // The source of each, and the end of its part of ids.
};

Result<FileQueries> parse_file_queries(std::string_view text) {
  const Result<json::value> body = parse_json(text);
  DRIFTLESS_RETURN_IF_ERROR(body);
  if (!has_members(*body, {"files"}) || !body->at("files").is_array()) {
    return make_error(ErrorCode::kInvalidArgument, "the body is {}: expected an object with the list files",
                      abbreviate_json(*body));
  }
  FileQueries queries;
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
    queries.files.emplace_back(file.at("source").get_string(), queries.ids.size());
  }
  return queries;
}

// Records the returned IDs in the audit log. A null element stands for no document.
Result<json::array> format_files(const ApiRequest& request, std::span<const LoadedFile* const> files,
                                 bool adds_metadata_hash = false) {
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
      if (adds_metadata_hash) {
        elements.back().as_object()[kMetadataHashField] = file->metadata_hash;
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

Task<Result<std::string>> serve_find(const GatewayContext& context, const ApiRequest& request) {
  const Result<FileQueries> queries =
      co_await run_work(&context.workers, [&] { return parse_file_queries(request.http.body); });
  if (!queries) {
    co_return tl::unexpected(queries.error());
  }
  const Result<std::vector<LoadedFile>> files =
      co_await read_loaded_files(context, queries->ids, request.caller);
  if (!files) {
    co_return tl::unexpected(files.error());
  }
  co_return co_await run_work(&context.workers, [&] {
    return format_files(request, match_files(*queries, *files)).map([](json::array elements) {
      return format_json(json::object{{"files", std::move(elements)}});
    });
  });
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
};

Result<ListRequest> parse_list_request(const ApiRequest& request) {
  Result<json::value> body = parse_json(request.http.body);
  DRIFTLESS_RETURN_IF_ERROR(body);
  if (is_json_object(*body)) {
    body->get_object().emplace("cursor", nullptr);
    body->get_object().emplace("later_walls", nullptr);
  }
  if (!has_members(*body, {"load", "cursor", "later_walls"}) || !body->at("load").is_string()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the body is {}: expected an object with the string load, and optionally cursor and later_walls",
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
  filter[kLoadField] = body->at("load");
  return ListRequest{format_json(filter), std::move(*cursor), !later_walls.is_null(), later_walls == "only"};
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
  const bool has_walls =
      guard != nullptr && (!guard->get_wall_fields() || !guard->get_wall_fields()->empty());
  if (list->lists_only_later_walls && !has_walls) {
    co_return R"({"files":[],"next_cursor":null})";
  }
  const bool is_first_page = list->cursor.bucket == 0 && list->cursor.after_id.empty();
  if (list->checks_later_walls && is_first_page && has_walls && guard->is_caller_restricted()) {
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
    return format_files(request, listed_files, list->checks_later_walls).map([&](json::array elements) {
      return format_json(
          json::object{{"files", std::move(elements)},
                       {"next_cursor", next ? json::value(fmt::format("{}:{}", next->bucket, next->after_id))
                                            : json::value()}});
    });
  });
}

}  // namespace

void add_file_routes(Router& router, const GatewayContext& context) {
  add_json_route(router, context, {"POST", "/v1/files/find", Role::kWrite}, serve_find);
  add_json_route(router, context, {"POST", "/v1/files/list", Role::kWrite}, serve_file_list);
}

}  // namespace driftless
