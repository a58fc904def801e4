#include "compression/symbol_training.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

#include "compression/symbol_table.h"
#include "compression/symbol_trie.h"

namespace driftless {
namespace {

// A table takes 3 MB then. Half as many symbols make contracts 7% larger. See journal/symbol-coding.md.
constexpr size_t kMaxTrainedSymbolCount = 131'000;
constexpr size_t kMaxCandidateNodeCount = 400'000;
// A word, or two successive symbols, become a candidate at this many sources. So an erasure rarely removes
// the last occurrence of a symbol.
constexpr uint32_t kMinSourceCount = 3;
// Spelling out a word costs several times more than using the parts of a phrase.
constexpr uint32_t kWordWeight = 4;
constexpr uint32_t kMinWeight = 2;

// Counts the sources that have a key. Keys that collide displace each other, which only delays a candidate.
class SourceCounter {
 public:
  explicit SourceCounter(size_t key_count)
      : slots_(std::bit_ceil(key_count + 2)), shift_(std::countl_zero(slots_.size()) + 1) {}

  void prefetch_key(uint64_t key) const { __builtin_prefetch(&slots_[key >> shift_]); }

  uint32_t count_source(uint64_t key, uint32_t source) {
    Slot& slot = slots_[key >> shift_];
    const uint32_t tag = key >> 16 & 0xFFFF;
    if (slot.tag != tag) {
      slot = {tag, source, 1};
    } else if (slot.source != Slot{0, source, 0}.source) {
      slot = {tag, source, std::min(slot.count + 1U, kMinSourceCount)};
    }
    return slot.count;
  }

 private:
  struct Slot {
    uint32_t tag : 16;
    uint32_t source : 12;
    uint32_t count : 4;
  };

  std::vector<Slot> slots_;
  const int shift_;
};

// Byte pair encoding in one pass: it parses each text with the symbols so far, and merges two that succeed
// each other in enough sources.
std::vector<std::string_view> list_candidates(std::span<const TrainingText> texts, size_t text_bytes,
                                              SymbolTrie& trie, absl::FunctionRef<bool()> should_stop) {
  struct Sequence {
    size_t begin;
    size_t end;
    uint64_t key;
  };
  std::vector<std::string_view> candidates;
  SourceCounter counter(text_bytes / 16);
  TextAtoms atoms;
  std::vector<Sequence> sequences;
  uint32_t source = 0;
  for (size_t index = 0; index < texts.size() && !should_stop(); ++index) {
    source += index > 0 && texts[index].source != texts[index - 1].source ? 1 : 0;
    atoms.split_text(texts[index].text);
    trie.prefetch_nodes(atoms);
    sequences.clear();
    SymbolTrie::Match previous;
    for (size_t begin = 0, previous_begin = 0; begin < atoms.get_count();) {
      const SymbolTrie::Match match = trie.find_longest_match(atoms, begin, atoms.get_count());
      if (match.symbol == SymbolTrie::kNoSymbol) {
        sequences.push_back({begin, match.end, atoms.extend_hash(0, begin)});
        counter.prefetch_key(sequences.back().key);
      } else if (previous.symbol != SymbolTrie::kNoSymbol) {
        sequences.push_back({previous_begin, match.end,
                             atoms.extend_hash(uint64_t{previous.symbol} << 32 | match.symbol, begin)});
        counter.prefetch_key(sequences.back().key);
      }
      previous_begin = std::exchange(begin, match.end);
      previous = match;
    }
    for (const auto& [begin, end, key] : sequences) {
      if (const size_t size_bytes = atoms.get_bytes(begin, end).size();
          counter.count_source(key, source) >= kMinSourceCount && size_bytes <= kMaxSymbolBytes &&
          trie.has_capacity(end - begin) && trie.insert_symbol(atoms, begin, end, candidates.size())) {
        candidates.push_back(
            std::string_view(texts[index].text).substr(atoms.get_bytes(0, begin).size(), size_bytes));
      }
    }
  }
  return candidates;
}

SymbolCounts count_uses(std::span<const TrainingText> texts, std::span<const std::string_view> symbols,
                        const SymbolTrie& trie, absl::FunctionRef<bool()> should_stop) {
  SymbolCounts counts{.text_count = static_cast<uint32_t>(texts.size())};
  std::vector<uint32_t> use_counts(symbols.size());
  TextAtoms atoms;
  for (size_t index = 0; index < texts.size() && !should_stop(); ++index) {
    atoms.split_text(texts[index].text);
    trie.prefetch_nodes(atoms);
    std::optional<size_t> context;  // Set within a literal.
    for (size_t begin = 0; begin < atoms.get_count();) {
      const auto [symbol, end] = trie.find_longest_match(atoms, begin, atoms.get_count());
      if (symbol == SymbolTrie::kNoSymbol) {
        counts.literal_count += context ? 0 : 1;
        for (const uint8_t byte : atoms.get_bytes(begin, end)) {
          ++counts.literal_bytes[context.value_or(0)][byte];
          context = kLiteralContexts[byte];
        }
      } else if (++use_counts[symbol]; context) {
        ++counts.literal_bytes[*std::exchange(context, std::nullopt)][kLiteralEnd];
      }
      begin = end;
    }
  }
  for (size_t symbol = 0; symbol < symbols.size(); ++symbol) {
    counts.symbols.emplace_back(symbols[symbol], use_counts[symbol]);
  }
  return counts;
}

// Returns the symbols that save most, the most frequent first.
std::vector<std::string_view> select_symbols(SymbolCounts counts) {
  TextAtoms atoms;
  for (auto& [symbol, weight] : counts.symbols) {
    atoms.split_text(symbol);
    weight = atoms.get_count() == 1 ? (weight + 1) * kWordWeight : weight;
  }
  std::erase_if(counts.symbols, [](const auto& symbol) { return symbol.second < kMinWeight; });
  std::ranges::stable_sort(counts.symbols, std::greater(), [](const auto& symbol) { return symbol.second; });
  std::vector<std::string_view> symbols;
  for (size_t index = 0; index < std::min(counts.symbols.size(), kMaxTrainedSymbolCount); ++index) {
    symbols.push_back(counts.symbols[index].first);
  }
  return symbols;
}

}  // namespace

std::string train_symbol_table(std::span<const TrainingText> texts, absl::FunctionRef<bool()> should_stop) {
  const size_t text_bytes = std::transform_reduce(texts.begin(), texts.end(), size_t{0}, std::plus(),
                                                  [](const TrainingText& text) { return text.text.size(); });
  const size_t max_node_count = std::min(text_bytes / 16 + kMaxSymbolBytes, kMaxCandidateNodeCount);
  SymbolTrie candidate_trie(max_node_count);
  const std::vector<std::string_view> candidates =
      list_candidates(texts, text_bytes, candidate_trie, should_stop);
  const std::vector<std::string_view> symbols =
      select_symbols(count_uses(texts, candidates, candidate_trie, should_stop));

  SymbolTrie trie(max_node_count);
  TextAtoms atoms;
  for (uint32_t symbol = 0; symbol < symbols.size(); ++symbol) {
    atoms.split_text(symbols[symbol]);
    if (trie.has_capacity(atoms.get_count())) {
      trie.insert_symbol(atoms, 0, atoms.get_count(), symbol);
    }
  }
  return SymbolTable::serialize_counts(count_uses(texts, symbols, trie, should_stop));
}

}  // namespace driftless
