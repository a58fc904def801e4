#include "embedding/text/plain_words.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cstddef>

#include "embedding/kernels/kernel_dispatch.h"
#include "embedding/split_mix.h"
#include "embedding/text/word_rules.h"

namespace driftless {
namespace {

constexpr uint64_t kMaxInlineBytes = sizeof(uint64_t);
constexpr uint64_t kMaxPlainWordBytes = 16;
// A longer word that ends with a digit can have a footnote number, and is exempt from truncation.
constexpr uint64_t kMaxPlainNumberBytes = 3;
constexpr size_t kMaxLaneCount = 8;

// One bit for each separator that gives flag to the next token.
constexpr uint64_t create_separator_set(Token::Flag flag) {
  uint64_t separators = 0;
  for (unsigned separator = 0; separator < 64; ++separator) {
    separators |= static_cast<uint64_t>((kSeparatorFlags[separator] & flag) != 0) << separator;
  }
  return separators;
}

// One run in each lane of a register. A condition holds in the lanes whose highest bit is set. It is computed
// by subtraction, because GCC scalarizes vector comparisons in a function that is inlined into another
// target.
template <size_t Bytes>
struct RunLanes {
  using Lanes = typename Register<uint64_t, Bytes>::Type;

  static Lanes load_lanes(const void* values) {
    Lanes lanes;
    std::memcpy(&lanes, values, Bytes);
    return lanes;
  }

  // All arguments of these three must be below 2^63.
  static Lanes is_below(Lanes values, uint64_t limit) { return values - limit; }
  static Lanes is_above(Lanes values, uint64_t limit) { return limit - values; }
  static Lanes is_equal(Lanes values, uint64_t expected) { return (values ^ expected) - 1; }

  static Lanes create_mask(Lanes condition) { return -(condition >> 63); }
  static Lanes select_lanes(Lanes condition, Lanes if_true, Lanes if_false) {
    return (if_true & create_mask(condition)) | (if_false & ~create_mask(condition));
  }

  // A context holds the bytes at the offsets -1 to 5 from the end of its run, and then the byte before the
  // run.
  static Lanes get_end_byte(Lanes context, int offset) { return (context >> (8 * (offset + 1))) & 0xFF; }
  static Lanes get_preceding_byte(Lanes context) { return context >> 56; }

