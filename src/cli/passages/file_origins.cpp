#include "cli/passages/file_origins.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/json.h"
#include "common/passages/document_id.h"
#include "schema/document_source.h"

namespace driftless {
namespace {

// A wall on kDocumentField cannot follow a file to its new ID.
Status check_walls_on_id(GatewayClient& client, const std::string& id, const boost::json::object& metadata) {
  const FileQuery query{find_document_source(format_json(metadata)), {id}};
  const Result<std::vector<std::optional<StoredFile>>> files = find_stored_files(client, {&query, 1});
  DRIFTLESS_RETURN_IF_ERROR(files);
  if (const std::optional<StoredFile>& file = files->front(); file && file->has_wall_on_id) {
    return make_error(ErrorCode::kConflict,
                      "the file has moved from {}, which a wall hides by that ID: move it back, or add its "
                      "new ID to the wall and pass --allow-wall-removal",
                      id);
  }
  return {};
}

}  // namespace

void FileOrigins::add_documents(const DocumentDigests& documents) {
  // An e-mail precedes its attachments in this order.
  for (const auto& [id, digest] : documents) {
    Origin* mail = nullptr;
    size_t end_index = id.rfind('/');
    for (; end_index != std::string::npos && end_index != 0; end_index = id.rfind('/', end_index - 1)) {
      if (const auto found = origins_.find(id.substr(0, end_index));
          found != origins_.end() && get_bytes_digest(found->second.digest) == get_bytes_digest(digest)) {
        mail = &found->second;
        break;
      }
    }
    if (mail != nullptr) {
      mail->suffixes.push_back(id.substr(end_index));
    } else if (!get_bytes_digest(digest).empty()) {
      origins_[id].digest = digest;
      ids_by_bytes_digest_[std::string(get_bytes_digest(digest))].insert(id);
    }
  }
}

void FileOrigins::remove_document(const std::string& id) {
  if (const auto origin = origins_.extract(id)) {
    ids_by_bytes_digest_.find(get_bytes_digest(origin.mapped().digest))->second.erase(id);
  }
}

bool FileOrigins::has_other_origin(std::string_view content_digest, const std::string& own_id) const {
  const std::set<std::string>& ids = get_origins(content_digest);
  return ids.size() > ids.count(own_id);
}

const std::set<std::string>& FileOrigins::get_origins(std::string_view content_digest) const {
  static const std::set<std::string> kNoIds;
  const auto found = ids_by_bytes_digest_.find(get_bytes_digest(content_digest));
  return found == ids_by_bytes_digest_.end() ? kNoIds : found->second;
}

Result<OriginMetadata> FileOrigins::read_metadata(GatewayClient& client, std::string_view content_digest,
                                                  bool may_remove_walls) const {
  constexpr size_t kMaxNamedIdCount = 3;
  std::vector ids(get_origins(content_digest).begin(), get_origins(content_digest).end());
  const auto has_other_declarations = [&](const std::string& id) {
    return !origins_.at(id).digest.starts_with(content_digest);
  };
  if (!std::ranges::all_of(ids, has_other_declarations)) {
    std::erase_if(ids, has_other_declarations);
  }
  OriginMetadata metadata_by_suffix;
  for (const std::string& id : ids) {
    for (const std::string& suffix : origins_.at(id).suffixes) {
      Result<boost::json::array> passages = read_stored_passages(client, id + suffix);
      DRIFTLESS_RETURN_IF_ERROR(passages);
      if (!may_remove_walls && !passages->empty()) {
        DRIFTLESS_RETURN_IF_ERROR(
            check_walls_on_id(client, id + suffix, passages->front().at("metadata").as_object()));
      }
      for (boost::json::value& passage : *passages) {
        boost::json::object& metadata = passage.at("metadata").as_object();
        for (const std::string_view field : {kDocumentField, kSourceField, kLoadField, kAttachmentField}) {
          metadata.erase(field);
        }
        metadata[kDigestField] = origins_.at(ids.front()).digest;
        if (metadata_by_suffix.try_emplace(suffix, metadata).first->second != metadata) {
          return make_error(ErrorCode::kConflict,
                            "the file has moved from {}, whose passages differ in their metadata: make that "
                            "equal with an update, or pass --allow-wall-removal to store only the declared "
                            "metadata",
                            fmt::join(std::span(ids).first(std::min(ids.size(), kMaxNamedIdCount)), " or "));
        }
      }
    }
  }
  return metadata_by_suffix;
}

}  // namespace driftless
