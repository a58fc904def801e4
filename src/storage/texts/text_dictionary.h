// The zstd dictionary with which each text of a pack is compressed on its own. Private to this module.
//
// It is made of excerpts of known versions, and not by zstd's trainer, whose fragments cannot be traced. So
// erasure can tell exactly whether it holds deleted text. See journal/text-compression.md.
#pragma once

#include <absl/functional/function_ref.h>
#include <zstd.h>

#include <memory>
#include <string>

#include "common/result.h"
#include "common/types.h"
#include "proto/storage.pb.h"

namespace driftless {

class TextDictionary;
using TextDictionaryPointer = std::shared_ptr<const TextDictionary>;

// Immutable. Equal dictionaries share one object.
class TextDictionary {
 public:
  // Returns a version's row, or an empty one if the dictionary must not use it.
  using RowSource = absl::FunctionRef<Result<std::string>(Version)>;

  // Samples the versions in [begin, end). Returns incumbent instead, if that is not null and compresses them
  // nearly as well.
  [[nodiscard]] static Result<TextDictionaryPointer> build(Version begin, Version end, RowSource read_row,
                                                           const TextDictionaryPointer& incumbent = nullptr);
  // Returns null if message is invalid.
  static TextDictionaryPointer load(const proto::PackDictionary& message);

  const proto::PackDictionary& get_message() const { return message_; }
  // Whether it has enough samples to serve other ranges too.
  bool is_reusable() const;
  // Replaces the content of row. Returns false if frame is invalid.
  [[nodiscard]] bool decompress_row(std::string_view frame, std::string& row) const;

 private:
  proto::PackDictionary message_;
  std::unique_ptr<ZSTD_DDict, decltype(&ZSTD_freeDDict)> tables_{nullptr, ZSTD_freeDDict};
};

// Not thread-safe.
class TextCompressor {
 public:
  explicit TextCompressor(const TextDictionary& dictionary);

  // The frame is valid until the next call.
  std::string_view compress_row(std::string_view row);

 private:
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context_{ZSTD_createCCtx(), ZSTD_freeCCtx};
  std::string buffer_;
};

}  // namespace driftless
