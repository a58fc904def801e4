// Asks a gateway which documents earlier loads have written.
#pragma once

#include <boost/json/array.hpp>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/result.h"

namespace driftless {

class GatewayClient;

struct FileQuery {
  std::string source;
  std::vector<std::string> ids;
};

struct StoredFile {
  std::string id;  // Empty if the document is behind the API key's wall.
  std::string digest;
  bool has_source = true;
  bool has_wall_on_id = false;  // Storing the document under another ID would lift a wall.
  bool has_later_wall = false;
  std::string source;  // Set only with has_later_wall.
};

// Returns, for each query, the first of its IDs whose document has its source, or else that has none.
[[nodiscard]] Result<std::vector<std::optional<StoredFile>>> find_stored_files(
    GatewayClient& client, std::span<const FileQuery> queries);

// Returns the document's visible passages, as GET /v1/document has them.
[[nodiscard]] Result<boost::json::array> read_stored_passages(GatewayClient& client, const std::string& id);

// By document ID.
using DocumentDigests = std::map<std::string, std::string>;

// The member later_walls of POST /v1/files/list.
enum class LaterWalls { kIgnore, kCheck, kOnly };

struct LoadedDocuments {
  DocumentDigests digests;
  std::map<std::string, std::string> metadata_hashes;  // By ID. Only with LaterWalls::kCheck.
  std::vector<StoredFile> later_wall_documents;
};

// Returns the visible documents whose kLoadField is load_id.
[[nodiscard]] Result<LoadedDocuments> list_loaded_documents(GatewayClient& client, const std::string& load_id,
                                                            LaterWalls later_walls);

}  // namespace driftless
