#include "embedding/text/token_classifier.h"

#include "embedding/kernels/lanes.h"

namespace driftless {
namespace {

constexpr uint64_t kContentBit = kSignBit;  // The word is no stop word.
constexpr uint64_t kPhraseBit = get_descriptor_bit(Token::kStartsPhrase);
// The row of a part of a known compound during find_words.
constexpr uint32_t kRemovedRow = Vocabulary::kNoRow + 1;

}  // namespace

void TokenClassifier::classify_tokens(const Vocabulary& vocabulary, const TokenColumns& tokens,
                                      uint32_t* rows, EmbeddingKernel kernel) {
  const size_t capacity = kMaxPairDistance + tokens.size() + kMaxLaneCount;
  for (std::vector<uint64_t>* buffer : {&word_labels_, &word_stem_keys_, &unknown_tokens_, &pair_keys_}) {
    grow_buffer(*buffer, capacity);
  }
  grow_buffer(pairs_, capacity);
  list_known_compound_parts(tokens, rows);
  for (const uint32_t index : known_compound_parts_) {
    rows[index] = kRemovedRow;
  }
  run_with_kernel(kernel, [&]<size_t Bytes>(RegisterSize<Bytes>) {
    find_words<Bytes>(vocabulary.get_stop_word_count(), tokens, rows);
    word_count_ = vocabulary.has_content_terms() ? word_count_ : 0;
    find_pairs<Bytes>();
  });
  for (const uint32_t index : known_compound_parts_) {
    rows[index] = Vocabulary::kNoRow;
  }
}

void TokenClassifier::list_known_compound_parts(const TokenColumns& tokens, const uint32_t* rows) {
  known_compound_parts_.clear();
  for (const uint32_t compound_index : tokens.compound_indexes) {
    if (rows[compound_index] != Vocabulary::kNoRow) {
      for (uint32_t index = compound_index + 1;
           index < tokens.size() && (tokens[index].flags & Token::kPart) != 0; ++index) {
        known_compound_parts_.push_back(index);
      }
    }
  }
}

template <size_t Bytes>
void TokenClassifier::find_words(uint32_t stop_word_count, const TokenColumns& tokens, const uint32_t* rows) {
  using Operations = LaneOperations<Bytes>;
  using Lanes = typename Operations::Lanes;
  const uint64_t* descriptors = tokens.descriptors;
  const uint64_t* stem_keys = tokens.stem_keys;
  const size_t token_count = tokens.size();
  uint64_t* labels = &word_labels_[kMaxPairDistance];
  uint64_t* word_stem_keys = &word_stem_keys_[kMaxPairDistance];
  uint64_t* unknown_tokens = unknown_tokens_.data();
  size_t word_count = 0;
  size_t unknown_count = 0;
  Lanes indexes = Operations::create_lane_indexes();
  for (size_t first = 0; first < token_count; first += Operations::kLaneCount) {
    const Lanes row = Operations::load_extended(rows + first);
    const Lanes descriptor = Operations::load_lanes(descriptors + first);
    const Lanes is_token = Operations::is_below(indexes, token_count);
    const Lanes is_unknown = Operations::is_equal(row, Vocabulary::kNoRow);
    // The parts of an unknown compound form the pairs instead of it. The first has its flags.
    const Lanes is_skipped =
        Operations::is_equal(row, kRemovedRow) |
        (is_unknown & Operations::has_bit(descriptor, get_descriptor_bit(Token::kCompound)));
    const Lanes label =
        indexes | (descriptor & kPhraseBit) | (~Operations::is_below(row, stop_word_count) & kContentBit);
    const uint32_t word_mask = extract_lane_signs(is_token & ~is_skipped);
    store_selected_lanes(label, word_mask, labels + word_count);
    word_count += store_selected_lanes(Operations::load_lanes(stem_keys + first), word_mask,
                                       word_stem_keys + word_count);
    unknown_count += store_selected_lanes(indexes, extract_lane_signs(is_token & is_unknown),
                                          unknown_tokens + unknown_count);
    indexes += Operations::kLaneCount;
  }
  word_count_ = word_count;
  unknown_count_ = unknown_count;
}

template <size_t Bytes>
void TokenClassifier::find_pairs() {
  using Operations = LaneOperations<Bytes>;
  using Lanes = typename Operations::Lanes;
  uint64_t* labels = &word_labels_[kMaxPairDistance];
  const uint64_t* stem_keys = &word_stem_keys_[kMaxPairDistance];
  WordPair* pairs = pairs_.data();
  uint64_t* pair_keys = pair_keys_.data();
  const size_t word_count = word_count_;
  std::fill_n(labels + word_count, kMaxLaneCount, 0);
  size_t pair_count = 0;
  for (size_t first = 0; first < word_count; first += Operations::kLaneCount) {
    // Ends as the nearest earlier content word, or as a word without kContentBit if a phrase starts after it.
    Lanes partner = Operations::load_lanes(labels + first - kMaxPairDistance);
    Lanes partner_stem_key = Operations::load_lanes(stem_keys + first - kMaxPairDistance);
#pragma GCC unroll 2
    for (size_t distance = kMaxPairDistance - 1; distance > 0; --distance) {
      const Lanes label = Operations::load_lanes(labels + first - distance);
      const Lanes is_nearer = label | Operations::has_bit(label, kPhraseBit);
      partner = Operations::select_lanes(is_nearer, label, partner);
      partner_stem_key = Operations::select_lanes(
          is_nearer, Operations::load_lanes(stem_keys + first - distance), partner_stem_key);
    }
    const Lanes label = Operations::load_lanes(labels + first);
    const uint32_t pair_mask = extract_lane_signs(label & partner & ~Operations::has_bit(label, kPhraseBit));
    store_selected_lanes((partner & UINT32_MAX) | label << 32, pair_mask, pairs + pair_count);
    pair_count +=
        store_selected_lanes(compute_pair_key(partner_stem_key, Operations::load_lanes(stem_keys + first)),
                             pair_mask, pair_keys + pair_count);
  }
  pair_count_ = pair_count;
}

}  // namespace driftless
