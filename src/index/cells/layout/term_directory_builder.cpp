#include "index/cells/layout/term_directory_builder.h"

#include <numeric>

#include "index/cells/layout/partition_builder.h"
#include "index/cells/postings/posting_table_writer.h"

namespace driftless {
namespace {

constexpr size_t kUnitBits = TermDirectory::kUnitBits;
constexpr size_t kHashBits = 8 * sizeof(TermKey);
// An entry then fits a list of a PostingTable.
constexpr size_t kMaxPartitionCount = PostingTable::kMaxListBytes / sizeof(WordMask) / 2;
// The tables are merged in slices of the hash range that have about this many terms of each partition.
constexpr size_t kSliceTermCount = 128;
constexpr size_t kMaxStepBitCount = 5;
// A term has a dense entry if its lists have this mean size. Queries have such terms most often, and the
// entry adds little to them.
constexpr size_t kMinDenseListBytes = 96;
constexpr size_t kMaxDensePartitionCount =
    (PostingTable::kMaxListBytes - sizeof(uint16_t)) / (sizeof(WordMask) + sizeof(ListReference));

// A build takes about 50 bytes for each distinct term. Beyond both limits, as with tables of numbers, nearly
// every term is in one row, and the directory would be as large as the postings.
constexpr size_t kMaxTermsPerRow = 32;
constexpr size_t kAlwaysIndexedTermCount = size_t{4} << 20;

bool has_too_many_terms(const CellLayout& layout) {
  size_t term_count = 0;
  for (const Partition& partition : layout.partitions) {
    term_count += partition.postings.get_capacity();
  }
  return term_count > std::max(kAlwaysIndexedTermCount, kMaxTermsPerRow * layout.row_count);
}

// One term in one partition.
struct TermOccurrence {
  TermKey key;
  uint16_t partition;
  WordMask words;
  ListReference list;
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

bool needs_dense_entry(std::span<const TermOccurrence> occurrences, size_t partition_count) {
  size_t list_bytes = 0;
  for (const TermOccurrence& occurrence : occurrences) {
    list_bytes += occurrence.list.form / 2;
  }
  return partition_count <= kMaxDensePartitionCount && list_bytes >= kMinDenseListBytes * partition_count;
}

void encode_dense_entry(std::span<const TermOccurrence> occurrences, size_t partition_count,
                        std::vector<uint16_t>& entry) {
  constexpr size_t kReferenceLength = sizeof(ListReference) / sizeof(uint16_t);
  entry.assign(1 + partition_count * (1 + kReferenceLength), 0);
  for (const TermOccurrence& occurrence : occurrences) {
    entry[1 + occurrence.partition] = occurrence.words;
    std::memcpy(&entry[1 + partition_count + occurrence.partition * kReferenceLength], &occurrence.list,
                sizeof(ListReference));
  }
}

}  // namespace

TermDirectoryBuilder::TermDirectoryBuilder(CellLayout& layout)
    : layout_(layout),
      bitmap_length_((layout.partitions.size() + kUnitBits - 1) / kUnitBits),
      slice_bit_count_(std::bit_width(layout.partitions.front().postings.get_capacity() / kSliceTermCount)) {
  if (layout.partitions.size() >= TermDirectory::kMinPartitionCount &&
      layout.partitions.size() <= kMaxPartitionCount && !has_too_many_terms(layout)) {
    parts_.resize(size_t{1} << std::min(slice_bit_count_, kMaxStepBitCount));
  }
}

void TermDirectoryBuilder::run_step(size_t step) {
  const uint64_t slice_count = (uint64_t{1} << slice_bit_count_) / parts_.size();
  const size_t shift = kHashBits - slice_bit_count_;
  std::vector<PostingTable::Cursor> cursors;
  cursors.reserve(layout_.partitions.size());
  for (const Partition& partition : layout_.partitions) {
    cursors.emplace_back(partition.postings, step * slice_count << shift);
  }
  Part& part = parts_[step];
  std::vector<TermOccurrence> occurrences;
  std::vector<uint16_t> entry;
  for (uint64_t slice = step * slice_count; slice < (step + 1) * slice_count; ++slice) {
    const uint64_t end_hash = (slice + 1) << shift;
    occurrences.clear();
    for (uint16_t partition = 0; PostingTable::Cursor & cursor : cursors) {
      for (; cursor.has_term() && PostingTable::hash_key(cursor.get_key()) < end_hash; cursor.advance()) {
        occurrences.push_back({cursor.get_key(), partition, compute_word_mask(cursor.get_list()),
                               layout_.partitions[partition].postings.make_reference(cursor.get_list())});
      }
      ++partition;
    }
    sort_by_hash(occurrences, slice_bit_count_);
    for (auto begin = occurrences.begin(); begin != occurrences.end();) {
      const TermKey key = begin->key;
      const auto end =
          std::find_if(begin, occurrences.end(), [key](TermOccurrence other) { return other.key != key; });
      if (const std::span term_occurrences(std::exchange(begin, end), end);
          needs_dense_entry(term_occurrences, cursors.size())) {
        encode_dense_entry(term_occurrences, cursors.size(), entry);
      } else {
        encode_entry(term_occurrences, bitmap_length_, entry);
      }
      part.terms.emplace_back(key, entry.size());
      part.entries.insert(part.entries.end(), entry.begin(), entry.end());
    }
  }
}

void TermDirectoryBuilder::store_directory() {
  if (parts_.empty()) {
    return;
  }
  PostingTableWriter writer;
  for (Part& stored_part : parts_) {
    const Part part = std::move(stored_part);
    for (const uint16_t* entry = part.entries.data(); const auto& [key, length] : part.terms) {
      writer.add_bytes(key, std::as_bytes(std::span(std::exchange(entry, entry + length), length)));
    }
  }
  const EncodedTable table = writer.finish_table();
  const std::span<std::byte> bytes =
      layout_.storage.allocate(table.buckets.size_bytes() + table.lists.size(), choose_page_size(layout_));
  std::ranges::copy(std::as_bytes(table.lists),
                    std::ranges::copy(std::as_bytes(table.buckets), bytes.begin()).out);
  TermDirectory& directory = layout_.term_directory;
  directory.table_ = PostingTable(reinterpret_cast<const PostingTable::Bucket*>(bytes.data()),
                                  table.buckets.size(), table.home_bucket_count);
  directory.partition_count_ = layout_.partitions.size();
  directory.bitmap_length_ = bitmap_length_;
  directory.bytes_ = bytes;
  directory.checksum_ = hash_elements(directory.bytes_, 0);
}

}  // namespace driftless
