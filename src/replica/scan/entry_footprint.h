// What a log entry may change in the reply to a search. See docs/internals/unfenced-scans.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <span>

#include "common/concurrency/mutex.h"
#include "common/result.h"
#include "common/types.h"
#include "common/value_digest.h"
#include "schema/attribute.h"

namespace driftless {

// Its vectors may be wrong, because they are checked against the logged digests.
using CandidateEmbedder =
    std::function<Result<std::vector<EncodedVector>>(SpaceId, std::span<const std::string_view> texts)>;

// It follows from the payload alone: conditions, walls and retries only skip mutations. Thread-safe.
class EntryFootprint {
 public:
  // A passage that the entry may add.
  struct Candidate {
    std::string text;
    ValueDigest text_digest = 0;
    std::vector<FieldAttributes> attributes;
    std::vector<uint64_t> vector_digests;  // Parallel to spaces_.
  };

  // payload is a proto::LogRecord. Returns null if the entry is global: it may change any reply. That is the
  // case for every kind of entry, and every field of a write, that this function does not name.
  static std::shared_ptr<const EntryFootprint> compute(std::string_view payload);

  // A digest update is global in its own space, and changes nothing in any other.
  bool is_global_in_space(SpaceId space) const { return updated_space_ == space; }
  // Whether the entry may change or delete a passage with this routing key.
  bool has_key(std::string_view routing_key) const { return keys_.contains(routing_key); }
  bool has_keys() const { return !keys_.empty(); }
  // Whether it may change a passage of a document and keep others.
  bool has_partial_document() const { return has_partial_document_; }
  std::span<const Candidate> get_candidates() const { return candidates_; }

  // Returns the candidates' vectors, or null unless all have their logged digests. The first call for a space
  // embeds them.
  std::shared_ptr<const std::vector<EncodedVector>> find_vectors(SpaceId space,
                                                                 const CandidateEmbedder& embed) const;

 private:
  std::set<std::string, std::less<>> keys_;
  bool has_partial_document_ = false;
  std::optional<SpaceId> updated_space_;
  std::vector<SpaceId> spaces_;
  std::vector<Candidate> candidates_;
  mutable Mutex mutex_;
  mutable absl::flat_hash_map<SpaceId, std::shared_ptr<const std::vector<EncodedVector>>> vectors_
      GUARDED_BY(mutex_);
};

using FootprintPointer = std::shared_ptr<const EntryFootprint>;

}  // namespace driftless
