#include "embedding/cells/term_extractor.h"

#include <algorithm>

#include "embedding/kernels/register_operations.h"

namespace driftless {
namespace {

// Sorting by rank takes quadratic time, but has no branch to mispredict.
constexpr size_t kMaxRankSortedCount = 512;
constexpr size_t kMaxRankedLaneCount = 64;

TermKey compute_hashed_key(uint64_t token_key, uint32_t seed) {
  return kFirstHashedTermKey + (((token_key >> 32) ^ seed) * (kTermKeyLimit - kFirstHashedTermKey) >> 32);
}

// Whether other words can have the token's stem.
bool has_shared_stem(const Token& token, uint32_t stem_length) {
  return token.key != token.stem_key || (token.spelling_size >= stem_length && !token.is_unspaced());
}

// Writes each key to the index that equals the number of smaller keys, so duplicates leave gaps. The keys
// are below 2^31, and may be read up to kMaxRankedLaneCount past their end.
template <size_t Bytes>
void place_by_rank(std::span<const TermKey> keys, TermKey* output) {
  using Lanes = Int32Register<Bytes>;
  constexpr size_t kRegisterCount = 4;
  constexpr size_t kLaneCount = kRegisterCount * Bytes / sizeof(TermKey);
  for (size_t first = 0; first < keys.size(); first += kLaneCount) {
    Lanes lanes[kRegisterCount];
    Lanes rank_lanes[kRegisterCount] = {};
    std::memcpy(lanes, keys.data() + first, sizeof(lanes));
    for (const TermKey key : keys) {
#pragma GCC unroll 4
      for (size_t index = 0; index < kRegisterCount; ++index) {
        count_greater(lanes[index], static_cast<int32_t>(key), rank_lanes[index]);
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

TermFilter::TermFilter(const TermModel& model, const CellQuery& query) {
  const std::vector<uint64_t>& pair_keys = model.get_tables().pairs->get_keys();
  for (const QueryTerm& term : query.terms) {
    has_key_[term.key % kBucketCount] = true;
    if (const uint32_t index = term.key / 2 - 1;
        index < pair_keys.size() && get_pair_term_key(index) == term.key) {
      has_pair_[(pair_keys[index] >> 32) % kBucketCount] = has_pairs_ = true;
    }
  }
}

// The loop has no branch, because one on stop words would be mispredicted every few tokens.
std::span<OrderedPair> TermExtractor::list_ordered_pairs(const TextAnalysis& analysis,
                                                         uint32_t skipped_word_count) {
  OrderedPair* pairs = grow_buffer(pairs_, analysis.tokens.size());
  size_t count = 0;
  uint64_t previous_key = 0;
  uint32_t has_previous = 0;
  for (size_t index = 0; index < analysis.tokens.size(); ++index) {
    const Token& token = analysis.tokens[index];
    const uint32_t is_word = static_cast<uint32_t>(analysis.rows[index] >= skipped_word_count) &
                             static_cast<uint32_t>((token.flags & Token::kCompound) == 0);
    has_previous &= static_cast<uint32_t>((token.flags & Token::kStartsPhrase) == 0);
    pairs[count].key = compute_ordered_pair_key(previous_key, token.stem_key);
    count += is_word & has_previous;
    has_previous |= is_word;
    previous_key ^= (previous_key ^ token.stem_key) & -uint64_t{is_word};
  }
  return {pairs, count};
}

// Calls visit_term(is_term, key, get_weight) for each term of the text, for some repeatedly. The calls in
// which is_term is false spare the loops a branch, and their other arguments must not be used.
template <typename Visitor>
void TermExtractor::visit_terms(const ModelParameters& parameters, const TextFeatures& text,
                                const TermFilter* filter, Visitor visit_term) {
  const TermSettings& settings = parameters.terms->get_settings();
  const TermTables& tables = parameters.terms->get_tables();
  const Vocabulary& vocabulary = *parameters.tokenizer.vocabulary;
  const TextAnalysis& analysis = text.analysis;
  std::span<const OrderedPair> pairs;
  if (filter == nullptr ? !tables.pair_weights.empty() : filter->has_pairs()) {
    const std::span<OrderedPair> listed = list_ordered_pairs(analysis, settings.skipped_word_count);
    const auto is_omitted = [&](const OrderedPair& pair) { return !filter->passes_pair(pair); };
    pairs = {listed.begin(),
             filter == nullptr ? listed.end() : std::remove_if(listed.begin(), listed.end(), is_omitted)};
  }
  tables.pairs->prefetch_slots(pairs, grow_buffer(slot_indexes_, pairs.size()));

  const uint32_t stop_word_count = vocabulary.get_stop_word_count();
  const uint32_t word_count = tables.word_weights.size() - stop_word_count;
  const auto visit_row = [&](uint32_t row) {
    visit_term(row - stop_word_count < word_count, get_word_term_key(row),
               [&] { return tables.word_weights[row]; });
  };
  const auto visit_unknown_token = [&](const Token& token) {
    visit_term(true, compute_hashed_key(token.key, settings.hash_seed),
               [&] { return settings.unknown_word_weight; });
    visit_term(has_shared_stem(token, parameters.tokenizer.stem_length),
               compute_hashed_key(~token.stem_key, settings.hash_seed),
               [&] { return settings.unknown_stem_weight; });
  };
  for (const Feature& feature : text.features.first(text.token_feature_count)) {
    visit_row(feature.row);
  }
  for (const uint32_t index : analysis.stemmed_tokens) {
    visit_unknown_token(analysis.tokens[index]);
  }
  // The parts of a known compound read no row, but have the terms that they would have alone.
  const std::span<const uint32_t> rows = analysis.rows.first(analysis.tokens.size());
  for (auto part = rows.begin(); (part = std::find(part, rows.end(), Vocabulary::kNoRow)) != rows.end();
       ++part) {
    const Token& token = analysis.tokens[part - rows.begin()];
    const uint32_t row = vocabulary.find_row(token.key);
    row == Vocabulary::kNoRow ? visit_unknown_token(token) : visit_row(row);
  }

  tables.pairs->read_rows(pairs, slot_indexes_.data(), grow_buffer(pair_indexes_, pairs.size()));
  for (const uint32_t index : std::span(pair_indexes_).first(pairs.size())) {
    visit_term(index != Vocabulary::kNoRow, get_pair_term_key(index),
               [&] { return tables.pair_weights[index]; });
  }
}

std::span<const TermKey> TermExtractor::list_passage_terms(const ModelParameters& parameters,
                                                           const TextFeatures& text, EmbeddingKernel kernel,
                                                           const TermFilter* filter) {
  const size_t max_count = 3 * text.analysis.tokens.size() + 1;
  TermKey* keys = grow_buffer(keys_, max_count + kMaxRankedLaneCount);
  TermKey* sorted = grow_buffer(sorted_keys_, max_count);
  size_t count = 0;
  run_with_kernel(kernel, [&](auto /*register_size*/) {
    size_t visited_count = 0;
    visit_terms(parameters, text, filter, [&](bool is_term, TermKey key, auto /*get_weight*/) {
      keys[visited_count] = key;
      visited_count += is_term;
    });
    count = visited_count;
  });
  if (filter != nullptr) {
    count = std::remove_if(keys, keys + count, [&](TermKey key) { return !filter->passes_key(key); }) - keys;
  }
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
  visit_terms(parameters, text, nullptr, [&](bool is_term, TermKey key, auto get_weight) {
    if (is_term && get_weight() != 0) {
      terms.push_back({key, get_weight()});
    }
  });
  std::ranges::sort(terms, {},
                    [](const WeightedTerm& term) { return ~uint64_t{term.weight} << 32 | term.key; });

  const TermSettings& settings = parameters.terms->get_settings();
  // A word of a script without spaces takes several terms: its characters, and their pairs.
  const size_t max_count = std::ranges::any_of(text.analysis.tokens, &Token::is_unspaced)
                               ? kMaxQueryTermCount
                               : settings.max_query_term_count;
  size_t count = 0;
  uint32_t weight_sum = 0;
  for (size_t index = 0; index < terms.size() && count < max_count; ++index) {
    if (std::ranges::count(std::span(terms).first(count), terms[index].key, &WeightedTerm::key) == 0) {
      weight_sum += terms[index].weight;
      terms[count++] = terms[index];
    }
  }
  // A query of one token asks for that word. No closeness of codes, such as a shared prefix gives, may
  // outweigh it.
  const uint32_t query_weight_sum =
      text.analysis.tokens.size() == 1 ? kMaxTermWeightSum : settings.query_weight_sum;
  // Rounding the running sum makes the weights add up to query_weight_sum exactly.
  query_terms_.clear();
  uint32_t running_sum = 0;
  uint32_t assigned_sum = 0;
  for (const WeightedTerm& term : std::span(terms).first(count)) {
    running_sum += term.weight;
    const uint32_t rounded_sum = (running_sum * query_weight_sum + weight_sum / 2) / weight_sum;
    if (rounded_sum > assigned_sum) {
      query_terms_.push_back({term.key, static_cast<uint8_t>(rounded_sum - assigned_sum)});
      assigned_sum = rounded_sum;
    }
  }
  std::ranges::sort(query_terms_, {}, &QueryTerm::key);
  return query_terms_;
}

}  // namespace driftless
