#include "drift/model_store.h"

#include <algorithm>
#include <array>
#include <fstream>

#include "common/files/file.h"
#include "common/files/file_operation.h"
#include "common/hash.h"

namespace driftless {
namespace {

// Small enough to cross a slow link within a call's timeout, which is shorter for the first chunk.
constexpr uint64_t kFirstChunkBytes = uint64_t{4} << 10;
constexpr uint64_t kChunkBytes = uint64_t{64} << 10;
constexpr std::string_view kModelExtension = ".model";
constexpr std::string_view kTombstoneExtension = ".retired";

}  // namespace

proto::ModelReference make_model_reference(const ModelBundle& bundle) {
  proto::ModelReference model;
  model.set_space(to_underlying(bundle.get_space()));
  model.set_bundle_digest(bundle.get_digest());
  return model;
}

bool ModelStore::has_equal_file(const ModelBundle& bundle) const {
  const FileOperation operation;
  std::ifstream file(get_path(bundle.get_digest()), std::ios::binary);
  std::array<char, 1 << 16> block;
  std::string_view bytes = bundle.get_bytes();
  while (file.read(block.data(), block.size()).gcount() > 0) {
    if (!bytes.starts_with(std::string_view(block.data(), file.gcount()))) {
      return false;
    }
    bytes.remove_prefix(file.gcount());
  }
  return bytes.empty();
}

Result<bool> ModelStore::add(const ModelBundle& bundle) const {
  const MutexLock lock(write_mutex_);
  const std::filesystem::path path = get_path(bundle.get_digest());
  const auto content = read_file(path);
  if (content && *content == bundle.get_bytes()) {
    return false;
  }
  std::error_code error;
  std::filesystem::create_directories(directory_, error);
  if (error) {
    return make_error(ErrorCode::kIoError, "cannot create {}: {}", directory_.string(), error.message());
  }
  return write_file_atomically(path, bundle.get_bytes()).map([&] { return content.has_value(); });
}

Result<ModelBundlePointer> ModelStore::load(std::string_view bundle_digest) const {
  const std::filesystem::path path = get_path(bundle_digest);
  if (std::error_code error; !std::filesystem::exists(path, error)) {
    return make_error(ErrorCode::kNotFound, "model file {} does not exist", path.string());
  }
  auto bundle = ModelBundle::load(path);
  if (!bundle) {
    return make_error(ErrorCode::kCorruption, "model file {} is damaged: {}", path.string(),
                      bundle.error().message);
  }
  if ((*bundle)->get_digest() != bundle_digest) {
    return make_error(ErrorCode::kCorruption, "model file {} was replaced by the model of space {}",
                      path.string(), format_space_id((*bundle)->get_space()));
  }
  return bundle;
}

Result<proto::BundleChunkResponse> ModelStore::read_chunk(const proto::BundleChunkRequest& request) const {
  std::ifstream file(get_path(request.bundle_digest()), std::ios::binary | std::ios::ate);
  if (!file) {
    return make_error(ErrorCode::kNotFound, "no bundle with digest {}", encode_hex(request.bundle_digest()));
  }
  const auto total_size = static_cast<uint64_t>(file.tellg());
  if (request.offset() >= total_size) {
    return make_error(ErrorCode::kInvalidArgument, "offset {} is not below the bundle size {}",
                      request.offset(), total_size);
  }
  proto::BundleChunkResponse response;
  response.set_total_size(total_size);
  std::string& data = *response.mutable_data();
  data.resize(
      std::min(request.offset() == 0 ? kFirstChunkBytes : kChunkBytes, total_size - request.offset()));
  file.seekg(static_cast<std::streamoff>(request.offset()));
  if (!file.read(data.data(), static_cast<std::streamsize>(data.size()))) {
    return make_error(ErrorCode::kIoError, "cannot read {} bundle bytes at offset {}", data.size(),
                      request.offset());
  }
  return response;
}

Result<std::vector<std::string>> ModelStore::list_other_files(
    std::span<const std::string> bundle_digests) const {
  const MutexLock lock(write_mutex_);
  std::vector<std::string> file_names;
  std::error_code error;
  for (std::filesystem::directory_iterator file(directory_, error); file != end(file);
       file.increment(error)) {
    const auto is_this_file = [&](const std::string& digest) { return get_path(digest) == file->path(); };
    if (std::string name = file->path().filename().string();
        name.find(kModelExtension) != std::string::npos &&
        std::ranges::none_of(bundle_digests, is_this_file)) {
      file_names.push_back(std::move(name));
    }
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return make_error(ErrorCode::kIoError, "cannot list {}: {}", directory_.string(), error.message());
  }
  return file_names;
}

Status ModelStore::retire_file(const std::string& file_name) const {
  const MutexLock lock(write_mutex_);
  const std::filesystem::path path = directory_ / file_name;
  if (path.extension() == kModelExtension) {
    DRIFTLESS_RETURN_IF_ERROR(
        write_file_atomically(std::filesystem::path(path).replace_extension(kTombstoneExtension), ""));
  }
  std::error_code error;
  std::filesystem::remove(path, error);
  if (error) {
    return make_error(ErrorCode::kIoError, "cannot delete {}: {}", path.string(), error.message());
  }
  return sync_directory(directory_);
}

bool ModelStore::has_stored(std::string_view bundle_digest) const {
  std::error_code ignored;
  return std::filesystem::exists(get_path(bundle_digest), ignored) ||
         std::filesystem::exists(get_path(bundle_digest).replace_extension(kTombstoneExtension), ignored);
}

std::filesystem::path ModelStore::get_path(std::string_view bundle_digest) const {
  return directory_ / fmt::format("{}{}", encode_hex(bundle_digest), kModelExtension);
}

}  // namespace driftless
