#include "embedding/cells/term_extractor.h"

#include <algorithm>

#include "embedding/kernels/register_operations.h"

namespace driftless {
namespace {

// Sorting by rank takes quadratic time, but has no branch to mispredict.
constexpr size_t kMaxRankSortedCount = 512;
constexpr size_t kMaxRankedLaneCount = 64;

TermKey compute_hashed_key(uint64_t token_key) {
  return kFirstHashedTermKey + ((token_key >> 32) * (kTermKeyLimit - kFirstHashedTermKey) >> 32);
}

// Calls visit_term(key, weight) for each term of the text, some repeatedly, and with key 0 for no term.
template <typename Visitor>
void visit_terms(const ModelParameters& parameters, const TextFeatures& text, Visitor visit_term) {
  const RowTerms* rows = parameters.terms->rows.data();
  for (const Feature& feature : text.features.first(text.direct_feature_count)) {
    const RowTerms terms = rows[feature.row];
    visit_term(terms.stem.get_key(), terms.stem.get_weight());
    visit_term(terms.word.get_key(), terms.word.get_weight());
  }
  const TermSettings& settings = parameters.terms->settings;
  const TextAnalysis& analysis = text.analysis;
  const size_t key_count = parameters.tokenizer.vocabulary->get_keys().size();
  const uint32_t* stem_row = analysis.rows.data() + analysis.tokens.size() + analysis.pairs.size();
  for (const uint32_t index : analysis.stemmed_tokens) {
    const Token& token = analysis.tokens[index];
    const KnownTerm stem = rows[*stem_row].stem;
    const bool is_stem_known = *stem_row++ < key_count;
    visit_term(is_stem_known ? stem.get_key() : compute_hashed_key(token.stem_key),
               is_stem_known ? stem.get_weight() : settings.unknown_stem_weight);
    const bool can_share_stem =
        token.key != token.stem_key || (token.spelling_size >= parameters.tokenizer.stem_length &&
                                        (token.flags & (Token::kUnspaced | Token::kBigram)) == 0);
    visit_term(can_share_stem ? compute_hashed_key(~token.key) : 0, settings.unknown_word_weight);
  }
}

// Writes each key to the index that equals the number of smaller keys, so duplicates leave gaps. The keys
// are below 2^31, and may be read up to kMaxRankedLaneCount past their end.
template <size_t Bytes>
void place_by_rank(std::span<const TermKey> keys, TermKey* output) {
  using Lanes = typename Register<uint32_t, Bytes>::Type;
  constexpr size_t kRegisterCount = 4;
  constexpr size_t kLaneCount = kRegisterCount * Bytes / sizeof(TermKey);
  for (size_t first = 0; first < keys.size(); first += kLaneCount) {
    Lanes lanes[kRegisterCount];
    Lanes rank_lanes[kRegisterCount] = {};
    std::memcpy(lanes, keys.data() + first, sizeof(lanes));
    for (const TermKey key : keys) {
#pragma GCC unroll 4
      for (size_t index = 0; index < kRegisterCount; ++index) {
        rank_lanes[index] += (key - lanes[index]) >> 31;
      }
    }
    uint32_t ranks[kLaneCount];
#pragma GCC unroll 4
    for (size_t index = 0; index < kRegisterCount; ++index) {
      const Lanes rank = rank_lanes[index];
      std::memcpy(&ranks[index * kLaneCount / kRegisterCount], &rank, Bytes);
    }
    for (size_t lane = 0; lane < std::min(kLaneCount, keys.size() - first); ++lane) {
      output[ranks[lane]] = keys[first + lane];
    }
  }
}

}  // namespace

std::span<const TermKey> TermExtractor::list_passage_terms(const ModelParameters& parameters,
                                                           const TextFeatures& text, EmbeddingKernel kernel) {
  const size_t max_count = 2 * (text.features.size() + text.analysis.stemmed_tokens.size()) + 1;
  TermKey* keys = grow_buffer(keys_, max_count + kMaxRankedLaneCount);
  TermKey* sorted = grow_buffer(sorted_keys_, max_count);
  size_t count = 0;
  visit_terms(parameters, text, [&](TermKey key, uint32_t /*weight*/) {
    keys[count] = key;
    count += key != 0;
  });
  if (count > kMaxRankSortedCount) {
    std::sort(keys, keys + count);
    return {keys, std::unique(keys, keys + count)};
  }
  std::fill_n(sorted, count, 0);
  run_with_kernel(kernel, [&]<size_t Bytes>(RegisterSize<Bytes>) {
    place_by_rank<Bytes>({keys, count}, sorted);
  });
  size_t distinct_count = 0;
  for (const TermKey key : std::span(sorted, count)) {
    keys[distinct_count] = key;
    distinct_count += key != 0;
  }
  return {keys, distinct_count};
}

std::span<const QueryTerm> TermExtractor::list_query_terms(const ModelParameters& parameters,
                                                           const TextFeatures& text) {
  std::vector<WeightedTerm>& terms = weighted_terms_;
  terms.clear();
  visit_terms(parameters, text, [&](TermKey key, uint32_t weight) {
    if (key != 0 && weight != 0) {
      terms.push_back({key, weight});
    }
  });
  std::ranges::sort(terms, {},
                    [](const WeightedTerm& term) { return uint64_t{~term.weight} << 32 | term.key; });

  const TermSettings& settings = parameters.terms->settings;
  size_t count = 0;
  uint32_t weight_sum = 0;
  for (size_t index = 0; index < terms.size() && count < settings.max_query_term_count; ++index) {
    if (std::ranges::count(std::span(terms).first(count), terms[index].key, &WeightedTerm::key) == 0) {
      weight_sum += terms[index].weight;
      terms[count++] = terms[index];
    }
  }
  // Rounding the running sum makes the weights add up to query_weight_sum exactly.
  query_terms_.clear();
  uint32_t running_sum = 0;
  uint32_t assigned_sum = 0;
  for (const WeightedTerm& term : std::span(terms).first(count)) {
    running_sum += term.weight;
    const uint32_t rounded_sum = (running_sum * settings.query_weight_sum + weight_sum / 2) / weight_sum;
    if (rounded_sum > assigned_sum) {
      query_terms_.push_back({term.key, static_cast<uint8_t>(rounded_sum - assigned_sum)});
      assigned_sum = rounded_sum;
    }
  }
  std::ranges::sort(query_terms_, {}, &QueryTerm::key);
  return query_terms_;
}

}  // namespace driftless
