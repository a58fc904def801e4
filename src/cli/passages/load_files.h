// The work of `driftless load`, which `restore` shares.
#pragma once

#include <string>
#include <vector>

#include "cli/client/client_options.h"

namespace driftless {

struct FileLoadOptions {
  std::vector<std::string> files;
  size_t concurrency = 24;
  std::vector<std::string> ignored_fields;
  std::string date_order;  // The input of parse_date_order().
  bool may_remove_walls = false;
  bool skips_invalid_lines = false;  // A line that cannot be parsed then does not fail the load.
  bool is_restore = false;           // As in PassageSyntax.
  HttpHeaders extra_headers;
  bool has_documents = false;
  bool allows_source_change = false;   // See kSourceChangeHeader.
  std::string text_document_metadata;  // As in Passage::metadata, for .txt and .md files.
};

// Prints progress, each rejected line and a summary. Succeeds only if every line was acknowledged.
[[nodiscard]] Status load_files(GatewayClient& client, const FileLoadOptions& options);

}  // namespace driftless
