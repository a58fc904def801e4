#include "membership/key_file.h"

namespace driftless {
namespace {

constexpr size_t kMaxRecentBytes = size_t{128} << 10;

}  // namespace

KeyFile::KeyFile(const std::filesystem::path& data_directory,
                 Callback<proto::KeyTableUpdate(bool is_whole) const> collect_records)
    : collect_records_(std::move(collect_records)),
      base_file_(data_directory / "keys-base",
                 [this] {
                   proto::KeyTableUpdate base = collect_records_(/*is_whole=*/true);
                   base.set_base_file_sequence(base_sequence_ + 1);
                   return base.SerializeAsString();
                 }),
      recent_file_(data_directory / "keys", [this] { return serialize_recent_records(); }) {}

Result<std::optional<std::vector<proto::KeyTableUpdate>>> KeyFile::load(std::string_view cluster_id) {
  const Result<std::optional<std::string>> base_content = base_file_.load(cluster_id);
  DRIFTLESS_RETURN_IF_ERROR(base_content);
  const Result<std::optional<std::string>> recent_content = recent_file_.load(cluster_id);
  DRIFTLESS_RETURN_IF_ERROR(recent_content);
  const auto parse_content = [](const std::optional<std::string>& content, proto::KeyTableUpdate& update) {
    return content && update.ParseFromString(*content);
  };
  proto::KeyTableUpdate base;
  proto::KeyTableUpdate recent;
  if (!parse_content(*recent_content, recent)) {
    return std::nullopt;
  }
  if (recent.base_file_sequence() != 0 &&
      (!parse_content(*base_content, base) || base.base_file_sequence() < recent.base_file_sequence())) {
    return std::nullopt;
  }
  base_sequence_ = base.base_file_sequence();
  const MutexLock lock(mutex_);
  *recent_records_.mutable_keys() = recent.keys();
  *recent_records_.mutable_walls() = recent.walls();
  return std::vector{std::move(base), std::move(recent)};
}

void KeyFile::add_records(const proto::KeyTableUpdate& records) {
  {
    const MutexLock lock(mutex_);
    recent_records_.mutable_keys()->MergeFrom(records.keys());
    recent_records_.mutable_walls()->MergeFrom(records.walls());
  }
  recent_file_.schedule_write();
}

std::string KeyFile::serialize_recent_records() {
  MutexLock lock(mutex_);
  if (recent_records_.ByteSizeLong() > kMaxRecentBytes) {
    const int key_count = recent_records_.keys_size();
    const int wall_count = recent_records_.walls_size();
    lock.unlock();
    base_file_.mark_changed();
    const bool is_written = base_file_.sync().has_value();
    lock.lock();
    if (is_written) {
      ++base_sequence_;
      recent_records_.mutable_keys()->DeleteSubrange(0, key_count);
      recent_records_.mutable_walls()->DeleteSubrange(0, wall_count);
    }
  }
  lock.unlock();
  // The revision is read first, so that it claims no record that the file lacks.
  proto::KeyTableUpdate update = collect_records_(/*is_whole=*/false);
  update.set_base_file_sequence(base_sequence_);
  lock.lock();
  update.MergeFrom(recent_records_);
  return update.SerializeAsString();
}

}  // namespace driftless
