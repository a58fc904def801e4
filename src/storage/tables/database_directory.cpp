#include "storage/tables/database_directory.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "common/files/file.h"
#include "storage/tables/log_overlap.h"
#include "storage/tables/rocksdb_options.h"
#include "storage/tables/synced_prefix.h"
#include "storage/tables/table_id.h"

namespace driftless {
namespace {

namespace fs = std::filesystem;

// An unreadable directory counts as having data.
bool has_data_files(const fs::path& directory) {
  std::error_code error;
  for (fs::recursive_directory_iterator entry(directory, error); entry != end(entry);
       entry.increment(error)) {
    const fs::path extension = entry->path().extension();
    if (extension == ".sst" || extension == ".pack" ||
        (extension == ".log" && entry->file_size(error) != 0)) {
      return true;
    }
  }
  return static_cast<bool>(error);
}

rocksdb::Status count_families(const fs::path& directory, const rocksdb::DBOptions& options,
                               size_t& family_count) {
  std::vector<std::string> names;
  if (rocksdb::Status status = rocksdb::DB::ListColumnFamilies(options, directory, &names); !status.ok()) {
    return status;
  }
  family_count = names.size();
  // Format version 1 lacks Table::kSummaries.
  if (names.size() < kTableCount - 1) {
    return rocksdb::Status::Corruption(fmt::format("the manifest of {} has {} column families, expected {}",
                                                   directory.string(), names.size(), kTableCount));
  }
  return rocksdb::Status::OK();
}

template <typename OpenFunction>
rocksdb::Status open_families(OpenedDatabase& opened, OpenFunction open) {
  std::vector<rocksdb::ColumnFamilyHandle*> families;
  rocksdb::DB* database = nullptr;
  rocksdb::Status status = open(make_family_descriptors(), &families, &database);
  opened.database.reset(database);
  opened.families = decltype(opened.families)(families.begin(), families.end());
  return status;
}

rocksdb::Status open_read_only(const fs::path& directory, OpenedDatabase& opened,
                               const rocksdb::DBOptions& options = make_read_only_options()) {
  return open_families(opened, [&](auto descriptors, auto... outputs) {
    size_t family_count = 0;
    const rocksdb::Status status = count_families(directory, options, family_count);
    descriptors.resize(std::min(family_count, kTableCount));
    return status.ok() ? rocksdb::DB::OpenForReadOnly(options, directory, descriptors, outputs...) : status;
  });
}

rocksdb::Status verify_log_order(const fs::path& directory) {
  std::vector<std::string> names;
  if (rocksdb::Env::Default()->GetChildren(directory, &names).ok() &&
      std::ranges::count_if(names, [](const std::string& name) { return name.ends_with(".log"); }) < 2) {
    return rocksdb::Status::OK();
  }
  LogOverlapDetector detector;
  rocksdb::DBOptions options = make_read_only_options();
  options.wal_filter = &detector;
  options.paranoid_checks = false;  // A damaged table must not hide the logs.
  OpenedDatabase opened;
  std::ignore = open_read_only(directory, opened, options);  // The caller's open reports other errors.
  return detector.get_status();
}

// Verifies the manifests and write-ahead logs that RocksDB may read. A copy in two passes can also hold
// incomplete obsolete ones. Changes nothing.
rocksdb::Status verify_live_files(const fs::path& directory) {
  if (rocksdb::Status status = verify_log_order(directory); !status.ok()) {
    return status;
  }
  MinFileNumbers min_numbers{.manifest = parse_file_number(read_file(directory / "CURRENT").value_or(""))};
  rocksdb::Status status = verify_synced_prefixes(directory, min_numbers);
  // Only an intact manifest can tell which logs have been flushed to tables.
  if (OpenedDatabase opened;
      !status.ok() &&
      verify_synced_prefixes(directory, {.manifest = min_numbers.manifest, .log = UINT64_MAX}).ok() &&
      open_read_only(directory, opened).ok() &&
      opened.database->GetIntProperty(rocksdb::DB::Properties::kMinLogNumberToKeep, &min_numbers.log)) {
    status = verify_synced_prefixes(directory, min_numbers);
  }
  return status;
}

// Returns the tables that the manifest does not name, or nothing if they are unknown.
std::optional<std::vector<fs::path>> list_orphan_tables(const fs::path& directory,
                                                        const rocksdb::DBOptions& options) {
  OpenedDatabase opened;
  if (!verify_live_files(directory).ok() || !open_read_only(directory, opened, options).ok()) {
    return std::nullopt;
  }
  const std::set<fs::path> live_names = list_live_tables(*opened.database);
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); entry != end(entry); entry.increment(error)) {
    if (entry->path().extension() == ".sst" && !live_names.contains(entry->path().filename())) {
      paths.push_back(entry->path());
    }
  }
  return error ? std::nullopt : std::optional(paths);
}

}  // namespace

rocksdb::Status open_database_directory(const fs::path& directory, rocksdb::DBOptions options,
                                        bool are_compactions_suspended, OpenedDatabase& opened) {
  std::error_code error;
  if (fs::create_directories(directory, error); error) {
    return rocksdb::Status::IOError("cannot create " + directory.string(), error.message());
  }
  options.create_if_missing = !has_data_files(directory);
  options.create_missing_column_families = true;
  rocksdb::Status status = verify_live_files(directory);
  if (size_t family_count = 0; status.ok() && !options.create_if_missing) {
    status = count_families(directory, options, family_count);
  }
  if (!status.ok()) {
    return status;
  }
  return open_families(opened, [&](auto descriptors, auto... outputs) {
    for (rocksdb::ColumnFamilyDescriptor& descriptor : descriptors) {
      descriptor.options.disable_auto_compactions = are_compactions_suspended;
    }
    return rocksdb::DB::Open(options, directory, descriptors, outputs...);
  });
}

std::set<fs::path> list_live_tables(rocksdb::DB& database) {
  std::vector<rocksdb::LiveFileMetaData> tables;
  database.GetLiveFilesMetaData(&tables);
  std::set<fs::path> names;
  for (const rocksdb::LiveFileMetaData& table : tables) {
    names.insert(fs::path(table.name).filename());
  }
  return names;
}

bool may_have_orphan_tables(const fs::path& directory) {
  rocksdb::DBOptions options = make_read_only_options();
  options.paranoid_checks = false;
  const auto paths = list_orphan_tables(directory, options);
  return !paths || !paths->empty();
}

void remove_orphan_tables(const fs::path& directory) {
  for (const fs::path& path :
       list_orphan_tables(directory, make_read_only_options()).value_or(std::vector<fs::path>())) {
    std::error_code ignored;
    fs::remove(path, ignored);
  }
}

}  // namespace driftless
