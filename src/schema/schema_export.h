// The declared fields as the JSON of GET /v1/schema, which backups store.
#pragma once

#include <string>
#include <vector>

#include "common/result.h"
#include "schema/schema.h"

namespace driftless {

std::string format_schema(const Schema& schema);
// The inverse, whose result has the version zero. Empty text has no declaration.
[[nodiscard]] Result<Schema> parse_schema(std::string_view text);

struct BackupSchema {
  std::string text;
  std::vector<std::string> warnings;  // One for each declaration that is left out.
};

// The arguments are the schema from before and after the passages were read. Leaves out each declaration that
// differs, because the passages may be older than it.
[[nodiscard]] Result<BackupSchema> select_backup_schema(std::string_view start_text,
                                                        std::string_view end_text);

}  // namespace driftless
