// The sorted field names and attributes of one attribute table.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <span>
#include <string>
#include <vector>

#include "index/attributes/chunk_checksums.h"
#include "index/prefetch.h"
#include "query/filter.h"

namespace driftless {

// Fields are numbered in the order of their names, and attributes by their field and then by their bytes.
struct OrdinalRange {
  uint32_t get_size() const { return end - begin; }
  bool contains(uint32_t ordinal) const { return ordinal - begin < get_size(); }

  uint32_t begin = 0;
  uint32_t end = 0;
};

// Consecutive attributes, and the array elements of their posting lists.
struct AttributeRange {
  OrdinalRange ordinals;
  OrdinalRange postings;
};

// ranges ascend. The last needs no search, and usually is the only one.
inline bool contains_ordinal(std::span<const AttributeRange> ranges, uint32_t ordinal) {
  return !ranges.empty() &&
         std::partition_point(ranges.begin(), ranges.end() - 1, [&](const AttributeRange& range) {
           return range.ordinals.end <= ordinal;
         })->ordinals.contains(ordinal);
}

// Immutable. The attributes are front-coded in blocks, without the prefix that all attributes of their field
// share, and without the suffix that most do.
class AttributeDictionary {
 public:
  struct FieldInput {
    std::string_view name;
    OrdinalRange attributes;  // Not empty.
  };

  struct Position {
    uint32_t block = 0;  // A search for a greater attribute may start here.
    uint32_t ordinal = 0;
    uint32_t posting_offset = 0;
  };

  AttributeDictionary() = default;
  // Attribute i owns the postings from posting_offsets[i] up to posting_offsets[i + 1].
  AttributeDictionary(std::span<const FieldInput> fields, std::span<const std::string_view> attributes,
                      std::span<const uint32_t> posting_offsets);

  uint32_t get_field_count() const { return fields_.size() - 1; }
  std::string_view get_field_name(uint32_t field) const;
  OrdinalRange find_fields(const AttributeInterval& names) const;
  // Returns an empty range if there is no such field.
  OrdinalRange find_field(std::string_view name) const;
  uint32_t find_field_of_attribute(uint32_t ordinal) const;
  OrdinalRange get_ordinals(OrdinalRange fields) const {
    return {fields_[fields.begin].first_ordinal, fields_[fields.end].first_ordinal};
  }

  // Visits attributes of one field in order. The string is valid only during the call.
  void visit_attributes(
      uint32_t field, OrdinalRange ordinals,
      absl::FunctionRef<void(std::string_view attribute, const AttributeRange& range)> visit) const;
  // Returns false if the first keys of two blocks show that the attribute is in none of the sorted intervals,
  // which spares decoding it.
  bool may_be_in_intervals(uint32_t field, uint32_t ordinal,
                           std::span<const AttributeInterval> intervals) const;
  // Appends the ranges of the field's attributes that lie in the sorted intervals. Returns about how many
  // intervals it has looked up, which is few if most lie between the same attributes.
  size_t find_attributes(uint32_t field, std::span<const AttributeInterval> intervals,
                         std::vector<AttributeRange>& ranges) const;

  // Returns the position of the field's first attribute that is not less than attribute. first_block is zero,
  // or from the position of a lesser attribute.
  Position find_lower_bound(uint32_t field, std::string_view attribute, uint32_t first_block) const;

  // Loads what lookups of the conditions' intervals will read into the cache, with the misses of all
  // dictionaries overlapping. It skips those that are null. visit gets the index of a dictionary, and about
  // where the postings of an interval begin or end.
  static void prefetch_lookups(std::span<const AttributeDictionary* const> dictionaries,
                               std::span<const Condition> conditions,
                               absl::FunctionRef<void(size_t index, uint32_t posting_offset)> visit);
  void prefetch_fields() const;
  void prefetch_block(uint32_t field, uint32_t ordinal) const {
    const Block* block = &blocks_[find_block(field, ordinal)];
    prefetch_address(block);
    prefetch_address(block + 1);
  }
  // Reads what prefetch_block() loads.
  void prefetch_entry(uint32_t field, uint32_t ordinal) const;

  size_t get_size_bytes() const;
  uint64_t compute_checksum(uint64_t seed) const;
  // Verifies only what lookups in the fields with these names read.
  bool matches_field_checksums(const AttributeInterval& names) const;

 private:
  friend class AttributeTestPeer;

  static constexpr uint32_t kBlockAttributeCount = 16;

  struct Field {
    uint32_t name_offset = 0;    // In names_.
    uint32_t prefix_offset = 0;  // In names_: the end of the name, and the start of the attributes' prefix.
    uint32_t suffix_offset = 0;  // In names_: the end of that prefix.
    uint32_t first_ordinal = 0;
    uint32_t first_block = 0;
  };
  struct Block {
    uint64_t sort_key = 0;  // Of the first attribute, after the prefix.
    uint32_t entry_offset = 0;
    uint32_t posting_offset = 0;
  };

  struct BlockSearch;

  // The same, given the positions of the first interval's beginning and of the last one's end.
  size_t find_attributes_between(uint32_t field, std::span<const AttributeInterval> intervals, Position begin,
                                 Position end, std::vector<AttributeRange>& ranges) const;
  void prefetch_entries(const Block* block) const;
  uint32_t find_block(uint32_t field, uint32_t ordinal) const {
    return fields_[field].first_block + (ordinal - fields_[field].first_ordinal) / kBlockAttributeCount;
  }
  std::string_view get_prefix(uint32_t field) const;
  std::string_view get_suffix(uint32_t field) const;
  uint64_t compute_field_checksum() const;
  uint32_t find_first_field(std::string_view min_name) const;
  Position get_block_start(uint32_t field, uint32_t block) const;

  // Both vectors end with a sentinel.
  std::vector<Field> fields_;
  std::string names_;
  std::vector<Block> blocks_;
  std::string entries_;
  uint64_t field_checksum_ = 0;
  ChunkChecksums block_checksums_;
  ChunkChecksums entry_checksums_;
};

// Returns the first eight bytes as a number, so that a smaller number implies a smaller string.
uint64_t compute_sort_key(std::string_view bytes);
size_t count_common_bytes(std::string_view left, std::string_view right);

}  // namespace driftless
