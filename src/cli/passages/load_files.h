// The work of `driftless load`, which `restore` shares.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "cli/client/client_options.h"

namespace driftless {

struct InputFiles;
using InputLister = std::function<Result<InputFiles>()>;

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
  bool allows_source_change = false;  // See kSourceChangeHeader.
  bool is_sync = false;
  bool confirms_deletes = false;
};

// Prints progress, each rejected line and a summary. Succeeds only if every line was acknowledged.
[[nodiscard]] Status load_files(GatewayClient& client, const FileLoadOptions& options);
// The same for the result of list_inputs instead of options.files. A sync calls it again before it deletes.
[[nodiscard]] Status load_input_files(GatewayClient& client, const FileLoadOptions& options,
                                      const InputLister& list_inputs);

}  // namespace driftless
