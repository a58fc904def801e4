// The dictionary with which each text of a pack is compressed on its own. Private to this module.
//
// It is a table of words and phrases. See journal/symbol-coding.md.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "common/concurrency/mutex.h"
#include "compression/symbol_encoder.h"
#include "proto/text_pack.pb.h"

struct ZSTD_DDict_s;

namespace driftless {

class TextCompressor;
class TextDictionary;
using TextDictionaryPointer = std::shared_ptr<const TextDictionary>;

// Thread-safe. Equal dictionaries share one object.
class TextDictionary : public std::enable_shared_from_this<TextDictionary> {
 public:
  // Returns null if message is invalid.
  static TextDictionaryPointer load(const proto::PackDictionary& message);
  // Returns null unless this process has loaded it.
  static TextDictionaryPointer find_loaded(uint64_t id);

  uint64_t get_id() const { return id_; }
  const proto::PackDictionary& get_message() const { return message_; }
  // Null in a dictionary of pack format 2.
  const SymbolTable* get_symbols() const { return symbols_.get(); }
  // Concurrent holders share one compressor, which is slow to construct.
  std::shared_ptr<const TextCompressor> acquire_compressor() const;

  // Replaces the content of row. Returns false if frame is invalid.
  [[nodiscard]] bool decompress_row(std::string_view frame, std::string& row) const;

 private:
  friend class TextCompressor;

  uint64_t id_ = 0;
  proto::PackDictionary message_;
  std::unique_ptr<const SymbolTable> symbols_;
  std::string zstd_dictionary_;
  std::shared_ptr<const ZSTD_DDict_s> zstd_tables_;
  mutable Mutex mutex_;
  mutable std::weak_ptr<const TextCompressor> compressor_ GUARDED_BY(mutex_);
};

// Thread-safe.
class TextCompressor {
 public:
  explicit TextCompressor(TextDictionaryPointer dictionary);

  // The frame is not empty, and is valid until this thread's next call.
  std::string_view compress_row(std::string_view row) const;
  // The same for many rows, and faster.
  std::vector<std::string> compress_rows(std::span<const std::string_view> rows) const;
  // Returns the compressed size of rows, per thousand bytes.
  uint32_t measure_size_permille(std::span<const std::string> rows) const;
  // The dictionary must have symbols.
  const SymbolEncoder& get_encoder() const { return encoder_.value(); }

 private:
  const TextDictionaryPointer dictionary_;
  std::optional<SymbolEncoder> encoder_;
};

}  // namespace driftless
