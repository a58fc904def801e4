// How RocksDB is configured. Private to this module.
#pragma once

#include <rocksdb/db.h>

#include <functional>
#include <vector>

namespace driftless {

class Tables;

// pace_compaction may be null. See DatabaseHooks.
rocksdb::DBOptions make_database_options(const Tables& tables, std::function<void()> pace_compaction);

// Returns one descriptor for each Table, in their order.
std::vector<rocksdb::ColumnFamilyDescriptor> make_family_descriptors();

}  // namespace driftless
