// The .txt and .md files of `load --documents`.
#pragma once

#include <string>
#include <vector>

#include "cli/client/client_options.h"

namespace driftless {

bool is_text_document(const std::string& path);

// Replaces each directory by the text documents below it, in sorted order, and reports the other files there.
[[nodiscard]] Result<std::vector<std::string>> expand_directories(const std::vector<std::string>& paths);

// Both return the form of Passage::metadata.
[[nodiscard]] Result<std::string> parse_metadata_expressions(const std::vector<std::string>& expressions);
// A text file has no metadata of its own. An amendment that dropped the stored one would take it out of its
// walls.
[[nodiscard]] Result<std::string> fetch_document_metadata(GatewayClient& client,
                                                          const std::string& document_id);

}  // namespace driftless
