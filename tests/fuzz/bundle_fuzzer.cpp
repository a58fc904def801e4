// Model bundles: an unfitted one of format 2 or 3, with some fields replaced and its checksum repaired. If it
// is accepted, it embeds a text that holds every character whose table entry was replaced.
#include <fuzzer/FuzzedDataProvider.h>

#include <cstring>

#include "common/hash.h"
#include "embedding/cells/cell_model.h"
#include "embedding/model/model_builder.h"
#include "embedding/model/model_contents.h"
#include "embedding/vector_encoder.h"

namespace driftless {
namespace {

// From the table of the bundle format in docs/internals/model-specification.md.
constexpr size_t kWordLengthOffset = 12;
constexpr size_t kChecksumOffset = 16;
constexpr size_t kReplacementCountOffset = 48;
constexpr size_t kHeaderBytes = 112;
constexpr size_t kKeyCountOffset = 88;
constexpr size_t kKeyCount = 36;
constexpr size_t kRowCount = kKeyCount + kHashedRowCount;
constexpr size_t kRowWeightsOffset = kHeaderBytes + kRowCount * kDimensionCount;
constexpr size_t kEntriesOffset = kRowWeightsOffset + kRowCount * 2 + kDimensionCount * kDimensionCount;
constexpr size_t kReplacementsOffset = kEntriesOffset + CharacterTable::kEntryCount * sizeof(uint32_t);
// Of format 3. The header of the cell section follows the anchor texts, and the word weights precede the
// digests.
constexpr size_t kAnchorTextBytesOffset = 52;
constexpr size_t kCellHeaderFieldCount = 8;
constexpr size_t kWeightsOffsetFromEnd = kKeyCount * sizeof(uint16_t) + kAnchorCount * sizeof(uint64_t);

enum class Edit {
  kHeaderByte,
  kAnyByte,
  kRowWeight,
  kEntry,
  kReplacement,
  kVocabularyKey,
  kAnchorBoundary,
  kCellHeaderField,
  kWordWeight,
  kMaxValue = kWordWeight
};

uint32_t load_field(std::string_view bytes, size_t offset) {
  uint32_t value = 0;
  std::memcpy(&value, &bytes[offset], sizeof(value));
  return value;
}

template <typename Value>
void store_field(std::string& bytes, size_t offset, Value value) {
  std::memcpy(&bytes[offset], &value, sizeof(value));
}

// Appends to text the character that reaches the edited field, if there is one.
void apply_edit(FuzzedDataProvider& provider, std::string_view original, std::string& bytes,
                std::string& text) {
  const uint32_t replacement_count = load_field(original, kReplacementCountOffset);
  const auto choose_index = [&](size_t count) {
    return provider.ConsumeIntegralInRange<uint32_t>(0, count - 1);
  };
  const auto store_entry = [&](uint32_t entry) {
    const uint32_t code_point = choose_index(CharacterTable::kEntryCount);
    store_field(bytes, kEntriesOffset + code_point * sizeof(uint32_t), entry);
    append_utf8(code_point, text);
  };
  const size_t keys_offset = kReplacementsOffset + replacement_count * sizeof(uint32_t);
  const size_t lengths_offset =
      keys_offset + kKeyCount * (sizeof(uint64_t) + sizeof(uint16_t)) + kAnchorCount * sizeof(Code);
  const size_t cells_offset =
      lengths_offset + kAnchorCount * sizeof(uint32_t) + load_field(original, kAnchorTextBytesOffset);
  const auto value = provider.ConsumeIntegral<uint32_t>();
  switch (provider.ConsumeEnum<Edit>()) {
    case Edit::kHeaderByte:
      return store_field(bytes, choose_index(kHeaderBytes), static_cast<uint8_t>(value));
    case Edit::kAnyByte:
      return store_field(bytes, choose_index(bytes.size()), static_cast<uint8_t>(value));
    case Edit::kRowWeight:
      return store_field(bytes, kRowWeightsOffset + 2 * choose_index(kRowCount),
                         static_cast<uint16_t>(value >> 21));
    case Edit::kEntry: {  // Any class and length, ending at most 4 before or 1 after the last replacement.
      const uint32_t length = (value >> 2) & CharacterTable::kMaxReplacementLength;
      return store_entry((replacement_count + 1 - choose_index(6) - length) << 8 | (value & 0xFF));
    }
    case Edit::kReplacement: {
      const uint32_t index = choose_index(replacement_count);
      store_field(bytes, kReplacementsOffset + index * sizeof(uint32_t), value >> 3);
      return store_entry(index << 8 | choose_index(CharacterTable::kMaxReplacementLength + 1) << 2 |
                         to_underlying(CharacterClass::kReplaced));
    }
    case Edit::kVocabularyKey:  // Few distinct values, so that keys and buckets collide.
      return store_field(bytes, keys_offset + choose_index(kKeyCount) * sizeof(uint64_t),
                         uint64_t{value % 8} << (value >> 26));
    case Edit::kAnchorBoundary: {  // Keeps the sum of the anchor lengths, modulo 2^32.
      const size_t offset = lengths_offset + choose_index(kAnchorCount - 1) * sizeof(uint32_t);
      store_field(bytes, offset, load_field(bytes, offset) + value);
      store_field(bytes, offset + sizeof(uint32_t), load_field(bytes, offset + sizeof(uint32_t)) - value);
      return;
    }
    case Edit::kCellHeaderField:
      if (cells_offset < bytes.size()) {
        store_field(bytes, cells_offset + choose_index(kCellHeaderFieldCount) * sizeof(uint32_t),
                    value >> (value % 32));
      }
      return;
    case Edit::kWordWeight:
      text += " the of shall ";
      return store_field(bytes,
                         bytes.size() - kWeightsOffsetFromEnd + choose_index(kKeyCount) * sizeof(uint16_t),
                         static_cast<uint16_t>(value));
  }
}

// The scorer must accept whatever the encoder gives.
void check_vectors(const ModelParameters& parameters, std::span<const std::string_view> texts) {
  const auto scorer = parameters.cells ? std::make_shared<const SpaceScorer>(parameters.cells->get_axes())
                                       : std::make_shared<const SpaceScorer>();
  const auto passages = encode_texts(parameters, texts, {.float32_tolerance = 0});
  const auto queries = encode_texts(parameters, texts, {.role = TextRole::kQuery});
  DRIFTLESS_CHECK(passages && queries);
  for (const EncodedVector& query : *queries) {
    DRIFTLESS_CHECK(QueryScorer::create(scorer, query).value().compute_distance(passages->front()) <=
                    INT32_MAX);
  }
}

void check_bundle(FuzzedDataProvider& provider) {
  static const std::array models{create_seeded_model(0, 2), create_seeded_model(0, 3)};
  const std::string_view original = provider.PickValueInArray(models)->get_bytes();
  static std::string bytes;
  bytes = original;
  DRIFTLESS_CHECK(load_field(original, kKeyCountOffset) == kKeyCount);
  std::string text = provider.ConsumeRandomLengthString(32);
  const int edit_count = provider.ConsumeIntegralInRange(0, 16);
  for (int index = 0; index < edit_count && provider.remaining_bytes() > 0; ++index) {
    apply_edit(provider, original, bytes, text);
  }
  store_field(bytes, kChecksumOffset,
              hash_bytes(std::string_view(bytes).substr(kChecksumOffset + sizeof(uint64_t)),
                         load_field(bytes, kWordLengthOffset)));

  // ModelBundle::parse only adds hashes of the accepted contents, which would take most of the time.
  const Result<ModelContents> contents = parse_model_contents(bytes);
  DRIFTLESS_CHECK(contents || edit_count > 0);
  if (contents) {
    const std::string_view texts[] = {text, contents->anchor_texts.front()};
    check_vectors(contents->parameters, texts);
    contents->parameters.tokenizer.characters->normalize_text(text);
  }
}

}  // namespace
}  // namespace driftless

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider provider(data, size);
  driftless::check_bundle(provider);
  return 0;
}
