#include "index/cells/layout/term_directory.h"

#include <numeric>

#include "index/cells/layout/partition_builder.h"
#include "index/cells/postings/posting_table_writer.h"
#include "index/multiversioned.h"

namespace driftless {
namespace {

constexpr size_t kUnitBits = 8 * sizeof(uint16_t);
// An entry then fits a list of a PostingTable.
constexpr size_t kMaxPartitionCount = PostingTable::kMaxListBytes / sizeof(WordMask) / 2;
// The tables are merged in slices of the hash range that have about this many terms of each partition.
constexpr size_t kSliceTermCount = 128;

// One term in one partition.
struct TermOccurrence {
  TermKey key;
  uint16_t partition;
  WordMask words;
};

WordMask compute_word_mask(PostingList list) {
  if (list.is_tile_map()) {
    return list.get_words();
  }
  WordMask words = 0;
  for (size_t index = 0, count = list.get_slot_count(); index < count; ++index) {
    words |= 1U << list.get_slot(index) / kWordSlotCount;
  }
  return words;
}

// Orders occurrences by the hash of the key, and keeps the order of equal keys. All hashes have the same high
// slice_bit_count bits.
void sort_by_hash(std::vector<TermOccurrence>& occurrences, size_t slice_bit_count) {
  constexpr size_t kDigitBits = 8;
  std::vector<TermOccurrence> sorted(occurrences.size());
  for (size_t shift = 0; shift + slice_bit_count < 8 * sizeof(TermKey); shift += kDigitBits) {
    const auto get_digit = [shift](TermOccurrence occurrence) {
      return static_cast<uint8_t>(PostingTable::hash_key(occurrence.key) >> shift);
    };
    std::array<uint32_t, size_t{1} << kDigitBits> offsets{};
    for (const TermOccurrence occurrence : occurrences) {
      ++offsets[get_digit(occurrence)];
    }
    std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), 0U);
    for (const TermOccurrence occurrence : occurrences) {
      sorted[offsets[get_digit(occurrence)]++] = occurrence;
    }
    occurrences.swap(sorted);
  }
}

// occurrences are those of one term, by ascending partition.
void encode_entry(std::span<const TermOccurrence> occurrences, size_t bitmap_length,
                  std::vector<uint16_t>& entry) {
  const bool has_bitmap = occurrences.size() > bitmap_length;
  entry.assign(1 + std::min(occurrences.size(), bitmap_length), 0);
  entry[0] = occurrences.size();
  for (size_t index = 0; const TermOccurrence occurrence : occurrences) {
    if (has_bitmap) {
      entry[1 + occurrence.partition / kUnitBits] |= 1U << occurrence.partition % kUnitBits;
    } else {
      entry[++index] = occurrence.partition;
    }
    entry.push_back(occurrence.words);
  }
}

void write_entries(const CellLayout& layout, size_t bitmap_length, PostingTableWriter& writer) {
  std::vector<PostingTable::Cursor> cursors;
  cursors.reserve(layout.partitions.size());
  for (const Partition& partition : layout.partitions) {
    cursors.emplace_back(partition.postings);
  }
  const size_t slice_bit_count =
      std::bit_width(layout.partitions.front().postings.get_capacity() / kSliceTermCount);
  std::vector<TermOccurrence> occurrences;
  std::vector<uint16_t> entry;
  for (uint64_t slice = 0; slice >> slice_bit_count == 0; ++slice) {
    const uint64_t end_hash = (slice + 1) << (8 * sizeof(TermKey) - slice_bit_count);
    occurrences.clear();
    for (uint16_t partition = 0; PostingTable::Cursor & cursor : cursors) {
      for (; cursor.has_term() && PostingTable::hash_key(cursor.get_key()) < end_hash; cursor.advance()) {
        occurrences.push_back({cursor.get_key(), partition, compute_word_mask(cursor.get_list())});
      }
      ++partition;
    }
    sort_by_hash(occurrences, slice_bit_count);
    for (auto begin = occurrences.begin(); begin != occurrences.end();) {
      const TermKey key = begin->key;
      const auto end =
          std::find_if(begin, occurrences.end(), [key](TermOccurrence other) { return other.key != key; });
      encode_entry({std::exchange(begin, end), end}, bitmap_length, entry);
      writer.add_bytes(key, std::as_bytes(std::span(entry)));
    }
  }
}

}  // namespace

void TermDirectory::build(CellLayout& layout) {
  if (layout.partitions.size() < kMinPartitionCount || layout.partitions.size() > kMaxPartitionCount) {
    return;
  }
  bitmap_length_ = (layout.partitions.size() + kUnitBits - 1) / kUnitBits;
  PostingTableWriter writer;
  write_entries(layout, bitmap_length_, writer);
  const EncodedTable table = writer.finish_table();
  const std::span<std::byte> bytes =
      layout.storage.allocate(table.buckets.size_bytes() + table.lists.size(), choose_page_size(layout));
  std::ranges::copy(std::as_bytes(table.lists),
                    std::ranges::copy(std::as_bytes(table.buckets), bytes.begin()).out);
  table_ = PostingTable(reinterpret_cast<const PostingTable::Bucket*>(bytes.data()), table.buckets.size(),
                        table.home_bucket_count);
  bytes_ = bytes;
  checksum_ = hash_elements(bytes_, 0);
}

const uint8_t* TermDirectory::find_entry(TermKey key) const {
  constexpr size_t kPrefetchedBytes = 160;
  const uint8_t* const entry = table_.find_list(key).bytes;
  if (entry != nullptr) {
    prefetch_bytes(entry, kPrefetchedBytes);
  }
  return entry;
}

[[DRIFTLESS_MULTIVERSIONED]] void TermDirectory::decode_entry(const uint8_t* entry,
                                                              WordMask* partition_words) const {
  const size_t count = load_unaligned<uint16_t>(entry);
  if (count <= bitmap_length_) {
    for (size_t index = 1; index <= count; ++index) {
      partition_words[load_unaligned<uint16_t>(entry, index)] =
          load_unaligned<WordMask>(entry, count + index);
    }
    return;
  }
  for (size_t unit = 0, index = 1 + bitmap_length_; unit < bitmap_length_; ++unit) {
    visit_bits(load_unaligned<uint16_t>(entry, 1 + unit), [&](size_t bit) {
      partition_words[unit * kUnitBits + bit] = load_unaligned<WordMask>(entry, index++);
    });
  }
}

void TermDirectory::verify_checksum() const {
  if (!bytes_.empty() && hash_elements(bytes_, 0) != checksum_) {
    is_damaged_.store(true, std::memory_order_relaxed);
  }
}

}  // namespace driftless
