#include "embedding/text/tokenizer.h"

#include <algorithm>
#include <cstring>

#include "common/hash.h"
#include "embedding/split_mix.h"
#include "embedding/text/key_literal.h"
#include "embedding/text/word_rules.h"

namespace driftless {
namespace {

// Marks a Token::spelling_offset that refers to Tokenizer::rewritten_.
constexpr uint32_t kRewrittenBit = uint32_t{1} << 31;

uint16_t get_separator_flags(char separator) {
  return kSeparatorFlags[static_cast<uint8_t>(separator)];
}

size_t get_length_limit(uint32_t setting) {
  return setting == 0 ? SIZE_MAX : setting;
}

}  // namespace

TokenizerSettings get_format_settings(uint32_t format_version) {
  return {.joins_runs = format_version >= 2, .key_mask = format_version >= 3 ? kShortKeyMask : kLongKeyMask};
}

uint64_t compute_token_key(std::string_view spelling) {
  uint64_t bits = 0;
  if (spelling.size() > sizeof(bits)) {
    bits = hash_bytes(spelling);
  } else if (const size_t size = spelling.size(); size != 0) {
    // Overlapping reads, because a copy of variable size would stall the read of its result.
    const auto read_bytes = [&](size_t offset, auto value) {
      std::memcpy(&value, spelling.data() + offset, sizeof(value));
      return uint64_t{value} << (8 * offset);
    };
    bits = size >= 4
               ? read_bytes(0, uint32_t{}) | read_bytes(size - 4, uint32_t{})
               : read_bytes(0, uint8_t{}) | read_bytes(size / 2, uint8_t{}) | read_bytes(size - 1, uint8_t{});
  }
  return mix_bits(bits);
}

TokenColumns Tokenizer::split_into_columns(const TokenizerSettings& settings, std::string_view text,
                                           EmbeddingKernel kernel, StageCallback on_stage) {
  settings_ = &settings;
  on_stage();
  normalized_.assign(*settings.characters, settings.folds_ascii_case, text, kernel);
  on_stage();
  plain_words_.assign(normalized_, settings.max_word_length, settings.stem_length, kernel);
  on_stage();
  const std::span<const uint32_t> boundaries = normalized_.get_run_boundaries();
  for (std::vector<uint64_t>* column : {&keys_, &stem_keys_, &descriptors_}) {
    grow_buffer(*column, boundaries.size() + 1 + kMaxLaneCount);  // A run adds at most two tokens.
  }
  token_count_ = 0;
  unspaced_count_ = 0;
  compound_indexes_.clear();
  rewritten_.clear();
  pending_flags_ = Token::kStartsPhrase | Token::kStartsSentence;
  const uint32_t* runs_end = boundaries.data() + boundaries.size();
  run_with_kernel(kernel, [&]<size_t Bytes>(RegisterSize<Bytes>) {
    for (const uint32_t* run = boundaries.data(); (run = append_plain_words<Bytes>(run)) != runs_end;) {
      const bool is_unspaced = normalized_.get_bytes()[run[1]] == kUnspacedEnd;
      run = is_unspaced ? append_unspaced_character(run) : append_joined_words(run);
    }
  });
  return {keys_.data(), stem_keys_.data(), descriptors_.data(),
          token_count_, compound_indexes_, unspaced_count_};
}

std::span<const Token> Tokenizer::split_text(const TokenizerSettings& settings, std::string_view text,
                                             EmbeddingKernel kernel) {
  const TokenColumns columns = split_into_columns(settings, text, kernel, ignore_stage);
  Token* tokens = grow_buffer(tokens_, columns.size());
  for (size_t index = 0; index < columns.size(); ++index) {
    tokens[index] = columns[index];
  }
  return {tokens, columns.size()};
}

void Tokenizer::append_token(const Token& token) {
  keys_[token_count_] = token.key;
  stem_keys_[token_count_] = token.stem_key;
  descriptors_[token_count_++] = token.spelling_offset |
                                 uint64_t{token.spelling_size} << kDescriptorSizeShift |
                                 uint64_t{token.flags} << kDescriptorFlagsShift;
}

std::string_view Tokenizer::get_spelling(const Token& token) const {
  const bool is_rewritten = (token.spelling_offset & kRewrittenBit) != 0;
  const char* bytes = is_rewritten ? rewritten_.data() : normalized_.get_bytes();
  return {bytes + (token.spelling_offset & ~kRewrittenBit), token.spelling_size};
}

template <size_t Bytes>
const uint32_t* Tokenizer::append_plain_words(const uint32_t* run) {
  const size_t count = plain_words_.copy_tokens<Bytes>((run - normalized_.get_run_boundaries().data()) / 2,
                                                       &keys_[token_count_], &stem_keys_[token_count_],
                                                       &descriptors_[token_count_]);
  if (count != 0) {
    descriptors_[token_count_] |= uint64_t{pending_flags_} << kDescriptorFlagsShift;
    token_count_ += count;
    run += 2 * count;
    pending_flags_ = get_separator_flags(normalized_.get_bytes()[run[-1]]);
  }
  return run;
}

const uint32_t* Tokenizer::append_unspaced_character(const uint32_t* run) {
  const char* bytes = normalized_.get_bytes();
  const auto load_character = [&](const uint32_t* character_run) {
    return load_uint64(bytes + character_run[0]) & create_prefix_mask(character_run[1] - character_run[0]);
  };
  const auto append_characters = [&](uint64_t bits, uint32_t offset, uint16_t size, uint16_t flags) {
    append_token({mix_bits(bits), mix_bits(bits), offset, size, flags});
    ++unspaced_count_;
  };
  const uint32_t size = run[1] - run[0];
  append_characters(load_character(run), run[0], size,
                    pending_flags_ | Token::kStartsPhrase | Token::kUnspaced);
  if (bytes[run[0] - 2] == kUnspacedEnd) {
    const uint32_t first_size = run[-1] - run[-2];
    const uint64_t bits = load_character(run - 2) | load_character(run) << (8 * first_size);
    append_characters(bits, rewritten_.size() | kRewrittenBit, first_size + size,
                      Token::kStartsPhrase | Token::kBigram);
    rewritten_.append(reinterpret_cast<const char*>(&bits), sizeof(bits));
  }
  pending_flags_ = Token::kStartsPhrase | get_separator_flags(bytes[run[1] + 1]);
  return run + 2;
}

const uint32_t* Tokenizer::append_joined_words(const uint32_t* run) {
  const char* bytes = normalized_.get_bytes();
  const char* end = bytes + run[1];
  parts_.clear();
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
    parts_.push_back(create_token(offset, 0));
  }
  const std::span<Token> parts = parts_;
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
    compound_indexes_.push_back(token_count_);
    append_token(create_token(offset, flags | Token::kCompound));
  }
  for (const Token& part : parts) {
    append_token(part);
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
  const std::optional<uint64_t> literal_key =
      word.size() == kKeyLiteralBytes ? parse_key_literal(word) : std::nullopt;
  const uint64_t key = literal_key ? *literal_key : compute_token_key(word);
  return {.key = key,
          .stem_key = literal_key || stem.size() == word.size() ? key : compute_token_key(stem),
          .spelling_offset = static_cast<uint32_t>(offset | kRewrittenBit),
          .spelling_size = static_cast<uint16_t>(word.size()),
          .flags = flags};
}

}  // namespace driftless
