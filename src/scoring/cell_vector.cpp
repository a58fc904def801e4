#include "scoring/cell_vector.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <bit>
#include <cstring>

namespace driftless {
namespace {

using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

constexpr size_t kMaxVarintBytes = 5;
constexpr size_t kQueryTermBytes = sizeof(TermKey) + 1;
static_assert(std::endian::native == std::endian::little);

template <size_t Size>
int32_t compute_dot_product(const std::array<int8_t, Size>& left, const std::array<int8_t, Size>& right) {
  int32_t sum = 0;
  for (size_t index = 0; index < Size; ++index) {
    sum += left[index] * right[index];
  }
  return sum;
}

}  // namespace

EncodedVector encode_cell_passage(const CellPassage& passage, uint32_t axis_count) {
  EncodedVector vector = encode_passage_terms(passage.terms, axis_count);
  set_passage_position(passage.cell, std::span(passage.coordinates).first(axis_count), vector);
  return vector;
}

EncodedVector encode_passage_terms(std::span<const TermKey> terms, uint32_t axis_count) {
  thread_local std::vector<uint8_t> buffer;
  buffer.resize(std::max(buffer.size(), 1 + axis_count + kMaxVarintBytes * terms.size()));
  uint8_t* end = buffer.data() + 1 + axis_count;
  TermKey previous_key = 0;
  for (const TermKey key : terms) {
    end = CodedOutputStream::WriteVarint32ToArray(key - std::exchange(previous_key, key), end);
  }
  return {reinterpret_cast<const char*>(buffer.data()), static_cast<size_t>(end - buffer.data())};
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
  CodedInputStream input(reinterpret_cast<const uint8_t*>(bytes.data()), static_cast<int>(bytes.size()));
  for (TermKey key = 0; std::cmp_less(input.CurrentPosition(), bytes.size());) {
    uint32_t delta = 0;
    if (!input.ReadVarint32(&delta) || (key + delta <= key && !passage.terms.empty())) {
      return make_error(ErrorCode::kInvalidArgument, "term {} of a passage vector is malformed",
                        passage.terms.size());
    }
    passage.terms.push_back(key += delta);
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
