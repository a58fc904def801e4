#include "rpc/frame.h"

#include <bit>
#include <cstring>

namespace driftless {
namespace {

constexpr uint16_t kMagic = 0x4C44;  // "DL"
constexpr uint8_t kFormatVersion = 1;

struct [[gnu::packed]] FrameHeader {
  uint16_t magic;
  uint8_t format_version;
  uint8_t error_code;
  uint32_t payload_bytes;
  uint32_t method;
  uint64_t call_id;
};
static_assert(std::endian::native == std::endian::little && sizeof(FrameHeader) == 20);

}  // namespace

void append_frame(std::string& output, const Frame& frame) {
  DRIFTLESS_CHECK(frame.payload.size() <= kMaxFramePayloadBytes);
  const FrameHeader header{kMagic,
                           kFormatVersion,
                           frame.error ? to_underlying(*frame.error) : uint8_t{0},
                           static_cast<uint32_t>(frame.payload.size()),
                           to_underlying(frame.method),
                           frame.call_id};
  output.append(reinterpret_cast<const char*>(&header), sizeof(header));
  output.append(frame.payload);
}

Result<std::optional<Frame>> consume_frame(std::string_view& input) {
  FrameHeader header{};
  if (input.size() < sizeof(header)) {
    return std::nullopt;
  }
  std::memcpy(&header, input.data(), sizeof(header));
  if (header.magic != kMagic || header.format_version != kFormatVersion) {
    return make_error(ErrorCode::kCorruption, "the peer does not speak version {} of the RPC protocol",
                      kFormatVersion);
  }
  const size_t payload_bytes = header.payload_bytes;
  if (payload_bytes > kMaxFramePayloadBytes) {
    return make_error(ErrorCode::kCorruption, "RPC payload has {} bytes, the limit is {}", payload_bytes,
                      kMaxFramePayloadBytes);
  }
  if (input.size() < sizeof(header) + payload_bytes) {
    return std::nullopt;
  }
  Frame frame{.method = MethodId{header.method},
              .call_id = header.call_id,
              .payload = input.substr(sizeof(header), payload_bytes)};
  if (header.error_code != 0) {
    frame.error = ErrorCode{header.error_code};
  }
  input.remove_prefix(sizeof(header) + payload_bytes);
  return frame;
}

}  // namespace driftless
