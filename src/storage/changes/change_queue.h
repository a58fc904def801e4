// The updates and deletes by filter that are running on one shard. docs/internals/changes.md has the
// protocol.
//
// A change takes effect, in the order of the shard's writes, at the log entry that starts it. Its targets are
// the passages that exist at that entry, and match once the earlier changes are applied. The rows follow
// later, a few whole documents per entry. Two rules hide that delay from all writers:
//   - An entry that rewrites a document applies every running change to it, in the order of their starts.
//   - A write is rejected while a running change has yet to modify its document.
//
// Nothing in this directory has I/O or a clock.
#pragma once

#include <span>

#include "storage/changes/change_cache.h"

namespace driftless {

struct RunningChange {
  proto::FilterChangeProgress progress;
  ChangeRulePointer rule;
};

// The effect of all running changes on one passage.
struct PassageVerdict {
  enum class Action : uint8_t { kKeep, kRewrite, kDelete };

  Action action = Action::kKeep;
  std::string metadata;  // For kRewrite.
};

struct PassageMatch {
  size_t change_index = 0;
  size_t passage_index = 0;
  // False if the passage already has the metadata that an update assigns.
  bool is_modification = false;
};

// The effect of all running changes on one document.
struct DocumentVerdict {
  bool has_modification() const;

  std::vector<PassageVerdict> passages;  // Parallel to the records.
  std::vector<PassageMatch> matches;
  // Of the changes that leave the document as it is, although it has matches that they would modify.
  std::vector<size_t> skipping_change_indexes;
  // Fails if one of those skips the document because it cannot take its new metadata.
  Status refusal;
  // An update awaits the outcome of a declaration, so the document must stay as it is until then.
  bool is_deferred = false;
  // The metadata that the evaluation has parsed and produced. The time to apply the verdict is about
  // proportional to it.
  uint64_t cost_bytes = 0;
};

// Equal for the passages of one document. It differs for the plain passage that has the document's ID.
std::string get_document_key(std::string_view passage_id);
uint64_t hash_document_key(std::string_view passage_id);

class ChangeQueue {
 public:
  // state must outlive the result.
  [[nodiscard]] static Result<ChangeQueue> load(const ChangeSource& source, ChangeCache& cache,
                                                const proto::ShardState& state);

  // Appends a change that starts in the queue's state. Fails if its definition is invalid.
  [[nodiscard]] Status add_change(const std::string& change_id, const proto::FilterChangeStart& start);

  // records are all passages of one document.
  // The changes that started below min_start_version are left out, so none of them may modify the document.
  DocumentVerdict evaluate_document(std::span<const PassageRecord> records,
                                    Version min_start_version = 0) const;

  // Oldest first.
  std::vector<RunningChange>& get_changes() { return changes_; }
  const std::vector<RunningChange>& get_changes() const { return changes_; }
  // Returns the change's index if it may take a step: it is the oldest, or it names its document. The matches
  // of any other change depend on the updates before it.
  std::optional<size_t> find_ready_change(std::string_view change_id) const;
  // Returns the index of the change that should take the next step, once those in planned_ids have taken
  // their last. Returns nothing if no other change is running.
  std::optional<size_t> choose_next_change(std::span<const std::string> planned_ids) const;

 private:
  ChangeQueue(const proto::ShardState& state, MetadataCheck check)
      : state_(&state), check_(std::move(check)) {}

  void evaluate_change(size_t change_index, std::span<const PassageRecord> records,
                       DocumentVerdict& verdict) const;

  const proto::ShardState* state_;
  MetadataCheck check_;
  std::vector<RunningChange> changes_;
};

// Returns the shard's present part of the change. Its stage is UNKNOWN if the shard has none.
[[nodiscard]] Result<proto::FilterChangeOutcome> find_change(const ChangeSource& source,
                                                             const proto::ShardState& state,
                                                             std::string_view change_id);

}  // namespace driftless
