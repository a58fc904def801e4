#include "replica/vectors/version_set.h"

#include <algorithm>

namespace driftless {

void VersionSet::insert(Version version) {
  if (chunks_.empty()) {
    next_rank_ = 0;
    next_chunk_ = 0;
  }
  Chunk& chunk = chunks_[version / kChunkSize];
  size_ += chunk.members[version % kChunkSize] ? 0 : 1;
  chunk.members.set(version % kChunkSize);
  chunk.claimed.reset(version % kChunkSize);
}

void VersionSet::insert_range(VersionRange range) {
  for (Version version = range.begin; version < range.end;) {
    if (version % kChunkSize == 0 && range.end - version >= kChunkSize &&
        !chunks_.contains(version / kChunkSize)) {
      chunks_[version / kChunkSize].members.set();
      size_ += kChunkSize;
      version += kChunkSize;
    } else {
      insert(version++);
    }
  }
}

void VersionSet::erase(Version version) {
  const auto entry = chunks_.find(version / kChunkSize);
  if (entry == chunks_.end() || !entry->second.members[version % kChunkSize]) {
    return;
  }
  Chunk& chunk = entry->second;
  chunk.members.reset(version % kChunkSize);
  chunk.claimed.reset(version % kChunkSize);
  --size_;
  if (!chunk.is_claimed && chunk.members.none()) {
    chunks_.erase(entry);
  }
}

bool VersionSet::contains(Version version) const {
  const auto entry = chunks_.find(version / kChunkSize);
  return entry != chunks_.end() && entry->second.members[version % kChunkSize];
}

std::optional<VersionRange> VersionSet::claim(const ChunkRanking& ranking) {
  if (std::ranges::all_of(chunks_, [](const auto& entry) { return entry.second.is_claimed; })) {
    return std::nullopt;
  }
  const auto is_next = [&](const auto& entry) {
    return !entry.second.is_claimed && ranking.get_own_rank(entry.first) == next_rank_;
  };
  auto entry = std::find_if(chunks_.lower_bound(next_chunk_), chunks_.end(), is_next);
  while (entry == chunks_.end()) {
    next_rank_ = (next_rank_ + 1) % ranking.member_count;
    entry = std::ranges::find_if(chunks_, is_next);
  }
  auto& [chunk_index, chunk] = *entry;
  next_chunk_ = chunk_index + 1;
  chunk.is_claimed = true;
  chunk.claimed = chunk.members;
  VersionRange range{chunk_index * kChunkSize, (chunk_index + 1) * kChunkSize};
  while (!chunk.members[range.begin % kChunkSize]) {
    ++range.begin;
  }
  while (!chunk.members[(range.end - 1) % kChunkSize]) {
    --range.end;
  }
  return range;
}

std::vector<Version> VersionSet::list_claimed(VersionRange range) const {
  const Chunk& chunk = chunks_.at(range.begin / kChunkSize);
  std::vector<Version> versions;
  for (Version version = range.begin; version < range.end; ++version) {
    if (chunk.claimed[version % kChunkSize]) {
      versions.push_back(version);
    }
  }
  return versions;
}

bool VersionSet::complete(Version version) {
  const auto entry = chunks_.find(version / kChunkSize);
  if (entry == chunks_.end() || !entry->second.claimed[version % kChunkSize]) {
    return false;
  }
  entry->second.members.reset(version % kChunkSize);
  entry->second.claimed.reset(version % kChunkSize);
  --size_;
  return true;
}

void VersionSet::release(VersionRange range) {
  Chunk& chunk = chunks_.at(range.begin / kChunkSize);
  chunk.is_claimed = false;
  chunk.claimed.reset();
  if (chunk.members.none()) {
    chunks_.erase(range.begin / kChunkSize);
  }
}

}  // namespace driftless
