#include "embedding/text/plain_words.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "embedding/kernels/padded_loop.h"
#include "embedding/split_mix.h"
#include "embedding/text/word_rules.h"

namespace driftless {
namespace {

constexpr uint64_t kMaxInlineBytes = sizeof(uint64_t);
constexpr uint64_t kMaxPlainWordBytes = 16;
// A longer word that ends with a digit can have a footnote number, and is exempt from truncation.
constexpr uint64_t kMaxPlainNumberBytes = 3;

uint64_t get_max_size(uint32_t length_setting) {
  return length_setting == 0 ? INT32_MAX : length_setting;
}

// One bit for each separator that gives flag to the next token.
constexpr uint64_t create_separator_set(Token::Flag flag) {
  uint64_t separators = 0;
  for (unsigned separator = 0; separator < 64; ++separator) {
    separators |= static_cast<uint64_t>((kSeparatorFlags[separator] & flag) != 0) << separator;
  }
  return separators;
}

template <typename Lanes>
void mix_lanes(Lanes& values) {
  values = mix_bits(values);
}

// On Intel's Golden Lake, vpmullq waits for the previous value of its destination. GCC would reuse one
// register as the destination in every iteration of a loop, and the latency is 15 cycles.
[[gnu::target("avx512dq")]] void mix_lanes(Uint64Register<64>& lanes) {
  Uint64Register<64> values = lanes ^ (lanes >> 30);
  asm("vpmullq %1, %0, %0" : "+v"(values) : "v"(Uint64Register<64>{} + kFirstMixMultiplier));
  values ^= values >> 27;
  asm("vpmullq %1, %0, %0" : "+v"(values) : "v"(Uint64Register<64>{} + kSecondMixMultiplier));
  lanes = values ^ (values >> 31);
}

// One run in each lane of a register.
template <size_t Bytes>
struct RunLanes : LaneOperations<Bytes> {
  using Base = LaneOperations<Bytes>;
  using Base::create_mask, Base::is_above, Base::is_below, Base::is_equal;
  using typename Base::Lanes;

  // A context holds the bytes at the offsets -1 to 5 from the end of its run, and then the byte before the
  // run.
  static Lanes get_end_byte(Lanes context, int offset) { return (context >> (8 * (offset + 1))) & 0xFF; }
  static Lanes get_preceding_byte(Lanes context) { return context >> 56; }

  // Returns the flags of a descriptor. A separator from 64 on gives none.
  static Lanes compute_flags(Lanes first_separator, Lanes second_separator) {
    convert_to_bits(first_separator);
    convert_to_bits(second_separator);
    const Lanes separators = first_separator | second_separator;
    const auto compute_flag = [&](Token::Flag flag, uint64_t flag_separators) {
      const Lanes matches = separators & flag_separators;
      return ((matches | -matches) >> (63 - std::countr_zero(get_descriptor_bit(flag)))) &
             get_descriptor_bit(flag);
    };
    constexpr uint64_t kPhraseSeparators = create_separator_set(Token::kStartsPhrase);
    constexpr uint64_t kSentenceSeparators = create_separator_set(Token::kStartsSentence);
    return compute_flag(Token::kStartsPhrase, kPhraseSeparators) |
           compute_flag(Token::kStartsSentence, kSentenceSeparators);
  }

