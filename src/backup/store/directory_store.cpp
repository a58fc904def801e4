#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <filesystem>

#include "backup/store/object_store.h"
#include "common/hash.h"

namespace driftless {
namespace {

namespace fs = std::filesystem;

using FilePointer = std::unique_ptr<FILE, decltype(&std::fclose)>;

tl::unexpected<Error> make_path_error(std::string_view operation, const fs::path& path,
                                      ErrorCode code = ErrorCode::kIoError) {
  return make_error(code, "cannot {} {}: {}", operation, path.string(), std::strerror(errno));
}

Status sync_path(const fs::path& path) {
  const FilePointer directory(std::fopen(path.c_str(), "re"), std::fclose);
  return directory && fsync(fileno(directory.get())) == 0 ? Status() : make_path_error("sync", path);
}

// Unlike a rename, a link replaces nothing. Returns true if path exists afterwards.
bool link_file(const fs::path& source, const fs::path& path) {
  return link(source.c_str(), path.c_str()) == 0 || errno == EEXIST;
}

Status write_new_file(const fs::path& path, std::string_view content) {
  std::string temporary_path = path.string() + ".tmp-XXXXXX";
  const FilePointer file(fdopen(mkostemp(temporary_path.data(), O_CLOEXEC), "wb"), std::fclose);
  if (!file) {
    return make_error(ErrorCode::kIoError, "cannot create {}: its directory is missing, full or not writable",
                      path.string());
  }
  const absl::Cleanup remove_temporary_file = [&] { unlink(temporary_path.c_str()); };
  if (std::fwrite(content.data(), 1, content.size(), file.get()) != content.size() ||
      std::fflush(file.get()) != 0 || fsync(fileno(file.get())) != 0 || !link_file(temporary_path, path)) {
    return make_path_error("write", path);
  }
  return {};
}

// The functions of common/files/file.h would report a slow repository as a hung disk of the node.
class DirectoryStore final : public ObjectStore {
 public:
  explicit DirectoryStore(fs::path root) : root_(std::move(root)) {}

  Status create_object(const std::string& name, std::string_view content) override {
    DRIFTLESS_RETURN_IF_ERROR(check_object_name(name));
    const fs::path path = root_ / name;
    if (mkdir(path.parent_path().c_str(), S_IRWXU) == 0) {
      DRIFTLESS_RETURN_IF_ERROR(sync_path(root_));
    }
    if (Status status = write_new_file(path, content); !status) {
      const fs::path template_name = fs::path(name).replace_filename(kTemplateFileName);
      const Result<std::string> template_content = read_object(template_name, 0);
      if (!template_content || *template_content != content || !link_file(root_ / template_name, path)) {
        return status;
      }
    }
    return sync_path(path.parent_path());
  }

  Result<std::string> read_object(const std::string& name, uint64_t offset) override {
    struct stat status = {};
    const Result<FilePointer> file = open_object(name, status);
    DRIFTLESS_RETURN_IF_ERROR(file);
    std::string content(status.st_size - std::min<uint64_t>(offset, status.st_size), '\0');
    if (fseeko(file->get(), static_cast<off_t>(offset), SEEK_SET) != 0 ||
        std::fread(content.data(), 1, content.size(), file->get()) != content.size()) {
      return make_path_error("read", root_ / name);
    }
    return content;
  }

  // No program can set the status change time, so a copy that keeps the modification time has another stamp.
  Result<uint64_t> read_stamp(const std::string& name) override {
    struct stat status = {};
    return open_object(name, status).map([&](const FilePointer& /*file*/) {
      return hash_bytes(
          fmt::format("{} {} {}", status.st_size, status.st_ctim.tv_sec, status.st_ctim.tv_nsec));
    });
  }

  Result<std::vector<std::string>> list_objects(const std::string& prefix) override {
    const fs::path directory = fs::path(prefix).parent_path();
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator file(root_ / directory, error); file != end(file); file.increment(error)) {
      if (std::string name = directory / file->path().filename(); name.starts_with(prefix)) {
        names.push_back(std::move(name));
      }
    }
    if (error && error != std::errc::no_such_file_or_directory) {
      return make_error(ErrorCode::kIoError, "cannot list {}: {}", (root_ / directory).string(),
                        error.message());
    }
    std::ranges::sort(names);
    return names;
  }

  Status delete_object(const std::string& name) override {
    DRIFTLESS_RETURN_IF_ERROR(check_object_name(name));
    const fs::path path = root_ / name;
    if (unlink(path.c_str()) != 0 && errno != ENOENT) {
      return make_path_error("delete", path);
    }
    return sync_path(path.parent_path());
  }

 private:
  size_t get_concurrency() const override { return 8; }

  // Sets status. Unlike stat, an open makes NFS refresh its cached attributes.
  Result<FilePointer> open_object(const std::string& name, struct stat& status) const {
    DRIFTLESS_RETURN_IF_ERROR(check_object_name(name));
    const fs::path path = root_ / name;
    FilePointer file(std::fopen(path.c_str(), "rbe"), std::fclose);
    if (!file || fstat(fileno(file.get()), &status) != 0) {
      return make_path_error("open", path, errno == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIoError);
    }
    return file;
  }

  const fs::path root_;
};

}  // namespace

std::unique_ptr<ObjectStore> create_directory_store(const std::string& path) {
  return std::make_unique<DirectoryStore>(path);
}

}  // namespace driftless
