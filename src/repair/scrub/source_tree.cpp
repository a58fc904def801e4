#include "repair/scrub/source_tree.h"

#include "common/hash.h"

namespace driftless {
namespace {

uint64_t hash_numbers(uint64_t first, uint64_t second, uint64_t seed) {
  const std::array<uint64_t, 2> numbers = {first, second};
  return hash_bytes({reinterpret_cast<const char*>(numbers.data()), sizeof(numbers)}, seed);
}

uint64_t hash_record(const PassageRecord& record) {
  uint64_t hash =
      hash_numbers(record.version, record.text_hash, hash_bytes(record.metadata, hash_bytes(record.id)));
  for (const LoggedDigest& digest : record.digests) {
    hash = hash_numbers(to_underlying(digest.space), digest.code_digest, hash);
  }
  return hash;
}

}  // namespace

void SourceTree::LeafSums::add_record(const PassageRecord& record) {
  if (sums_.empty() || sums_.back().first != record.version >> kLeafBits) {
    sums_.emplace_back(record.version >> kLeafBits, 0);
  }
  sums_.back().second += hash_record(record);
  ++record_count_;
}

void SourceTree::add_initial_records(const LeafSums& records) {
  for (const auto& [leaf, addend] : records.sums_) {
    add_to_path(leaf, addend);
  }
}

void SourceTree::apply(const AppliedEntry& entry) {
  position_ = entry.position;
  const size_t first_update = journal_.size();
  const auto add_update = [&](Version version, uint64_t addend) {
    if (journal_.size() == first_update || journal_.back().leaf != version >> kLeafBits) {
      journal_.push_back({position_, version >> kLeafBits});
    }
    journal_.back().addend += addend;
  };
  for (const PassageChange& change : entry.changes) {
    if (change.previous) {
      add_update(change.previous->version, -hash_record(*change.previous));
    }
    if (change.current) {
      add_update(change.current->version, hash_record(*change.current));
    }
  }
  for (size_t index = first_update; index < journal_.size(); ++index) {
    add_to_path(journal_[index].leaf, journal_[index].addend);
  }
  while (journal_.size() > kMaxJournalLength) {
    oldest_position_ = journal_.front().position;
    journal_.pop_front();
  }
}

std::optional<SourceTree::Siblings> SourceTree::get_hashes(LogPosition position, uint32_t level,
                                                           uint64_t first_index) const {
  if (position < oldest_position_ || position > position_ || level >= kLevelCount) {
    return std::nullopt;
  }
  Siblings hashes{};
  for (size_t offset = 0; offset < hashes.size(); ++offset) {
    if (const auto node = levels_[level].find(first_index + offset); node != levels_[level].end()) {
      hashes[offset] = node->second;
    }
  }
  for (auto update = journal_.rbegin(); update != journal_.rend() && update->position > position; ++update) {
    if (const uint64_t offset = (update->leaf >> (level * kFanOutBits)) - first_index;
        offset < hashes.size()) {
      hashes[offset] -= update->addend;
    }
  }
  return hashes;
}

void SourceTree::add_to_path(uint64_t leaf, uint64_t addend) {
  for (uint32_t level = 0; level < kLevelCount; ++level) {
    const auto node = levels_[level].try_emplace(leaf >> (level * kFanOutBits), 0).first;
    node->second += addend;
    if (node->second == 0) {
      levels_[level].erase(node);
    }
  }
}

}  // namespace driftless
