#include "embedding/model/model_contents.h"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "common/hash.h"
#include "embedding/model/anchor_tree.h"
#include "embedding/model/bundle_fields.h"
#include "embedding/model/byte_view.h"
#include "embedding/model/cell_section.h"

namespace driftless {
namespace {

constexpr std::array<char, 8> kMagic = {'D', 'R', 'F', 'T', 'M', 'O', 'D', 'L'};

struct BundleHeader {
  std::array<char, 8> magic = kMagic;
  uint32_t format_version = kLatestModelFormat;
  uint32_t max_word_length = 0;
  uint64_t checksum = 0;  // Of all bytes after this field.
  uint64_t seed = 0;
  uint64_t fitted_passage_count = 0;
  uint64_t sentinel_hash = 0;
  uint32_t replacement_count = 0;
  uint32_t anchor_text_bytes = 0;
  FrequencyWeights frequency_weights{};
};
static_assert(sizeof(BundleHeader) == 88);

// Follows BundleHeader from format 2 on. The defaults are the values of format 1.
struct VocabularyHeader {
  uint32_t key_count = 0;
  uint32_t stop_word_count = 0;
  uint32_t hashed_row_count = kMaxHashedRowCount;
  uint32_t stem_length = 0;
  uint32_t unknown_inverse_frequency = TermStatistics().unknown_inverse_frequency;
  uint32_t mean_token_count = TermStatistics().mean_token_count;
};

struct Headers : BundleHeader {
  VocabularyHeader vocabulary;

  size_t get_stored_size() const { return format_version == 1 ? sizeof(BundleHeader) : sizeof(Headers); }
  size_t get_row_count() const { return size_t{vocabulary.key_count} + vocabulary.hashed_row_count; }
};
static_assert(sizeof(Headers) == 112);

// The seed covers the one setting that precedes the checksum field.
uint64_t compute_bundle_checksum(const BundleHeader& header, std::string_view bytes) {
  return hash_bytes(bytes.substr(offsetof(BundleHeader, seed)), header.max_word_length);
}

// Without the cell section of format 3.
size_t compute_bundle_size(const Headers& header) {
  return header.get_stored_size() + header.get_row_count() * (kDimensionCount + sizeof(uint16_t)) +
         header.vocabulary.key_count * (sizeof(uint64_t) + sizeof(uint16_t)) + sizeof(ProjectionMatrix) +
         (size_t{CharacterTable::kEntryCount} + header.replacement_count) * sizeof(uint32_t) +
         kAnchorCount * (sizeof(Code) + sizeof(uint32_t)) + header.anchor_text_bytes;
}

Result<Headers> parse_header(std::string_view bytes) {
  Headers header;
  if (bytes.size() < sizeof(header) || !bytes.starts_with(view_array_bytes(kMagic))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "not a model bundle: expected a header that starts with {}", view_array_bytes(kMagic));
  }
  std::memcpy(&header, bytes.data(), sizeof(header));
  if (header.format_version < 1 || header.format_version > kLatestModelFormat) {
    return make_error(ErrorCode::kInvalidArgument,
                      "unsupported model bundle version: expected=1 to {}, actual={}", kLatestModelFormat,
                      header.format_version);
  }
  if (header.format_version == 1) {
    header.vocabulary = {};
  }
  if (bytes.size() > kMaxBundleBytes) {
    return make_error(ErrorCode::kTooLarge, "model bundle is too large: bytes={}, limit={}", bytes.size(),
                      kMaxBundleBytes);
  }
  if (header.format_version < 3 ? bytes.size() != compute_bundle_size(header)
                                : bytes.size() < compute_bundle_size(header)) {
    return make_error(ErrorCode::kCorruption, "model bundle size mismatch: expected={}, actual={}",
                      compute_bundle_size(header), bytes.size());
  }
  if (const uint64_t checksum = compute_bundle_checksum(header, bytes); checksum != header.checksum) {
    return make_error(ErrorCode::kCorruption,
                      "model bundle checksum mismatch: expected={:016x}, actual={:016x}", header.checksum,
                      checksum);
  }
  return header;
}

Status validate_header(const Headers& header) {
  constexpr uint32_t kMaxLength = TokenizerSettings::kMaxPrefixLength;
  const VocabularyHeader& vocabulary = header.vocabulary;
  DRIFTLESS_RETURN_IF_ERROR(check_range("max_word_length", header.max_word_length, 0, kMaxLength));
  DRIFTLESS_RETURN_IF_ERROR(check_range("stem_length", vocabulary.stem_length, 0, kMaxLength));
  DRIFTLESS_RETURN_IF_ERROR(
      check_range("stop_word_count", vocabulary.stop_word_count, 0, vocabulary.key_count));
  DRIFTLESS_RETURN_IF_ERROR(
      check_range("hashed_row_count", vocabulary.hashed_row_count, 1, kMaxHashedRowCount));
  DRIFTLESS_RETURN_IF_ERROR(check_range("mean_token_count", vocabulary.mean_token_count, 1, UINT32_MAX));
  return check_range("row_count", header.get_row_count(), 1, kMaxRowCount);
}

Status validate_parameters(const ModelParameters& parameters) {
  DRIFTLESS_RETURN_IF_ERROR(check_range("frequency_weight", std::ranges::max(parameters.frequency_weights), 1,
                                        kMaxFrequencyWeight));
  DRIFTLESS_RETURN_IF_ERROR(
      check_range("row_weight", std::ranges::max(parameters.table->weights), 1, kMaxRowWeight));
  return parameters.tokenizer.characters->validate();
}

}  // namespace

