#include "scoring/cell_vector.h"

#include <emmintrin.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "scoring/term_key_reader.h"

namespace driftless {
namespace {

// The code of a key has at most 32 zeros, a one, and 32 more bits.
constexpr size_t kMaxKeyBytes = 9;
constexpr size_t kQueryTermBytes = sizeof(TermKey) + 1;
static_assert(std::endian::native == std::endian::little);

// Multiplies the even and the odd bytes apart, as 16-bit integers. Every x86-64 processor has these
// instructions.
template <size_t Size>
int32_t compute_dot_product(const std::array<int8_t, Size>& left, const std::array<int8_t, Size>& right) {
  using Pairs = int16_t __attribute__((vector_size(16)));
  __m128i sums = _mm_setzero_si128();
#pragma GCC unroll 8
  for (size_t offset = 0; offset < Size; offset += sizeof(Pairs)) {
    Pairs first;
    Pairs second;
    std::memcpy(&first, &left[offset], sizeof(Pairs));
    std::memcpy(&second, &right[offset], sizeof(Pairs));
    const auto multiply = [](Pairs values, Pairs factors) {
      return _mm_madd_epi16(reinterpret_cast<__m128i>(values), reinterpret_cast<__m128i>(factors));
    };
    sums = _mm_add_epi32(
        sums, _mm_add_epi32(multiply(first << 8 >> 8, second << 8 >> 8), multiply(first >> 8, second >> 8)));
  }
  const auto lanes = std::bit_cast<std::array<int32_t, 4>>(sums);
  return lanes[0] + lanes[1] + lanes[2] + lanes[3];
}

// Appends fields of up to kMaxBitCount bits, the lowest bit first. It overwrites up to 8 bytes beyond its
// end.
class BitWriter {
 public:
  static constexpr int kMaxBitCount = 56;

  explicit BitWriter(char* output) : output_(output) {}

  void append_bits(uint64_t bits, int bit_count) {
    pending_bits_ |= bits << pending_count_;
    pending_count_ += bit_count;
    std::memcpy(output_, &pending_bits_, sizeof(pending_bits_));
    output_ += pending_count_ / 8;
    pending_bits_ >>= pending_count_ / 8 * 8;
    pending_count_ %= 8;
  }
  char* get_end() const { return output_ + (pending_count_ + 7) / 8; }

 private:
  char* output_;
  uint64_t pending_bits_ = 0;
  unsigned pending_count_ = 0;
};

}  // namespace

EncodedVector encode_cell_passage(const CellPassage& passage, uint32_t axis_count) {
  EncodedVector vector = encode_passage_terms(passage.terms, axis_count);
  set_passage_position(passage.cell, std::span(passage.coordinates).first(axis_count), vector);
  return vector;
}

EncodedVector encode_passage_terms(std::span<const TermKey> terms, uint32_t axis_count) {
  thread_local std::string buffer;
  buffer.resize(std::max(buffer.size(), 1 + axis_count + kMaxKeyBytes * terms.size() + sizeof(uint64_t)));
  BitWriter writer(std::fill_n(buffer.data(), 1 + axis_count, 0));
  uint64_t min_key = 0;
  for (const TermKey key : terms) {
    DRIFTLESS_CHECK(key >= min_key);
    const auto order = static_cast<int>(compute_code_order(min_key));
    const uint64_t value = key - min_key + (uint64_t{1} << order);
    const int width = std::bit_width(value) - 1;
    int zero_count = width - order;
    if (zero_count + 1 + width > BitWriter::kMaxBitCount) [[unlikely]] {
      writer.append_bits(0, std::exchange(zero_count, 0));
    }
    writer.append_bits((2 * (value ^ uint64_t{1} << width) + 1) << zero_count, zero_count + 1 + width);
    min_key = uint64_t{key} + 1;
  }
  return {buffer.data(), writer.get_end()};
}

void set_passage_position(uint8_t cell, std::span<const int8_t> coordinates, EncodedVector& vector) {
  vector[0] = static_cast<char>(cell);
  std::ranges::copy(coordinates, &vector[1]);
}

Status decode_cell_passage(std::string_view bytes, const CellAxes& axes, CellPassage& passage) {
  if (bytes.size() <= axes.axis_count || static_cast<uint8_t>(bytes[0]) >= axes.cell_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a passage vector of {} bytes does not fit cell_count={} and axis_count={}",
                      bytes.size(), axes.cell_count, axes.axis_count);
  }
  passage.cell = bytes[0];
  passage.coordinates = {};
  std::memcpy(passage.coordinates.data(), &bytes[1], axes.axis_count);
  bytes.remove_prefix(1 + axes.axis_count);
  passage.terms.clear();
  thread_local std::string padded;
  padded.assign(bytes).append(TermKeyReader::kPaddingBytes, '\0');
  const char* const bits = padded.data();
  TermKeyReader reader(bits, 0);
  uint64_t key = 0;
  while (reader.has_key() && (key = reader.read_key(bits)) <= UINT32_MAX) {
    passage.terms.push_back(key);
  }
  if (key > UINT32_MAX || (reader.get_bit_offset() + 7) / 8 != bytes.size()) {
    return make_error(ErrorCode::kInvalidArgument, "term {} of a passage vector is malformed",
                      passage.terms.size());
  }
  return {};
}

