#include "embedding/tokenizer.h"

#include <emmintrin.h>
#include <utf8proc.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <vector>

#include "common/hash.h"
#include "embedding/split_mix.h"

namespace driftless {
namespace {

constexpr size_t kBlockBytes = 16;
constexpr size_t kMaskBits = 64;
constexpr size_t kMaxUtf8Bytes = 4;

uint16_t compute_key_row(uint64_t key) {
  return mix_bits(key) >> 48;
}

__m128i load_block(const char* bytes) {
  return _mm_loadu_si128(reinterpret_cast<const __m128i*>(bytes));
}

__m128i match_range(__m128i block, char first, char last) {
  return _mm_and_si128(_mm_cmpgt_epi8(block, _mm_set1_epi8(static_cast<char>(first - 1))),
                       _mm_cmplt_epi8(block, _mm_set1_epi8(static_cast<char>(last + 1))));
}

// Keeps ASCII letters and digits, and turns every other byte into zero.
__m128i normalize_ascii_block(__m128i block, bool folds_case) {
  const __m128i lowercase = _mm_or_si128(block, _mm_set1_epi8(0x20));
  const __m128i is_word = _mm_or_si128(match_range(lowercase, 'a', 'z'), match_range(block, '0', '9'));
  return _mm_and_si128(is_word, folds_case ? lowercase : block);
}

size_t encode_utf8(uint32_t code_point, char* output) {
  return utf8proc_encode_char(static_cast<utf8proc_int32_t>(code_point),
                              reinterpret_cast<utf8proc_uint8_t*>(output));
}

template <typename Element>
void grow_buffer(std::vector<Element>& buffer, size_t minimum_size) {
  if (buffer.size() < minimum_size) {
    buffer.resize(minimum_size * 2);
  }
}

// Works in passes without data-dependent branches on ASCII text, and reuses its buffers between texts.
class FeatureExtractor {
 public:
  std::span<const Feature> extract(const TokenizerSettings& settings, std::string_view text) {
    token_rows_.clear();
    normalize_text(settings, text);
    hash_words(settings.max_word_length, find_word_boundaries());
    if (token_rows_.empty()) {
      token_rows_.push_back(compute_key_row(hash_bytes(text)));
    }
    return count_occurrences();
  }

 private:
  // Fills normalized_ with words between zero bytes, and hashes the n-grams of unspaced characters.
  void normalize_text(const TokenizerSettings& settings, std::string_view text) {
    constexpr size_t kPaddingBytes = kMaskBits + CharacterTable::kMaxReplacementLength * kMaxUtf8Bytes;
    normalized_size_ = 0;
    unspaced_end_ = SIZE_MAX;
    grow_buffer(normalized_, text.size() + kPaddingBytes);
    while (!text.empty()) {
      text.remove_prefix(normalize_ascii_prefix(text, settings.folds_ascii_case));
      while (!text.empty() && static_cast<uint8_t>(text.front()) >= 0x80) {
        text.remove_prefix(normalize_code_point(*settings.characters, text));
        grow_buffer(normalized_, normalized_size_ + text.size() + kPaddingBytes);
      }
    }
    std::memset(&normalized_[normalized_size_], 0, kMaskBits);
  }

  // Returns the number of bytes consumed.
  size_t normalize_ascii_prefix(std::string_view text, bool folds_case) {
    char* output = &normalized_[normalized_size_];
    for (size_t offset = 0;; offset += kBlockBytes) {
      __m128i block;
      if (text.size() - offset >= kBlockBytes) {
        block = load_block(text.data() + offset);
      } else {
        block = _mm_set1_epi8(-1);  // Bytes past the end stop the loop, like non-ASCII bytes.
        std::memcpy(&block, text.data() + offset, text.size() - offset);
      }
      _mm_storeu_si128(reinterpret_cast<__m128i*>(output + offset), normalize_ascii_block(block, folds_case));
      if (const unsigned non_ascii_mask = _mm_movemask_epi8(block); non_ascii_mask != 0) {
        offset += std::countr_zero(non_ascii_mask);
        normalized_size_ += offset;
        return offset;
      }
    }
  }

  // Returns the number of bytes consumed. An invalid byte is a separator.
  size_t normalize_code_point(const CharacterTable& characters, std::string_view text) {
    utf8proc_int32_t code_point = 0;
    const utf8proc_ssize_t length = utf8proc_iterate(reinterpret_cast<const utf8proc_uint8_t*>(text.data()),
                                                     std::ssize(text), &code_point);
    const CharacterClass character_class =
        length > 0 ? characters.get_class(code_point) : CharacterClass::kSeparator;
    if (character_class == CharacterClass::kReplaced) {
      for (const uint32_t replacement : characters.get_replacement(code_point)) {
        append_character(CharacterTable::decode_code_point(replacement),
                         CharacterTable::decode_class(replacement));
      }
    } else {
      append_character(code_point, character_class);
    }
    return std::max<utf8proc_ssize_t>(length, 1);
  }