std::string serialize_model_contents(const ModelContents& contents) {
  const ModelParameters& parameters = contents.parameters;
  const CharacterTable& characters = *parameters.tokenizer.characters;
  const Vocabulary& vocabulary = *parameters.tokenizer.vocabulary;
  DRIFTLESS_CHECK(contents.format_version >= 2);
  std::vector<uint32_t> anchor_lengths;
  std::string anchor_text;
  for (const std::string& text : contents.anchor_texts) {
    anchor_lengths.push_back(text.size());
    anchor_text += text;
  }
  Headers header = {{.format_version = contents.format_version,
                     .max_word_length = parameters.tokenizer.max_word_length,
                     .seed = contents.seed,
                     .fitted_passage_count = contents.fitted_passage_count,
                     .sentinel_hash = contents.sentinel_hash,
                     .replacement_count = static_cast<uint32_t>(characters.get_replacements().size()),
                     .anchor_text_bytes = static_cast<uint32_t>(anchor_text.size()),
                     .frequency_weights = parameters.frequency_weights},
                    {.key_count = static_cast<uint32_t>(vocabulary.get_keys().size()),
                     .stop_word_count = vocabulary.get_stop_word_count(),
                     .hashed_row_count = vocabulary.get_hashed_row_count(),
                     .stem_length = parameters.tokenizer.stem_length,
                     .unknown_inverse_frequency = contents.statistics.unknown_inverse_frequency,
                     .mean_token_count = contents.statistics.mean_token_count}};
  std::string bytes(sizeof(header), '\0');
  bytes.reserve(compute_bundle_size(header));
  bytes += view_array_bytes(parameters.table->rows);
  bytes += view_array_bytes(parameters.table->weights);
  bytes += view_array_bytes(parameters.projection->get_matrix());
  bytes += view_array_bytes(characters.get_entries());
  bytes += view_array_bytes(characters.get_replacements());
  bytes += view_array_bytes(vocabulary.get_keys());
  bytes += view_array_bytes(contents.statistics.inverse_frequencies);
  bytes += view_array_bytes(contents.anchor_codes);
  bytes += view_array_bytes(anchor_lengths);
  bytes += anchor_text;
  if (contents.format_version >= 3) {
    bytes += serialize_cell_section(contents);
  }
  std::memcpy(bytes.data(), &header, sizeof(header));
  header.checksum = compute_bundle_checksum(header, bytes);
  std::memcpy(bytes.data(), &header, sizeof(header));
  return bytes;
}

Result<ModelContents> parse_model_contents(std::string_view bytes) {
  const Result<Headers> header = parse_header(bytes);
  DRIFTLESS_RETURN_IF_ERROR(header);
  DRIFTLESS_RETURN_IF_ERROR(validate_header(*header));
  bytes.remove_prefix(header->get_stored_size());

  auto table = std::make_shared<WeightTable>(header->get_row_count());
  ProjectionMatrix projection;
  std::vector<uint32_t> character_entries(CharacterTable::kEntryCount);
  std::vector<uint32_t> replacements(header->replacement_count);
  std::vector<uint64_t> keys(header->vocabulary.key_count);
  std::vector<uint16_t> inverse_frequencies(keys.size());
  std::vector<Code> anchor_codes(kAnchorCount);
  std::vector<uint32_t> anchor_lengths(kAnchorCount);
  consume_array(bytes, table->rows);
  consume_array(bytes, table->weights);
  consume_array(bytes, projection);
  consume_array(bytes, character_entries);
  consume_array(bytes, replacements);
  consume_array(bytes, keys);
  consume_array(bytes, inverse_frequencies);
  consume_array(bytes, anchor_codes);
  consume_array(bytes, anchor_lengths);

  const TokenizerSettings format_settings = get_format_settings(header->format_version);
  auto vocabulary = Vocabulary::create(std::move(keys), header->vocabulary.stop_word_count,
                                       header->vocabulary.hashed_row_count, format_settings.key_mask);
  DRIFTLESS_RETURN_IF_ERROR(vocabulary);
  ModelContents contents = {
      .format_version = header->format_version,
      .seed = header->seed,
      .fitted_passage_count = header->fitted_passage_count,
      .statistics = {std::move(inverse_frequencies), header->vocabulary.unknown_inverse_frequency,
                     header->vocabulary.mean_token_count},
      .anchor_codes = std::move(anchor_codes),
      .sentinel_hash = header->sentinel_hash};
  ModelParameters& parameters = contents.parameters;
  parameters.tokenizer = format_settings;
  parameters.tokenizer.max_word_length = header->max_word_length;
  parameters.tokenizer.stem_length = header->vocabulary.stem_length;
  parameters.tokenizer.vocabulary = std::move(*vocabulary);
  parameters.tokenizer.characters =
      std::make_shared<CharacterTable>(std::move(character_entries), std::move(replacements));
  parameters.frequency_weights = header->frequency_weights;
  parameters.table = std::move(table);
  parameters.projection = std::make_shared<Projection>(projection);
  DRIFTLESS_RETURN_IF_ERROR(validate_parameters(parameters));

  const uint64_t total_length = std::accumulate(anchor_lengths.begin(), anchor_lengths.end(), uint64_t{0});
  DRIFTLESS_RETURN_IF_ERROR(
      check_range("total_anchor_length", total_length, header->anchor_text_bytes, header->anchor_text_bytes));
  for (const uint32_t length : anchor_lengths) {
    contents.anchor_texts.emplace_back(bytes.substr(0, length));
    bytes.remove_prefix(length);
  }
  if (contents.format_version >= 3) {
    DRIFTLESS_RETURN_IF_ERROR(parse_cell_section(bytes, contents));
  } else {
    contents.anchor_digests = compute_vector_digests(encode_codes(contents.anchor_codes));
  }
  return contents;
}

}  // namespace driftless
