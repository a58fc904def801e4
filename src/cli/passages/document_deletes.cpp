#include "cli/passages/document_deletes.h"

#include <map>

#include "cli/loading/document_lines.h"
#include "common/hash.h"
#include "common/json.h"
#include "common/limits.h"
#include "common/passages/document_id.h"
#include "schema/document_source.h"
#include "schema/passage.h"

namespace driftless {

Status mark_documents(GatewayClient& client, std::span<const ListedDocument* const> documents,
                      std::set<std::string>& unmarked_ids) {
  constexpr size_t kIdsPerUpdate = 500;
  constexpr size_t kMarkBytes = 4;
  const std::string mark = std::string(kDeleteMarkPrefix) + encode_hex(generate_random_bytes(kMarkBytes));
  // By load ID, and by whether the metadata has no room for the mark.
  std::map<std::pair<std::string, bool>, std::vector<std::string>> ids_by_group;
  for (const ListedDocument* document : documents) {
    if (!document->load_id.empty()) {
      const bool is_full = document->metadata.size() + mark.size() + sizeof(R"([,""])") > kMaxMetadataBytes;
      ids_by_group[{document->load_id, is_full}].push_back(document->id);
      unmarked_ids.insert(document->id);
    }
  }
  for (const auto& [group, all_ids] : ids_by_group) {
    const auto& [load_id, is_full] = group;
    for (std::span rest(all_ids); !rest.empty();) {
      const std::span ids = rest.first(std::min(rest.size(), kIdsPerUpdate));
      rest = rest.subspan(ids.size());
      // Without kLoadField in the filter, the update would take a document back from another source.
      boost::json::object update{
          {"filter", boost::json::object{{kDocumentField, boost::json::array(ids.begin(), ids.end())},
                                         {kLoadField, load_id}}},
          {"set", boost::json::object{{kLoadField, boost::json::array{load_id, mark}}}},
          {"confirm", true}};
      // This makes room. It changes the hash, so the delete takes another attempt.
      if (is_full) {
        update["remove"] = boost::json::array{kSourceField};
      }
      DRIFTLESS_RETURN_IF_ERROR(send_write(client, {"POST", "/v1/update", format_json(update)}).body);
      for (const std::string& id : ids) {
        unmarked_ids.erase(id);
      }
    }
  }
  return {};
}

Result<uint64_t> delete_documents(
    GatewayClient& client, const HttpHeaders& headers, size_t concurrency,
    std::span<const ListedDocument* const> documents,
    const std::function<void(std::string_view, std::string_view)>& on_rejected) {
  BulkSender sender(client, "/v1/documents", headers, concurrency,
                    [&](const BulkSender::LineLocation& location, std::string_view message) {
                      on_rejected(location.source, message);
                    });
  for (const ListedDocument* document : documents) {
    std::ignore = sender.add_line({&document->id, 1}, format_delete_line(*document), {document->id});
  }
  DRIFTLESS_RETURN_IF_ERROR(sender.finish());
  return sender.get_acknowledged_count();
}

}  // namespace driftless
