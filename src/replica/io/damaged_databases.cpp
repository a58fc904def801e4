#include "replica/io/damaged_databases.h"

#include <absl/strings/str_replace.h>
#include <spdlog/spdlog.h>

#include <regex>

#include "common/files/file.h"
#include "common/random_id.h"
#include "replica/io/file_errors.h"

namespace driftless {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kHandoverMarker = "handed-over";
constexpr std::string_view kCheckpointName = "database.checkpoint";

Status sync_directory_tree(const fs::path& root) {
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(root)) {
    DRIFTLESS_RETURN_IF_ERROR(entry.is_directory() ? sync_directory(entry.path()) : Status());
  }
  return sync_directory(root);
}

Status describe_damaged_database(const fs::path& directory) {
  std::vector<fs::path> paths{directory};
  if (is_directory(directory)) {
    paths.insert(paths.end(), fs::recursive_directory_iterator(directory), {});
  }
  std::string link_advice;
  for (const fs::path& path : paths) {
    if (is_symlink(path) && exists(path)) {
      link_advice += fmt::format("delete its files in the link target {}, and ", canonical(path).string());
    }
  }
  return make_error(ErrorCode::kConflict,
                    "a damaged database may hold acknowledged writes that no other node has. To give them "
                    "up, {}run `rm -r '{}'` on this node",
                    link_advice, absl::StrReplaceAll(absolute(directory).string(), {{"'", R"('\'')"}}));
}

}  // namespace

fs::path get_quarantine_path(const fs::path& data_directory) {
  return data_directory / "database.corrupt";
}

fs::path make_retained_path(const fs::path& data_directory) {
  return data_directory / fmt::format("database.corrupt-{:016x}", generate_random_id());
}

Status quarantine_directory(const fs::path& database_directory) {
  const fs::path data_directory = database_directory.parent_path();
  const fs::path quarantine_path = get_quarantine_path(data_directory);
  spdlog::error("moving the corrupt database to {}, and rebuilding its replicas", quarantine_path.string());
  return catch_file_errors(data_directory, [&] {
    if (exists(symlink_status(quarantine_path))) {
      rename(quarantine_path, make_retained_path(data_directory));
    }
    remove(database_directory / kHandoverMarker);  // The operator may have moved a damaged database back.
    if (is_symlink(database_directory)) {
      spdlog::warn("{} is a symbolic link, but the new database is a directory at that path",
                   database_directory.string());
    }
    rename(database_directory, quarantine_path);
    return sync_directory(data_directory);
  });
}

bool is_quarantine_handed_over(const fs::path& data_directory) {
  std::error_code ignored;
  return exists(get_quarantine_path(data_directory) / kHandoverMarker, ignored);
}

void record_quarantine_handover(const fs::path& data_directory) {
  if (const Status status = write_file_atomically(get_quarantine_path(data_directory) / kHandoverMarker, "");
      !status) {
    spdlog::warn("cannot record the handover, so a restart repeats it: {}", status.error().message);
  }
}

Status create_checkpoint(const fs::path& database_directory) {
  const fs::path checkpoint_path = database_directory.parent_path() / kCheckpointName;
  return catch_file_errors(database_directory, [&] {
    copy(database_directory, checkpoint_path,
         fs::copy_options::recursive | fs::copy_options::create_hard_links);
    return sync_directory_tree(checkpoint_path);
  });
}

Status retain_checkpoint(const fs::path& data_directory) {
  const fs::path path = make_retained_path(data_directory);
  spdlog::error("keeping the files of the corrupt database in {}", path.string());
  return catch_file_errors(data_directory, [&] {
    rename(data_directory / kCheckpointName, path);
    return sync_directory(data_directory);
  });
}

Status remove_checkpoint(const fs::path& data_directory) {
  return catch_file_errors(data_directory, [&] {
    return remove_all(data_directory / kCheckpointName) == 0 ? Status() : sync_directory(data_directory);
  });
}

Status check_no_damaged_database(const fs::path& data_directory) {
  static const std::regex pattern(R"(database\.corrupt(-[0-9a-f]{16})?)");
  return catch_file_errors(data_directory, [&] {
    for (const fs::directory_entry& entry : fs::directory_iterator(data_directory)) {
      if (std::regex_match(entry.path().filename().string(), pattern)) {
        return describe_damaged_database(entry.path());
      }
    }
    return Status();
  });
}

}  // namespace driftless
