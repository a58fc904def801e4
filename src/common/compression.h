// Fast compression of messages, as zstd frames.
#pragma once

#include <string>
#include <string_view>

#include "common/result.h"

namespace driftless {

std::string compress_bytes(std::string_view content);

// Fails with kCorruption if the frame is invalid, or holds more than 256 MiB.
[[nodiscard]] Result<std::string> decompress_bytes(std::string_view frame);

}  // namespace driftless
