// The zstd dictionary with which each text of a pack is compressed on its own. Private to this module.
//
// It is made of excerpts of known versions, and not by zstd's trainer, whose fragments cannot be traced. So
// erasure can tell exactly whether it holds deleted text. See journal/text-compression.md.
#pragma once

#include <absl/functional/function_ref.h>
#include <zstd.h>

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/concurrency/mutex.h"
#include "common/result.h"
#include "common/types.h"
#include "storage/passage_record.h"

namespace driftless {

class TextDictionary;
using TextDictionaryPointer = std::shared_ptr<const TextDictionary>;

// Thread-safe. Equal dictionaries share one object.
class TextDictionary {
 public:
  // Returns a version's row, or an empty one if the dictionary must not use it.
  using RowSource = absl::FunctionRef<Result<std::string>(Version)>;

  // Samples the versions in [begin, end). Returns incumbent instead, if that is not null and compresses them
  // nearly as well.
  [[nodiscard]] static Result<TextDictionaryPointer> build(Version begin, Version end, RowSource read_row,
                                                           const TextDictionaryPointer& incumbent = nullptr);
  // Returns a dictionary that all shards of the process share, so that it stays in the processor's caches. It
  // may have excerpts of any shard's deleted texts, and so must never be stored.
  [[nodiscard]] static Result<TextDictionaryPointer> acquire_shared(Version begin, Version end,
                                                                    RowSource read_row);
  // Returns null if message is invalid.
  static TextDictionaryPointer load(const proto::PackDictionary& message);

  const proto::PackDictionary& get_message() const { return message_; }
  // Whether it has enough samples to serve other ranges too.
  bool is_reusable() const;
  // Visits the row of each valid frame. One call for many frames is faster than a call for each.
  void decompress_rows(std::span<const std::string_view> frames, PassageRowVisitor visitor) const;
  // Replaces the content of row. Returns false if frame is invalid.
  [[nodiscard]] bool decompress_row(std::string_view frame, std::string& row) const;

 private:
  // A copy of the dictionary for one thread at a time. It decodes a row right behind that copy, where zstd
  // needs no call of memmove for each match.
  class Decoder {
   public:
    // Returns null if message is invalid.
    static std::shared_ptr<Decoder> create(const proto::PackDictionary& message);

    // The tables are immutable, so any thread may use them.
    const ZSTD_DDict* get_tables() const { return tables_; }
    // Loads into the processor's cache as much as speeds up the decoding of row_count rows.
    void load_into_cache(size_t row_count) const;
    // The row is valid until the next call on this thread.
    std::optional<std::string_view> decode_row(std::string_view frame);

   private:
    std::vector<char> workspace_;  // Holds tables_, the dictionary and output_.
    const ZSTD_DDict* tables_ = nullptr;
    std::span<char> output_;
  };

  proto::PackDictionary message_;
  std::shared_ptr<const Decoder> first_decoder_;
  mutable Mutex mutex_;
  mutable std::vector<std::shared_ptr<Decoder>> idle_decoders_ GUARDED_BY(mutex_);
};

// Not thread-safe.
class TextCompressor {
 public:
  explicit TextCompressor(const TextDictionary& dictionary);

  // Thread-safe. The result shares the dictionary's match tables.
  TextCompressor clone() const { return TextCompressor(tables_); }
  // The frame is valid until the next call.
  std::string_view compress_row(std::string_view row);

 private:
  explicit TextCompressor(std::shared_ptr<const ZSTD_CDict> tables);

  std::shared_ptr<const ZSTD_CDict> tables_;
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context_{ZSTD_createCCtx(), ZSTD_freeCCtx};
  std::string buffer_;
};

}  // namespace driftless
