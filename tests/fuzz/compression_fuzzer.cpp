// Compressed input: gzip in pieces, write batches, and the dictionaries and frames of text packs, whose
// checksums keep storage_fuzzer from reaching the decoder.
#include <fuzzer/FuzzedDataProvider.h>

#include <optional>

#include "common/compression.h"
#include "common/files/gzip_decoder.h"
#include "compression/symbol_training.h"
#include "replication/batch_compression.h"
#include "storage/texts/text_dictionary.h"

namespace driftless {
namespace {

std::optional<std::string> decode_gzip(std::string_view bytes, size_t piece_bytes) {
  GzipDecoder decoder("input");
  std::string output;
  const auto append_block = [&](std::string_view block, auto... /*offsets*/) {
    output += block;
    return Status();
  };
  for (size_t offset = 0; offset < bytes.size(); offset += piece_bytes) {
    const std::string_view piece = bytes.substr(offset, piece_bytes);
    if (!decoder.decode_block(piece, offset + piece.size(), append_block)) {
      return std::nullopt;
    }
  }
  return decoder.check_end_of_file() ? std::optional(output) : std::nullopt;
}

void replace_one_byte(FuzzedDataProvider& provider, std::string& bytes) {
  bytes[provider.ConsumeIntegralInRange<size_t>(0, bytes.size() - 1)] = provider.ConsumeIntegral<char>();
}

void check_dictionary(FuzzedDataProvider& provider, const std::string& text) {
  std::vector<TrainingText> samples(provider.ConsumeIntegralInRange<size_t>(0, 16));
  for (size_t index = 0; index < samples.size(); ++index) {
    samples[index] = {text.substr(index % (text.size() + 1)), index};
  }
  std::string table = train_symbol_table(samples);
  proto::PackDictionary message;
  message.set_symbol_table(compress_bytes(table));
  const TextDictionaryPointer dictionary = TextDictionary::load(message);
  std::string frame(dictionary->acquire_compressor()->compress_row(text));
  std::string row;
  DRIFTLESS_CHECK(dictionary->decompress_row(frame, row) && row == text);

  replace_one_byte(provider, table);
  message.set_symbol_table(compress_bytes(table));
  if (const TextDictionaryPointer damaged = TextDictionary::load(message)) {
    std::ignore = damaged->decompress_row(frame, row);
  }
  replace_one_byte(provider, frame);
  std::ignore = dictionary->decompress_row(frame, row);
}

void check_compressed_input(FuzzedDataProvider& provider) {
  const auto piece_bytes = provider.ConsumeIntegralInRange<size_t>(1, 50);
  const std::string bytes = provider.ConsumeRandomLengthString();
  DRIFTLESS_CHECK(decode_gzip(bytes, piece_bytes) == decode_gzip(bytes, bytes.size()));
  proto::WriteBatch batch;
  if (batch.ParseFromString(bytes)) {
    std::ignore = expand_batch(batch);
  }
  check_dictionary(provider, bytes);
}

}  // namespace
}  // namespace driftless

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider provider(data, size);
  driftless::check_compressed_input(provider);
  return 0;
}
