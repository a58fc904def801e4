// API keys as the JSON lines of a backup: the fields of GET /v1/keys, "secret_sha256", and with a wall
// "value_rules". A named wall is a line with the one member "wall".
#pragma once

#include "common/result.h"
#include "proto/access.pb.h"

namespace driftless {

// The line ends with a newline.
std::string format_key_line(const proto::ApiKey& key);
std::string format_wall_line(const proto::WallRecord& wall);

struct ParsedKeys {
  proto::KeyList list;        // Without revisions.
  std::vector<Error> errors;  // One for each invalid line and each repeated name.
  bool has_invalid_wall = false;
};

// A line without "value_rules" gets version 2, the first that wrote keys to backups.
ParsedKeys parse_key_lines(std::string_view lines);
ParsedKeys parse_key_lines_with_rules(std::string_view lines, uint32_t default_rules);

}  // namespace driftless
