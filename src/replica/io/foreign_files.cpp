#include "replica/io/foreign_files.h"

#include <sys/stat.h>

#include <deque>
#include <regex>
#include <set>
#include <vector>

#include "replica/io/file_errors.h"
#include "storage/database_files.h"

namespace driftless {
namespace {

namespace fs = std::filesystem;

// Device and inode numbers, which are the same through every link and bind mount.
using FileId = std::pair<dev_t, ino_t>;
using FileIds = std::set<FileId>;

struct Directory {
  fs::path path;
  // Starts at the database directory.
  fs::path relative_path;
  std::vector<fs::path> entries;
  FileId id;

  bool owns_entry(const fs::path& entry) const { return is_database_entry(relative_path / entry.filename()); }
};

// Lists each directory of a database, once for each of its paths.
std::deque<Directory> list_directories(const fs::path& root) {
  std::deque<Directory> directories;
  const auto add_directory = [&](const fs::path& path) {
    if (struct stat status{}; is_directory(path) && ::stat(path.c_str(), &status) == 0) {
      std::vector<fs::path> entries(fs::directory_iterator(path), fs::directory_iterator{});
      std::erase(entries, path / "lost+found");
      directories.push_back({path, path == root ? fs::path() : path.lexically_relative(root),
                             std::move(entries), FileId(status.st_dev, status.st_ino)});
    }
  };
  add_directory(root);
  size_t index = 0;
  while (index < directories.size()) {
    const Directory& parent = directories[index++];
    for (const fs::path& entry : parent.entries) {
      if (parent.owns_entry(entry)) {
        add_directory(entry);
      }
    }
  }
  return directories;
}

Status make_foreign_entry_error(const fs::path& entry) {
  return make_error(
      ErrorCode::kConflict,
      "{} is not a file of the database, and may hold deleted passages: delete it or move it elsewhere",
      entry.string());
}

// Adds the target of link, and all its ancestors.
void add_link_target_ids(const fs::path& link, FileIds& ids) {
  for (fs::path target = canonical(link); target.has_relative_path(); target = target.parent_path()) {
    if (struct stat status{}; ::stat(target.c_str(), &status) == 0) {
      ids.emplace(status.st_dev, status.st_ino);
    }
  }
}

bool is_live_entry(const fs::path& entry, const FileIds& live_ids) {
  struct stat status {};
  return ::lstat(entry.c_str(), &status) == 0 && live_ids.contains({status.st_dev, status.st_ino});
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

}  // namespace

Status check_no_foreign_copy(const fs::path& database_directory) {
  static const std::regex pattern(R"(^(texts|vectors|words)|\d\.(sst|log)|MANIFEST-\d)");
  return catch_file_errors(database_directory, [&]() -> Status {
    FileIds live_ids;
    const std::deque<Directory> directories = list_directories(database_directory);
    std::set<std::pair<FileId, fs::path>> owned_entries;
    for (const Directory& directory : directories) {
      live_ids.insert(directory.id);
      if (is_symlink(directory.path)) {
        add_link_target_ids(directory.path, live_ids);
      }
      for (const fs::path& entry : directory.entries) {
        if (directory.owns_entry(entry)) {
          owned_entries.emplace(directory.id, entry.filename());
        }
      }
    }
    for (const Directory& directory : directories) {
      for (const fs::path& entry : directory.entries) {
        if (owned_entries.contains({directory.id, entry.filename()}) || is_live_entry(entry, live_ids)) {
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

}  // namespace driftless
