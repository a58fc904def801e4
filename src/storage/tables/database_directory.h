// Opens RocksDB without letting it replace or delete what a damaged directory still holds. Private to this
// module.
#pragma once

#include <rocksdb/db.h>

#include <filesystem>
#include <memory>
#include <set>
#include <vector>

namespace driftless {

struct OpenedDatabase {
  std::unique_ptr<rocksdb::DB> database;
  // By Table. They are destroyed before the database.
  std::vector<std::unique_ptr<rocksdb::ColumnFamilyHandle>> families;
};

// Creates a database only in a directory without tables, logs or packs. If a file that describes the others
// is missing or damaged, it fails with Corruption and changes nothing.
rocksdb::Status open_database_directory(const std::filesystem::path& directory, rocksdb::DBOptions options,
                                        bool are_compactions_suspended, OpenedDatabase& opened);

// Returns the file names of the tables that the manifest names.
std::set<std::filesystem::path> list_live_tables(rocksdb::DB& database);

// False if the manifest names every table in directory, even if some that it names are missing. The database
// must be closed.
bool may_have_orphan_tables(const std::filesystem::path& directory);

// Deletes the tables that the manifest does not name. RocksDB does so only after a successful recovery, for
// which they may leave no disk space. The database must be closed.
void remove_orphan_tables(const std::filesystem::path& directory);

}  // namespace driftless
