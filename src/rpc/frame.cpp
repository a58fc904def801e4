#include "rpc/frame.h"

#include <bit>

namespace driftless {
namespace {

constexpr uint16_t kMagic = 0x4C44;  // "DL"
// A frame's version is this plus its sender's cluster version. Releases before 0.3.0 sent up to this one.
constexpr uint32_t kLastLegacyVersion = 5;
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

uint8_t to_format_version(ClusterVersion version) {
  return static_cast<uint8_t>(kLastLegacyVersion + to_underlying(version));
}

}  // namespace

void append_frame(std::string& output, const Frame& frame) {
  DRIFTLESS_CHECK(frame.payload.size() <= kMaxFramePayloadBytes);
  const uint8_t success_status = frame.is_partial ? kPartialReplyStatus : 0;
  const FrameHeader header{kMagic,
                           to_format_version(frame.cluster_version),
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
  FrameHeader header{.magic = kMagic, .format_version = to_format_version(ClusterVersion::kInitial)};
  input.copy(reinterpret_cast<char*>(&header), sizeof(header));
  if (header.magic != kMagic) {
    return make_error(ErrorCode::kCorruption, "the peer does not speak the Driftless RPC protocol");
  }
  if (const uint32_t peer_version = header.format_version; peer_version <= kLastLegacyVersion) {
    return make_error(
        ErrorCode::kCorruption,
        "RPC version mismatch: expected={}, actual={}; the peer runs a release before 0.3.0, which "
        "cannot be in one cluster with this one",
        to_format_version(get_cluster_version()), peer_version);
  }
  // A lower version is accepted, because its sender learns the current one from the replies.
  const ClusterVersion cluster_version{header.format_version - kLastLegacyVersion};
  if (cluster_version > get_cluster_version()) {
    if (const Status status = check_cluster_version(cluster_version, "the peer"); !status) {
      return make_error(ErrorCode::kCorruption, "{}", status.error().message);
    }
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
              .is_partial = header.status == kPartialReplyStatus,
              .cluster_version = cluster_version};
  if (header.status != 0 && !frame.is_partial) {
    frame.error = ErrorCode{header.status};
  }
  input.remove_prefix(sizeof(header) + payload_bytes);
  return frame;
}

}  // namespace driftless
