// Which types of attributes the fields of some rows may have, as a Bloom filter of four cache lines.
#pragma once

#include <array>

#include "common/hash.h"

namespace driftless {

class AttributeTypeSummary {
 public:
  using TypeMask = uint32_t;

  // Each AttributeType has a bit of its own.
  static TypeMask get_type_bit(char type) { return TypeMask{1} << static_cast<uint8_t>(type) % 32; }

  // field_hash is the hash_bytes() of a result of encode_field().
  void add_types(uint64_t field_hash, TypeMask types) {
    masks_[field_hash % kMaskCount] |= types;
    masks_[field_hash / kMaskCount % kMaskCount] |= types;
  }

  void add_summary(const AttributeTypeSummary& other) {
    for (size_t index = 0; index < kMaskCount; ++index) {
      masks_[index] |= other.masks_[index];
    }
  }

  // Includes every type that the field has.
  TypeMask get_types(uint64_t field_hash) const {
    return masks_[field_hash % kMaskCount] & masks_[field_hash / kMaskCount % kMaskCount];
  }

 private:
  static constexpr size_t kMaskCount = 64;
  std::array<TypeMask, kMaskCount> masks_{};
};

}  // namespace driftless
