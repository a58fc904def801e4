// The pristine model bundles of one process, as files that are named by their digest.
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/concurrency/mutex.h"
#include "common/result.h"
#include "embedding/model/model_bundle.h"
#include "proto/drift.pb.h"

namespace driftless {

proto::ModelReference make_model_reference(const ModelBundle& bundle);

// Thread-safe. Every method blocks on the disk.
class ModelStore {
 public:
  explicit ModelStore(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Stores the bundle durably. Creates the directory if it is missing. Returns true if it replaced a copy
  // with other content.
  [[nodiscard]] Result<bool> add(const ModelBundle& bundle) const;

  // Compares the file block by block, because fresh memory of its size would take ten times as long.
  bool has_equal_file(const ModelBundle& bundle) const;

  // Reads the file anew. Fails with kNotFound if it is missing, and kCorruption if its digest differs.
  [[nodiscard]] Result<ModelBundlePointer> load(std::string_view bundle_digest) const;

  // Returns part of the file, unverified: the receiver checks the digest of the whole.
  [[nodiscard]] Result<proto::BundleChunkResponse> read_chunk(const proto::BundleChunkRequest& request) const;

  // Returns the names of the files that hold other models than these, including unfinished writes.
  [[nodiscard]] Result<std::vector<std::string>> list_other_files(
      std::span<const std::string> bundle_digests) const;
  // Deletes the file durably. A model leaves an empty tombstone.
  [[nodiscard]] Status retire_file(const std::string& file_name) const;
  // Whether the store holds the model or its tombstone.
  bool has_stored(std::string_view bundle_digest) const;

  std::filesystem::path get_path(std::string_view bundle_digest) const;

 private:
  std::filesystem::path directory_;
  mutable Mutex write_mutex_;  // Guards the files in directory_.
};

}  // namespace driftless