  // Holds if a rule of word_rules.h joins the run to the next, and for a few other runs.
  static Lanes may_join(Lanes context, Lanes size) {
    static_assert(kMinSpacedLetterCount >= 4);
    const Lanes separator = get_end_byte(context, 0);
    const Lanes next = get_end_byte(context, 1);
    const Lanes is_between_digits =
        ~(is_above(get_end_byte(context, -1), '9') | is_below(next, '0') | is_above(next, '9'));
    const Lanes has_spaces_at_even_offsets = is_equal(context & 0xFF00FF00FF00, 0x200020002000);
    return is_equal(separator, '-') |
           (is_above(separator, '\'') & (~is_below(next, '0') | is_equal(next, '('))) | is_between_digits |
           (is_equal(size, 1) & has_spaces_at_even_offsets);
  }
};

}  // namespace

void PlainWords::assign(const NormalizedText& text, uint32_t max_word_length, uint32_t stem_length,
                        EmbeddingKernel kernel) {
  const size_t run_count = text.get_run_boundaries().size() / 2;
  for (std::vector<uint64_t>* buffer :
       {&prefixes_, &long_runs_, &contexts_, &keys_, &stem_keys_, &descriptors_}) {
    grow_buffer(*buffer, run_count + kMaxLaneCount);
  }
  load_runs(text);
  run_with_kernel(kernel, [&](auto register_size) {
    read_separators<register_size()>(
        text.get_run_boundaries(),
        std::min({kMaxPlainNumberBytes, get_max_size(max_word_length), get_max_size(stem_length)}));
    compute_tokens<register_size()>(text.get_run_boundaries(), max_word_length, stem_length);
    if (max_word_length == 0) {
      hash_long_runs(text);
    }
    mix_keys<register_size()>(run_count, stem_length != 0);
  });
  descriptors_[run_count] = 0;
}

void PlainWords::load_runs(const NormalizedText& text) {
  const std::span<const uint32_t> boundaries = text.get_run_boundaries();
  const char* bytes = text.get_bytes();
  uint64_t* prefixes = prefixes_.data();
  uint64_t* contexts = contexts_.data() + 1;  // The first stays zero, as the predecessor of run 0.
  visit_padded_indexes(boundaries.size() / 2, [=](size_t run) {
    const size_t begin = boundaries.data()[2 * run];
    const size_t end = boundaries.data()[2 * run + 1];
    prefixes[run] = load_uint64(bytes + begin);
    contexts[run] = load_uint64(bytes + end - 1);
    reinterpret_cast<char*>(&contexts[run])[7] = bytes[begin - 1];
  });
}

void PlainWords::hash_long_runs(const NormalizedText& text) {
  const std::span<const uint32_t> boundaries = text.get_run_boundaries();
  const char* bytes = text.get_bytes();
  uint64_t* keys = keys_.data();
  for (const size_t run : std::span(long_runs_).first(long_run_count_)) {
    const size_t size = boundaries[2 * run + 1] - boundaries[2 * run];
    if (size <= kMaxInlineBytes || size > kMaxPlainWordBytes) [[unlikely]] {
      continue;
    }
    keys[run] = XXH3_64bits(bytes + boundaries[2 * run], size);
  }
}

// Sets each descriptor to its flags, and its highest bit if the run is special. With compute_tokens in the
// same loop, the constants would not fit in the registers.
template <size_t Bytes>
void PlainWords::read_separators(std::span<const uint32_t> boundaries, uint64_t max_number_size) {
  using Runs = RunLanes<Bytes>;
  using Lanes = typename Runs::Lanes;
  const uint64_t* contexts = contexts_.data();
  uint64_t* descriptors = descriptors_.data();
  for (size_t run = 0; run < boundaries.size() / 2; run += Runs::kLaneCount) {
    const Lanes offsets = Runs::load_lanes(&boundaries[2 * run]);
    const Lanes run_size = (offsets >> 32) - (offsets & UINT32_MAX);
    const Lanes context = Runs::load_lanes(&contexts[run + 1]);
    const Lanes flags = Runs::compute_flags(Runs::get_end_byte(Runs::load_lanes(&contexts[run]), 0),
                                            Runs::get_preceding_byte(context));
    const Lanes is_long_number =
        ~Runs::is_above(Runs::get_end_byte(context, -1), '9') & Runs::is_above(run_size, max_number_size);
    const Lanes descriptor = flags | ((is_long_number | Runs::may_join(context, run_size)) & kSignBit);
    std::memcpy(&descriptors[run], &descriptor, Bytes);
  }
}

template <size_t Bytes>
void PlainWords::compute_tokens(std::span<const uint32_t> boundaries, uint32_t max_word_length,
                                uint32_t stem_length) {
  using Runs = RunLanes<Bytes>;
  using Lanes = typename Runs::Lanes;
  constexpr uint64_t kNonAsciiBits = 0x8080808080808080;
  const uint64_t max_size = get_max_size(max_word_length);
  const uint64_t stem_mask = create_prefix_mask(get_max_size(stem_length));
  const size_t run_count = boundaries.size() / 2;
  const uint64_t* prefixes = prefixes_.data();
  uint64_t* keys = keys_.data();
  uint64_t* stem_keys = stem_keys_.data();
  uint64_t* descriptors = descriptors_.data();
  uint64_t* long_runs = long_runs_.data();
  size_t long_run_count = 0;
  Lanes runs = Runs::create_lane_indexes();
  for (size_t run = 0; run < run_count; run += Runs::kLaneCount, runs += Runs::kLaneCount) {
    const Lanes offsets = Runs::load_lanes(&boundaries[2 * run]);
    const Lanes begin = offsets & UINT32_MAX;
    const Lanes run_size = (offsets >> 32) - begin;
    const Lanes size = Runs::select_lanes(Runs::is_below(run_size, max_size), run_size, Lanes{} + max_size);
    const Lanes is_long = Runs::is_above(size, kMaxInlineBytes);
    const Lanes unused_bit_count = (64 - 8 * size) & Runs::create_mask(~is_long) & 63;
    const Lanes prefix = Runs::load_lanes(&prefixes[run]) & (UINT64_MAX >> unused_bit_count);
    const Lanes stem = prefix & stem_mask;
    const Lanes flags = Runs::load_lanes(&descriptors[run]);
    const Lanes is_special =
        flags | Runs::is_above(size, kMaxPlainWordBytes) | Runs::is_above((prefix & kNonAsciiBits) >> 1, 0);
    const Lanes descriptor = (begin | size << kDescriptorSizeShift | flags) & Runs::create_mask(~is_special);
    std::memcpy(&keys[run], &prefix, Bytes);
    std::memcpy(&stem_keys[run], &stem, Bytes);
    std::memcpy(&descriptors[run], &descriptor, Bytes);
    long_run_count += store_selected_lanes(
        runs, extract_lane_signs(is_long & Runs::is_below(runs, run_count)), long_runs + long_run_count);
  }
  long_run_count_ = long_run_count;
}

template <size_t Bytes>
void PlainWords::mix_keys(size_t run_count, bool has_stems) {
  using Runs = RunLanes<Bytes>;
  using Lanes = typename Runs::Lanes;
  uint64_t* keys = keys_.data();
  uint64_t* stem_keys = stem_keys_.data();
  const uint64_t* stems = has_stems ? stem_keys : keys;
  for (size_t run = 0; run < run_count; run += Bytes / sizeof(uint64_t)) {
    Lanes key = Runs::load_lanes(keys + run);
    Lanes stem_key = Runs::load_lanes(stems + run);
    mix_lanes(key);
    mix_lanes(stem_key);
    std::memcpy(keys + run, &key, Bytes);
    std::memcpy(stem_keys + run, &stem_key, Bytes);
  }
}

}  // namespace driftless
