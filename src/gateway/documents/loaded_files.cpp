#include "gateway/documents/loaded_files.h"

#include <absl/container/flat_hash_set.h>

#include <map>

#include "access/declared_fields.h"
#include "access/wall_guard.h"
#include "common/json.h"
#include "common/passages/document_id.h"
#include "gateway/api/router.h"
#include "gateway/documents/document_states.h"
#include "gateway/selection/shard_selection.h"
#include "rpc/message.h"
#include "schema/document_source.h"
#include "schema/passage.h"

namespace driftless {
namespace {

constexpr uint32_t kDocumentsPerPage = 10'000;

bool has_wall_on_id(WallGuard& guard, std::string_view metadata) {
  if (const WallFields& fields = guard.get_wall_fields();
      fields && !fields->contains(std::string(kDocumentField))) {
    return false;
  }
  boost::json::object other_fields = parse_metadata(metadata);
  other_fields.erase(kDocumentField);
  return !guard.check_replacement(metadata, format_json(other_fields));
}

void add_file(const std::string& id, const proto::DocumentState& state, const Caller& caller,
              std::vector<LoadedFile>& files) {
  if (state.metadata().empty()) {
    return;
  }
  LoadedFile& file = files.emplace_back(LoadedFile{id});
  for (const std::string& metadata : state.metadata()) {
    file.is_visible &= caller.may_see_metadata(metadata);
    file.has_wall_on_id |= caller.wall_guard && has_wall_on_id(*caller.wall_guard, metadata);
    if (file.source.empty()) {
      file.source = find_document_source(metadata);
      const boost::json::value digest = parse_metadata(metadata)[kDigestField];
      file.digest = digest.is_string() ? digest.get_string().subview() : "";
    }
  }
  file.has_later_wall =
      caller.wall_guard && has_declared_fields(file.digest) &&
      (file.has_wall_on_id || std::ranges::any_of(state.metadata(), [&](const std::string& metadata) {
         return has_changed_wall_field(file.digest, metadata, caller.wall_guard->get_wall_fields());
       }));
}

}  // namespace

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
  co_return co_await run_work(&context.workers, [&] {
    std::vector<LoadedFile> files;
    for (const auto& [id, state] : states.documents) {
      add_file(id, state, caller, files);
    }
    return files;
  });
}

Task<Result<DocumentIdPage>> list_document_id_page(const GatewayContext& context, const std::string& filter,
                                                   LoadCursor cursor) {
  const ShardMap shard_map = context.topology_source.get_shard_map();
  DocumentIdPage page;
  // The shards hold similar numbers of documents, so doubling their count reads little beyond one page.
  for (uint32_t shard_count = 1; cursor.shard < shard_map.get_shard_id_limit(); shard_count *= 2) {
    if (page.ids.size() >= kDocumentsPerPage) {
      page.next_cursor = std::move(cursor);
      break;
    }
    std::map<uint32_t, proto::SelectResponse> replies;
    const ShardVisitor select_documents = [&](ShardId shard) -> Task<Status> {
      proto::SelectRequest request;
      request.set_filter(filter);
      request.set_after_id(to_underlying(shard) == cursor.shard ? cursor.after_id : "");
      request.set_limit(kDocumentsPerPage);
      request.set_lists_documents(true);
      const Result<std::string> reply = co_await send_selection(context, shard, std::move(request));
      co_return reply.and_then(parse_message<proto::SelectResponse>).map([&](proto::SelectResponse response) {
        replies[to_underlying(shard)] = std::move(response);
      });
    };
    std::vector<ShardId> shards;
    std::ranges::copy_if(shard_map.get_shards(), std::back_inserter(shards), [&](ShardId shard) {
      return to_underlying(shard) >= cursor.shard && to_underlying(shard) < cursor.shard + shard_count;
    });
    const Status status = co_await visit_shards(std::move(shards), kMaxConcurrentReadCount, select_documents);
    if (!status) {
      co_return tl::unexpected(status.error());
    }
    cursor = {cursor.shard + shard_count};
    for (auto& [shard, reply] : replies) {
      std::ranges::move(*reply.mutable_document_ids(), std::back_inserter(page.ids));
      if (std::cmp_equal(reply.document_ids_size(), kDocumentsPerPage)) {
        cursor = {shard, page.ids.back()};
        break;
      }
    }
  }
  co_return page;
}

}  // namespace driftless
