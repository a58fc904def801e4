// Asks a gateway which documents earlier loads have written.
#pragma once

#include <boost/json/array.hpp>
#include <span>
#include <string>
#include <vector>

#include "cli/loading/load_state.h"
#include "common/result.h"
#include "http/message.h"

namespace driftless {

class GatewayClient;

struct FileQuery {
  std::string source;
  std::vector<std::string> ids;
};

// Collects the visible documents that its requests return. Not thread-safe.
class StoredFileReader {
 public:
  // headers are those of the writes, because a metadata hash depends on kWallRemovalHeader.
  StoredFileReader(GatewayClient& client, HttpHeaders headers, bool may_remove_walls)
      : client_(client), headers_(std::move(headers)), may_remove_walls_(may_remove_walls) {}

  // Adds the documents whose kLoadField is load_id, as part of the source.
  [[nodiscard]] Status list_source(const std::string& load_id, bool lists_only_later_walls);
  // Adds the documents in which field, one that `load` adds, has one of the values.
  [[nodiscard]] Status list_matches(std::string_view field, std::span<const std::string> values,
                                    bool lists_only_later_walls);
  // Adds the documents with the IDs of the queries. Returns for each query whether a hidden one has its
  // source.
  [[nodiscard]] Result<std::vector<bool>> find_documents(std::span<const FileQuery> queries);

  // Returns a reader without results, for another thread.
  StoredFileReader copy_settings() const { return {client_, headers_, may_remove_walls_}; }
  // other has found documents, and listed no source.
  void add_results(StoredFileReader other);

  StoredFiles& get_files() { return files_; }
  // Those of the last reply that has named them.
  const WallFields& get_wall_fields() const { return wall_fields_; }

 private:
  Result<boost::json::object> post_query(const char* target, const std::string& body);
  Status list_documents(boost::json::object request, bool is_source);

  GatewayClient& client_;
  const HttpHeaders headers_;
  const bool may_remove_walls_;
  StoredFiles files_;
  WallFields wall_fields_{std::in_place};
};

// Returns the document's visible passages, in the form of a line's member "passages".
[[nodiscard]] Result<boost::json::array> read_stored_passages(GatewayClient& client, const std::string& id);

// Returns their stored texts. Fails with kPreconditionFailed if the text has changed since it was listed.
[[nodiscard]] Result<std::vector<std::string>> read_stored_texts(GatewayClient& client,
                                                                 const ListedDocument& document);

}  // namespace driftless
