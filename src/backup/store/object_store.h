// Immutable named objects in a directory or an S3 bucket.
#pragma once

#include <absl/functional/function_ref.h>

#include <chrono>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "common/result.h"

namespace driftless {
namespace proto {
class RepositoryLocation;
}

// A directory store needs no free space to create an object with the same content as this file of the same
// directory.
inline constexpr const char* kTemplateFileName = "template";

// Thread-safe. Every call blocks, and sees the effect of each call that has returned. A name is FILE or
// DIRECTORY/FILE.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Stores the object atomically and durably. If it exists, the call succeeds and changes nothing.
  [[nodiscard]] virtual Status create_object(const std::string& name, std::string_view content) = 0;
  // Returns the content from offset on. Fails with kNotFound if the object does not exist.
  [[nodiscard]] virtual Result<std::string> read_object(const std::string& name, uint64_t offset) = 0;
  // Returns a hash that changes whenever the object is written or replaced, without reading its content. It
  // may change at other times too. Fails like read_object.
  [[nodiscard]] virtual Result<uint64_t> read_stamp(const std::string& name) = 0;
  // Returns the names that start with prefix, which contains the directory, in ascending order. They include
  // what an interrupted create_object has left, under the object's name followed by a dot and a suffix.
  [[nodiscard]] virtual Result<std::vector<std::string>> list_objects(const std::string& prefix) = 0;
  // Succeeds for a missing object too.
  [[nodiscard]] virtual Status delete_object(const std::string& name) = 0;

  // Calls run_task for each index below task_count, on as many threads as hide the store's latency. After an
  // error it starts no more.
  [[nodiscard]] Status run_tasks(size_t task_count, absl::FunctionRef<Status(size_t)> run_task);
  virtual size_t get_concurrency() const { return 1; }
};

inline bool is_s3_url(std::string_view url) {
  return url.starts_with("s3://");
}

// Names come from stored objects and from requests, so both stores refuse one that could leave the
// repository.
[[nodiscard]] Status check_object_name(std::string_view name);

std::unique_ptr<ObjectStore> create_directory_store(const std::string& path);
// Fails a create_object, read_object or read_stamp of store with kUnavailable after timeout, and all later
// ones of this process for url at once, until that call has returned.
std::unique_ptr<ObjectStore> create_timeout_store(std::unique_ptr<ObjectStore> store, std::string url,
                                                  std::chrono::seconds timeout);
// A stop request ends the running calls.
[[nodiscard]] Result<std::unique_ptr<ObjectStore>> create_s3_store(const proto::RepositoryLocation& location,
                                                                   std::stop_token stop);

}  // namespace driftless
