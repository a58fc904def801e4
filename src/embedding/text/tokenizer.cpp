#include "embedding/text/tokenizer.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "embedding/split_mix.h"
#include "embedding/text/word_rules.h"

namespace driftless {
namespace {

// Marks a Token::spelling_offset that refers to Tokenizer::rewritten_.
constexpr uint32_t kRewrittenBit = uint32_t{1} << 31;
constexpr size_t kMaxPlainWordBytes = 16;

constexpr std::array<uint8_t, 256> kSeparatorFlags = [] {
  std::array<uint8_t, 256> flags{};
  for (const char separator : {',', '(', ')', kUnspacedBegin, kUnspacedEnd}) {
    flags[separator] = Token::kStartsPhrase;
  }
  for (const char separator : {'.', ';', ':', '!', '?', '"'}) {
    flags[separator] = Token::kStartsPhrase | Token::kStartsSentence;
  }
  return flags;
}();

uint16_t get_separator_flags(char separator) {
  return kSeparatorFlags[static_cast<uint8_t>(separator)];
}

// Returns a mask of the first byte_count bytes, which must be from 1 to 8.
uint64_t create_prefix_mask(size_t byte_count) {
  return ~uint64_t{0} >> (64 - 8 * byte_count);
}

size_t get_length_limit(uint32_t setting) {
  return setting == 0 ? SIZE_MAX : setting;
}

}  // namespace

uint64_t compute_token_key(std::string_view spelling) {
  uint64_t bits = 0;
  if (spelling.size() > sizeof(bits)) {
    bits = XXH3_64bits(spelling.data(), spelling.size());
  } else {
    std::memcpy(&bits, spelling.data(), spelling.size());
  }
  return mix_bits(bits);
}

std::span<const Token> Tokenizer::split_text(const TokenizerSettings& settings, std::string_view text) {
  settings_ = &settings;
  normalized_.assign(*settings.characters, settings.folds_ascii_case, text);
  const std::span<const uint32_t> boundaries = normalized_.get_run_boundaries();
  grow_buffer(tokens_, boundaries.size() + 1);  // A run adds at most two tokens.
  token_count_ = 0;
  rewritten_.clear();
  pending_flags_ = Token::kStartsPhrase | Token::kStartsSentence;
  const uint32_t* runs_end = boundaries.data() + boundaries.size();
  for (const uint32_t* run = boundaries.data(); (run = append_plain_words(run, runs_end)) != runs_end;) {
    const bool is_unspaced = normalized_.get_bytes()[run[1]] == kUnspacedEnd;
    run = is_unspaced ? append_unspaced_character(run) : append_joined_words(run);
  }
  return {tokens_.data(), token_count_};
}

std::string_view Tokenizer::get_spelling(const Token& token) const {
  const bool is_rewritten = (token.spelling_offset & kRewrittenBit) != 0;
  const char* bytes = is_rewritten ? rewritten_.data() : normalized_.get_bytes();
  return {bytes + (token.spelling_offset & ~kRewrittenBit), token.spelling_size};
}

// The fast path, for short ASCII words to which no rule of word_rules.h can apply.
const uint32_t* Tokenizer::append_plain_words(const uint32_t* run, const uint32_t* runs_end) {
  constexpr uint64_t kNonAsciiBits = 0x8080808080808080;
  constexpr size_t kSpacedWordBytes = 2 * kMinSpacedLetterCount - 1;
  static_assert(kSpacedWordBytes < NormalizedText::kPaddingBoundaryCount);
  const char* bytes = normalized_.get_bytes();
  const size_t max_size = get_length_limit(settings_->max_word_length);
  const bool has_stems = settings_->stem_length != 0;
  const uint64_t stem_mask = has_stems ? create_prefix_mask(settings_->stem_length) : 0;
  Token* output = &tokens_[token_count_];
  uint16_t pending_flags = pending_flags_;
  for (; run != runs_end; run += 2) {
    const char* begin = bytes + run[0];
    const char* end = bytes + run[1];
    const size_t size = std::min<size_t>(end - begin, max_size);
    uint64_t prefix = 0;
    std::memcpy(&prefix, begin, sizeof(prefix));
    prefix &= create_prefix_mask(std::min(size, sizeof(prefix)));
    const bool may_join = (*end == '-') | ((*end != ' ') & (run[2] == run[1] + 1)) |
                          ((*end == ')') & (end[1] == '(')) |
                          (run[kSpacedWordBytes] == run[0] + kSpacedWordBytes);
    if (may_join | is_ascii_digit(end[-1]) | ((prefix & kNonAsciiBits) != 0) | (size > kMaxPlainWordBytes)) {
      break;
    }
    const uint64_t hash = XXH3_64bits(begin, std::clamp(size, sizeof(prefix) + 1, kMaxPlainWordBytes));
    const uint64_t key = mix_bits(size > sizeof(prefix) ? hash : prefix);
    *output++ = {.key = key,
                 .stem_key = has_stems ? mix_bits(prefix & stem_mask) : key,
                 .spelling_offset = run[0],
                 .spelling_size = static_cast<uint16_t>(size),
                 .flags = static_cast<uint16_t>(pending_flags | get_separator_flags(begin[-1]))};
    pending_flags = get_separator_flags(*end);
  }
  token_count_ = output - tokens_.data();
  pending_flags_ = pending_flags;
  return run;
}

const uint32_t* Tokenizer::append_unspaced_character(const uint32_t* run) {
  const char* begin = normalized_.get_bytes() + run[0];
  const char* end = normalized_.get_bytes() + run[1];
  const size_t offset = rewritten_.size();
  rewritten_.append(begin, end - begin);
  tokens_[token_count_++] = create_token(offset, pending_flags_ | Token::kStartsPhrase | Token::kUnspaced);
  if (begin[-2] == kUnspacedEnd) {
    const size_t bigram_offset = rewritten_.size();
    rewritten_.append(normalized_.get_bytes() + run[-2], run[-1] - run[-2]).append(begin, end - begin);
    tokens_[token_count_++] = create_token(bigram_offset, Token::kStartsPhrase | Token::kBigram);
  }
  pending_flags_ = Token::kStartsPhrase | get_separator_flags(end[1]);
  return run + 2;
}

const uint32_t* Tokenizer::append_joined_words(const uint32_t* run) {
  const char* bytes = normalized_.get_bytes();
  const char* end = bytes + run[1];
  const size_t first_index = token_count_;
  const uint16_t flags = pending_flags_ | get_separator_flags(bytes[run[0] - 1]);
  for (const char* begin = bytes + run[0]; begin != nullptr;) {
    const size_t offset = rewritten_.size();
    if (settings_->joins_runs) {
      end = read_word(begin, rewritten_);
      begin = find_next_part(end);
    } else {
      rewritten_.append(begin, end - begin);
      begin = nullptr;
    }
    tokens_[token_count_++] = create_token(offset, 0);
  }
  const std::span<Token> parts(&tokens_[first_index], token_count_ - first_index);
  parts.front().flags = flags;
  if (parts.size() > 1) {
    const size_t offset = rewritten_.size();
    for (Token& part : parts) {
      const size_t part_begin = part.spelling_offset & ~kRewrittenBit;
      const size_t part_end = &part == &parts.back() ? offset : (&part)[1].spelling_offset & ~kRewrittenBit;
      if (rewritten_.size() > offset && is_ascii_digit(rewritten_.back()) &&
          is_ascii_digit(rewritten_[part_begin])) {
        rewritten_ += '-';
      }
      rewritten_.append(rewritten_, part_begin, part_end - part_begin);
      part.flags |= Token::kPart;
    }
    std::copy_backward(parts.begin(), parts.end(), tokens_.data() + ++token_count_);
    parts.front() = create_token(offset, flags | Token::kCompound);
  }
  pending_flags_ = get_separator_flags(*end);
  while (bytes + run[1] != end) {
    run += 2;
  }
  return run + 2;
}

Token Tokenizer::create_token(size_t offset, uint16_t flags) const {
  std::string_view word = std::string_view(rewritten_).substr(offset);
  std::string_view stem = word;
  if ((flags & (Token::kUnspaced | Token::kBigram)) == 0) {
    stem = word = truncate_word(word, get_length_limit(settings_->max_word_length));
    if (settings_->stem_length != 0) {
      stem = truncate_word(remove_footnote_number(word), settings_->stem_length);
    }
  }
  const uint64_t key = compute_token_key(word);
  return {.key = key,
          .stem_key = stem.size() == word.size() ? key : compute_token_key(stem),
          .spelling_offset = static_cast<uint32_t>(offset | kRewrittenBit),
          .spelling_size = static_cast<uint16_t>(word.size()),
          .flags = flags};
}

}  // namespace driftless
