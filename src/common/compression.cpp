#include "common/compression.h"

#include <zstd.h>

#include <memory>

namespace driftless {
namespace {

constexpr int kCompressionLevel = 1;
constexpr uint64_t kMaxContentBytes = uint64_t{256} << 20;

}  // namespace

std::string compress_bytes(std::string_view content) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  std::string frame(ZSTD_compressBound(content.size()), '\0');
  const size_t frame_bytes = ZSTD_compressCCtx(context.get(), frame.data(), frame.size(), content.data(),
                                               content.size(), kCompressionLevel);
  DRIFTLESS_CHECK(ZSTD_isError(frame_bytes) == 0);
  frame.resize(frame_bytes);
  return frame;
}

Result<std::string> decompress_bytes(std::string_view frame) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  // The codes for an unknown size and an invalid header exceed the limit too.
  const uint64_t content_bytes = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (content_bytes <= kMaxContentBytes) {
    std::string content(content_bytes, '\0');
    if (ZSTD_decompressDCtx(context.get(), content.data(), content.size(), frame.data(), frame.size()) ==
        content_bytes) {
      return content;
    }
  }
  return make_error(ErrorCode::kCorruption,
                    "expected a zstd frame of at most {} bytes of content: frame_bytes={}", kMaxContentBytes,
                    frame.size());
}

}  // namespace driftless
