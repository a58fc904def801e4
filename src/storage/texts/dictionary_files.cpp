#include "storage/texts/dictionary_files.h"

#include <absl/cleanup/cleanup.h>
#include <rocksdb/env.h>

#include <algorithm>

#include "common/hash.h"
#include "storage/texts/pack_blocks.h"

namespace driftless {
namespace {

rocksdb::Status read_dictionary_file(const std::filesystem::path& path, uint64_t id, std::string& bytes) {
  PackFile file(path);
  rocksdb::Status status = file.open_file();
  status = status.ok() ? file.read_bytes(0, file.get_size(), bytes) : status;
  return !status.ok() || hash_bytes(bytes) == id
             ? status
             : rocksdb::Status::Corruption(path.string(), "checksum mismatch");
}

bool is_file_intact(const std::filesystem::path& path, uint64_t id) {
  std::string bytes;
  return read_dictionary_file(path, id, bytes).ok();
}

}  // namespace

std::array<std::filesystem::path, 2> list_dictionary_paths(const std::filesystem::path& directory,
                                                           uint64_t id) {
  return {directory / fmt::format("{:016x}-1.dictionary", id),
          directory / fmt::format("{:016x}-2.dictionary", id)};
}

std::set<std::filesystem::path> list_dictionary_files(const std::filesystem::path& directory) {
  std::set<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator file(directory, error); file != end(file); file.increment(error)) {
    if (file->path().extension() == ".dictionary") {
      paths.insert(file->path());
    }
  }
  return paths;
}

rocksdb::Status read_dictionary(const std::filesystem::path& directory, uint64_t id,
                                TextDictionaryPointer& dictionary) {
  dictionary = TextDictionary::find_loaded(id);
  rocksdb::Status failure = rocksdb::Status::Corruption(
      directory.string(), fmt::format("both files of dictionary {:016x} are missing or damaged", id));
  for (const std::filesystem::path& path : list_dictionary_paths(directory, id)) {
    std::string bytes;
    const rocksdb::Status status = dictionary ? rocksdb::Status() : read_dictionary_file(path, id, bytes);
    if (proto::PackDictionary message; !dictionary && status.ok() && message.ParseFromString(bytes)) {
      dictionary = TextDictionary::load(message);
    } else if (!status.ok() && !status.IsCorruption()) {
      failure = status;  // The file may be intact.
    }
  }
  return dictionary ? rocksdb::Status() : failure;
}

bool are_dictionary_files_intact(const std::filesystem::path& directory, uint64_t id) {
  return std::ranges::all_of(list_dictionary_paths(directory, id),
                             [&](const std::filesystem::path& path) { return is_file_intact(path, id); });
}

Status write_dictionary_files(const Tables& tables, const std::filesystem::path& directory,
                              const TextDictionary& dictionary) {
  rocksdb::Env* const environment = rocksdb::Env::Default();
  for (const std::filesystem::path& path : list_dictionary_paths(directory, dictionary.get_id())) {
    if (is_file_intact(path, dictionary.get_id())) {
      continue;
    }
    const std::string temporary_path = path.string() + ".tmp";
    const absl::Cleanup remove_file = [&] { environment->DeleteFile(temporary_path).PermitUncheckedError(); };
    DRIFTLESS_RETURN_IF_ERROR(tables.check_status(rocksdb::WriteStringToFile(
        environment, dictionary.get_message().SerializeAsString(), temporary_path, /*should_sync=*/true)));
    DRIFTLESS_RETURN_IF_ERROR(tables.check_status(environment->RenameFile(temporary_path, path)));
    DRIFTLESS_RETURN_IF_ERROR(tables.sync_directory(directory));
  }
  return {};
}

}  // namespace driftless
