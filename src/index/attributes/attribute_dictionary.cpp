#include "index/attributes/attribute_dictionary.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <ranges>

#include "index/attributes/packed_array.h"
#include "index/prefetch.h"

namespace driftless {
namespace {

constexpr uint32_t kVarintBits = 7;
constexpr uint32_t kVarintContinuation = 1 << kVarintBits;

void append_varint(std::string& bytes, size_t value) {
  for (; value >= kVarintContinuation; value >>= kVarintBits) {
    bytes += static_cast<char>(value | kVarintContinuation);
  }
  bytes += static_cast<char>(value);
}

uint32_t read_varint(const char*& bytes) {
  uint32_t value = 0;
  for (uint32_t shift = 0;; shift += kVarintBits) {
    const auto byte = static_cast<uint8_t>(*bytes++);
    value |= byte % kVarintContinuation << shift;
    if (byte < kVarintContinuation) [[likely]] {
      return value;
    }
  }
}

// Up to this many bytes are copied without a call, so the arrays are padded by as many.
constexpr size_t kShortCopyBytes = 16;

// Returns the end of the copy. It may read and write kShortCopyBytes.
char* copy_padded_bytes(std::string_view bytes, char* output) {
  if (bytes.size() <= kShortCopyBytes) [[likely]] {
    std::memcpy(output, bytes.data(), kShortCopyBytes);
  } else {
    std::memcpy(output, bytes.data(), bytes.size());
  }
  return output + bytes.size();
}

// One attribute of a block: bytes of its predecessor, its own bytes, and maybe the suffix of its field.
// It begins with a byte that has two flags and both lengths. A long length follows as a varint, and so does a
// posting count other than one.
struct Entry {
  static constexpr size_t kLengthBits = 3;
  static constexpr size_t kLongLength = (1 << kLengthBits) - 1;
  static constexpr uint8_t kSuffixFlag = 1 << 6;
  static constexpr uint8_t kCountFlag = 1 << 7;

  void append_to(std::string& bytes) const {
    bytes += static_cast<char>(std::min(shared_length, kLongLength) |
                               std::min(own_bytes.size(), kLongLength) << kLengthBits |
                               (suffix.empty() ? 0 : kSuffixFlag) | (posting_count == 1 ? 0 : kCountFlag));
    for (const size_t length : {shared_length, own_bytes.size()}) {
      if (length >= kLongLength) {
        append_varint(bytes, length);
      }
    }
    if (posting_count != 1) {
      append_varint(bytes, posting_count);
    }
    bytes += own_bytes;
  }

  static Entry read_from(const char*& bytes, std::string_view field_suffix) {
    const auto header = static_cast<uint8_t>(*bytes++);
    const auto read_length = [&](size_t length) {
      return length == kLongLength ? read_varint(bytes) : length;
    };
    const size_t shared_length = read_length(header & kLongLength);
    const size_t own_length = read_length(header >> kLengthBits & kLongLength);
    const uint32_t posting_count = (header & kCountFlag) == 0 ? 1 : read_varint(bytes);
    return {shared_length,
            posting_count,
            {std::exchange(bytes, bytes + own_length), own_length},
            {field_suffix.data(), (header & kSuffixFlag) == 0 ? 0 : field_suffix.size()}};
  }

  // Compares the bytes after the shared ones with those of an attribute, and removes those that are equal
  // from it.
  bool is_less_than(std::string_view& remainder) const {
    for (const std::string_view part : {own_bytes, suffix}) {
      const size_t common_length = count_common_bytes(part, remainder);
      remainder.remove_prefix(common_length);
      if (common_length < part.size()) {
        return !remainder.empty() && std::char_traits<char>::lt(part[common_length], remainder.front());
      }
    }
    return !remainder.empty();
  }

