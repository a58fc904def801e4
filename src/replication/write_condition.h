// Decides whether a mutation is applied. Every replica decides it at the mutation's log position.
#pragma once

#include <limits>
#include <optional>
#include <string_view>

#include "common/hash.h"
#include "common/value_digest.h"
#include "proto/write.pb.h"

namespace driftless {

// What a WriteResponse holds instead of the version of a mutation that was skipped. Request records store
// these values.
inline constexpr Version kHiddenPassageVersion = 0;
inline constexpr Version kConditionFailedVersion = std::numeric_limits<Version>::max();
inline constexpr Version kWallFieldOmittedVersion = kConditionFailedVersion - 1;
// The metadata does not fit the schema. See WriteBatch.records_refusals.
inline constexpr Version kRefusedVersion = kConditionFailedVersion - 2;
// See Mutation.is_metadata_hidden.
inline constexpr Version kHiddenMetadataVersion = kConditionFailedVersion - 4;

// The mutation needs a WallVerdict, or follows one with its ID that does. No record stores it.
inline constexpr Version kUndecidedVersion = kConditionFailedVersion - 3;

// These two identify a passage's content to a caller that may not see versions. See PassageRecord for
// text_hash and text_digest.
inline uint64_t compute_content_hash(uint64_t text_hash, std::string_view metadata) {
  return hash_bytes(metadata, text_hash);
}
inline std::string compute_content_digest(ValueDigest text_digest, std::string_view metadata) {
  return encode_value_digest(compute_value_digest(encode_value_digest(text_digest).append(metadata)));
}

// The live passage with a mutation's ID.
struct CurrentPassage {
  Version version = 0;
  uint64_t text_hash = 0;
  std::string_view metadata;
  ValueDigest text_digest = 0;
};

// Returns one of the first three values above if the mutation has to be skipped. To its condition, a hidden
// passage is absent, so the result does not depend on its version or content.
std::optional<Version> find_skip_reason(const proto::Mutation& mutation,
                                        proto::WallVerdict::Outcome wall_outcome,
                                        const std::optional<CurrentPassage>& current);

// With kPreconditionFailed, it rejects a batch for its expected_update_version.
inline constexpr std::string_view kOvertakingUpdateMessage =
    "an update by filter has started since the e-mails of the attachments were read: repeat the request";

}  // namespace driftless
