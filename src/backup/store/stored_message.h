// The encoding of a repository's messages: the SHA-256 of a zstd frame, followed by that frame.
#pragma once

#include "backup/store/object_store.h"
#include "common/compression.h"
#include "common/hash.h"

namespace driftless {

template <typename Message>
std::string encode_stored_message(const Message& message) {
  const std::string frame = compress_bytes(message.SerializeAsString());
  return compute_sha256(frame) + frame;
}

// Fails with kCorruption. name is that of the object.
template <typename Message>
[[nodiscard]] Result<Message> decode_stored_message(std::string_view bytes, std::string_view name) {
  constexpr size_t kDigestBytes = 32;
  const std::string_view frame = bytes.substr(std::min(bytes.size(), kDigestBytes));
  if (Message message; bytes.starts_with(compute_sha256(frame))) {
    if (const Result<std::string> content = decompress_bytes(frame);
        content && message.ParseFromString(*content)) {
      return message;
    }
  }
  return make_error(ErrorCode::kCorruption, "the object {} is damaged: it does not match its checksum", name);
}

template <typename Message>
[[nodiscard]] Result<Message> read_stored_message(ObjectStore& store, const std::string& name,
                                                  uint64_t offset = 0) {
  return store.read_object(name, offset).and_then([&](const std::string& bytes) {
    return decode_stored_message<Message>(bytes, name);
  });
}

}  // namespace driftless
