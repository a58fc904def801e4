// API keys as the JSON lines of a backup: the fields of GET /v1/keys, and "secret_sha256".
#pragma once

#include "common/result.h"
#include "proto/access.pb.h"

namespace driftless {

// The line ends with a newline.
std::string format_key_line(const proto::ApiKey& key);

struct ParsedKeys {
  proto::KeyList list;        // Without revisions.
  std::vector<Error> errors;  // One for each invalid line and each repeated name.
};

ParsedKeys parse_key_lines(std::string_view lines);

}  // namespace driftless
