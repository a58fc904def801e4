// How a database reaches the process that runs it.
#pragma once

#include <functional>

#include "common/result.h"

namespace driftless {

// Runs on any thread, for each kCorruption or kIoError. Only reopening the database clears an error.
using FailureHandler = std::function<void(const Error&)>;

// Whether error is an EIO from reading a table file.
bool is_table_read_error(const Error& error);

class StorageMigration;

struct DatabaseHooks {
  FailureHandler on_failure = [](const Error& /*error*/) {};
  // Lets the database open although a table file does not. Reads that need that file fail. The opening
  // also verifies every table file, and suspends the compactions of each column family with a damaged one,
  // because RocksDB refuses all writes after a failed compaction.
  bool may_skip_damaged_tables = false;
  // Without it, the data of earlier releases neither opens nor applies.
  const StorageMigration* migration = nullptr;
};

}  // namespace driftless
