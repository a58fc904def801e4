#include "storage/texts/text_dictionary.h"

#define ZSTD_STATIC_LINKING_ONLY
#include <zdict.h>
#include <zstd.h>

#include <map>

#include "common/concurrency/mutex.h"
#include "common/hash.h"

namespace driftless {
namespace {

// The default hash table is too small to find the matches in the dictionary. See journal/text-compression.md.
constexpr int kCompressionLevel = 3;
constexpr int kHashTableBits = 17;
constexpr int kMinMatchBytes = 6;
// One version in this many is sampled. One sample in kContentStride becomes content, and the others give the
// symbol frequencies.
constexpr Version kSampleStride = 16;
constexpr size_t kContentStride = 3;
constexpr size_t kMaxSampleBytes = 1024;
constexpr int kMinReusableSourceCount = 100;
// A dictionary compresses its own range about a tenth better than later ones of the same kind.
constexpr double kMaxReplacementSizeRatio = 0.8;
constexpr size_t kMaxEntropyTableBytes = 1024;
// Exceeds every row and dictionary.
constexpr size_t kMaxDecompressedBytes = size_t{1} << 20;

constexpr size_t kDecoderOutputBytes = 8192;
constexpr size_t kMaxIdleDecoderCount = 8;

bool decompress_frame_into(std::string_view frame, const ZSTD_DDict* tables, std::span<char> output) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  return ZSTD_decompress_usingDDict(context.get(), output.data(), output.size(), frame.data(), frame.size(),
                                    tables) == output.size();
}

bool decompress_frame(std::string_view frame, const ZSTD_DDict* tables, std::string& output) {
  const size_t size_bytes = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size_bytes > kMaxDecompressedBytes) {
    return false;
  }
  output.resize(size_bytes);
  return decompress_frame_into(frame, tables, output);
}

std::shared_ptr<const ZSTD_CDict> build_match_tables(const TextDictionary& dictionary) {
  std::string bytes;
  DRIFTLESS_CHECK(decompress_frame(dictionary.get_message().frame(), nullptr, bytes));
  const std::unique_ptr<ZSTD_CCtx_params, decltype(&ZSTD_freeCCtxParams)> parameters(ZSTD_createCCtxParams(),
                                                                                     ZSTD_freeCCtxParams);
  ZSTD_CCtxParams_init(parameters.get(), kCompressionLevel);
  ZSTD_CCtxParams_setParameter(parameters.get(), ZSTD_c_hashLog, kHashTableBits);
  ZSTD_CCtxParams_setParameter(parameters.get(), ZSTD_c_minMatch, kMinMatchBytes);
  return {ZSTD_createCDict_advanced2(bytes.data(), bytes.size(), ZSTD_dlm_byCopy, ZSTD_dct_auto,
                                     parameters.get(), ZSTD_defaultCMem),
          ZSTD_freeCDict};
}

Result<TextDictionaryPointer> select_dictionary(const TextDictionaryPointer& incumbent,
                                                const TextDictionaryPointer& built, Version begin,
                                                Version end, TextDictionary::RowSource read_row) {
  TextCompressor incumbent_compressor(*incumbent);
  TextCompressor built_compressor(*built);
  double incumbent_bytes = 0;
  double built_bytes = 0;
  // None of these versions is a sample.
  for (Version version = begin + 1; version < end; version += 4 * kSampleStride) {
    const Result<std::string> row = read_row(version);
    DRIFTLESS_RETURN_IF_ERROR(row);
    incumbent_bytes += static_cast<double>(incumbent_compressor.compress_row(*row).size());
    built_bytes += static_cast<double>(built_compressor.compress_row(*row).size());
  }
  return built_bytes <= incumbent_bytes * kMaxReplacementSizeRatio ? built : incumbent;
}

}  // namespace

