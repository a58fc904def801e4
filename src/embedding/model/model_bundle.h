// A model as one content-addressed file. docs/internals/model-specification.md specifies the format.
#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "common/types.h"
#include "embedding/model/anchor_tree.h"
#include "embedding/model/bundle_limits.h"
#include "scoring/space_scorer.h"

namespace driftless {

struct ModelContents;
struct ModelChecksums;

class ModelBundle;
using ModelBundlePointer = std::shared_ptr<const ModelBundle>;

// The pristine model with its reference outputs. Immutable, and so thread-safe. Faults never change it.
class ModelBundle {
 public:
  // Validates the version, the checksum and every field.
  [[nodiscard]] static Result<ModelBundlePointer> parse(std::string bytes);
  [[nodiscard]] static Result<ModelBundlePointer> load(const std::filesystem::path& path);

  ModelBundle(const ModelBundle&) = delete;
  ModelBundle& operator=(const ModelBundle&) = delete;
  ~ModelBundle();

  // The file's content, of 5 to 23 MB.
  std::string_view get_bytes() const { return bytes_; }
  // The 32 bytes of the SHA-256 of get_bytes().
  const std::string& get_digest() const { return digest_; }
  SpaceId get_space() const { return space_; }
  const SpaceScorerPointer& get_scorer() const { return scorer_; }
  // Whether the anchors spell out words of the passages that the model was fitted on.
  bool has_readable_words() const;

  // Both compare tables in memory with their checksums, which the witness path does not. The first covers
  // those that decide a word's terms. The second adds the term weights and the re-ranking statistics.
  bool is_tokenizer_intact() const;
  bool are_tables_intact() const;

  // kAnchorCount texts, and the codes that a healthy embedder gives them. Anchor 0 is the sentinel.
  std::span<const std::string_view> get_anchor_texts() const { return anchor_texts_; }
  std::span<const Code> get_anchor_codes() const;
  std::span<const uint64_t> get_anchor_digests() const { return anchor_tree_.get_leaves(); }
  const AnchorTree& get_anchor_tree() const { return anchor_tree_; }

  // Defined in model_contents.h and model_checksums.h, for use inside this module.
  const ModelContents& get_contents() const { return *contents_; }
  const ModelChecksums& get_checksums() const { return *checksums_; }

 private:
  ModelBundle(std::string bytes, ModelContents contents);

  std::string bytes_;
  std::string digest_;
  std::unique_ptr<const ModelContents> contents_;
  std::unique_ptr<const ModelChecksums> checksums_;
  std::vector<std::string_view> anchor_texts_;
  AnchorTree anchor_tree_;
  SpaceId space_;
  SpaceScorerPointer scorer_;
  uint64_t vocabulary_checksum_;
  uint64_t weights_checksum_;
};

}  // namespace driftless
