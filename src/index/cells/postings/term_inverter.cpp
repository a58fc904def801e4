#include "index/cells/postings/term_inverter.h"

#include <numeric>

#include "index/multiversioned.h"
#include "scoring/term_key_reader.h"

namespace driftless {
namespace {

constexpr TermKey kSmallKeyCount = 1 << 18;
constexpr size_t kPrefetchDistance = 24;

}  // namespace

void TermInverter::reserve_rows(size_t row_count) {
  constexpr size_t kReservedTileTermsPerRow = 64;
  tile_terms_.reserve(kReservedTileTermsPerRow * row_count);
}

void TermInverter::copy_rows(std::span<const std::string_view> rows) {
  size_t size_bytes = 0;
  for (size_t lane = 0; lane < rows.size(); ++lane) {
    row_offsets_[lane] = size_bytes;
    size_bytes += rows[lane].size() + TermKeyReader::kPaddingBytes;
  }
  row_bytes_.assign(size_bytes, 0);
  for (size_t lane = 0; lane < rows.size(); ++lane) {
    std::ranges::copy(rows[lane], &row_bytes_[row_offsets_[lane]]);
  }
  if (const size_t max_posting_count = 8 * size_bytes; postings_.size() < max_posting_count) {
    postings_.clear();
    postings_.resize(std::bit_ceil(max_posting_count));  // A key takes at least one bit.
  }
}

// It reads two rows at once, since each key has to wait for the previous one of its row.
[[DRIFTLESS_MULTIVERSIONED]] std::span<TermInverter::Posting> TermInverter::decode_postings(
    size_t row_count) {
  const char* const bytes = row_bytes_.data();
  const KeyState* const states = key_states_.data();
  Posting* next_posting = postings_.data();
  const auto add_posting = [&](TermKeyReader & reader, uint32_t lane) __attribute__((always_inline)) {
    const auto key = static_cast<TermKey>(reader.read_key(bytes));
    if (key < kSmallKeyCount) [[likely]] {
      __builtin_prefetch(states + key);
    } else {
      large_key_postings_.push_back(&*next_posting);
    }
    *next_posting++ = {key, lane};
  };
  TermKeyReader older(bytes, 0);
  uint32_t older_lane = 0;
  for (uint32_t lane = 1; lane < row_count; ++lane) {
    TermKeyReader newer(bytes, row_offsets_[lane]);
    while (older.has_key() && newer.has_key()) {
      add_posting(older, older_lane);
      add_posting(newer, lane);
    }
    if (newer.has_key()) {
      older = newer;
      older_lane = lane;
    }
  }
  while (older.has_key()) {
    add_posting(older, older_lane);
  }
  return {postings_.data(), next_posting};
}

void TermInverter::index_large_keys() {
  for (Posting* posting : large_key_postings_) {
    const auto [entry, is_new] =
        large_key_indexes_.try_emplace(posting->key_index, kSmallKeyCount + large_keys_.size());
    if (is_new) {
      large_keys_.push_back(entry->first);
    }
    posting->key_index = entry->second;
  }
  large_key_postings_.clear();
  key_states_.resize(std::max(key_states_.size(), kSmallKeyCount + large_keys_.size()), KeyState{});
}

[[DRIFTLESS_MULTIVERSIONED]] std::span<const TermInverter::Posting> TermInverter::collect_lanes(
    std::span<Posting> postings) {
  KeyState* const states = key_states_.data();
  size_t key_count = 0;
  for (const Posting posting : postings) {
    const LaneMask previous_lanes = states[posting.key_index].lanes;
    states[posting.key_index].lanes = previous_lanes | LaneMask{1} << posting.lane;
    postings[key_count].key_index = posting.key_index;
    key_count += previous_lanes == 0 ? 1 : 0;
  }
  return postings.first(key_count);
}

void TermInverter::append_tile_terms(std::span<const Posting> first_postings) {
  KeyState* const states = key_states_.data();
  const size_t old_size = tile_terms_.size();
  tile_terms_.resize(tile_ends_.emplace_back(old_size + first_postings.size()));
  TileTerm* output = tile_terms_.data() + old_size;
  for (const Posting posting : first_postings) {
    KeyState& state = states[posting.key_index];
    if (state.term_end == 0) [[unlikely]] {
      terms_.push_back({posting.key_index, 0});
      state.term_end = terms_.size();
    }
    __builtin_prefetch(&terms_[state.term_end - 1]);
    *output++ = {state.lanes, state.term_end - 1};
    state.lanes = 0;
  }
  for (const TileTerm tile_term : std::span(tile_terms_).subspan(old_size)) {
    ++terms_[tile_term.term].tile_count;
  }
}

void TermInverter::add_tile(std::span<const std::string_view> rows) {
  if (key_states_.empty()) {
    key_states_.reserve(2 * kHugePageBytes / sizeof(KeyState));  // The rest is for large keys.
    key_states_.resize(kSmallKeyCount, KeyState{});
  }
  copy_rows(rows);
  const std::span<Posting> postings = decode_postings(rows.size());
  index_large_keys();
  append_tile_terms(collect_lanes(postings));
}

TermKey TermInverter::get_key(uint32_t term) const {
  const uint32_t index = terms_[term].key_index;
  return index < kSmallKeyCount ? index : large_keys_[index - kSmallKeyCount];
}

// A radix sort.
std::vector<uint32_t> TermInverter::sort_terms() const {
  constexpr size_t kDigitCount = 256;
  std::vector<uint32_t> hashes(terms_.size());
  std::vector<uint32_t> order(terms_.size());
  for (uint32_t term = 0; term < terms_.size(); ++term) {
    hashes[term] = PostingTable::hash_key(get_key(term));
    order[term] = term;
  }
  std::vector<uint32_t> next_order(terms_.size());
  for (const int shift : {0, 8, 16, 24}) {
    std::array<uint32_t, kDigitCount> offsets{};
    for (const uint32_t hash : hashes) {
      ++offsets[(hash >> shift) % kDigitCount];
    }
    std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), uint32_t{0});
    for (const uint32_t term : order) {
      next_order[offsets[(hashes[term] >> shift) % kDigitCount]++] = term;
    }
    order.swap(next_order);
  }
  return order;
}

