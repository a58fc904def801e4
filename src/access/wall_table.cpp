#include "access/wall_table.h"

#include <algorithm>

namespace driftless {
namespace {

// A long request refers to the state at its start.
constexpr size_t kMaxKnownDigestCount = 16384;
// A gateway with a lease is at most 3 s behind.
constexpr size_t kMaxSentDigestCount = 256;
// Each keeps the buckets that the next change has copied.
constexpr size_t kMaxPreviousIndexCount = 32;
// In a merge of up to this many walls, each revision gets its own state, which a gateway may have pinned.
constexpr size_t kMaxStepwiseWallCount = 16;

}  // namespace

bool WallTable::lacks_record(const proto::WallRecord& record) const {
  const NamedWall* known = index_->find_record(record.name());
  if (known == nullptr || known->get_record().revision() != record.revision()) {
    return known == nullptr || known->get_record().revision() < record.revision();
  }
  // Two records have one revision only if etcd has lost the first before it was acknowledged.
  return compute_wall_digest(known->get_record()) < compute_wall_digest(record);
}

void WallTable::merge_walls(std::span<const NamedWallPointer> walls,
                            std::span<const uint64_t> sender_digests) {
  std::shared_ptr<WallIndex> index;
  uint64_t revision = 0;
  for (const NamedWallPointer& wall : walls) {
    if (lacks_record(wall->get_record())) {
      const bool is_new_revision =
          std::exchange(revision, wall->get_record().revision()) != wall->get_record().revision();
      if (!index || (is_new_revision && walls.size() <= kMaxStepwiseWallCount)) {
        previous_indexes_.push_front(index_);
        previous_indexes_.resize(std::min(previous_indexes_.size(), kMaxPreviousIndexCount));
        index_ = index = std::make_shared<WallIndex>(*index_);
      }
      index->store_wall(wall);
    }
  }
  // This table may have skipped states that a gateway still refers to.
  if (!sender_digests.empty() &&
      (sender_digests.back() == index_->get_digest() || includes_state(sender_digests.back()))) {
    std::ranges::for_each(sender_digests, std::bind_front(&WallTable::record_digest, this));
  }
  record_digest(index_->get_digest());
}

const WallIndexPointer* WallTable::find_recent_index(uint64_t digest) const {
  if (digest == index_->get_digest()) {
    return &index_;
  }
  const auto previous = std::ranges::find(previous_indexes_, digest, &WallIndex::get_digest);
  return previous == previous_indexes_.end() ? nullptr : &*previous;
}

void WallTable::record_digest(uint64_t digest) {
  if (digest != 0 && known_digests_.insert(digest).second) {
    digest_history_.push_back(digest);
  }
  if (digest_history_.size() > kMaxKnownDigestCount) {
    known_digests_.erase(digest_history_.front());
    digest_history_.pop_front();
  }
}

std::vector<uint64_t> WallTable::list_recent_digests() const {
  std::vector<uint64_t> digests(
      digest_history_.end() - std::min<ptrdiff_t>(std::ssize(digest_history_), kMaxSentDigestCount),
      digest_history_.end());
  std::erase(digests, index_->get_digest());
  digests.push_back(index_->get_digest());
  return digests;
}

std::shared_ptr<const KeyWall> WallTable::store_key_wall(std::string filter_text) {
  const auto wall = std::make_shared<const KeyWall>(std::move(filter_text));
  return key_walls_.try_emplace(wall->get_id(), wall).first->second;
}

std::shared_ptr<const KeyWall> WallTable::find_key_wall(std::string_view id) const {
  const auto entry = key_walls_.find(absl::string_view(id.data(), id.size()));
  return entry == key_walls_.end() ? nullptr : entry->second;
}

}  // namespace driftless
