// What a log entry may change in the reply to a search. See docs/internals/unfenced-scans.md.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>

#include "common/concurrency/mutex.h"
#include "common/result.h"
#include "common/types.h"
#include "common/value_digest.h"
#include "schema/attribute.h"
#include "scoring/space_scorer.h"

namespace driftless {

// Gets the texts and their logged digests. Its vectors may be wrong, because they are checked against those.
using CandidateEmbedder = std::function<Result<std::vector<EncodedVector>>(
    SpaceId, std::span<const std::string_view> texts, std::span<const uint64_t> digests)>;

// It follows from the payload alone: conditions, walls and retries only skip mutations. Thread-safe.
class EntryFootprint {
 public:
  // A passage that the entry may add.
  struct Candidate {
    std::string id;
    std::string metadata;
    std::string text;
    ValueDigest text_digest = 0;
    std::vector<uint64_t> vector_digests;  // Parallel to spaces_.
  };

  // payload is a proto::LogRecord. Returns null if the entry is global: it may change any reply. That is the
  // case for every kind of entry, and every field of a write, that this function does not name.
  static std::shared_ptr<const EntryFootprint> compute(std::string_view payload);

  // A digest update is global in its own space, and changes nothing in any other.
  bool is_global_in_space(SpaceId space) const { return updated_space_ == space; }
  // The routing keys of the passages that the entry may change or delete.
  std::span<const std::string> get_keys() const { return keys_; }
  bool has_keys() const { return !keys_.empty(); }
  // Whether it may change a passage of a document and keep others.
  bool has_partial_document() const { return has_partial_document_; }
  std::span<const Candidate> get_candidates() const { return candidates_; }

  // Returns the candidates' vectors, or none unless all have their logged digests. The first call for a space
  // embeds them.
  std::span<const DecodedPassage> find_vectors(SpaceId space, const SpaceScorer& scorer,
                                               const CandidateEmbedder& embed) const;
  // The first call for a candidate extracts them. Most candidates are too distant to be filtered.
  const std::vector<FieldAttributes>& get_attributes(size_t candidate_index) const;

 private:
  std::vector<std::string> keys_;
  bool has_partial_document_ = false;
  std::optional<SpaceId> updated_space_;
  std::vector<SpaceId> spaces_;
  std::vector<Candidate> candidates_;
  mutable Mutex mutex_;
  mutable std::map<SpaceId, std::vector<DecodedPassage>> vectors_ GUARDED_BY(mutex_);
  mutable std::map<size_t, std::vector<FieldAttributes>> attributes_
      GUARDED_BY(mutex_);  // By candidate index.
};

using FootprintPointer = std::shared_ptr<const EntryFootprint>;

}  // namespace driftless
