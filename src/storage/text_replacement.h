// Matches copies from other replicas with the damaged texts of one pack.
#pragma once

#include <map>

#include "storage/shard_store.h"

namespace driftless {

// Not thread-safe.
class TextReplacement {
 public:
  // damaged_versions is a result of ShardStore::list_damaged_texts.
  [[nodiscard]] static Result<TextReplacement> create(ShardStore& store,
                                                      std::span<const Version> damaged_versions);

  // The live versions that have no copy yet, ascending.
  std::vector<Version> list_missing_versions() const;
  const std::map<Version, PassageRecord>& get_missing_records() const { return missing_records_; }
  // Ignores text unless version is missing, and text has the hash in its record.
  void add_copy(Version version, const std::string& text);
  // Rewrites the pack. If texts are missing and none has a copy, the file stays as it is, because it may be
  // the best one left.
  [[nodiscard]] Status write_copies() const;

 private:
  explicit TextReplacement(ShardStore& store) : store_(&store) {}

  ShardStore* store_;
  std::map<Version, PassageRecord> missing_records_;
  TextReplacements replacements_;
  size_t copy_count_ = 0;
};

void count_damaged_texts(const std::string& outcome, size_t text_count);

}  // namespace driftless
