// The API keys and walls that a backup holds, as the lines of security/key_export.h.
#pragma once

#include <string>
#include <vector>

#include "common/result.h"
#include "proto/access.pb.h"
#include "security/key_export.h"

namespace driftless {

class KeyTable;

[[nodiscard]] Result<std::string> format_key_table(const KeyTable& table);

struct BackupKeys {
  std::string lines;
  std::vector<std::string> warnings;  // One for each key that is left out, and each wall that is saved twice.
};

// The arguments are the table's lines from before and after the passages were read. Returns the earlier keys
// with the later revocations: a new key's wall may rest on an update that the backup lacks, and the backup
// may hold a passage that was written after a revocation. Fails if that leaves no admin key, or an invalid
// key. It keeps the walls of both times.
[[nodiscard]] Result<BackupKeys> select_backup_keys(std::string_view start_lines, std::string_view end_lines);

// The check of a restore and of a verification.
[[nodiscard]] Status check_backup_keys(const ParsedKeys& keys, bool skips_invalid_keys);

// Adds the walls of other that list lacks. One whose name is taken gets another, so that both hold. Returns a
// warning for each of those.
std::vector<std::string> add_lacking_walls(proto::KeyList& list, const proto::KeyList& other);

}  // namespace driftless