void TermInverter::sort_tiles(std::span<const uint32_t> term_order) {
  std::vector<uint32_t> offsets(terms_.size());
  for (uint32_t end_offset = 0; const uint32_t term : term_order) {
    offsets[term] = std::exchange(end_offset, end_offset + terms_[term].tile_count);
  }
  sorted_tiles_.clear();
  sorted_tiles_.reserve(tile_terms_.capacity());
  sorted_tiles_.resize(tile_terms_.size());
  TileLanes* const output = sorted_tiles_.data();
  const std::span<const TileTerm> input = tile_terms_;
  size_t index = 0;
  for (uint16_t tile = 0; const size_t end_index : tile_ends_) {
    for (; index < end_index; ++index) {
      __builtin_prefetch(output + offsets[input[std::min(index + kPrefetchDistance, input.size() - 1)].term]);
      output[offsets[input[index].term]++] = {input[index].lanes, tile};
    }
    ++tile;
  }
}

void TermInverter::write_lists(PostingTableWriter& writer) {
  const std::vector<uint32_t> term_order = sort_terms();
  sort_tiles(term_order);
  for (const TileLanes* tiles = sorted_tiles_.data(); const uint32_t term : term_order) {
    writer.add_list(get_key(term), {tiles, terms_[term].tile_count});
    tiles += terms_[term].tile_count;
  }
  for (KeyState* const states = key_states_.data(); const Term term : terms_) {
    states[term.key_index].term_end = 0;
  }
  terms_.clear();
  tile_terms_.clear();
  tile_ends_.clear();
  large_keys_.clear();
  large_key_indexes_.clear();
}

}  // namespace driftless
