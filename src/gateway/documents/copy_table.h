// Finds the documents of which a loaded file may be a copy, among the stored ones that the shards have named
// and those that the accepted lines before it write. Has no I/O.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "gateway/documents/document_plan.h"
#include "proto/selection.pb.h"

namespace driftless {

// A text that this many documents have is a standard clause, and only this many of them are listed.
inline constexpr size_t kStandardTextDocumentCount = 16;

// A document that has a line's source, or at least half of its texts.
struct StoredCopy {
  std::string id;
  bool is_whole = false;       // It has the source, or all of the texts.
  size_t rare_text_count = 0;  // The shared texts that few documents have.

  bool shares_only_template() const { return !is_whole && rare_text_count == 0; }
};

class CopyTable {
 public:
  void add_candidates(ShardId shard, const proto::SelectResponse& response);
  // Fails if the shard has been restored since it named its candidates.
  [[nodiscard]] Status check_no_later_restore(ShardId shard, const proto::ChangeState& state) const;
  // Call it only for an accepted line, since a refused one would displace the document that it copies.
  void add_line(const DocumentLine& line, const std::string& document_id);

  // Returns the best matches of a line with this source, and all that line.copy_ids names.
  std::vector<StoredCopy> list_copies(const DocumentLine& line, const std::string& source,
                                      absl::FunctionRef<bool(const std::string& id)> is_candidate) const;
  // True if, in one of the line's splits, the document lacks only standard texts.
  bool has_all_rare_texts(const DocumentLine& line, const std::string& document_id) const;
  // True if document_id has a text of the line that other_id lacks, and that is no standard text.
  bool has_distinguishing_text(const DocumentLine& line, const std::string& document_id,
                               const std::string& other_id) const;

 private:
  using IdList = std::vector<size_t>;  // Distinct indexes in ids_.

  std::vector<StoredCopy> match_texts(const SplitDigests& split, const std::string& source) const;
  bool contains_id(std::span<const size_t> indexes, const std::string& id) const;
  void add_id(IdList& list, const std::string& id);

  std::vector<std::string> ids_;
  absl::flat_hash_map<std::string, size_t> indexes_by_id_;
  absl::flat_hash_map<ValueDigest, IdList> ids_by_text_digest_;
  absl::flat_hash_map<std::string, IdList> ids_by_source_;
  absl::flat_hash_map<ShardId, uint64_t> restore_ids_;
};

}  // namespace driftless
