// Identifies the vectors of a layout, which does not keep their encoding.
#pragma once

#include <string_view>

#include "index/layout/layout.h"

namespace driftless {

// Smaller layouts are soon merged, which unites the copies of a vector by its whole fingerprint.
inline constexpr size_t kMinShortFingerprintRowCount = 500'000;

// Rows of one cell with equal coordinates and complete, equal fingerprints share a slot. Beside its short
// part, it has 96 bits of a ValueDigest with a random salt for each process, so nobody can search for a
// collision.
//
// A large layout keeps only the short part for a slot of one row. That suffices for the scrub, but no later
// row can join that slot.
struct VectorFingerprint {
  static VectorFingerprint compute(std::string_view vector);
  // Returns an incomplete one, in a tenth of the time. Its `bits` can serve as a hash of the vector.
  static VectorFingerprint compute_short(std::string_view vector);

  bool is_complete() const { return high_bits != 0; }
  uint32_t get_short_part() const { return static_cast<uint32_t>(bits); }
  // An upper bound of the vector's size.
  size_t get_size_bytes() const;
  auto operator<=>(const VectorFingerprint&) const = default;

  // From the lowest bit on: a code for the size in 8 bits, a hash in 24, and 32 bits of the digest.
  uint64_t bits;
  uint64_t high_bits;
};

struct StoredFingerprint {
  // Compares as much as is stored.
  bool operator==(const VectorFingerprint& computed) const {
    return value.is_complete() ? value == computed : value.get_short_part() == computed.get_short_part();
  }

  VectorFingerprint value;
};

// A view of one partition's fingerprints, by element.
struct FingerprintArray {
  StoredFingerprint operator[](uint32_t element) const {
    if (short_parts == nullptr) {
      return {whole_values[element]};
    }
    const LayoutEntry entry = entries[element];
    return {entry.is_duplicate_list() ? whole_values[entry.get_list_index()]
                                      : VectorFingerprint{short_parts[element], 0}};
  }

  const VectorFingerprint* whole_values = nullptr;  // By element or, with short_parts, by duplicate list.
  const uint32_t* short_parts = nullptr;
  const LayoutEntry* entries = nullptr;
};

}  // namespace driftless
