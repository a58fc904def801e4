// The digest that stands for a value wherever the value itself cannot be compared. hash_bytes() must not,
// because its collisions can be computed.
#pragma once

#include <absl/numeric/int128.h>

#include <string>
#include <string_view>

namespace driftless {

// The first 128 bits of the SHA-256, read in little-endian order. Zero stands for no value.
using ValueDigest = absl::uint128;

ValueDigest compute_value_digest(std::string_view bytes);

// Returns 16 bytes, or none for zero.
std::string encode_value_digest(ValueDigest digest);
// Returns zero unless bytes has a size of 16.
ValueDigest decode_value_digest(std::string_view bytes);

}  // namespace driftless