EncodedVector encode_cell_query(const CellQuery& query) {
  EncodedVector bytes(view_code_bytes(query.code));
  for (const QueryTerm& term : query.terms) {
    bytes.append(reinterpret_cast<const char*>(&term.key), sizeof(TermKey));
    bytes.push_back(static_cast<char>(term.weight));
  }
  return bytes;
}

Result<CellQuery> decode_cell_query(std::string_view bytes) {
  if (bytes.size() < sizeof(Code) || bytes.size() > sizeof(Code) + kMaxQueryTermCount * kQueryTermBytes ||
      (bytes.size() - sizeof(Code)) % kQueryTermBytes != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a query vector has {} bytes: expected {}, and {} for each of at most {} terms",
                      bytes.size(), sizeof(Code), kQueryTermBytes, kMaxQueryTermCount);
  }
  CellQuery query;
  std::memcpy(query.code.data(), bytes.data(), sizeof(Code));
  uint32_t weight_sum = 0;
  for (bytes.remove_prefix(sizeof(Code)); !bytes.empty(); bytes.remove_prefix(kQueryTermBytes)) {
    QueryTerm term{.weight = static_cast<uint8_t>(bytes[sizeof(TermKey)])};
    std::memcpy(&term.key, bytes.data(), sizeof(TermKey));
    weight_sum += term.weight;
    if (term.weight == 0 || weight_sum > kMaxTermWeightSum ||
        (!query.terms.empty() && term.key <= query.terms.back().key)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "term {} of a query vector is malformed: key={}, weight={}, weight_sum={}",
                        query.terms.size(), term.key, term.weight, weight_sum);
    }
    query.terms.push_back(term);
  }
  return query;
}

CellCoordinates project_query(const CellAxes& axes, const Code& code, uint32_t cell) {
  CellCoordinates projection{};
  for (const Code& axis : std::span(axes.axes).subspan(size_t{cell} * axes.axis_count, axes.axis_count)) {
    __builtin_prefetch(axis.data());
    __builtin_prefetch(&axis[kDimensionCount / 2]);
  }
  for (uint32_t axis = 0; axis < axes.axis_count; ++axis) {
    const int32_t product = compute_dot_product(axes.axes[cell * axes.axis_count + axis], code);
    projection[axis] = static_cast<int8_t>(std::clamp((product + 64) >> 7, -127, 127));
  }
  return projection;
}

uint32_t compute_cell_distance(const CellQuery& query, const CellCoordinates& projection,
                               const CellPassage& passage) {
  int32_t score = compute_dot_product(projection, passage.coordinates);
  for (const QueryTerm& term : query.terms) {
    score += std::ranges::binary_search(passage.terms, term.key) ? term.weight * kTermWeightUnit : 0;
  }
  return kZeroScoreDistance - score;
}

}  // namespace driftless
