#include "index/attributes/attribute_dictionary.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <ranges>

#include "index/attributes/packed_array.h"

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

// One attribute of a block. Most attributes have one posting, which takes no byte.
struct Entry {
  void append_to(std::string& bytes) const {
    append_varint(bytes, shared_length);
    append_varint(bytes, 2 * suffix.size() + (posting_count == 1 ? 0 : 1));
    if (posting_count != 1) {
      append_varint(bytes, posting_count);
    }
    bytes += suffix;
  }

  static Entry read_from(const char*& bytes) {
    const uint32_t shared_length = read_varint(bytes);
    const uint32_t header = read_varint(bytes);
    const uint32_t posting_count = header % 2 == 0 ? 1 : read_varint(bytes);
    return {shared_length, posting_count, {std::exchange(bytes, bytes + header / 2), header / 2}};
  }

  size_t shared_length = 0;  // Of the longest common prefix with the block's previous attribute.
  uint32_t posting_count = 0;
  std::string_view suffix;
};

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
  const auto add_field = [this](std::string_view name, uint32_t first_ordinal) {
    fields_.push_back({static_cast<uint32_t>(names_.size()),
                       static_cast<uint32_t>(names_.size() + name.size()), first_ordinal,
                       static_cast<uint32_t>(blocks_.size())});
    names_ += name;
  };
  fields_.reserve(fields.size() + 1);
  for (const auto& [name, ordinals] : fields) {
    add_field(name, ordinals.begin);
    const size_t prefix_length = count_common_bytes(attributes[ordinals.begin], attributes[ordinals.end - 1]);
    names_ += attributes[ordinals.begin].substr(0, prefix_length);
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
      Entry{shared_length, posting_offsets[ordinal + 1] - posting_offsets[ordinal],
            attribute.substr(shared_length)}
          .append_to(entries_);
    }
  }
  add_field("", attributes.size());
  blocks_.push_back({0, static_cast<uint32_t>(entries_.size()), posting_offsets.back()});
  names_.shrink_to_fit();
  blocks_.shrink_to_fit();
  entries_.shrink_to_fit();
}

std::string_view AttributeDictionary::get_field_name(uint32_t field) const {
  return {&names_[fields_[field].name_offset], &names_[fields_[field].prefix_offset]};
}

std::string_view AttributeDictionary::get_prefix(uint32_t field) const {
  return {&names_[fields_[field].prefix_offset], &names_[fields_[field + 1].name_offset]};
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
  fmt::memory_buffer attribute;
  attribute.append(prefix);
  auto [block, ordinal, posting_offset] = get_block_start(field, find_block(field, ordinals.begin));
  for (const char* bytes = &entries_[blocks_[block].entry_offset]; ordinal < ordinals.end; ++ordinal) {
    const Entry entry = Entry::read_from(bytes);
    attribute.resize(prefix.size() + entry.shared_length + entry.suffix.size());
    std::ranges::copy(entry.suffix, attribute.end() - entry.suffix.size());
    if (ordinal >= ordinals.begin) {
      visit({attribute.data(), attribute.size()},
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
  first_block = std::max(first_block, fields_[field].first_block);
  const auto starts_before_attribute = [&, sort_key = compute_sort_key(attribute)](const Block& block) {
    const char* bytes = &entries_[block.entry_offset];
    return block.sort_key != sort_key ? block.sort_key < sort_key
                                      : Entry::read_from(bytes).suffix < attribute;
  };
  // The end of an interval is usually in the block of its beginning.
  const std::span later_blocks(&blocks_[first_block + 1], &blocks_[next_field.first_block]);
  if (!later_blocks.empty() && starts_before_attribute(later_blocks.front())) {
    first_block += std::ranges::partition_point(later_blocks, starts_before_attribute) - later_blocks.begin();
  }

  Position position = get_block_start(field, first_block);
  const uint32_t end_ordinal = std::min(position.ordinal + kBlockAttributeCount, next_field.first_ordinal);
  const char* bytes = &entries_[blocks_[first_block].entry_offset];
  // The previous entry is less than attribute, and their first matched_length bytes are equal.
  for (size_t matched_length = 0; position.ordinal < end_ordinal; ++position.ordinal) {
    const Entry entry = Entry::read_from(bytes);
    if (entry.shared_length < matched_length) {
      break;
    }
    if (entry.shared_length == matched_length) {
      const size_t common_length = count_common_bytes(entry.suffix, attribute.substr(matched_length));
      matched_length += common_length;
      if (matched_length == attribute.size() ||
          (common_length < entry.suffix.size() &&
           std::char_traits<char>::lt(attribute[matched_length], entry.suffix[common_length]))) {
        break;
      }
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
void AttributeDictionary::find_attributes(uint32_t field, std::span<const AttributeInterval> intervals,
                                          std::vector<AttributeRange>& ranges) const {
  if (const OrdinalRange ordinals = get_ordinals({field, field + 1});
      ordinals.get_size() < intervals.size()) {
    visit_attributes(field, ordinals, [&](std::string_view attribute, const AttributeRange& range) {
      intervals = {std::ranges::upper_bound(intervals, attribute, {}, &AttributeInterval::end),
                   intervals.end()};
      if (!intervals.empty() && intervals.front().begin <= attribute) {
        ranges.push_back(range);
      }
    });
    return;
  }
  Position end;
  for (const AttributeInterval& interval : intervals) {
    const Position begin = find_lower_bound(field, interval.begin, end.block);
    end = find_lower_bound(field, interval.end, begin.block);
    if (begin.ordinal < end.ordinal) {
      ranges.push_back({{begin.ordinal, end.ordinal}, {begin.posting_offset, end.posting_offset}});
    }
  }
}

void AttributeDictionary::prefetch_fields() const {
  constexpr size_t kMaxPrefetchedBytes = 256;
  prefetch_bytes(fields_.data(), std::min(kMaxPrefetchedBytes, std::span(fields_).size_bytes()));
  prefetch_bytes(names_.data(), std::min(kMaxPrefetchedBytes, names_.size()));
}

size_t AttributeDictionary::get_size_bytes() const {
  return std::span(fields_).size_bytes() + names_.size() + std::span(blocks_).size_bytes() + entries_.size();
}

uint64_t AttributeDictionary::compute_checksum(uint64_t seed) const {
  return hash_elements(fields_, hash_bytes(names_, hash_elements(blocks_, hash_bytes(entries_, seed))));
}

AttributeDictionary::BlockSearch::BlockSearch(const AttributeDictionary& dictionary, uint32_t field,
                                              std::string_view attribute)
    : entries_(dictionary.entries_.data()),
      block_(&dictionary.blocks_[dictionary.fields_[field].first_block]),
      block_count_(dictionary.fields_[field + 1].first_block - dictionary.fields_[field].first_block),
      sort_key_(compute_sort_key(
          attribute.substr(std::min(attribute.size(), dictionary.get_prefix(field).size())))) {}

void AttributeDictionary::BlockSearch::prefetch_entries() const {
  constexpr size_t kMaxPrefetchedBytes = 384;
  prefetch_bytes(entries_ + block_->entry_offset,
                 std::min<size_t>(kMaxPrefetchedBytes, block_[1].entry_offset - block_->entry_offset));
}

}  // namespace driftless