  size_t shared_length = 0;  // Of the longest common prefix with the block's previous attribute.
  uint32_t posting_count = 0;
  std::string_view own_bytes;
  std::string_view suffix;
};

// Returns a suffix that most of the attributes probably have, such as the encoding of their punctuation.
std::string_view choose_suffix(std::span<const std::string_view> attributes) {
  constexpr size_t kSampleCount = 8;
  if (attributes.size() < kSampleCount) {
    return {};
  }
  const auto samples = attributes.subspan((attributes.size() - kSampleCount) / 2, kSampleCount);
  std::string_view suffix = samples.front();
  for (const std::string_view attribute : samples) {
    const auto mismatch = std::mismatch(suffix.rbegin(), suffix.rend(), attribute.rbegin(), attribute.rend());
    suffix.remove_prefix(suffix.rend() - mismatch.first);
  }
  return suffix;
}

}  // namespace

uint64_t compute_sort_key(std::string_view bytes) {
  uint64_t key = 0;
  if (bytes.size() >= sizeof(key)) {
    std::memcpy(&key, bytes.data(), sizeof(key));
    return __builtin_bswap64(key);
  }
  for (size_t index = 0; index < bytes.size(); ++index) {
    key |= uint64_t{static_cast<uint8_t>(bytes[index])} << (56 - 8 * index);
  }
  return key;
}

size_t count_common_bytes(std::string_view left, std::string_view right) {
  return std::ranges::mismatch(left, right).in1 - left.begin();
}

AttributeDictionary::AttributeDictionary(std::span<const FieldInput> fields,
                                         std::span<const std::string_view> attributes,
                                         std::span<const uint32_t> posting_offsets) {
  const auto add_field = [this](std::string_view name, std::string_view prefix, std::string_view suffix,
                                uint32_t first_ordinal) {
    const auto append_name = [this](std::string_view bytes) {
      return static_cast<uint32_t>(names_.append(bytes).size() - bytes.size());
    };
    fields_.push_back({append_name(name), append_name(prefix), append_name(suffix), first_ordinal,
                       static_cast<uint32_t>(blocks_.size())});
  };
  fields_.reserve(fields.size() + 1);
  for (const auto& [name, ordinals] : fields) {
    const size_t prefix_length = count_common_bytes(attributes[ordinals.begin], attributes[ordinals.end - 1]);
    const std::string_view suffix = choose_suffix(attributes.subspan(ordinals.begin, ordinals.get_size()));
    add_field(name, attributes[ordinals.begin].substr(0, prefix_length), suffix, ordinals.begin);
    std::string_view previous_attribute;
    for (uint32_t ordinal = ordinals.begin; ordinal < ordinals.end; ++ordinal) {
      const std::string_view attribute = attributes[ordinal].substr(prefix_length);
      if ((ordinal - ordinals.begin) % kBlockAttributeCount == 0) {
        blocks_.push_back(
            {compute_sort_key(attribute), static_cast<uint32_t>(entries_.size()), posting_offsets[ordinal]});
        previous_attribute = {};
      }
      const size_t shared_length =
          count_common_bytes(std::exchange(previous_attribute, attribute), attribute);
      const std::string_view remainder = attribute.substr(shared_length);
      const size_t own_length = remainder.size() - (remainder.ends_with(suffix) ? suffix.size() : 0);
      Entry{shared_length, posting_offsets[ordinal + 1] - posting_offsets[ordinal],
            remainder.substr(0, own_length), remainder.substr(own_length)}
          .append_to(entries_);
    }
  }
  add_field("", "", "", attributes.size());
  blocks_.push_back({0, static_cast<uint32_t>(entries_.size()), posting_offsets.back()});
  names_.append(kShortCopyBytes, 0);
  entries_.append(kShortCopyBytes, 0);
  names_.shrink_to_fit();
  blocks_.shrink_to_fit();
  entries_.shrink_to_fit();
  field_checksum_ = compute_field_checksum();
  block_checksums_ = ChunkChecksums(view_element_bytes(blocks_));
  entry_checksums_ = ChunkChecksums(entries_);
}

std::string_view AttributeDictionary::get_field_name(uint32_t field) const {
  return {&names_[fields_[field].name_offset], &names_[fields_[field].prefix_offset]};
}

std::string_view AttributeDictionary::get_prefix(uint32_t field) const {
  return {&names_[fields_[field].prefix_offset], &names_[fields_[field].suffix_offset]};
}

std::string_view AttributeDictionary::get_suffix(uint32_t field) const {
  return {&names_[fields_[field].suffix_offset], &names_[fields_[field + 1].name_offset]};
}

uint32_t AttributeDictionary::find_first_field(std::string_view min_name) const {
  return *std::ranges::partition_point(std::views::iota(0U, get_field_count()),
                                       [&](uint32_t field) { return get_field_name(field) < min_name; });
}

OrdinalRange AttributeDictionary::find_fields(const AttributeInterval& names) const {
  const uint32_t begin = find_first_field(names.begin);
  for (uint32_t end = begin; end < begin + 2; ++end) {
    if (end == get_field_count() || get_field_name(end) >= names.end) {
      return {begin, end};
    }
  }
  return {begin, find_first_field(names.end)};
}

OrdinalRange AttributeDictionary::find_field(std::string_view name) const {
  const uint32_t field = find_first_field(name);
  return {field, field < get_field_count() && get_field_name(field) == name ? field + 1 : field};
}

uint32_t AttributeDictionary::find_field_of_attribute(uint32_t ordinal) const {
  return std::ranges::upper_bound(fields_, ordinal, {}, &Field::first_ordinal) - fields_.begin() - 1;
}

AttributeDictionary::Position AttributeDictionary::get_block_start(uint32_t field, uint32_t block) const {
  return {block, fields_[field].first_ordinal + (block - fields_[field].first_block) * kBlockAttributeCount,
          blocks_[block].posting_offset};
}

void AttributeDictionary::visit_attributes(
    uint32_t field, OrdinalRange ordinals,
    absl::FunctionRef<void(std::string_view attribute, const AttributeRange& range)> visit) const {
  const std::string_view prefix = get_prefix(field);
  const std::string_view suffix = get_suffix(field);
  fmt::memory_buffer attribute;
  attribute.append(prefix);
  auto [block, ordinal, posting_offset] = get_block_start(field, find_block(field, ordinals.begin));
  for (const char* bytes = &entries_[blocks_[block].entry_offset]; ordinal < ordinals.end; ++ordinal) {
    const Entry entry = Entry::read_from(bytes, suffix);
    const size_t shared_length = prefix.size() + entry.shared_length;
    const size_t length = shared_length + entry.own_bytes.size() + entry.suffix.size();
    attribute.resize(length + kShortCopyBytes);
    copy_padded_bytes(entry.suffix, copy_padded_bytes(entry.own_bytes, attribute.data() + shared_length));
    if (ordinal >= ordinals.begin) {
      visit({attribute.data(), length},
            {{ordinal, ordinal + 1}, {posting_offset, posting_offset + entry.posting_count}});
    }
    posting_offset += entry.posting_count;
  }
}

AttributeDictionary::Position AttributeDictionary::find_lower_bound(uint32_t field,
                                                                    std::string_view attribute,
                                                                    uint32_t first_block) const {
  const Field& next_field = fields_[field + 1];
  const std::string_view prefix = get_prefix(field);
  if (!attribute.starts_with(prefix)) {
    return attribute < prefix ? get_block_start(field, fields_[field].first_block)
                              : Position{next_field.first_block - 1, next_field.first_ordinal,
                                         blocks_[next_field.first_block].posting_offset};
  }
  attribute.remove_prefix(prefix.size());
  const std::string_view suffix = get_suffix(field);
  first_block = std::max(first_block, fields_[field].first_block);
  const auto starts_before_attribute = [&, sort_key = compute_sort_key(attribute)](const Block& block) {
    const char* bytes = &entries_[block.entry_offset];
    std::string_view remainder = attribute;
    return block.sort_key != sort_key ? block.sort_key < sort_key
                                      : Entry::read_from(bytes, suffix).is_less_than(remainder);
  };
  // The end of an interval is usually in the block of its beginning.
  const std::span later_blocks(&blocks_[first_block + 1], &blocks_[next_field.first_block]);
  if (!later_blocks.empty() && starts_before_attribute(later_blocks.front())) {
    first_block += std::ranges::partition_point(later_blocks, starts_before_attribute) - later_blocks.begin();
  }

  Position position = get_block_start(field, first_block);
  const uint32_t end_ordinal = std::min(position.ordinal + kBlockAttributeCount, next_field.first_ordinal);
  const char* bytes = &entries_[blocks_[first_block].entry_offset];
  // The previous entry is less than attribute, and has its bytes before the remainder.
  for (std::string_view remainder = attribute; position.ordinal < end_ordinal; ++position.ordinal) {
    const Entry entry = Entry::read_from(bytes, suffix);
    const size_t matched_length = attribute.size() - remainder.size();
    if (entry.shared_length < matched_length ||
        (entry.shared_length == matched_length && !entry.is_less_than(remainder))) {
      break;
    }
    position.posting_offset += entry.posting_count;
  }
  return position;
}

bool AttributeDictionary::may_be_in_intervals(uint32_t field, uint32_t ordinal,
                                              std::span<const AttributeInterval> intervals) const {
  const uint32_t block = find_block(field, ordinal);
  const uint64_t min_key = blocks_[block].sort_key;
  const uint64_t max_key =
      block + 1 < fields_[field + 1].first_block ? blocks_[block + 1].sort_key : UINT64_MAX;
  // It does not decrease with the bound, and equals the sort key for the field's attributes.
  const auto compute_key = [prefix = get_prefix(field)](std::string_view bound) -> uint64_t {
    if (bound.starts_with(prefix)) {
      return compute_sort_key(bound.substr(prefix.size()));
    }
    return bound < prefix ? 0 : UINT64_MAX;
  };
  const auto interval = std::ranges::partition_point(
      intervals, [&](const AttributeInterval& earlier) { return compute_key(earlier.end) < min_key; });
  return interval != intervals.end() && compute_key(interval->begin) <= max_key;
}

// The shorter of the two lists bounds the iteration count.
size_t AttributeDictionary::find_attributes(uint32_t field, std::span<const AttributeInterval> intervals,
                                            std::vector<AttributeRange>& ranges) const {
  if (intervals.empty()) {
    return 0;
  }
  const Position begin = find_lower_bound(field, intervals.front().begin, 0);
  return 1 + find_attributes_between(field, intervals, begin,
                                     find_lower_bound(field, intervals.back().end, begin.block), ranges);
}

size_t AttributeDictionary::find_attributes_between(uint32_t field,
                                                    std::span<const AttributeInterval> intervals,
                                                    Position begin, Position end,
                                                    std::vector<AttributeRange>& ranges) const {
  // Decoding this many attributes takes as long as looking up one interval.
  constexpr size_t kAttributesPerLookup = 4;
  if (begin.ordinal >= end.ordinal) {
    return 0;
  }
  if (intervals.size() == 1) {
    ranges.push_back({{begin.ordinal, end.ordinal}, {begin.posting_offset, end.posting_offset}});
    return 0;
  }
  // More attributes may leave a wide gap, which a further division finds.
  if (const size_t count = end.ordinal - begin.ordinal;
      count <= std::min<size_t>(2 * kBlockAttributeCount, kAttributesPerLookup * (intervals.size() - 2))) {
    visit_attributes(
        field, {begin.ordinal, end.ordinal}, [&](std::string_view attribute, const AttributeRange& range) {
          intervals = {std::ranges::upper_bound(intervals, attribute, {}, &AttributeInterval::end),
                       intervals.end()};
          if (!intervals.empty() && intervals.front().begin <= attribute) {
            ranges.push_back(range);
          }
        });
    return 1 + count / kAttributesPerLookup;
  }
  const std::span first_half = intervals.first(intervals.size() / 2);
  const std::span second_half = intervals.subspan(first_half.size());
  const Position first_end = find_lower_bound(field, first_half.back().end, begin.block);
  const Position second_begin = find_lower_bound(field, second_half.front().begin, first_end.block);
  const size_t first_count = find_attributes_between(field, first_half, begin, first_end, ranges);
  return 1 + first_count + find_attributes_between(field, second_half, second_begin, end, ranges);
}

// A binary search for the block of one attribute. The cache misses of several overlap if they alternate.
struct AttributeDictionary::BlockSearch {
  // Halves the range without a branch. Returns false once one block is left.
  bool advance_search() {
    const uint32_t half = block_count / 2;
    block += half & -static_cast<uint32_t>(block[half].sort_key < sort_key);
    block_count -= half;
    prefetch_address(&block[block_count / 2]);
    return block_count > 1;
  }