  void append_character(uint32_t code_point, CharacterClass character_class) {
    if (character_class == CharacterClass::kWord) {
      normalized_size_ += encode_utf8(code_point, &normalized_[normalized_size_]);
      return;
    }
    if (character_class == CharacterClass::kUnspaced) {
      uint32_t key = 0;
      const size_t length = encode_utf8(code_point, reinterpret_cast<char*>(&key));
      token_rows_.push_back(compute_key_row(key));
      if (unspaced_end_ == normalized_size_) {
        token_rows_.push_back(compute_key_row(unspaced_key_ | uint64_t{key} << (8 * unspaced_length_)));
      }
      unspaced_key_ = key;
      unspaced_length_ = length;
      unspaced_end_ = normalized_size_ + 1;
    }
    normalized_[normalized_size_++] = 0;
  }

  // Returns the start and end offsets of the words, alternating.
  std::span<const uint32_t> find_word_boundaries() {
    grow_buffer(boundaries_, normalized_size_ + 1);
    uint32_t* output = boundaries_.data();
    uint64_t carry = 0;
    for (size_t offset = 0; offset <= normalized_size_; offset += kMaskBits) {
      uint64_t word_mask = ~uint64_t{0};
      for (size_t shift = 0; shift < kMaskBits; shift += kBlockBytes) {
        const __m128i is_zero = _mm_cmpeq_epi8(load_block(&normalized_[offset + shift]), _mm_setzero_si128());
        word_mask ^= static_cast<uint64_t>(_mm_movemask_epi8(is_zero)) << shift;
      }
      for (uint64_t edges = word_mask ^ (word_mask << 1 | carry); edges != 0; edges &= edges - 1) {
        *output++ = offset + std::countr_zero(edges);
      }
      carry = word_mask >> (kMaskBits - 1);
    }
    return {boundaries_.data(), output};
  }

  void hash_words(uint32_t max_word_length, std::span<const uint32_t> boundaries) {
    constexpr uint64_t kNonAsciiBits = 0x8080808080808080;
    const size_t ngram_count = token_rows_.size();
    token_rows_.resize(ngram_count + boundaries.size() / 2);
    uint16_t* output = token_rows_.data() + ngram_count;
    for (size_t index = 0; index < boundaries.size(); index += 2) {
      const std::string_view word(&normalized_[boundaries[index]], boundaries[index + 1] - boundaries[index]);
      const size_t prefix_length = std::min<size_t>(word.size(), max_word_length);
      uint64_t key = 0;
      std::memcpy(&key, word.data(), sizeof(key));
      key &= ~uint64_t{0} >> (64 - 8 * prefix_length);
      const bool ends_with_digit = static_cast<uint8_t>(word.back() - '0') < 10;
      if ((word.size() - prefix_length) * ends_with_digit != 0) [[unlikely]] {
        *output++ = compute_token_row(word);
      } else if ((key & kNonAsciiBits) != 0) [[unlikely]] {
        *output++ = compute_token_row(truncate_word(word, max_word_length));
      } else {
        *output++ = compute_key_row(key);
      }
    }
  }

  static std::string_view truncate_word(std::string_view word, uint32_t max_code_point_count) {
    uint32_t code_point_count = 0;
    for (size_t offset = 0; offset < word.size(); ++offset) {
      const bool is_continuation_byte = (word[offset] & 0xC0) == 0x80;
      if (!is_continuation_byte && ++code_point_count > max_code_point_count) {
        return word.substr(0, offset);
      }
    }
    return word;
  }

  std::span<const Feature> count_occurrences() {
    grow_buffer(features_, token_rows_.size());
    Feature* output = features_.data();
    uint8_t* counts = occurrence_counts_.data();
    for (const uint16_t row : token_rows_) {
      const uint8_t count = counts[row];
      counts[row] = count + (count < kMaxOccurrenceCount);
      output->row = row;
      output += count == 0;
    }
    const std::span<Feature> features(features_.data(), output);
    for (Feature& feature : features) {
      feature.occurrence_count = std::exchange(counts[feature.row], 0);
    }
    return features;
  }

  std::vector<char> normalized_;
  size_t normalized_size_ = 0;
  // The last unspaced character: its UTF-8 bytes, their number, and normalized_size_ after it.
  uint32_t unspaced_key_ = 0;
  size_t unspaced_length_ = 0;
  size_t unspaced_end_ = 0;
  std::vector<uint32_t> boundaries_;
  std::vector<uint16_t> token_rows_;
  std::vector<uint8_t> occurrence_counts_ = std::vector<uint8_t>(kRowCount);  // All zero between texts.
  std::vector<Feature> features_;
};

}  // namespace

uint16_t compute_token_row(std::string_view token) {
  uint64_t key = 0;
  if (token.size() > sizeof(key)) {
    key = hash_bytes(token);
  } else {
    std::memcpy(&key, token.data(), token.size());
  }
  return compute_key_row(key);
}

std::span<const Feature> extract_features(const TokenizerSettings& settings, std::string_view text) {
  thread_local FeatureExtractor extractor;
  return extractor.extract(settings, text);
}

}  // namespace driftless
