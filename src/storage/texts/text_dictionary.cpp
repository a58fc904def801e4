#include "storage/texts/text_dictionary.h"

#include <zstd.h>

#include <map>

#include "common/compression.h"
#include "common/hash.h"

namespace driftless {
namespace {

constexpr int kZstdLevel = 3;
// Exceeds every row.
constexpr size_t kMaxRowBytes = size_t{1} << 20;
// A row with at least this size may repeat itself, of which symbols cannot make use.
constexpr size_t kMinRepetitiveRowBytes = 4096;

struct LoadedDictionaries {
  Mutex mutex;
  std::map<uint64_t, std::weak_ptr<const TextDictionary>> by_id GUARDED_BY(mutex);
};

LoadedDictionaries& get_loaded_dictionaries() {
  static LoadedDictionaries dictionaries;
  return dictionaries;
}

std::string_view compress_with_zstd(std::string_view row, std::string_view dictionary) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  thread_local std::string buffer;
  buffer.resize(std::max(buffer.size(), ZSTD_compressBound(row.size())));
  const size_t size_bytes =
      ZSTD_compress_usingDict(context.get(), buffer.data(), buffer.size(), row.data(), row.size(),
                              dictionary.data(), dictionary.size(), kZstdLevel);
  DRIFTLESS_CHECK(ZSTD_isError(size_bytes) == 0);
  return {buffer.data(), size_bytes};
}

// Returns symbol_frame, or a shorter frame of zstd.
std::string_view choose_frame(std::string_view row, std::string_view symbol_frame) {
  if (symbol_frame.size() * 2 < row.size() && row.size() < kMinRepetitiveRowBytes) {
    return symbol_frame;
  }
  return std::ranges::min(symbol_frame, compress_with_zstd(row, ""), {}, &std::string_view::size);
}

}  // namespace

TextDictionaryPointer TextDictionary::load(const proto::PackDictionary& message) {
  const uint64_t id = hash_bytes(message.SerializeAsString());
  if (TextDictionaryPointer shared = find_loaded(id)) {
    return shared;
  }
  const auto dictionary = std::make_shared<TextDictionary>();
  dictionary->id_ = id;
  dictionary->message_ = message;
  if (message.has_symbol_table()) {
    dictionary->symbols_ = SymbolTable::parse_bytes(decompress_bytes(message.symbol_table()).value_or(""));
  } else if (Result<std::string> bytes = decompress_bytes(message.zstd_dictionary())) {
    dictionary->zstd_tables_.reset(ZSTD_createDDict(bytes->data(), bytes->size()), ZSTD_freeDDict);
    dictionary->zstd_dictionary_ = std::move(*bytes);
  }
  if (!dictionary->symbols_ && !dictionary->zstd_tables_) {
    return nullptr;
  }
  LoadedDictionaries& loaded = get_loaded_dictionaries();
  const MutexLock lock(loaded.mutex);
  if (TextDictionaryPointer shared = loaded.by_id[id].lock()) {
    return shared;
  }
  std::erase_if(loaded.by_id, [](const auto& entry) { return entry.second.expired(); });
  loaded.by_id[id] = dictionary;
  return dictionary;
}

TextDictionaryPointer TextDictionary::find_loaded(uint64_t id) {
  LoadedDictionaries& loaded = get_loaded_dictionaries();
  const MutexLock lock(loaded.mutex);
  const auto entry = loaded.by_id.find(id);
  return entry != loaded.by_id.end() ? entry->second.lock() : nullptr;
}

std::shared_ptr<const TextCompressor> TextDictionary::acquire_compressor() const {
  const MutexLock lock(mutex_);
  std::shared_ptr<const TextCompressor> compressor = compressor_.lock();
  if (!compressor) {
    compressor_ = compressor = std::make_shared<TextCompressor>(shared_from_this());
  }
  return compressor;
}

bool TextDictionary::decompress_row(std::string_view frame, std::string& row) const {
  if (SymbolTable::is_symbol_frame(frame)) {
    row.clear();
    return symbols_ && symbols_->decode_text(frame, row);
  }
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  const size_t size_bytes = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size_bytes > kMaxRowBytes) {
    return false;
  }
  row.resize(size_bytes);
  return ZSTD_decompress_usingDDict(context.get(), row.data(), row.size(), frame.data(), frame.size(),
                                    zstd_tables_.get()) == size_bytes;
}

TextCompressor::TextCompressor(TextDictionaryPointer dictionary) : dictionary_(std::move(dictionary)) {
  if (dictionary_->symbols_) {
    encoder_.emplace(*dictionary_->symbols_);
  }
}

std::string_view TextCompressor::compress_row(std::string_view row) const {
  if (!encoder_) {
    return compress_with_zstd(row, dictionary_->zstd_dictionary_);
  }
  return choose_frame(row, encoder_->encode_text(row));
}

std::vector<std::string> TextCompressor::compress_rows(std::span<const std::string_view> rows) const {
  std::vector<std::string> frames =
      encoder_ ? encoder_->encode_texts(rows) : std::vector<std::string>(rows.size());
  for (size_t index = 0; index < rows.size(); ++index) {
    const std::string_view frame =
        encoder_ ? choose_frame(rows[index], frames[index]) : compress_row(rows[index]);
    if (frame.data() != frames[index].data()) {
      frames[index] = std::string(frame);
    }
  }
  return frames;
}

uint32_t TextCompressor::measure_size_permille(std::span<const std::string> rows) const {
  size_t row_bytes = 1;
  size_t frame_bytes = 0;
  for (const std::string& row : rows) {
    row_bytes += row.size();
    frame_bytes += compress_row(row).size();
  }
  return frame_bytes * 1000 / row_bytes;
}

}  // namespace driftless
