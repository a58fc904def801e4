// The RPC frame format, which docs/internals/formats.md specifies.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/cluster_version.h"
#include "rpc/credentials.h"
#include "rpc/message.h"

namespace driftless {

inline constexpr size_t kMaxFramePayloadBytes = size_t{256} << 20;

struct Frame {
  MethodId method{};
  uint64_t call_id = 0;            // Zero in a request that has no reply.
  std::optional<ErrorCode> error;  // Set in a failed reply, whose payload is the error message.
  std::string_view payload;
  ClusterTag sender_cluster{};
  uint64_t key_revision = 0;  // See ClusterMembership::announce_key_revision.
  bool is_partial = false;    // Set in a successful reply that further replies to the call follow.
  ClusterVersion cluster_version = ClusterVersion::kInitial;  // The sender's.
};

// frame.payload has at most kMaxFramePayloadBytes.
void append_frame(std::string& output, const Frame& frame);

// Removes the first frame from input and returns it, or returns nullopt if input holds only a part of it.
[[nodiscard]] Result<std::optional<Frame>> consume_frame(std::string_view& input);

}  // namespace driftless
