// Applies an update or a delete by filter once, however many attempts its idempotency key takes.
//
// The attempts exclude each other by a lock. The first records each shard's last version. A later one changes
// only the matches up to that version, and succeeds only if no other match needs the change. It changes
// nothing after another update or amendment, because versions do not show what that has confirmed or removed
// from the matches.
#pragma once

#include "gateway/documents/document_lock.h"
#include "gateway/selection/change_audit.h"
#include "gateway/selection/metadata_change.h"

namespace driftless {

// Whether an attempt of the change has begun. The checks that it passed may fail once it has changed
// passages. change_id is from compute_change_id.
Task<Result<bool>> has_earlier_attempt(const GatewayContext& context, const std::string& change_id);

// One attempt. Used on one loop. The context must have a topology.
class FilterChange {
 public:
  // metadata_change is that of an update, and null for a delete. changes counts this attempt's passages.
  FilterChange(const GatewayContext& context, const ApiRequest& request, std::string change_id,
               const MetadataChange* metadata_change, const ChangeAudit& changes);

  // Runs work, unless an earlier attempt has finished. Holds a lock on lock_ids meanwhile. Returns the number
  // of passages of all attempts. After kUnavailable, this attempt may have changed some. After any other
  // error, it has not.
  Task<Result<uint64_t>> apply_once(std::vector<std::string> lock_ids,
                                    const std::function<Task<Status>()>& work);

  // The other functions are for work.
  const ApiRequest& get_request() const { return request_; }
  const std::string& get_change_id() const { return change_id_; }
  const std::optional<proto::ReplacedFields>& get_replaced_fields() const { return replaced_fields_; }
  const MetadataChange* get_metadata_change() const { return metadata_change_; }
  // If this is an update, the next renewal of lock records it in the lock table, which stops the repetitions
  // of other changes. That must precede the visit of any target under lock, but follow the checks that can
  // refuse the update.
  void register_update(DocumentLock& lock) const;
  // Registers the update on get_lock(), if any, and renews that lock. Later calls do nothing.
  Task<Status> commit_registration();
  // Null if no lock is held for the whole attempt.
  DocumentLock* get_lock() { return lock_ ? &*lock_ : nullptr; }
  // Whether an earlier attempt has begun, and was not refused.
  bool is_continued() const { return is_continued_; }
  // Fails with kConflict if another update or amendment has run since then. That can happen during this
  // attempt, so call it under the lock of each group of documents, and return its error from work.
  Task<Status> check_no_later_change();
  // Whether a match has been written since then. Leave it, and call record_left_match if it needs the change.
  bool is_later_write(ShardId shard, Version version) const;
  void record_left_match() { has_left_match_ = true; }
  // Sends mutations under lock, which may be null.
  Task<Result<proto::WriteResponse>> commit_batch(ShardId shard, proto::WriteBatch batch, DocumentLock* lock);

 private:
  Task<Status> run_recorded(DocumentLock& lock, const std::function<Task<Status>()>& work);
  Task<Status> begin_attempt(DocumentLock& lock);
  Task<Status> cancel_change(DocumentLock& lock);
  Task<Status> detect_later_changes();
  bool is_refusal(ErrorCode code) const;
  Task<Status> finish_attempt(DocumentLock& lock);
  Task<Result<std::vector<proto::UnfinishedDocument>>> read_remaining_marks() const;
  proto::ChangeStateUpdate make_state_update() const;

  const GatewayContext& context_;
  const ApiRequest& request_;
  const std::string change_id_;  // Empty without an idempotency key.
  const MetadataChange* const metadata_change_;
  const std::optional<proto::ReplacedFields> replaced_fields_;
  const ChangeAudit& changes_;
  std::optional<DocumentLock> lock_;
  proto::ChangeRecord record_;
  uint64_t earlier_count_ = 0;
  bool is_continued_ = false;
  bool is_registered_ = false;
  bool has_left_match_ = false;
  bool has_sent_mutations_ = false;
};

}  // namespace driftless
