#include "index/cells/layout/vector_fingerprint.h"

#include <bit>

#include "common/hash.h"
#include "common/value_digest.h"

namespace driftless {
namespace {

// The size is coded as a floating-point number: an exponent, and then a mantissa with its leading one.
constexpr int kMantissaBits = 4;
constexpr uint64_t kSizeMask = 0xFF;
constexpr size_t kSizeUnitBytes = 16;
constexpr int kShortPartBits = 32;

}  // namespace

VectorFingerprint VectorFingerprint::compute_short(std::string_view vector) {
  static const uint64_t seed = hash_bytes(generate_random_bytes(sizeof(uint64_t)));
  const size_t unit_count = vector.size() / kSizeUnitBytes;
  const uint64_t exponent = std::bit_width(unit_count >> kMantissaBits);
  const uint64_t size_code = std::min(kSizeMask, exponent << kMantissaBits | unit_count >> exponent);
  return {(hash_bytes(vector, seed) & ~kSizeMask) | size_code, 0};
}

VectorFingerprint VectorFingerprint::compute(std::string_view vector) {
  static const std::string salt = generate_random_bytes(sizeof(ValueDigest));
  thread_local std::string salted_vector;
  const ValueDigest digest = compute_value_digest(salted_vector.assign(salt).append(vector));
  return {absl::Uint128Low64(digest) << kShortPartBits | compute_short(vector).get_short_part(),
          absl::Uint128High64(digest)};
}

size_t VectorFingerprint::get_size_bytes() const {
  const uint64_t size_code = bits & kSizeMask;
  return (size_code % (1 << kMantissaBits) + 1) * kSizeUnitBytes << (size_code >> kMantissaBits);
}

}  // namespace driftless
