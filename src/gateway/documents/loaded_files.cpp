#include "gateway/documents/loaded_files.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>

#include "access/declared_fields.h"
#include "access/wall_guard.h"
#include "common/json.h"
#include "common/passages/document_id.h"
#include "gateway/api/router.h"
#include "gateway/documents/document_states.h"
#include "gateway/documents/metadata_hash.h"
#include "gateway/selection/shard_selection.h"
#include "rpc/message.h"
#include "schema/document_source.h"
#include "schema/passage.h"

namespace driftless {
namespace {

constexpr uint32_t kDocumentsPerPage = 10'000;

// Whether the changed wall fields hide the passage only together with declared ones.
bool has_joint_wall(WallGuard& guard, std::string_view digest, const std::string& metadata) {
  const std::string changed = remove_recorded_wall_fields(digest, metadata, guard.get_wall_fields());
  boost::json::object declared_fields = parse_metadata(metadata);
  boost::json::object load_fields;
  for (const auto& [name, value] : parse_metadata(changed)) {
    if (name == kDocumentField || is_load_field(name)) {
      load_fields[name] = value;
    } else {
      declared_fields.erase(name);
    }
  }
  return !guard.check_replacement(/*passage_id=*/"", metadata, format_json(declared_fields)) &&
         guard.check_replacement(/*passage_id=*/"", changed, format_json(load_fields));
}

void add_file(const std::string& id, const proto::DocumentState& state, const Caller& caller,
              std::vector<LoadedFile>& files) {
  if (state.metadata().empty()) {
    return;
  }
  LoadedFile& file = files.emplace_back(LoadedFile{id});
  for (const std::string& metadata : state.metadata()) {
    file.is_visible &= caller.may_see_metadata(format_passage_id({id}), metadata);
    file.has_wall_on_id |= caller.wall_guard && has_wall_on_id(*caller.wall_guard, metadata);
    if (file.source.empty()) {
      file.source = find_document_source(metadata);
      file.digest = find_document_digest(metadata);
      file.metadata = metadata;
    } else if (const std::string digest = find_document_digest(metadata);
               !digest.empty() && digest != file.digest) {
      // Puts have mixed two versions. No file has zero documents, so a sync writes this one again.
      file.digest = file.digest.substr(0, file.digest.rfind('/')) + "/0";
    }
  }
  file.text_hash = state.text_hash();
  file.has_mixed_metadata = state.metadata_size() > 1;
  file.metadata_hash = compute_metadata_hash(std::vector(state.metadata().begin(), state.metadata().end()),
                                             caller.wall_guard.get());
  file.has_later_wall =
      caller.wall_guard && !find_declared_fields(file.digest).empty() &&
      (file.has_wall_on_id || std::ranges::any_of(state.metadata(), [&](const std::string& metadata) {
         return has_changed_wall_field(file.digest, metadata, caller.wall_guard->get_wall_fields());
       }));
  file.has_joint_wall = file.has_later_wall && has_joint_wall(*caller.wall_guard, file.digest, file.metadata);
}

// Sets ids to the first page after after_id of the shards that descend from the bucket's first one.
Task<Status> select_bucket_documents(const GatewayContext& context, const std::string& filter, ShardId bucket,
                                     std::string after_id, std::vector<std::string>& ids) {
  const ShardVisitor select_documents = [&](ShardId shard) -> Task<Status> {
    proto::SelectRequest request;
    request.set_filter(filter);
    request.set_after_id(after_id);
    request.set_limit(kDocumentsPerPage);
    request.set_lists_documents(true);
    const Result<std::string> reply = co_await send_selection(context, shard, std::move(request));
    co_return reply.and_then(parse_message<proto::SelectResponse>).map([&](proto::SelectResponse response) {
      const auto old_count = std::ssize(ids);
      std::ranges::move(*response.mutable_document_ids(), std::back_inserter(ids));
      std::ranges::inplace_merge(ids, ids.begin() + old_count);
      ids.resize(std::min<size_t>(ids.size(), kDocumentsPerPage));
    });
  };
  const ShardVisitor select_keys = [&](ShardId shard) {
    return visit_shard_or_children(context, shard, select_documents);
  };
  co_return co_await visit_shards(context.topology_source.get_shard_map().list_successors(bucket),
                                  kMaxConcurrentReadCount, select_keys);
}

}  // namespace

std::vector<LoadedFile> describe_loaded_files(const DocumentStates& states, const Caller& caller) {
  std::vector<LoadedFile> files;
  for (const auto& [id, state] : states.documents) {
    add_file(id, state, caller, files);
  }
  return files;
}

Task<Result<std::vector<LoadedFile>>> read_loaded_files(const GatewayContext& context,
                                                        std::span<const std::string> ids,
                                                        const Caller& caller) {
  const absl::flat_hash_set<std::string> distinct_ids(ids.begin(), ids.end());
  std::vector<std::string> id_list(distinct_ids.begin(), distinct_ids.end());
  const std::string no_request_id;
  const DocumentStates states = co_await read_document_states(context, std::move(id_list), no_request_id);
  if (!states.status) {
    co_return tl::unexpected(states.status.error());
  }
  co_return co_await run_work(&context.workers, [&] { return describe_loaded_files(states, caller); });
}

Task<Result<DocumentIdPage>> list_document_id_page(const GatewayContext& context, const std::string& filter,
                                                   LoadCursor cursor) {
  const uint32_t bucket_limit = context.topology_source.get_shard_map().get_bucket_count();
  DocumentIdPage page;
  // The buckets hold similar numbers of documents, so doubling their count reads little beyond one page.
  for (uint32_t bucket_count = 1; cursor.bucket < bucket_limit; bucket_count *= 2) {
    if (page.ids.size() >= kDocumentsPerPage) {
      page.next_cursor = std::move(cursor);
      break;
    }
    std::map<ShardId, std::vector<std::string>> ids_by_bucket;
    const ShardVisitor select_bucket = [&](ShardId bucket) {
      return select_bucket_documents(context, filter, bucket,
                                     to_underlying(bucket) == cursor.bucket ? cursor.after_id : "",
                                     ids_by_bucket[bucket]);
    };
    std::vector<ShardId> buckets;
    for (uint32_t number = cursor.bucket; number < std::min(cursor.bucket + bucket_count, bucket_limit);
         ++number) {
      buckets.push_back(ShardId{number});
    }
    const Status status = co_await visit_shards(std::move(buckets), kMaxConcurrentReadCount, select_bucket);
    if (!status) {
      co_return tl::unexpected(status.error());
    }
    cursor = {cursor.bucket + bucket_count};
    for (auto& [bucket, ids] : ids_by_bucket) {
      std::ranges::move(ids, std::back_inserter(page.ids));
      if (ids.size() == kDocumentsPerPage) {
        cursor = {to_underlying(bucket), page.ids.back()};
        break;
      }
    }
  }
  co_return page;
}

}  // namespace driftless
