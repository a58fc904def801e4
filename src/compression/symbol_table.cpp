#include "compression/symbol_table.h"

#include <algorithm>
#include <utility>

#include "compression/huge_mapping.h"

namespace driftless {
namespace {

// The end of a text and the start of a literal come first.
constexpr size_t kControlSymbolCount = 2;
constexpr size_t kMaxSymbolCount = (size_t{1} << 24) / kMaxSymbolBytes;
constexpr size_t kLiteralLengthBytes = kLiteralContextCount * kLiteralAlphabetSize;
// The code length, the size of the prefix that it shares with the symbol before, and the size of the rest.
constexpr size_t kSymbolColumnCount = 3;

std::span<const uint8_t> view_unsigned(std::string_view bytes) {
  return {reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size()};
}

}  // namespace

std::string SymbolTable::serialize_counts(SymbolCounts counts) {
  std::ranges::sort(counts.symbols);
  counts.symbols.insert(counts.symbols.begin(), {{"", counts.text_count}, {"", counts.literal_count}});
  const auto symbol_count = static_cast<uint32_t>(counts.symbols.size());
  std::string bytes(reinterpret_cast<const char*>(&symbol_count), sizeof(symbol_count));
  for (const auto& byte_counts : counts.literal_bytes) {
    std::ranges::copy(compute_code_lengths(byte_counts), std::back_inserter(bytes));
  }
  std::vector<uint32_t> use_counts;
  std::string shared_sizes;
  std::string suffix_sizes;
  std::string suffixes;
  for (std::string_view previous; const auto& [symbol, use_count] : counts.symbols) {
    const size_t shared_bytes = std::ranges::mismatch(symbol, previous).in1 - symbol.begin();
    use_counts.push_back(use_count);
    shared_sizes.push_back(static_cast<char>(shared_bytes));
    suffix_sizes.push_back(static_cast<char>(symbol.size() - shared_bytes));
    suffixes.append(symbol.substr(shared_bytes));
    previous = symbol;
  }
  std::ranges::copy(compute_code_lengths(use_counts), std::back_inserter(bytes));
  return bytes.append(shared_sizes).append(suffix_sizes).append(suffixes);
}

// The extents and the frequent symbols come first, so one huge page holds nearly all that decoding reads.
char* SymbolTable::map_symbols(std::span<const SymbolExtent> extents, size_t size_bytes) {
  mapping_ = map_huge_pages(extents.size_bytes() + size_bytes);
  void* const memory = mapping_.get();
  extents_ = {static_cast<SymbolExtent*>(memory), extents.size()};
  char* const bytes =
      reinterpret_cast<char*>(std::ranges::copy(extents, static_cast<SymbolExtent*>(memory)).out);
  bytes_ = bytes;
  return bytes;
}

std::unique_ptr<const SymbolTable> SymbolTable::parse_bytes(std::string_view bytes) {
  const auto take_bytes = [&](size_t size_bytes) {
    return std::exchange(bytes, bytes.substr(size_bytes)).substr(0, size_bytes);
  };
  uint32_t symbol_count = 0;
  if (bytes.size() >= sizeof(symbol_count)) {
    std::memcpy(&symbol_count, take_bytes(sizeof(symbol_count)).data(), sizeof(symbol_count));
  }
  if (symbol_count < kControlSymbolCount || symbol_count > kMaxSymbolCount ||
      bytes.size() < kLiteralLengthBytes + kSymbolColumnCount * symbol_count) {
    return nullptr;
  }
  auto table = std::make_unique<SymbolTable>();
  for (LiteralCode& literal : table->literal_codes_) {
    const std::span<const uint8_t> lengths = view_unsigned(take_bytes(kLiteralAlphabetSize));
    const std::optional<PrefixCode> code = PrefixCode::create(lengths);
    if (!code) {
      return nullptr;
    }
    literal.code = *code;
    std::ranges::copy(PrefixCode::list_symbols_by_rank(lengths), literal.values.begin());
  }
  const std::span<const uint8_t> code_lengths = view_unsigned(take_bytes(symbol_count));
  const std::span<const uint8_t> shared_sizes = view_unsigned(take_bytes(symbol_count));
  const std::span<const uint8_t> suffix_sizes = view_unsigned(take_bytes(symbol_count));
  const std::optional<PrefixCode> code = PrefixCode::create(code_lengths);
  if (!code) {
    return nullptr;
  }
  table->code_ = *code;

  std::vector<uint32_t> ranks(symbol_count);
  uint32_t offset = 0;
  std::vector<SymbolExtent> extents;
  extents.reserve(symbol_count);
  for (const uint32_t index : PrefixCode::list_symbols_by_rank(code_lengths)) {
    const uint32_t size_bytes = shared_sizes[index] + suffix_sizes[index];
    if (size_bytes > kMaxSymbolBytes || (size_bytes == 0) != (index < kControlSymbolCount)) {
      return nullptr;
    }
    ranks[index] = extents.size();
    extents.push_back({std::exchange(offset, offset + size_bytes), size_bytes});
  }
  table->end_rank_ = ranks[0];
  table->literal_rank_ = ranks[1];
  char* const symbol_bytes = table->map_symbols(extents, offset + kMaxSymbolBytes);
  std::string symbol;
  for (size_t index = 0; index < symbol_count; ++index) {
    if (shared_sizes[index] > symbol.size() || suffix_sizes[index] > bytes.size()) {
      return nullptr;
    }
    symbol.erase(shared_sizes[index]).append(take_bytes(suffix_sizes[index]));
    std::ranges::copy(symbol, symbol_bytes + extents[ranks[index]].offset);
  }
  return table;
}

// The table is rarely in the cache. So each pass only starts the loads of the next, and their misses overlap.
bool SymbolTable::decode_text(std::string_view frame, std::string& output) const {
  thread_local std::vector<uint32_t> item_buffer;
  // An item is a rank, or a literal byte with this bit.
  constexpr uint32_t kByteFlag = 1U << 31;
  item_buffer.resize(std::max(item_buffer.size(), frame.size() * 8 + 1));
  uint32_t* const items = item_buffer.data();
  uint32_t* end = items;
  PrefixCodeReader reader(frame);
  reader.skip_bits(1);
  for (uint32_t rank = code_.read_rank(reader); rank != end_rank_ && !reader.is_past_end();
       rank = code_.read_rank(reader)) {
    if (rank != literal_rank_) [[likely]] {
      __builtin_prefetch(&extents_[rank]);
      *end++ = rank;
      continue;
    }
    for (const LiteralCode* literal = literal_codes_.data(); !reader.is_past_end();) {
      const uint32_t value = literal->values[literal->code.read_rank(reader)];
      if (value == kLiteralEnd) {
        break;
      }
      *end++ = value | kByteFlag;
      literal = &literal_codes_[kLiteralContexts[value]];
    }
  }
  if (reader.is_past_end()) {
    return false;
  }
  const size_t old_size = output.size();
  size_t new_size = old_size;
  for (const uint32_t item : std::span(items, end)) {
    const std::string_view symbol = get_symbol(item < kByteFlag ? item : 0);
    __builtin_prefetch(symbol.data());
    new_size += item < kByteFlag ? symbol.size() : 1;
  }
  output.resize(new_size + kMaxSymbolBytes);
  char* position = &output[old_size];
  for (const uint32_t item : std::span(items, end)) {
    if (item >= kByteFlag) [[unlikely]] {
      *position++ = static_cast<char>(item);
      continue;
    }
    constexpr size_t kHalfBytes = kMaxSymbolBytes / 2;
    const std::string_view symbol = get_symbol(item);
    std::memcpy(position, symbol.data(), kHalfBytes);
    if (symbol.size() > kHalfBytes) [[unlikely]] {
      std::memcpy(position + kHalfBytes, symbol.data() + kHalfBytes, kHalfBytes);
    }
    position += symbol.size();
  }
  output.resize(new_size);
  return true;
}

}  // namespace driftless