Result<TextDictionaryPointer> TextDictionary::build(Version begin, Version end, RowSource read_row,
                                                    const TextDictionaryPointer& incumbent) {
  proto::PackDictionary message;
  std::string content;
  std::string samples;
  std::vector<size_t> sample_sizes;
  size_t sample_count = 0;
  for (Version version = begin; version < end; version += kSampleStride) {
    const Result<std::string> row = read_row(version);
    DRIFTLESS_RETURN_IF_ERROR(row);
    if (row->empty()) {
      continue;
    }
    // The end of a row has its metadata.
    const auto sample = std::string_view(*row).substr(row->size() - std::min(row->size(), kMaxSampleBytes));
    if (sample_count++ % kContentStride == 0) {
      content.append(sample);
      message.add_source_versions(version);
    } else {
      samples.append(sample);
      sample_sizes.push_back(sample.size());
    }
  }

  std::string dictionary(content.size() + kMaxEntropyTableBytes, '\0');
  const size_t size_bytes = ZDICT_finalizeDictionary(
      dictionary.data(), dictionary.size(), content.data(), content.size(), samples.data(),
      sample_sizes.data(), sample_sizes.size(), {.compressionLevel = kCompressionLevel, .dictID = 1});
  // Too few samples give no entropy tables, and zstd accepts bare content too.
  dictionary = ZDICT_isError(size_bytes) != 0 ? content : dictionary.substr(0, size_bytes);
  std::string& frame = *message.mutable_frame();
  frame.resize(ZSTD_compressBound(dictionary.size()));
  frame.resize(
      ZSTD_compress(frame.data(), frame.size(), dictionary.data(), dictionary.size(), kCompressionLevel));
  TextDictionaryPointer built = load(message);
  DRIFTLESS_CHECK(built != nullptr);
  return incumbent ? select_dictionary(incumbent, built, begin, end, read_row) : built;
}

Result<TextDictionaryPointer> TextDictionary::acquire_shared(Version begin, Version end, RowSource read_row) {
  static Mutex mutex;
  static std::weak_ptr<const TextDictionary> shared;
  static Version sampled_count = 0;
  const MutexLock lock(mutex);
  if (TextDictionaryPointer dictionary = shared.lock(); dictionary && end - begin < 2 * sampled_count) {
    return dictionary;
  }
  return build(begin, end, read_row).map([&](TextDictionaryPointer dictionary) {
    shared = dictionary;
    sampled_count = end - begin;
    return dictionary;
  });
}

TextDictionaryPointer TextDictionary::load(const proto::PackDictionary& message) {
  static Mutex mutex;
  static std::map<uint64_t, std::weak_ptr<const TextDictionary>> dictionaries_by_hash;
  const uint64_t hash = hash_bytes(message.SerializeAsString());
  const MutexLock lock(mutex);
  if (TextDictionaryPointer shared = dictionaries_by_hash[hash].lock()) {
    return shared;
  }
  std::erase_if(dictionaries_by_hash, [](const auto& entry) { return entry.second.expired(); });
  const auto dictionary = std::make_shared<TextDictionary>();
  const MutexLock dictionary_lock(dictionary->mutex_);
  dictionary->first_decoder_ = dictionary->idle_decoders_.emplace_back(Decoder::create(message));
  if (!dictionary->first_decoder_) {
    return nullptr;
  }
  dictionary->message_ = message;
  dictionaries_by_hash[hash] = dictionary;
  return dictionary;
}

bool TextDictionary::is_reusable() const {
  return message_.source_versions_size() >= kMinReusableSourceCount;
}

