#include "common/files/gzip_decoder.h"

#define ZLIB_CONST
#include <zlib.h>

namespace driftless {

GzipDecoder::GzipDecoder(std::string name) : name_(std::move(name)), stream_(std::make_unique<z_stream>()) {
  DRIFTLESS_CHECK(inflateInit2(stream_.get(), 16 + MAX_WBITS) == Z_OK);
}

GzipDecoder::~GzipDecoder() {
  inflateEnd(stream_.get());
}

Status GzipDecoder::decode_block(std::string_view input, uint64_t file_offset, BlockVisitor visitor) {
  while (!input.empty()) {
    if (!is_inside_member_ && input.front() == '\0') {
      input.remove_prefix(1);  // Block devices and tar pad with zeros.
      continue;
    }
    if (!is_inside_member_ && input.front() != kGzipSignature.front()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{}: trailing data at byte {} follows a gzip member, but is not gzip", name_,
                        file_offset - input.size() + 1);
    }
    stream_->next_in = reinterpret_cast<const Bytef*>(input.data());
    stream_->avail_in = input.size();
    stream_->next_out = reinterpret_cast<Bytef*>(output_.data());
    stream_->avail_out = output_.size();
    const int result = inflate(stream_.get(), Z_NO_FLUSH);
    if (result != Z_OK && result != Z_STREAM_END) {
      return make_error(ErrorCode::kInvalidArgument, "{}: corrupt gzip data: {}", name_,
                        stream_->msg == nullptr ? zError(result) : stream_->msg);
    }
    input.remove_prefix(input.size() - stream_->avail_in);
    DRIFTLESS_RETURN_IF_ERROR(
        visitor({output_.data(), output_.size() - stream_->avail_out}, file_offset - input.size()));
    is_inside_member_ = result == Z_OK;
    if (!is_inside_member_) {
      inflateReset(stream_.get());
    }
  }
  return {};
}

Status GzipDecoder::check_end_of_file() const {
  if (is_inside_member_) {
    return make_error(ErrorCode::kInvalidArgument, "{}: truncated gzip data: unexpected end of file", name_);
  }
  return {};
}

}  // namespace driftless
