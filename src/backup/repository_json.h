// The JSON in which the API and the commands name repositories and backups.
#pragma once

#include <boost/json/object.hpp>

#include "backup/catalog.h"

namespace driftless {

boost::json::object format_repository_location(const proto::RepositoryLocation& location);
// No error quotes a value, since that may be a secret.
[[nodiscard]] Result<proto::RepositoryLocation> parse_repository_location(const boost::json::value& value);

boost::json::object format_backup_entry(const BackupEntry& entry);

}  // namespace driftless
