// Checks digests against the replica's own codes, before and after they are logged.
#pragma once

#include <span>

#include "replica/vectors/passage_batch.h"
#include "replica/vectors/space_vectors.h"

namespace driftless {

// The primary's half of the write witness. Succeeds if the digests may be logged, and then returns their
// codes. A disagreement is arbitrated: if the digests lose it fails with kDrifted, and if the replica's
// embedder loses, that is marked drifted. Fails with kSpaceMismatch if the node lacks the model, and with
// kOverloaded if the check cannot be made now for another reason.
[[nodiscard]] Result<std::vector<EncodedVector>> verify_digests(SpaceVectors& vectors, TextSpan texts,
                                                                std::span<const uint64_t> digests);

// Arbitrates the logged digests of these passages. If some are wrong, the replica becomes drifted, and
// proposes their correction or, if may_forward is set, asks the primary to. Returns the arbiter's codes.
[[nodiscard]] Result<std::vector<EncodedVector>> arbitrate_logged_digests(SpaceVectors& vectors,
                                                                          const PassageBatch& passages,
                                                                          bool may_forward);

// Serves a VectorCheckRequest: checks vectors against digests, and digests against texts.
[[nodiscard]] Result<proto::VectorCheckResponse> check_suspect_vectors(
    SpaceVectors& vectors, const proto::VectorCheckRequest& request);

}  // namespace driftless
