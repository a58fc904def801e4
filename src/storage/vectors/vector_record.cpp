#include "storage/vectors/vector_record.h"

#include <google/protobuf/io/coded_stream.h>

#include <array>
#include <cstring>

namespace driftless {
namespace {

// An entry starts with a varint, which has these two flags above the version's index, and then the size.
constexpr uint64_t kOtherSpaceFlag = kRecordVersionCount;
constexpr uint64_t kZeroAxesFlag = 2 * kRecordVersionCount;
constexpr uint64_t kSizeUnit = 4 * kRecordVersionCount;

// A fitted model uses only the first eight axes of most cells, so these bytes of a vector are usually zero.
constexpr size_t kZeroAxesOffset = 9;
constexpr std::string_view kZeroAxes("\0\0\0\0\0\0\0\0", 8);

}  // namespace

void append_record_entry(const StoredVector& vector, SpaceId file_space, std::string& record) {
  const std::string_view bytes = vector.vector;
  const bool has_other_space = vector.measured_space != file_space;
  const bool has_zero_axes =
      bytes.size() > kZeroAxesOffset && bytes.substr(kZeroAxesOffset).starts_with(kZeroAxes);
  const uint64_t header = (bytes.size() - (has_zero_axes ? kZeroAxes.size() : 0)) * kSizeUnit +
                          (has_zero_axes ? kZeroAxesFlag : 0) + (has_other_space ? kOtherSpaceFlag : 0) +
                          vector.version % kRecordVersionCount;
  std::array<uint8_t, 10> varint{};
  const uint8_t* end = google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(header, varint.data());
  record.append(reinterpret_cast<const char*>(varint.data()), end - varint.data());
  if (has_other_space) {
    record.append(reinterpret_cast<const char*>(&vector.measured_space), sizeof(SpaceId));
  }
  if (has_zero_axes) {
    record.append(bytes.substr(0, kZeroAxesOffset)).append(bytes.substr(kZeroAxesOffset + kZeroAxes.size()));
  } else {
    record.append(bytes);
  }
}

void visit_record_entries(std::string_view record, uint64_t record_index, SpaceId file_space,
                          absl::FunctionRef<void(const StoredVector&)> visitor) {
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(record.data()),
                                               static_cast<int>(record.size()));
  StoredVector vector;
  for (uint32_t header = 0; input.ReadVarint32(&header);) {
    vector.version = record_index * kRecordVersionCount + header % kRecordVersionCount;
    vector.measured_space = file_space;
    if ((header & kOtherSpaceFlag) != 0 && !input.ReadRaw(&vector.measured_space, sizeof(SpaceId))) {
      return;
    }
    const std::string_view bytes = record.substr(input.CurrentPosition(), header / kSizeUnit);
    const bool has_zero_axes = (header & kZeroAxesFlag) != 0;
    if (!input.Skip(static_cast<int>(header / kSizeUnit)) ||
        (has_zero_axes && bytes.size() < kZeroAxesOffset)) {
      return;
    }
    if (has_zero_axes) {
      vector.vector.assign(bytes.substr(0, kZeroAxesOffset))
          .append(kZeroAxes)
          .append(bytes.substr(kZeroAxesOffset));
    } else {
      vector.vector = bytes;
    }
    visitor(vector);
  }
}

}  // namespace driftless
