#include "replica/io/link_targets.h"

#include <sys/stat.h>

#include <algorithm>
#include <deque>
#include <regex>
#include <set>
#include <vector>

#include "common/files/file.h"
#include "storage/database_files.h"
#include "storage/published_points.h"

namespace driftless {
namespace {

namespace fs = std::filesystem;

// A marker has the header, and then the name of each entry of its directory on a line.
constexpr std::string_view kMarkerName = "quarantined";
constexpr std::string_view kMarkerHeader = "version 1\n";

// Device and inode numbers, which are the same through every link and bind mount.
using FileId = std::pair<dev_t, ino_t>;
using FileIds = std::set<FileId>;

struct Directory {
  fs::path path;
  // Starts at the database directory.
  fs::path relative_path;
  // The last symbolic link in path, or empty.
  fs::path link;
  std::vector<fs::path> entries;
  FileId id;

  bool owns_entry(const fs::path& entry) const { return is_database_entry(relative_path / entry.filename()); }
};

// Lists the directories of a database that are not in visited_ids, each after its subdirectories. With
// should_list_aliases, it lists a visited directory again for each of its paths.
std::deque<Directory> list_directories(const fs::path& root, FileIds& visited_ids,
                                       bool should_list_aliases = false) {
  std::deque<Directory> directories;
  const auto add_directory = [&](const fs::path& path, const fs::path& parent_link) {
    if (struct stat status{};
        is_directory(path) && ::stat(path.c_str(), &status) == 0 &&
        (visited_ids.emplace(status.st_dev, status.st_ino).second || should_list_aliases)) {
      std::vector<fs::path> entries(fs::directory_iterator(path), fs::directory_iterator{});
      std::erase(entries, path / "lost+found");
      std::erase(entries, path / kMarkerName);
      directories.push_back({path, path == root ? fs::path() : path.lexically_relative(root),
                             is_symlink(path) ? path : parent_link, std::move(entries),
                             FileId(status.st_dev, status.st_ino)});
    }
  };
  add_directory(root, {});
  size_t index = 0;
  while (index < directories.size()) {
    const Directory& parent = directories[index++];
    for (const fs::path& entry : parent.entries) {
      if (parent.owns_entry(entry)) {
        add_directory(entry, parent.link);
      }
    }
  }
  std::ranges::reverse(directories);
  return directories;
}

Status make_foreign_entry_error(const fs::path& entry) {
  return make_error(
      ErrorCode::kConflict,
      "{} is not a file of the database, and may hold deleted passages: delete it or move it elsewhere",
      entry.string());
}

Status check_ownership(const Directory& directory) {
  const auto make_conflict = [](const fs::path& link) {
    return make_error(ErrorCode::kConflict,
                      "{} is a link to {}, which may hold other files: delete the damaged database there, "
                      "and then the link",
                      link.string(), canonical(link).string());
  };
  const Result<std::string> marker = read_file(directory.path / kMarkerName);
  const auto is_marked = [&](const fs::path& entry) {
    return marker && directory.owns_entry(entry) &&
           (directory.relative_path.empty() ||
            (marker->starts_with(kMarkerHeader) &&
             marker->find('\n' + entry.filename().string() + '\n') != std::string::npos));
  };
  for (const fs::path& entry : directory.entries) {
    // No marker covers the target of a link to a single file.
    if (is_symlink(entry) && is_regular_file(entry)) {
      return make_conflict(entry);
    }
    if (!directory.link.empty() && !is_marked(entry)) {
      return make_conflict(directory.link);
    }
  }
  return {};
}

// Adds the targets of the links in directory, and all their ancestors.
void add_link_target_ids(const Directory& directory, FileIds& ids) {
  std::vector<fs::path> paths{directory.path};
  std::ranges::copy_if(directory.entries, std::back_inserter(paths),
                       [](const fs::path& entry) { return is_symlink(entry) && exists(entry); });
  for (const fs::path& path : paths) {
    for (fs::path target = canonical(path); target.has_relative_path(); target = target.parent_path()) {
      if (struct stat status{}; ::stat(target.c_str(), &status) == 0) {
        ids.emplace(status.st_dev, status.st_ino);
      }
    }
  }
}

Status check_no_live_entry(const std::vector<fs::path>& entries, const FileIds& live_ids) {
  for (const fs::path& entry : entries) {
    if (struct stat status{};
        ::lstat(entry.c_str(), &status) == 0 && live_ids.contains({status.st_dev, status.st_ino})) {
      return make_error(
          ErrorCode::kConflict,
          "the running database uses {}: stop the node, and move that out of the damaged database",
          entry.string());
    }
  }
  return {};
}

// Returns entry, and its own entries if it is a directory. Snapshots of a file system are deeper than that.
std::vector<fs::path> list_entry_with_children(const fs::path& entry) {
  std::vector<fs::path> paths{entry};
  if (is_directory(symlink_status(entry))) {
    paths.insert(paths.end(), fs::directory_iterator(entry, fs::directory_options::skip_permission_denied),
                 {});
  }
  return paths;
}

// Keeps the directories outside links, and all foreign entries. Fails at the end if there is a foreign one.
Status remove_owned_entries(const std::deque<Directory>& directories) {
  Status status;
  for (const Directory& directory : directories) {
    for (const fs::path& entry : directory.entries) {
      if (!directory.owns_entry(entry)) {
        status = make_foreign_entry_error(entry);
      } else if (!directory.link.empty() || !is_directory(symlink_status(entry))) {
        remove(entry);
      }
    }
    DRIFTLESS_RETURN_IF_ERROR(sync_directory(directory.path));
    remove(directory.path / kMarkerName);
  }
  return status;
}

Status catch_file_errors(const fs::path& root, const auto& operation) {
  try {
    return operation();
  } catch (const fs::filesystem_error& error) {
    return make_error(ErrorCode::kIoError, "cannot access the files of {}: {}", root.string(), error.what());
  }
}

}  // namespace

Status mark_link_targets(const fs::path& quarantine_directory) {
  return catch_file_errors(quarantine_directory, [&]() -> Status {
    for (FileIds ids; const Directory& directory : list_directories(quarantine_directory, ids)) {
      if (!directory.link.empty()) {
        std::string content(kMarkerHeader);
        for (const fs::path& entry : directory.entries) {
          content += entry.filename().string() + '\n';
        }
        DRIFTLESS_RETURN_IF_ERROR(write_file_atomically(directory.path / kMarkerName, content));
      }
    }
    return {};
  });
}

Status remove_link_target_markers(const fs::path& database_directory) {
  return catch_file_errors(database_directory, [&]() -> Status {
    for (FileIds ids; const Directory& directory : list_directories(database_directory, ids)) {
      if (exists(directory.path / kMarkerName)) {
        remove(directory.path / kMarkerName);
        DRIFTLESS_RETURN_IF_ERROR(sync_directory(directory.path));
      }
    }
    return {};
  });
}

Status check_no_foreign_copy(const fs::path& database_directory) {
  static const std::regex pattern(R"(^(texts|vectors)|\d\.(sst|log)|MANIFEST-\d)");
  return catch_file_errors(database_directory, [&]() -> Status {
    FileIds live_ids;
    const std::deque<Directory> directories = list_directories(database_directory, live_ids, true);
    std::set<std::pair<FileId, fs::path>> owned_entries;
    for (const Directory& directory : directories) {
      if (directory.link == directory.path) {
        add_link_target_ids({.path = directory.path}, live_ids);
      }
      for (const fs::path& entry : directory.entries) {
        if (directory.owns_entry(entry)) {
          owned_entries.emplace(directory.id, entry.filename());
        }
      }
    }
    for (const Directory& directory : directories) {
      for (const fs::path& entry : directory.entries) {
        if (owned_entries.contains({directory.id, entry.filename()}) ||
            !check_no_live_entry({entry}, live_ids)) {
          continue;
        }
        for (const fs::path& path : list_entry_with_children(entry)) {
          if (std::regex_search(path.lexically_relative(database_directory).string(), pattern)) {
            return make_foreign_entry_error(path);
          }
        }
      }
    }
    return {};
  });
}

Status remove_quarantined_files(const fs::path& quarantine_directory, const fs::path& database_directory) {
  return catch_file_errors(quarantine_directory, [&]() -> Status {
    if (!exists(quarantine_directory)) {
      return {};
    }
    FileIds live_ids;
    FileIds visited_ids;
    for (const Directory& directory : list_directories(database_directory, visited_ids)) {
      add_link_target_ids(directory, live_ids);
    }
    DRIFTLESS_RETURN_IF_ERROR(check_no_live_entry({quarantine_directory}, live_ids));
    std::deque<Directory> directories = list_directories(quarantine_directory, visited_ids);
    for (Directory& directory : directories) {
      DRIFTLESS_RETURN_IF_ERROR(check_no_live_entry(directory.entries, live_ids));
      DRIFTLESS_RETURN_IF_ERROR(check_ownership(directory));
      // The marker goes last, so that retain_released_quarantine skips what a crash leaves.
      std::ranges::stable_partition(
          directory.entries, [](const fs::path& entry) { return entry.filename() != kHandoverMarker; });
    }
    // First, so that needs_fork_check is false for what a crash leaves. The list is empty for a link to the
    // running database.
    if (!directories.empty() && remove(quarantine_directory / kPublishedFileName)) {
      DRIFTLESS_RETURN_IF_ERROR(sync_directory(quarantine_directory));
    }
    return remove_owned_entries(directories);
  });
}

}  // namespace driftless