  static Lanes compute_flags(Lanes separator) {
    constexpr uint64_t kPhraseSeparators = create_separator_set(Token::kStartsPhrase);
    constexpr uint64_t kSentenceSeparators = create_separator_set(Token::kStartsSentence);
    const Lanes shift = separator & create_mask(is_below(separator, 64));
    return ((kPhraseSeparators >> shift) & 1) * uint64_t{Token::kStartsPhrase} |
           ((kSentenceSeparators >> shift) & 1) * uint64_t{Token::kStartsSentence};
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
  uint64_t* long_runs = long_runs_.data();
  size_t long_run_count = 0;
  uint64_t* contexts = contexts_.data() + 1;  // The first stays zero, as the predecessor of run 0.
  for (size_t run = 0; run < boundaries.size() / 2; ++run) {
    const char* begin = bytes + boundaries[2 * run];
    const char* end = bytes + boundaries[2 * run + 1];
    prefixes[run] = load_uint64(begin);
    long_runs[long_run_count] = run;
    long_run_count += static_cast<size_t>(end - begin) > kMaxInlineBytes;
    contexts[run] = load_uint64(end - 1);
    reinterpret_cast<char*>(&contexts[run])[7] = begin[-1];
  }
  long_run_count_ = long_run_count;
}

void PlainWords::hash_long_runs(const NormalizedText& text) {
  const std::span<const uint32_t> boundaries = text.get_run_boundaries();
  for (const size_t run : std::span(long_runs_).first(long_run_count_)) {
    const size_t size = std::clamp<size_t>(boundaries[2 * run + 1] - boundaries[2 * run], kMaxInlineBytes + 1,
                                           kMaxPlainWordBytes);
    keys_[run] = XXH3_64bits(text.get_bytes() + boundaries[2 * run], size);
  }
}

template <size_t Bytes>
void PlainWords::compute_tokens(std::span<const uint32_t> boundaries, uint32_t max_word_length,
                                uint32_t stem_length) {
  using Runs = RunLanes<Bytes>;
  using Lanes = typename Runs::Lanes;
  constexpr uint64_t kNonAsciiBits = 0x8080808080808080;
  const uint64_t max_size = max_word_length == 0 ? INT32_MAX : max_word_length;
  const uint64_t max_stem_size = stem_length == 0 ? INT32_MAX : stem_length;
  const uint64_t max_number_size = std::min({kMaxPlainNumberBytes, max_size, max_stem_size});
  const uint64_t stem_mask = create_prefix_mask(max_stem_size);
  for (size_t run = 0; run < boundaries.size() / 2; run += Bytes / sizeof(uint64_t)) {
    const Lanes offsets = Runs::load_lanes(&boundaries[2 * run]);
    const Lanes begin = offsets & UINT32_MAX;
    const Lanes run_size = (offsets >> 32) - begin;
    const Lanes size = Runs::select_lanes(Runs::is_below(run_size, max_size), run_size, Lanes{} + max_size);
    const Lanes is_long = Runs::is_above(size, kMaxInlineBytes);
    const Lanes unused_bit_count = (64 - 8 * size) & Runs::create_mask(~is_long) & 63;
    const Lanes prefix = Runs::load_lanes(&prefixes_[run]) & (UINT64_MAX >> unused_bit_count);
    const Lanes stem = prefix & stem_mask;
    const Lanes context = Runs::load_lanes(&contexts_[run + 1]);
    const Lanes flags = Runs::compute_flags(Runs::get_end_byte(Runs::load_lanes(&contexts_[run]), 0)) |
                        Runs::compute_flags(Runs::get_preceding_byte(context));
    const Lanes is_long_number =
        ~Runs::is_above(Runs::get_end_byte(context, -1), '9') & Runs::is_above(run_size, max_number_size);
    const Lanes is_special = Runs::is_above(size, kMaxPlainWordBytes) |
                             Runs::is_above((prefix & kNonAsciiBits) >> 1, 0) | is_long_number |
                             Runs::may_join(context, run_size);
    const Lanes descriptor = (begin | size << 32 | flags << 48) & Runs::create_mask(~is_special);
    std::memcpy(&keys_[run], &prefix, Bytes);
    std::memcpy(&stem_keys_[run], &stem, Bytes);
    std::memcpy(&descriptors_[run], &descriptor, Bytes);
  }
}

template <size_t Bytes>
void PlainWords::mix_keys(size_t run_count, bool has_stems) {
  using Runs = RunLanes<Bytes>;
  using Lanes = typename Runs::Lanes;
  for (size_t run = 0; run < run_count; run += Bytes / sizeof(uint64_t)) {
    const Lanes key = mix_bits(Runs::load_lanes(&keys_[run]));
    const Lanes stem_key = has_stems ? mix_bits(Runs::load_lanes(&stem_keys_[run])) : key;
    std::memcpy(&keys_[run], &key, Bytes);
    std::memcpy(&stem_keys_[run], &stem_key, Bytes);
  }
}

size_t PlainWords::copy_tokens(size_t first_run, Token* output) const {
  const uint64_t* keys = &keys_[first_run];
  const uint64_t* stem_keys = &stem_keys_[first_run];
  const uint64_t* descriptors = &descriptors_[first_run];
  size_t count = 0;
  for (; descriptors[count] != 0; ++count) {
    output[count].key = keys[count];
    output[count].stem_key = stem_keys[count];
    std::memcpy(reinterpret_cast<char*>(&output[count]) + offsetof(Token, spelling_offset),
                &descriptors[count], sizeof(uint64_t));
  }
  return count;
}

}  // namespace driftless