  size_t dictionary_index;
  const Block* block;
  uint32_t block_count;
  uint64_t sort_key;
};

void AttributeDictionary::prefetch_lookups(
    std::span<const AttributeDictionary* const> dictionaries, std::span<const Condition> conditions,
    absl::FunctionRef<void(size_t index, uint32_t posting_offset)> visit) {
  // Further lookups in a dictionary find most of their cache lines loaded.
  constexpr size_t kMaxSearchesPerDictionary = 12;
  for (const AttributeDictionary* dictionary : dictionaries) {
    if (dictionary != nullptr) {
      dictionary->prefetch_fields();
    }
  }
  std::vector<BlockSearch> searches;
  searches.reserve(dictionaries.size() * kMaxSearchesPerDictionary);
  for (size_t index = 0; index < dictionaries.size(); ++index) {
    const AttributeDictionary* dictionary = dictionaries[index];
    const size_t max_count = searches.size() + kMaxSearchesPerDictionary;
    for (const Condition& condition : conditions) {
      const OrdinalRange fields =
          dictionary == nullptr ? OrdinalRange() : dictionary->find_fields(condition.fields);
      const auto start_search = [&](std::string_view attribute) {
        const Field* field = &dictionary->fields_[fields.begin];
        attribute.remove_prefix(std::min(attribute.size(), dictionary->get_prefix(fields.begin).size()));
        searches.push_back({index, &dictionary->blocks_[field->first_block],
                            field[1].first_block - field->first_block, compute_sort_key(attribute)});
      };
      for (const AttributeInterval& interval : condition.intervals) {
        if (fields.get_size() == 0 || searches.size() >= max_count) {
          break;
        }
        start_search(interval.begin);
        // The interval of one value ends in the block where it begins.
        if (!interval.end.starts_with(interval.begin)) {
          start_search(interval.end);
        }
      }
    }
  }
  for (bool is_searching = true; std::exchange(is_searching, false);) {
    for (BlockSearch& search : searches) {
      is_searching |= search.advance_search();
    }
  }
  for (const BlockSearch& search : searches) {
    dictionaries[search.dictionary_index]->prefetch_entries(search.block);
    visit(search.dictionary_index, search.block->posting_offset);
  }
}

void AttributeDictionary::prefetch_fields() const {
  constexpr size_t kMaxPrefetchedBytes = 256;
  prefetch_bytes(fields_.data(), std::min(kMaxPrefetchedBytes, std::span(fields_).size_bytes()));
  prefetch_bytes(names_.data(), std::min(kMaxPrefetchedBytes, names_.size()));
}

void AttributeDictionary::prefetch_entry(uint32_t field, uint32_t ordinal) const {
  prefetch_entries(&blocks_[find_block(field, ordinal)]);
}

void AttributeDictionary::prefetch_entries(const Block* block) const {
  constexpr size_t kMaxPrefetchedBytes = 384;
  prefetch_bytes(entries_.data() + block->entry_offset,
                 std::min<size_t>(kMaxPrefetchedBytes, block[1].entry_offset - block->entry_offset));
}

size_t AttributeDictionary::get_size_bytes() const {
  return std::span(fields_).size_bytes() + names_.size() + std::span(blocks_).size_bytes() + entries_.size();
}

uint64_t AttributeDictionary::compute_checksum(uint64_t seed) const {
  seed = hash_elements(block_checksums_.get_checksums(),
                       hash_elements(entry_checksums_.get_checksums(), seed + field_checksum_));
  return hash_elements(blocks_, hash_bytes(entries_, seed + compute_field_checksum()));
}

uint64_t AttributeDictionary::compute_field_checksum() const {
  return hash_elements(fields_, hash_bytes(names_));
}

bool AttributeDictionary::matches_field_checksums(const AttributeInterval& names) const {
  if (compute_field_checksum() != field_checksum_) {
    return false;
  }
  const OrdinalRange fields = find_fields(names);
  const size_t first_block = fields_[fields.begin].first_block;
  const size_t end_block = fields_[fields.end].first_block;  // A lookup reads its offsets.
  return fields.get_size() == 0 ||
         (block_checksums_.matches_range(view_element_bytes(blocks_), first_block * sizeof(Block),
                                         (end_block + 1) * sizeof(Block)) &&
          entry_checksums_.matches_range(entries_, blocks_[first_block].entry_offset,
                                         blocks_[end_block].entry_offset));
}

}  // namespace driftless
