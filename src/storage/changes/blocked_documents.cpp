#include "storage/changes/blocked_documents.h"

#include <utility>

namespace driftless {
namespace {

// Further documents are added when their writes are retried.
constexpr size_t kMaxBlockedDocumentCount = 4096;

}  // namespace

void BlockedDocuments::add_rejection(const std::string& key, uint64_t schema_revision) {
  const MutexLock lock(mutex_);
  if (std::exchange(schema_revision_, schema_revision) != schema_revision) {
    rejected_keys_.clear();
  }
  if (rejected_keys_.size() < kMaxBlockedDocumentCount) {
    rejected_keys_.insert(key);
  }
  if (waiting_keys_.size() < kMaxBlockedDocumentCount && waiting_keys_.insert(key).second) {
    unplanned_keys_.push_back(key);
  }
}

bool BlockedDocuments::has_current_rejection(const std::string& key, uint64_t schema_revision) const {
  const MutexLock lock(mutex_);
  return schema_revision == schema_revision_ && rejected_keys_.contains(key);
}

void BlockedDocuments::invalidate_rejections() {
  const MutexLock lock(mutex_);
  rejected_keys_.clear();
}

bool BlockedDocuments::is_waiting(const std::string& key) const {
  const MutexLock lock(mutex_);
  return waiting_keys_.contains(key);
}

bool BlockedDocuments::has_unplanned_keys() const {
  const MutexLock lock(mutex_);
  return !unplanned_keys_.empty();
}

std::vector<std::string> BlockedDocuments::take_unplanned_keys() {
  const MutexLock lock(mutex_);
  return std::exchange(unplanned_keys_, {});
}

void BlockedDocuments::return_unplanned_keys(std::span<const std::string> keys) {
  const MutexLock lock(mutex_);
  unplanned_keys_.insert(unplanned_keys_.begin(), keys.begin(), keys.end());
}

void BlockedDocuments::release_keys(std::span<const std::string> keys) {
  const MutexLock lock(mutex_);
  for (const std::string& key : keys) {
    waiting_keys_.erase(key);
  }
}

void BlockedDocuments::clear() {
  const MutexLock lock(mutex_);
  rejected_keys_.clear();
  waiting_keys_.clear();
  unplanned_keys_.clear();
}

}  // namespace driftless
