// How RocksDB is configured. Private to this module.
#pragma once

#include <rocksdb/db.h>

#include <functional>
#include <vector>

namespace driftless {

// These run on RocksDB's threads.
struct DatabaseCallbacks {
  std::function<void()> sync_log;
  std::function<void(const rocksdb::Status&)> report_error;
};

rocksdb::DBOptions make_read_only_options();
rocksdb::DBOptions make_database_options(const DatabaseCallbacks& callbacks);

// Returns one descriptor for each Table, in their order.
std::vector<rocksdb::ColumnFamilyDescriptor> make_family_descriptors();

}  // namespace driftless
