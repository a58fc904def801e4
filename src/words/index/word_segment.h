// An immutable part of a shard's word index, for the passages of one range of versions.
// docs/internals/words.md has the format.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "common/types.h"
#include "proto/words.pb.h"

namespace driftless {

inline constexpr Version kMaxWordSegmentVersionCount = Version{1} << 16;

// See WordSegmentHeader.fingerprint.
uint64_t compute_word_index_fingerprint();

// The passages that have a term, by their version's offset from the segment's first.
struct Postings {
  size_t count = 0;
  std::string_view bytes;  // For decode_postings.
};

// Serializes a segment.
class WordSegmentWriter {
 public:
  explicit WordSegmentWriter(proto::WordSegmentHeader header);

  // Terms must ascend.
  void append_term(std::string_view term, const Postings& postings);
  std::string take_bytes();

 private:
  void end_block(std::string_view next_fence);

  proto::WordSegmentDirectory directory_;
  std::string bytes_;
  size_t block_begin_ = 0;
  std::string fence_;  // Before the current block.
  std::string previous_term_;
};

// Thread-safe. It stays readable after its file has been replaced or deleted.
class WordSegment {
 public:
  using Pointer = std::shared_ptr<const WordSegment>;

  // Both fail with kCorruption if the directory is damaged, or has another fingerprint.
  [[nodiscard]] static Result<Pointer> open_file(const std::filesystem::path& path);
  [[nodiscard]] static Result<Pointer> open_bytes(std::string bytes);
  WordSegment(const WordSegment&) = delete;
  WordSegment& operator=(const WordSegment&) = delete;
  ~WordSegment();

  const proto::WordSegmentHeader& get_header() const { return directory_.header(); }
  Version get_begin() const { return get_header().begin_version(); }
  Version get_end() const { return get_header().end_version(); }
  size_t get_version_count() const { return get_end() - get_begin(); }
  bool has_file() const { return descriptor_ >= 0; }

  // Visits the postings of term or, with is_prefix, of each term that starts with it. May block on the disk.
  // Each block that it reads is verified together with the header and with its position in the directory.
  // After a failure, is_damaged() is true for good.
  [[nodiscard]] Status visit_postings(std::string_view term, bool is_prefix,
                                      absl::FunctionRef<void(const Postings&)> visitor) const;
  bool is_damaged() const { return is_damaged_; }

 private:
  WordSegment() = default;
  [[nodiscard]] Status load_directory();
  // The result is shorter than size_bytes after a read error, and is valid until this thread's next read.
  std::string_view read_bytes(size_t offset, size_t size_bytes) const;
  // index is at most the number of blocks. The first and the last fence are empty, and mean no limit.
  std::string_view get_fence(size_t index) const;
  tl::unexpected<Error> report_damage(size_t block_index) const;

  int descriptor_ = -1;
  std::string bytes_;  // Unless it has a file.
  size_t size_bytes_ = 0;
  proto::WordSegmentDirectory directory_;
  mutable std::atomic<bool> is_damaged_ = false;
};

// By ascending versions, without overlaps.
using WordSegmentList = std::vector<WordSegment::Pointer>;

}  // namespace driftless
