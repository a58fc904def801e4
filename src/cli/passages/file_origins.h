// Finds the document that a renamed or moved file had, so that a sync keeps what updates have set.
#pragma once

#include <boost/json/object.hpp>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "cli/passages/stored_files.h"

namespace driftless {

// The stored metadata of a file's documents, by the suffix of their IDs: "" or an attachment's "/NAME". Of
// the fields that `load` adds, it has only kDigestField.
using OriginMetadata = std::map<std::string, boost::json::object>;

// The documents of a sync that may have lost their files. Its const methods are thread-safe.
class FileOrigins {
 public:
  void add_documents(const DocumentDigests& documents);
  // For a document whose file has stayed.
  void remove_document(const std::string& id);

  // Whether the document of some file, other than own_id, has the bytes of content_digest.
  bool has_other_origin(std::string_view content_digest, const std::string& own_id) const;
  // Returns all those documents.
  const std::set<std::string>& get_origins(std::string_view content_digest) const;

  // Reads those documents, or only the ones that also had the declared metadata of content_digest. Fails with
  // kConflict if their passages differ in metadata, or if a wall hides one by its ID and may_remove_walls is
  // false.
  [[nodiscard]] Result<OriginMetadata> read_metadata(GatewayClient& client, std::string_view content_digest,
                                                     bool may_remove_walls) const;

 private:
  struct Origin {
    std::string digest;
    std::vector<std::string> suffixes{""};
  };

  std::map<std::string, Origin> origins_;  // By ID.
  std::map<std::string, std::set<std::string>, std::less<>> ids_by_bytes_digest_;
};

}  // namespace driftless
