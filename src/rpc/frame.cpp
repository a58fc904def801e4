#include "rpc/frame.h"

#include <bit>

namespace driftless {
namespace {

constexpr uint16_t kMagic = 0x4C44;  // "DL"
constexpr uint8_t kFormatVersion = 6;
constexpr uint8_t kPartialReplyStatus = 255;

struct [[gnu::packed]] FrameHeader {
  uint16_t magic;
  uint8_t format_version;
  uint8_t status;
  uint32_t payload_bytes;
  uint32_t method;
  uint64_t call_id;
  uint64_t sender_cluster;
  uint64_t key_revision;
};
static_assert(std::endian::native == std::endian::little && sizeof(FrameHeader) == 36);

}  // namespace

void append_frame(std::string& output, const Frame& frame) {
  DRIFTLESS_CHECK(frame.payload.size() <= kMaxFramePayloadBytes);
  const uint8_t success_status = frame.is_partial ? kPartialReplyStatus : 0;
  const FrameHeader header{kMagic,
                           kFormatVersion,
                           frame.error ? to_underlying(*frame.error) : success_status,
                           static_cast<uint32_t>(frame.payload.size()),
                           to_underlying(frame.method),
                           frame.call_id,
                           to_underlying(frame.sender_cluster),
                           frame.key_revision};
  output.append(reinterpret_cast<const char*>(&header), sizeof(header));
  output.append(frame.payload);
}

Result<std::optional<Frame>> consume_frame(std::string_view& input) {
  // The version is checked before the header is complete, because the header of version 1 is shorter.
  FrameHeader header{.magic = kMagic, .format_version = kFormatVersion};
  input.copy(reinterpret_cast<char*>(&header), sizeof(header));
  if (header.magic != kMagic) {
    return make_error(ErrorCode::kCorruption, "the peer does not speak the Driftless RPC protocol");
  }
  if (const int peer_version = header.format_version; peer_version != kFormatVersion) {
    return make_error(ErrorCode::kCorruption,
                      "RPC version mismatch: expected={}, actual={}; all processes must run the same release",
                      kFormatVersion, peer_version);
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
              .payload = input.substr(sizeof(header), payload_bytes),
              .sender_cluster = ClusterTag{header.sender_cluster},
              .key_revision = header.key_revision,
              .is_partial = header.status == kPartialReplyStatus};
  if (header.status != 0 && !frame.is_partial) {
    frame.error = ErrorCode{header.status};
  }
  input.remove_prefix(sizeof(header) + payload_bytes);
  return frame;
}

}  // namespace driftless
