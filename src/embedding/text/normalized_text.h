// The first stage of the tokenizer: applies the character table, and finds the runs of word characters.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>
#include <vector>

#include "embedding/kernels/embedding_kernel.h"
#include "embedding/text/character_table.h"

namespace driftless {

// These bytes enclose each unspaced character, which makes it a run of its own.
inline constexpr char kUnspacedBegin = '\x01';
inline constexpr char kUnspacedEnd = '\x02';

// Enlarges buffer without shrinking it, so that its elements are initialized only once.
template <typename Element>
Element* grow_buffer(std::vector<Element>& buffer, size_t minimum_size) {
  if (buffer.size() < minimum_size) [[unlikely]] {
    buffer.resize(minimum_size + minimum_size / 4);
  }
  return buffer.data();
}

inline uint64_t load_uint64(const char* bytes) {
  uint64_t value = 0;
  std::memcpy(&value, bytes, sizeof(value));
  return value;
}

// Returns a mask of the first min(byte_count, 8) bytes. byte_count must be positive.
constexpr uint64_t create_prefix_mask(uint64_t byte_count) {
  return UINT64_MAX >> (64 - 8 * std::min<uint64_t>(byte_count, 8));
}

// Word characters in UTF-8, between separators in ASCII. Reuses its buffers between texts.
class NormalizedText {
 public:
  // This many spaces precede the text, and as many follow it.
  static constexpr size_t kPaddingBytes = 64;

  void assign(const CharacterTable& characters, bool folds_ascii_case, std::string_view text,
              EmbeddingKernel kernel);

  const char* get_bytes() const { return bytes_.data(); }
  size_t get_unpadded_size() const { return byte_count_ - kPaddingBytes; }
  // The begin and end offsets of the runs in get_bytes(), alternating. kLoopPaddingCount empty runs follow.
  std::span<const uint32_t> get_run_boundaries() const { return {boundaries_.data(), boundary_count_}; }

 private:
  template <size_t Bytes>
  void append_text(const CharacterTable& characters, bool folds_ascii_case, std::string_view text);

  // Both return the number of bytes consumed.
  template <size_t Bytes>
  size_t append_printable_prefix(std::string_view text, bool folds_case);
  size_t append_code_point(const CharacterTable& characters, std::string_view text);

  void append_character(uint32_t code_point, CharacterClass character_class);
  template <size_t Bytes>
  void find_run_boundaries();

  std::vector<char> bytes_;
  size_t byte_count_ = 0;
  std::vector<uint32_t> boundaries_;
  size_t boundary_count_ = 0;
};

}  // namespace driftless