void TextDictionary::decompress_rows(std::span<const std::string_view> frames,
                                     PassageRowVisitor visitor) const {
  std::shared_ptr<Decoder> decoder;
  if (const MutexLock lock(mutex_); !idle_decoders_.empty()) {
    decoder = std::move(idle_decoders_.back());
    idle_decoders_.pop_back();
  }
  if (!decoder) {
    decoder = Decoder::create(message_);
  }
  decoder->load_into_cache(frames.size());
  for (size_t index = 0; index < frames.size(); ++index) {
    if (const std::optional<std::string_view> row = decoder->decode_row(frames[index])) {
      visitor(index, *row);
    }
  }
  if (const MutexLock lock(mutex_); idle_decoders_.size() < kMaxIdleDecoderCount) {
    idle_decoders_.push_back(std::move(decoder));
  }
}

bool TextDictionary::decompress_row(std::string_view frame, std::string& row) const {
  return decompress_frame(frame, first_decoder_->get_tables(), row);
}

std::shared_ptr<TextDictionary::Decoder> TextDictionary::Decoder::create(
    const proto::PackDictionary& message) {
  std::string bytes;
  if (!decompress_frame(message.frame(), nullptr, bytes)) {
    return nullptr;
  }
  auto decoder = std::make_shared<Decoder>();
  const size_t table_bytes = ZSTD_estimateDDictSize(bytes.size(), ZSTD_dlm_byRef);
  decoder->workspace_.resize(table_bytes + bytes.size() + kDecoderOutputBytes);
  char* const content = &decoder->workspace_[table_bytes];
  decoder->output_ = {std::ranges::copy(bytes, content).out, kDecoderOutputBytes};
  decoder->tables_ = ZSTD_initStaticDDict(decoder->workspace_.data(), table_bytes, content, bytes.size(),
                                          ZSTD_dlm_byRef, ZSTD_dct_auto);
  return decoder->tables_ != nullptr ? decoder : nullptr;
}

// The decoder's cache misses depend on each other, so each costs a full memory latency, while sequential
// reads overlap. The processor drops prefetch instructions at this rate. See
// journal/search-processor-time.md.
void TextDictionary::Decoder::load_into_cache(size_t row_count) const {
  constexpr size_t kMinRowCountForContent = 8;
  constexpr size_t kPageBytes = 4096;
  constexpr size_t kCacheLineBytes = 64;
  const size_t byte_count =
      row_count < kMinRowCountForContent ? ZSTD_estimateDDictSize(0, ZSTD_dlm_byRef) : workspace_.size();
  // The first pass overlaps the TLB misses.
  for (const size_t stride : {kPageBytes, kCacheLineBytes}) {
    for (size_t offset = 0; offset < byte_count; offset += stride) {
      [[maybe_unused]] const char byte = static_cast<const volatile char*>(workspace_.data())[offset];
    }
  }
}

std::optional<std::string_view> TextDictionary::Decoder::decode_row(std::string_view frame) {
  const size_t size_bytes = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size_bytes <= output_.size()) {
    return decompress_frame_into(frame, tables_, output_.first(size_bytes))
               ? std::optional(std::string_view(output_.data(), size_bytes))
               : std::nullopt;
  }
  thread_local std::string long_row;
  return decompress_frame(frame, tables_, long_row) ? std::optional<std::string_view>(long_row)
                                                    : std::nullopt;
}

TextCompressor::TextCompressor(const TextDictionary& dictionary)
    : TextCompressor(build_match_tables(dictionary)) {}

TextCompressor::TextCompressor(std::shared_ptr<const ZSTD_CDict> tables) : tables_(std::move(tables)) {
  ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_dictIDFlag, 0);
  DRIFTLESS_CHECK(tables_ && ZSTD_CCtx_refCDict(context_.get(), tables_.get()) == 0);
}

std::string_view TextCompressor::compress_row(std::string_view row) {
  buffer_.resize(std::max(buffer_.size(), ZSTD_compressBound(row.size())));
  const size_t size_bytes =
      ZSTD_compress2(context_.get(), buffer_.data(), buffer_.size(), row.data(), row.size());
  DRIFTLESS_CHECK(ZSTD_isError(size_bytes) == 0);
  return {buffer_.data(), size_bytes};
}

}  // namespace driftless
