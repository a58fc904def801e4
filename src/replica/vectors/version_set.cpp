#include "replica/vectors/version_set.h"

#include <algorithm>

namespace driftless {

void VersionSet::insert(Version version) {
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

VersionSet::Chunks::iterator VersionSet::find_next_chunk(const ChunkRanking& ranking) {
  next_chunk_indexes_.resize(ranking.member_count);
  auto next = chunks_.end();
  uint64_t next_order = UINT64_MAX;
  for (size_t rank = 0; rank < ranking.member_count; ++rank) {
    uint64_t& chunk_index = next_chunk_indexes_[rank];
    const auto entry =
        std::find_if(chunks_.lower_bound(chunk_index), chunks_.end(), [&](const auto& candidate) {
          return !candidate.second.is_claimed && ranking.get_own_rank(candidate.first) == rank;
        });
    chunk_index = entry == chunks_.end() ? UINT64_MAX : entry->first;
    if (entry != chunks_.end() && chunk_index + rank * ChunkRanking::kLagChunkCount < next_order) {
      next = entry;
      next_order = chunk_index + rank * ChunkRanking::kLagChunkCount;
    }
  }
  return next;
}

std::optional<VersionRange> VersionSet::claim(const ChunkRanking& ranking) {
  auto entry = find_next_chunk(ranking);
  if (entry == chunks_.end()) {
    next_chunk_indexes_.clear();
    entry = find_next_chunk(ranking);
  }
  if (entry == chunks_.end()) {
    return std::nullopt;
  }
  auto& [chunk_index, chunk] = *entry;
  next_chunk_indexes_[ranking.get_own_rank(chunk_index)] = chunk_index + 1;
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

bool VersionSet::is_claimed(Version version) const {
  const auto entry = chunks_.find(version / kChunkSize);
  return entry != chunks_.end() && entry->second.claimed[version % kChunkSize];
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
