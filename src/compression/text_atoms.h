// Splits a text into atoms, of which symbols are made. Private to this module. No format depends on it.
//
// An atom is a word or one other character, with the space before it. A word is a run of ASCII letters and
// digits and of two-byte characters, so each Chinese character is an atom.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace driftless {

// Reuses its buffers between texts.
class TextAtoms {
 public:
  static bool has_avx512();

  // The atoms and their hashes do not depend on uses_avx512.
  explicit TextAtoms(bool uses_avx512 = has_avx512()) : uses_avx512_(uses_avx512) {}

  void clear() { count_ = 0; }
  // No atom spans two texts.
  void append_text(std::string_view text);
  void split_text(std::string_view text) {
    clear();
    append_text(text);
  }

  size_t get_count() const { return count_; }
  // The bytes of the atoms from begin to before end. 32 readable bytes follow them.
  std::string_view get_bytes(size_t begin, size_t end) const {
    return {text_.data() + offsets_[begin], offsets_[end] - offsets_[begin]};
  }
  // Returns the hash of a sequence of atoms that ends with the one at index, given that of the others. The
  // empty sequence has the hash 0.
  uint64_t extend_hash(uint64_t hash, size_t index) const { return combine_hashes(hash, hashes_[index]); }
  static uint64_t combine_hashes(uint64_t sequence_hash, uint64_t atom_hash) {
    return (sequence_hash + (sequence_hash >> 29) + atom_hash) * 0x9E3779B97F4A7C15;
  }
  // By atom. One more element is readable.
  const uint64_t* get_hashes() const { return hashes_.data(); }

 private:
  bool uses_avx512_;
  std::vector<char> text_;
  std::vector<uint32_t> offsets_;
  std::vector<uint64_t> hashes_;
  size_t count_ = 0;
};

}  // namespace driftless
