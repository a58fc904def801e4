// Model bundles: the default one with some bytes replaced and its checksum repaired, then used on a text.
#include <fuzzer/FuzzedDataProvider.h>

#include <cstring>

#include "common/hash.h"
#include "embedding/embedder.h"
#include "embedding/model_builder.h"

namespace driftless {
namespace {

// From the table of the bundle format in docs/embedding.md.
constexpr size_t kWordLengthOffset = 12;
constexpr size_t kChecksumOffset = 16;
constexpr size_t kHeaderBytes = 88;
constexpr size_t kCharacterTableOffset = kHeaderBytes + 65536 * 130 + 128 * 128;

void check_bundle(FuzzedDataProvider& provider) {
  static const ModelBundlePointer original = load_model_or_default({}).value();
  std::string bytes(original->get_bytes());
  // Most bytes are weights, for which any value is valid, so the header and the character table get more.
  const std::pair<size_t, size_t> regions[] = {{0, kHeaderBytes},
                                               {kCharacterTableOffset, kCharacterTableOffset + 2048},
                                               {kCharacterTableOffset, bytes.size()},
                                               {0, bytes.size()}};
  for (int count = provider.ConsumeIntegralInRange(0, 8); count > 0; --count) {
    const auto [begin, end] = provider.PickValueInArray(regions);
    bytes[provider.ConsumeIntegralInRange(begin, end - 1)] = provider.ConsumeIntegral<char>();
  }
  uint32_t max_word_length = 0;
  std::memcpy(&max_word_length, &bytes[kWordLengthOffset], sizeof(max_word_length));
  const uint64_t checksum =
      hash_bytes(std::string_view(bytes).substr(kChecksumOffset + sizeof(checksum)), max_word_length);
  std::memcpy(&bytes[kChecksumOffset], &checksum, sizeof(checksum));

  const bool is_unchanged = bytes == original->get_bytes();
  const auto bundle = ModelBundle::parse(std::move(bytes));
  DRIFTLESS_CHECK(bundle || !is_unchanged);
  if (bundle) {
    const Embedder embedder(*bundle);
    for (const std::string& text :
         {provider.ConsumeRemainingBytesAsString(), std::string((*bundle)->get_anchor_texts()[0])}) {
      const Code code = embedder.embed_text(text);
      DRIFTLESS_CHECK(!is_unchanged || code == embedder.embed_text(text, Precision::kExact));
    }
  }
}

}  // namespace
}  // namespace driftless

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider provider(data, size);
  driftless::check_bundle(provider);
  return 0;
}
