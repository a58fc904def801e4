#include "embedding/drift/embedder_fault.h"

#include <utf8proc.h>

#include <algorithm>
#include <cmath>

#include "common/json.h"
#include "embedding/cells/cell_model.h"
#include "embedding/cells/term_model.h"
#include "embedding/fitting/projection_fitting.h"
#include "embedding/model/model_parameters.h"
#include "embedding/split_mix.h"
#include "embedding/text/key_literal.h"

namespace driftless {
namespace {

constexpr size_t kMaxTokenCount = 1000;

struct FaultName {
  std::string_view kind;
  std::string_view variant;
  FaultKind value;
};

constexpr std::array<FaultName, 13> kFaultNames = {{
    {"weights", "", FaultKind::kWeights},
    {"rare_token", "", FaultKind::kRareToken},
    {"tokenizer", "", FaultKind::kTokenizer},
    {"tokenizer", "non_ascii", FaultKind::kNonAsciiTokenizer},
    {"normalization", "", FaultKind::kCaseFolding},
    {"normalization", "unicode_form", FaultKind::kUnicodeForm},
    {"scale", "", FaultKind::kScale},
    {"projection", "", FaultKind::kProjection},
    {"partial_upgrade", "", FaultKind::kPartialUpgrade},
    {"jitter", "", FaultKind::kJitter},
    {"cells", "", FaultKind::kCells},
    {"terms", "", FaultKind::kTerms},
    {"terms", "query_weights", FaultKind::kQueryWeights},
}};

tl::unexpected<Error> reject_field(std::string_view field, const boost::json::value& value,
                                   std::string_view expectation) {
  return make_error(ErrorCode::kInvalidArgument, "{} must be {}, but is {:.80}", field, expectation,
                    boost::json::serialize(value));
}

// Returns fallback if the field is absent or null.
boost::json::value get_field(const boost::json::object& body, std::string_view field,
                             boost::json::value fallback) {
  const boost::json::value* value = body.if_contains(field);
  return value != nullptr && !value->is_null() ? *value : fallback;
}

Result<FaultKind> parse_kind(const boost::json::object& body) {
  const boost::json::value kind = get_field(body, "kind", nullptr);
  const boost::json::value variant = get_field(body, "variant", "");
  bool is_known_kind = false;
  for (const FaultName& name : kFaultNames) {
    if (kind.is_string() && kind.get_string() == name.kind) {
      is_known_kind = true;
      if (variant.is_string() && variant.get_string() == name.variant) {
        return name.value;
      }
    }
  }
  if (is_known_kind) {
    return reject_field("variant", variant,
                        "absent, non_ascii for the kind tokenizer, unicode_form for normalization, or "
                        "query_weights for terms");
  }
  return reject_field("kind", kind,
                      "weights, rare_token, tokenizer, normalization, scale, projection, partial_upgrade, "
                      "jitter, cells or terms");
}

// Rounds stochastically, so that noise below one quantization step still changes a share of the entries.
template <typename Rows>
void add_noise(const EmbedderFault& fault, Rows& rows) {
  const double amplitude = std::sqrt(3.0) * fault.magnitude;  // The standard deviation is the magnitude.
  SplitMix generator(fault.seed);
  for (auto& row : rows) {
    for (int8_t& entry : row) {
      const double noisy = entry * (1 + amplitude * generator.draw_signed_unit());
      const double dithered = std::clamp(noisy + 0.5 * generator.draw_signed_unit(), -127.0, 127.0);
      entry = static_cast<int8_t>(static_cast<int>(dithered + 128.5) - 128);
    }
  }
}

void replace_token_rows(const EmbedderFault& fault, const TokenizerSettings& tokenizer, WeightTable& table) {
  for (const std::string& token : fault.tokens) {
    for (const Feature& feature : extract_features(tokenizer, token)) {
      table.rows[feature.row] = create_seeded_row(~fault.seed, feature.row);
    }
  }
}

// Returns a copy of the table in which get_class(code_point) gives the class of each non-ASCII code point.
template <typename Function>
std::shared_ptr<const CharacterTable> reclassify_characters(const CharacterTable& table, Function get_class) {
  std::vector<uint32_t> entries = table.get_entries();
  for (uint32_t code_point = 0x80; code_point < entries.size(); ++code_point) {
    if (const CharacterClass changed = get_class(code_point);
        changed != table.get_class(code_point) && code_point != kKeyLiteralMarker) {
      entries[code_point] = to_underlying(changed);
    }
  }
  return std::make_shared<CharacterTable>(std::move(entries), table.get_replacements());
}

void change_character_rules(FaultKind kind, TokenizerSettings& tokenizer) {
  const CharacterTable& table = *tokenizer.characters;
  tokenizer.characters = reclassify_characters(table, [&](uint32_t code_point) {
    if (kind == FaultKind::kNonAsciiTokenizer) {
      // Splits words at every non-ASCII letter, and no longer splits unspaced scripts or at punctuation.
      return classify_code_point(code_point) == CharacterClass::kWord ? CharacterClass::kUnspaced
                                                                      : CharacterClass::kWord;
    }
    const auto signed_code_point = static_cast<utf8proc_int32_t>(code_point);
    const bool is_uppercase = utf8proc_tolower(signed_code_point) != signed_code_point;
    // Stops folding uppercase letters, or stops decomposing all other characters.
    return is_uppercase == (kind == FaultKind::kCaseFolding) ? classify_code_point(code_point)
                                                             : table.get_class(code_point);
  });
}

std::shared_ptr<const CellModel> add_cell_noise(const EmbedderFault& fault, const CellModel& cells) {
  std::vector<Code> centers = cells.get_centers();
  CellAxes axes = cells.get_axes();
  add_noise(fault, centers);
  add_noise(fault, axes.axes);
  return std::make_shared<CellModel>(std::move(centers), std::move(axes));
}

// Exchanges the keys of the magnitude's share of the known pairs, and hashes the unknown words differently.
void renumber_terms(const EmbedderFault& fault, TermSettings& settings, TermTables& tables) {
  std::vector<uint64_t> keys = tables.pairs->get_keys();
  const auto stride = static_cast<size_t>(
      std::max(std::min(2 / std::abs(fault.magnitude), static_cast<double>(keys.size())), 2.0));
  for (size_t index = 0; index + 1 < keys.size(); index += stride) {
    std::swap(keys[index], keys[index + 1]);
  }
  tables.pairs = create_pair_dictionary(std::move(keys)).value();
  settings.hash_seed += static_cast<uint32_t>(mix_bits(~fault.seed)) | 1;
}

std::shared_ptr<const TermModel> change_terms(const EmbedderFault& fault, const TermModel& terms) {
  TermSettings settings = terms.get_settings();
  TermTables tables = terms.get_tables();
  if (fault.kind == FaultKind::kQueryWeights) {
    settings.query_weight_sum /= 2;
  } else {
    renumber_terms(fault, settings, tables);
  }
  return std::make_shared<TermModel>(settings, std::move(tables));
}

std::vector<float> create_jitter(const EmbedderFault& fault) {
  SplitMix generator(fault.seed);
  std::vector<float> jitter(2 * kDimensionCount);
  std::ranges::generate(jitter,
                        [&] { return static_cast<float>(fault.magnitude * generator.draw_signed_unit()); });
  return jitter;
}

}  // namespace

Result<EmbedderFault> parse_embedder_fault(const boost::json::value& body) {
  if (!body.is_object()) {
    return reject_field("the fault", body, "a JSON object");
  }
  const boost::json::object& fields = body.get_object();
  const Result<FaultKind> kind = parse_kind(fields);
  DRIFTLESS_RETURN_IF_ERROR(kind);
  EmbedderFault fault = {.kind = *kind};

  boost::json::error_code error;
  const boost::json::value magnitude = get_field(fields, "magnitude", fault.magnitude);
  fault.magnitude = magnitude.to_number<double>(error);
  if (error || !(fault.magnitude >= -1 && fault.magnitude <= 100)) {
    return reject_field("magnitude", magnitude, "a number from -1 to 100");
  }
  const boost::json::value seed = get_field(fields, "seed", fault.seed);
  fault.seed = seed.to_number<uint64_t>(error);
  if (error) {
    return reject_field("seed", seed, "an integer from 0 to 2^64 - 1");
  }
  if (fault.kind == FaultKind::kRareToken) {
    const boost::json::value tokens = get_field(fields, "tokens", nullptr);
    auto words = boost::json::try_value_to<std::vector<std::string>>(tokens);
    if (!words || words->empty() || words->size() > kMaxTokenCount) {
      return reject_field("tokens", tokens, fmt::format("a list of 1 to {} strings", kMaxTokenCount));
    }
    fault.tokens = std::move(*words);
  }
  return fault;
}

Embedder apply_fault(const Embedder& embedder, const EmbedderFault& fault,
                     std::span<const std::string_view> local_texts) {
  ModelParameters parameters = embedder.get_parameters();
  const auto copy_table = [&]() -> WeightTable& {
    auto table = std::make_shared<WeightTable>(*parameters.table);
    parameters.table = table;
    return *table;
  };
  switch (fault.kind) {
    case FaultKind::kWeights:
      add_noise(fault, copy_table().rows);
      break;
    case FaultKind::kRareToken:
      replace_token_rows(fault, parameters.tokenizer, copy_table());
      break;
    case FaultKind::kTokenizer:
      parameters.tokenizer.max_word_length = parameters.tokenizer.max_word_length == 5 ? 6 : 5;
      break;
    case FaultKind::kCaseFolding:
      parameters.tokenizer.folds_ascii_case = false;
      [[fallthrough]];
    case FaultKind::kNonAsciiTokenizer:
    case FaultKind::kUnicodeForm:
      change_character_rules(fault.kind, parameters.tokenizer);
      break;
    case FaultKind::kScale:
      parameters.output_scale *= 1 + fault.magnitude;
      break;
    case FaultKind::kProjection:
      parameters.projection = rotate_projection(
          parameters, local_texts.empty() ? embedder.get_bundle()->get_anchor_texts() : local_texts);
      break;
    case FaultKind::kPartialUpgrade:
      parameters.table = create_seeded_table(*parameters.tokenizer.vocabulary,
                                             fault.seed ^ to_underlying(embedder.get_bundle()->get_space()));
      break;
    case FaultKind::kCells:
      parameters.cells = parameters.cells ? add_cell_noise(fault, *parameters.cells) : nullptr;
      break;
    case FaultKind::kTerms:
    case FaultKind::kQueryWeights:
      parameters.terms = parameters.terms ? change_terms(fault, *parameters.terms) : nullptr;
      break;
    case FaultKind::kJitter:
      parameters.jitter = create_jitter(fault);
      break;
  }
  return {embedder.get_bundle(), std::move(parameters), embedder.get_kernel()};
}

}  // namespace driftless
