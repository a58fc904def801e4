#include "membership/state_file.h"

#include <spdlog/spdlog.h>

#include "common/files/file.h"
#include "common/hash.h"

namespace driftless {
namespace {

// Each version only added fields, so a file of an earlier one is read as it is.
constexpr uint32_t kStateFileFormatVersion = 4;
constexpr size_t kChecksumLineBytes = 17;

std::string append_checksum(std::string_view content) {
  return fmt::format("{}{:016x}\n", content, hash_bytes(content));
}

}  // namespace

Status write_checksummed_file(const std::filesystem::path& path, std::string_view content) {
  return write_file_atomically(path, append_checksum(content));
}

Result<std::optional<std::string>> read_checksummed_file(const std::filesystem::path& path) {
  const auto bytes = read_file(path);
  if (!bytes && bytes.error().code == ErrorCode::kNotFound) {
    return std::string();
  }
  DRIFTLESS_RETURN_IF_ERROR(bytes);
  std::string content = bytes->substr(0, bytes->size() - std::min(bytes->size(), kChecksumLineBytes));
  if (append_checksum(content) != *bytes) {
    spdlog::error("{} does not match its checksum, and will be written again", path.string());
    return std::nullopt;
  }
  return content;
}

StateFile::StateFile(std::filesystem::path path, Callback<std::string() const> serialize)
    : path_(std::move(path)), serialize_(std::move(serialize)) {}

StateFile::~StateFile() {
  writer_.stop();
  std::ignore = sync();
}

Result<std::optional<std::string>> StateFile::load(std::string_view cluster_id) {
  const MutexLock lock(write_mutex_);
  const auto format_header = [&](uint32_t version) {
    return fmt::format("driftless {} {}\n{}\n", path_.filename().string(), version, cluster_id);
  };
  header_ = format_header(kStateFileFormatVersion);
  remove_temporary_files(path_);
  auto content = read_checksummed_file(path_);
  if (!content || !*content || (*content)->empty()) {
    return content;
  }
  for (uint32_t version = 1; version <= kStateFileFormatVersion; ++version) {
    if (const std::string header = format_header(version); (*content)->starts_with(header)) {
      return (*content)->substr(header.size());
    }
  }
  spdlog::error("{} is not of format version {} and cluster {}, and will be written again", path_.string(),
                kStateFileFormatVersion, cluster_id);
  return std::nullopt;
}

void StateFile::schedule_write() {
  is_dirty_ = true;
  if (writer_.get_queue_length() == 0) {
    writer_.submit([this] { std::ignore = sync(); });
  }
}

void StateFile::retry_write() {
  if (has_failed_) {
    schedule_write();
  }
}

void StateFile::schedule_sync(Callback<void(Status)> on_done) {
  writer_.submit([this, on_done = std::move(on_done)]() mutable { on_done(sync()); });
}

Status StateFile::sync() {
  const MutexLock lock(write_mutex_);
  if (!is_dirty_.exchange(false) && !has_failed_) {
    return {};
  }
  Status status = write_checksummed_file(path_, header_ + serialize_());
  if (!has_failed_.exchange(!status) && !status) {
    spdlog::warn("{}", status.error().message);
  }
  return status;
}

}  // namespace driftless
