#include "compression/symbol_encoder.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <utility>

#include "compression/huge_mapping.h"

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

// Reads 32 bytes beyond both. Up to that size, no branch depends on the size.
bool are_equal(std::string_view left, std::string_view right) {
  constexpr size_t kStepBytes = 2 * sizeof(__m128i);
  if (left.size() != right.size() || left.size() > kStepBytes) [[unlikely]] {
    return left == right;
  }
  const auto compare_bytes = [&](size_t offset) -> uint64_t {
    return _mm_movemask_epi8(
        _mm_cmpeq_epi8(_mm_loadu_si128(reinterpret_cast<const __m128i*>(left.data() + offset)),
                       _mm_loadu_si128(reinterpret_cast<const __m128i*>(right.data() + offset))));
  };
  return std::cmp_greater_equal(std::countr_one(compare_bytes(0) | compare_bytes(sizeof(__m128i)) << 16),
                                left.size());
}

}  // namespace

SymbolEncoder::SymbolEncoder(const SymbolTable& table) : trie_(count_trie_nodes(table)) {
  const std::vector<PrefixCodeword> codewords = table.code_.list_codewords();
  end_codeword_ = codewords[table.end_rank_];
  literal_codeword_ = codewords[table.literal_rank_];
  const auto count_words = [&](uint32_t rank) {
    return (sizeof(SymbolHeader) + table.get_symbol(rank).size() + sizeof(uint32_t) - 1) / sizeof(uint32_t);
  };
  size_t word_count = 0;
  for (uint32_t rank = 0; rank < table.get_symbol_count(); ++rank) {
    word_count += count_words(rank);
  }
  headers_ = map_huge_pages(word_count * sizeof(uint32_t) + kMaxSymbolBytes);
  // The frequent symbols come first, and so take their own buckets.
  for (uint32_t rank = 0, symbol = 0; rank < table.get_symbol_count(); symbol += count_words(rank++)) {
    const std::string_view bytes = table.get_symbol(rank);
    auto* const header = new (static_cast<uint32_t*>(headers_.get()) + symbol)
        SymbolHeader{codewords[rank], rank, static_cast<uint32_t>(bytes.size())};
    std::ranges::copy(bytes, reinterpret_cast<char*>(header + 1));
    const TextAtoms& atoms = split_into_thread_atoms(bytes);
    trie_.insert_symbol(atoms, 0, atoms.get_count(), symbol);
  }
  for (size_t context = 0; context < kLiteralContextCount; ++context) {
    const SymbolTable::LiteralCode& literal = table.literal_codes_[context];
    for (size_t rank = 0; const PrefixCodeword codeword : literal.code.list_codewords()) {
      literal_codewords_[context][literal.values[rank++]] = codeword;
    }
  }
}

std::string_view SymbolEncoder::encode_text(std::string_view text) const {
  thread_local std::vector<SymbolTrie::ShortMatch> matches;
  const TextAtoms& atoms = split_into_thread_atoms(text);
  trie_.prefetch_nodes(atoms);
  matches.assign(atoms.get_count(), {});
  complete_matches(atoms, 0, atoms.get_count(), matches);
  return write_frame(atoms, 0, atoms.get_count(), matches);
}

std::vector<std::string> SymbolEncoder::encode_texts(std::span<const std::string_view> texts) const {
  constexpr size_t kBatchAtomCount = 8192;  // Their arrays stay in the second-level cache.
  std::vector<std::string> frames;
  frames.reserve(texts.size());
  TextAtoms atoms;
  std::vector<SymbolTrie::ShortMatch> matches;
  std::vector<size_t> bounds;  // Of the batch's texts, in atoms.
  while (frames.size() < texts.size()) {
    atoms.clear();
    bounds.assign(1, 0);
    for (size_t index = frames.size(); index < texts.size() && bounds.back() < kBatchAtomCount; ++index) {
      atoms.append_text(texts[index]);
      bounds.push_back(atoms.get_count());
    }
    matches.resize(atoms.get_count());
    trie_.find_likely_matches(atoms, matches);
    // Each text's symbols are prefetched while the text before it is written.
    complete_matches(atoms, 0, bounds[1], matches);
    for (size_t index = 1; index < bounds.size(); ++index) {
      if (index + 1 < bounds.size()) {
        complete_matches(atoms, bounds[index], bounds[index + 1], matches);
      }
      frames.emplace_back(write_frame(atoms, bounds[index - 1], bounds[index], matches));
    }
  }
  return frames;
}

void SymbolEncoder::complete_matches(const TextAtoms& atoms, size_t begin, size_t end,
                                     std::span<SymbolTrie::ShortMatch> matches) const {
  for (; begin < end; begin += matches[begin].atom_count) {
    // A count of zero wraps around.
    if (size_t{matches[begin].atom_count} - 1 >= end - begin) [[unlikely]] {
      const SymbolTrie::Match match =
          trie_.find_longest_match(atoms, begin, std::min(end, begin + kMaxSymbolBytes));
      matches[begin] = {match.symbol, static_cast<uint32_t>(match.end - begin)};
    }
    const uint32_t symbol = matches[begin].symbol;
    __builtin_prefetch(&get_header(symbol != SymbolTrie::kNoSymbol ? symbol : 0));
  }
}

std::string_view SymbolEncoder::write_frame(const TextAtoms& atoms, size_t begin, size_t end,
                                            std::span<const SymbolTrie::ShortMatch> matches) const {
  thread_local std::string frame;
  // A byte takes at most its own code, and those that start and end its literal.
  frame.resize(std::max(frame.size(), (atoms.get_bytes(begin, end).size() + 2) * 3 * kMaxPrefixCodeBits / 8));
  PrefixCodeWriter writer(frame.data());
  writer.write_codeword({1, 1});
  const std::array<PrefixCodeword, kLiteralAlphabetSize>* literal = nullptr;  // Set within a literal.
  while (begin < end) {
    const SymbolTrie::ShortMatch match = matches[begin];
    const std::string_view bytes = atoms.get_bytes(begin, begin + match.atom_count);
    begin += match.atom_count;
    if (match.symbol != SymbolTrie::kNoSymbol && are_equal(bytes, get_header(match.symbol).get_bytes()))
        [[likely]] {
      if (literal != nullptr) [[unlikely]] {
        writer.write_codeword((*std::exchange(literal, nullptr))[kLiteralEnd]);
      }
      writer.write_codeword(get_header(match.symbol).codeword);
      continue;
    }
    if (literal == nullptr) {
      writer.write_codeword(literal_codeword_);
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
  writer.write_codeword(end_codeword_);
  return {frame.data(), writer.get_end()};
}

void SymbolEncoder::mark_symbols(std::string_view text, std::vector<bool>& are_found) const {
  const TextAtoms& atoms = split_into_thread_atoms(text);
  trie_.prefetch_nodes(atoms);
  for (size_t begin = 0; begin < atoms.get_count(); ++begin) {
    trie_.visit_matches(atoms, begin, atoms.get_count(), [&](uint32_t symbol, size_t end) {
      if (symbol != SymbolTrie::kNoSymbol && atoms.get_bytes(begin, end) == get_header(symbol).get_bytes()) {
        are_found[get_header(symbol).rank] = true;
      }
    });
  }
}

}  // namespace driftless
