#include "compression/symbol_encoder.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <utility>

namespace driftless {
namespace {

TextAtoms& split_into_thread_atoms(std::string_view text) {
  thread_local TextAtoms atoms;
  atoms.split_text(text);
  return atoms;
}

size_t count_trie_nodes(const SymbolTable& table) {
  absl::flat_hash_set<uint64_t> hashes;
  hashes.reserve(2 * table.get_symbol_count());
  for (uint32_t rank = 0; rank < table.get_symbol_count(); ++rank) {
    const TextAtoms& atoms = split_into_thread_atoms(table.get_symbol(rank));
    for (uint64_t index = 0, hash = 0; index < atoms.get_count(); ++index) {
      hash = atoms.extend_hash(hash, index);
      hashes.insert(hash);
    }
  }
  return hashes.size();
}

// Reads 16 bytes beyond both.
bool are_equal(std::string_view left, std::string_view right) {
  if (left.size() != right.size()) {
    return false;
  }
  for (size_t offset = 0;; offset += sizeof(__uint128_t)) {
    __uint128_t left_bytes = 0;
    __uint128_t right_bytes = 0;
    std::memcpy(&left_bytes, left.data() + offset, sizeof(left_bytes));
    std::memcpy(&right_bytes, right.data() + offset, sizeof(right_bytes));
    if (const size_t rest_bytes = left.size() - offset; rest_bytes <= sizeof(left_bytes)) {
      return (left_bytes ^ right_bytes) << 8 * (sizeof(left_bytes) - rest_bytes) == 0;
    }
    if (left_bytes != right_bytes) {
      return false;
    }
  }
}

}  // namespace

SymbolEncoder::SymbolEncoder(const SymbolTable& table)
    : table_(table), trie_(count_trie_nodes(table)), codewords_(table.code_.list_codewords()) {
  // The frequent symbols come first, and so take their own slots.
  for (uint32_t rank = 0; rank < table.get_symbol_count(); ++rank) {
    const TextAtoms& atoms = split_into_thread_atoms(table.get_symbol(rank));
    trie_.insert_symbol(atoms, 0, atoms.get_count(), rank);
  }
  for (size_t context = 0; context < kLiteralContextCount; ++context) {
    const SymbolTable::LiteralCode& literal = table.literal_codes_[context];
    for (size_t rank = 0; const PrefixCodeword codeword : literal.code.list_codewords()) {
      literal_codewords_[context][literal.values[rank++]] = codeword;
    }
  }
}

std::string_view SymbolEncoder::encode_text(std::string_view text) const {
  thread_local std::vector<SymbolTrie::Match> match_buffer;
  thread_local std::string frame;
  const TextAtoms& atoms = split_into_thread_atoms(text);
  trie_.prefetch_nodes(atoms);
  match_buffer.resize(std::max(match_buffer.size(), atoms.get_count()));
  SymbolTrie::Match* const matches = match_buffer.data();
  size_t match_count = 0;
  const uint32_t last_rank = codewords_.size() - 1;
  for (size_t begin = 0; begin < atoms.get_count(); begin = matches[match_count++].end) {
    matches[match_count] = trie_.find_longest_match(atoms, begin);
    const uint32_t rank = std::min(matches[match_count].symbol, last_rank);
    __builtin_prefetch(&codewords_[rank]);
    __builtin_prefetch(&table_.extents_[rank]);
  }
  for (const SymbolTrie::Match& match : std::span(matches, match_count)) {
    __builtin_prefetch(table_.get_symbol(std::min(match.symbol, last_rank)).data());
  }

  // A byte takes at most its own code, and those that start and end its literal.
  frame.resize(std::max(frame.size(), (text.size() + 2) * 3 * kMaxPrefixCodeBits / 8));
  PrefixCodeWriter writer(frame.data());
  writer.write_codeword({1, 1});
  const std::array<PrefixCodeword, kLiteralAlphabetSize>* literal = nullptr;  // Set within a literal.
  for (size_t begin = 0; const auto [rank, end] : std::span(matches, match_count)) {
    const std::string_view bytes = atoms.get_bytes(std::exchange(begin, end), end);
    if (rank != SymbolTrie::kNoSymbol && are_equal(bytes, table_.get_symbol(rank))) [[likely]] {
      if (literal != nullptr) [[unlikely]] {
        writer.write_codeword((*std::exchange(literal, nullptr))[kLiteralEnd]);
      }
      writer.write_codeword(codewords_[rank]);
      continue;
    }
    if (literal == nullptr) {
      writer.write_codeword(codewords_[table_.literal_rank_]);
      literal = literal_codewords_.data();
    }
    for (const uint8_t byte : bytes) {
      writer.write_codeword((*literal)[byte]);
      literal = &literal_codewords_[kLiteralContexts[byte]];
    }
  }
  if (literal != nullptr) {
    writer.write_codeword((*literal)[kLiteralEnd]);
  }
  writer.write_codeword(codewords_[table_.end_rank_]);
  return {frame.data(), writer.get_end()};
}

void SymbolEncoder::mark_symbols(std::string_view text, std::vector<bool>& are_found) const {
  const TextAtoms& atoms = split_into_thread_atoms(text);
  trie_.prefetch_nodes(atoms);
  for (size_t begin = 0; begin < atoms.get_count(); ++begin) {
    trie_.visit_matches(atoms, begin, [&](uint32_t rank, size_t end) {
      if (rank != SymbolTrie::kNoSymbol && !are_found[rank]) {
        are_found[rank] = atoms.get_bytes(begin, end) == table_.get_symbol(rank);
      }
    });
  }
}

}  // namespace driftless
