#include "replication/batch_compression.h"

#include <boost/endian/conversion.hpp>
#include <memory>
#include <numeric>

#include "common/compression.h"
#include "proto/storage.pb.h"
#include "replication/batch_passages.h"

namespace driftless {
namespace {

constexpr size_t kMinCompressedBatchBytes = size_t{16} << 10;
constexpr char kExpandedSizeTag = proto::LogRecord::kExpandedSizeBytesFieldNumber << 3 | 5;  // 5: fixed32.

size_t compute_content_size(const proto::CompressedContent& compressed) {
  return std::accumulate(compressed.field_sizes().begin(), compressed.field_sizes().end(), size_t{0});
}

std::vector<std::string*> list_content_fields(proto::WriteBatch& batch) {
  std::vector<std::string*> fields;
  for (proto::Mutation* passage : list_batch_passages(batch)) {
    fields.push_back(passage->mutable_text());
  }
  for (proto::Mutation& mutation : *batch.mutable_mutations()) {
    fields.push_back(mutation.mutable_metadata());
  }
  return fields;
}

}  // namespace

void compress_batch(proto::WriteBatch& batch) {
  const size_t batch_bytes = batch.ByteSizeLong();
  if (batch.has_compressed() || batch_bytes < kMinCompressedBatchBytes) {
    return;
  }
  proto::CompressedContent& compressed = *batch.mutable_compressed();
  std::string content;
  content.reserve(batch_bytes);
  for (std::string* field : list_content_fields(batch)) {
    compressed.add_field_sizes(field->size());
    content += std::exchange(*field, {});
  }
  compressed.set_frame(compress_bytes(content));
}

Status expand_batch(proto::WriteBatch& batch) {
  if (!batch.has_compressed()) {
    return {};
  }
  const std::unique_ptr<proto::CompressedContent> compressed(batch.release_compressed());
  const auto& sizes = compressed->field_sizes();
  const std::string& frame = compressed->frame();
  const size_t content_bytes = compute_content_size(*compressed);
  const Result<std::string> content = decompress_bytes(frame);
  const std::vector<std::string*> fields = list_content_fields(batch);
  if (std::cmp_not_equal(sizes.size(), fields.size()) || !content || content->size() != content_bytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot expand a write: frame_bytes={}, content_bytes={}, field_count={}", frame.size(),
                      content_bytes, sizes.size());
  }
  size_t offset = 0;
  auto size = sizes.begin();
  for (std::string* field : fields) {
    offset += field->assign(*content, offset, *size++).size();
  }
  return {};
}

size_t compute_expanded_size(const proto::WriteBatch& batch) {
  size_t size_bytes =
      batch.ByteSizeLong() - batch.compressed().frame().size() + compute_content_size(batch.compressed());
  for (const proto::DocumentMutation& document : batch.documents()) {
    size_bytes += compute_repeated_size(document);
  }
  return size_bytes;
}

size_t compute_repeated_size(const proto::DocumentMutation& document) {
  return document.replacement().passages_size() *
         (document.id().size() + document.replacement().metadata().size());
}

size_t get_expanded_payload_size(std::string_view payload) {
  return payload.size() > sizeof(uint32_t) && payload[0] == kExpandedSizeTag
             ? boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(&payload[1]))
             : payload.size();
}

std::string encode_write_payload(proto::WriteBatch batch) {
  proto::LogRecord header;
  if (batch.has_compressed() || !batch.documents().empty()) {
    header.set_expanded_size_bytes(compute_expanded_size(batch));
  }
  std::string payload = header.SerializeAsString();
  proto::LogRecord record;
  *record.mutable_write() = std::move(batch);
  record.AppendToString(&payload);
  return payload;
}

}  // namespace driftless
