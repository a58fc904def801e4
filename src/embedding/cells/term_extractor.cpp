#include "embedding/cells/term_extractor.h"

#include <algorithm>

#include "embedding/kernels/lanes.h"
#include "embedding/kernels/sorting_network.h"

namespace driftless {
namespace {

TermKey compute_hashed_key(uint64_t token_key, uint32_t seed) {
  return kFirstHashedTermKey + (((token_key >> 32) ^ seed) * (kTermKeyLimit - kFirstHashedTermKey) >> 32);
}

// Whether other words can have the token's stem.
bool has_shared_stem(const Token& token, uint32_t stem_length) {
  return token.key != token.stem_key || (token.spelling_size >= stem_length && !token.is_unspaced());
}

// Heavier terms have higher priorities, and among equally heavy ones, those with smaller keys.
constexpr uint64_t encode_priority(TermKey key, TermWeight weight) {
  return uint64_t{weight} << 32 | ~key;
}
constexpr TermKey decode_key(uint64_t priority) {
  return ~static_cast<TermKey>(priority);
}
constexpr TermWeight decode_weight(uint64_t priority) {
  return priority >> 32;
}

// Moves the highest priorities of at most max_count distinct keys to the front, in descending order, and
// returns them. Terms without a weight are left out.
std::span<const uint64_t> select_heaviest_terms(std::span<uint64_t> priorities, size_t max_count) {
  uint64_t* const begin = priorities.data();
  uint64_t* end = begin;
  uint64_t threshold = max_count == 0 ? UINT64_MAX : encode_priority(0, 0);
  for (const uint64_t priority : priorities) {
    if (priority <= threshold) {
      continue;
    }
    uint64_t* replaced = std::ranges::find(begin, end, decode_key(priority), decode_key);
    if (replaced == end) {
      end += end < begin + max_count;
      replaced = end - 1;
    } else if (*replaced >= priority) {
      continue;
    }
    for (; replaced != begin && replaced[-1] < priority; --replaced) {
      *replaced = replaced[-1];
    }
    *replaced = priority;
    threshold = end == begin + max_count ? end[-1] : threshold;
  }
  return {begin, end};
}

}  // namespace

QueryTermSet::QueryTermSet(const TermModel& model, const CellQuery& query) : terms_(query.terms) {
  const std::vector<uint64_t>& pair_keys = model.get_tables().pairs->get_keys();
  for (const QueryTerm& term : query.terms) {
    has_key_[term.key / 2 % kBucketCount] = true;
    if (const uint32_t index = term.key / 2 - 1;
        index < pair_keys.size() && get_pair_term_key(index) == term.key) {
      pair_keys_.push_back(pair_keys[index] >> 32);
    }
  }
}

int32_t QueryTermSet::sum_weights(std::span<const TermKey> keys) const {
  int32_t weight_sum = 0;
  for (const QueryTerm& term : terms_) {
    uint32_t match_count = 0;
    for (const TermKey key : keys) {
      match_count += key == term.key;
    }
    weight_sum += match_count != 0 ? term.weight : 0;
  }
  return weight_sum;
}

std::span<uint64_t> QueryTermSet::select_pairs(std::span<uint64_t> keys, EmbeddingKernel kernel) const {
  const std::span<const uint64_t> query_keys = pair_keys_;
  return run_with_kernel(kernel, [=]<size_t Bytes>(RegisterSize<Bytes>) {
    using Operations = LaneOperations<Bytes>;
    size_t count = 0;
    for (size_t first = 0; first < keys.size(); first += Operations::kLaneCount) {
      const auto short_keys = Operations::load_lanes(keys.data() + first) >> 32;
      typename Operations::Lanes is_match = {};
      for (const uint64_t query_key : query_keys) {
        is_match |= Operations::is_equal(short_keys, query_key);
      }
      for (uint32_t mask = extract_lane_signs(is_match); mask != 0; mask &= mask - 1) {
        if (const size_t index = first + std::countr_zero(mask); index < keys.size()) {
          keys[count++] = keys[index];
        }
      }
    }
    return keys.first(count);
  });
}

std::span<uint64_t> TermExtractor::list_ordered_pairs(const TextAnalysis& analysis,
                                                      uint32_t skipped_word_count, EmbeddingKernel kernel) {
  // A label has the highest bit for a word, and this one.
  constexpr uint64_t kPhraseBit = get_descriptor_bit(Token::kStartsPhrase);
  const TokenColumns tokens = analysis.tokens;
  const uint32_t* rows = analysis.rows.data();
  const size_t capacity = 1 + tokens.size() + kMaxLaneCount;
  uint64_t* labels = grow_buffer(word_labels_, capacity) + 1;
  uint64_t* stem_keys = grow_buffer(word_stem_keys_, capacity) + 1;
  uint64_t* pair_keys = grow_buffer(pair_keys_, capacity);
  return run_with_kernel(kernel, [=]<size_t Bytes>(RegisterSize<Bytes>) {
    using Operations = LaneOperations<Bytes>;
    using Lanes = typename Operations::Lanes;
    size_t word_count = 0;
    Lanes indexes = Operations::create_lane_indexes();
    for (size_t first = 0; first < tokens.size(); first += Operations::kLaneCount) {
      const Lanes descriptor = Operations::load_lanes(tokens.descriptors + first);
      const Lanes is_word =
          ~(Operations::is_below(Operations::load_extended(rows + first), skipped_word_count) |
            Operations::has_bit(descriptor, get_descriptor_bit(Token::kCompound)));
      const uint32_t mask = extract_lane_signs((is_word | Operations::has_bit(descriptor, kPhraseBit)) &
                                               Operations::is_below(indexes, tokens.size()));
      store_selected_lanes((is_word & ~kPhraseBit) | (descriptor & kPhraseBit), mask, labels + word_count);
      word_count += store_selected_lanes(Operations::load_lanes(tokens.stem_keys + first), mask,
                                         stem_keys + word_count);
      indexes += Operations::kLaneCount;
    }
    std::fill_n(labels + word_count, kMaxLaneCount, 0);
    size_t pair_count = 0;
    for (size_t first = 0; first < word_count; first += Operations::kLaneCount) {
      const Lanes label = Operations::load_lanes(labels + first);
      const Lanes is_pair =
          label & Operations::load_lanes(labels + first - 1) & ~Operations::has_bit(label, kPhraseBit);
      pair_count +=
          store_selected_lanes(compute_ordered_pair_key(Operations::load_lanes(stem_keys + first - 1),
                                                        Operations::load_lanes(stem_keys + first)),
                               extract_lane_signs(is_pair), pair_keys + pair_count);
    }
    return std::span(pair_keys, pair_count);
  });
}

// Calls visit_term(is_term, key, weights, weight_index) for each term of the text, for some repeatedly. The
// calls in which is_term is false spare the loops a branch, and their other arguments must not be used.
template <typename Visitor>
void TermExtractor::visit_terms(const ModelParameters& parameters, const TextFeatures& text,
                                EmbeddingKernel kernel, const QueryTermSet* filter, Visitor visit_term) {
  const TermSettings& settings = parameters.terms->get_settings();
  const TermTables& tables = parameters.terms->get_tables();
  const Vocabulary& vocabulary = *parameters.tokenizer.vocabulary;
  const TextAnalysis& analysis = text.analysis;
  std::span<const uint64_t> pairs;
  if (filter == nullptr ? !tables.pair_weights.empty() : filter->has_pairs()) {
    const std::span<uint64_t> listed = list_ordered_pairs(analysis, settings.skipped_word_count, kernel);
    pairs = filter == nullptr ? listed : filter->select_pairs(listed, kernel);
  }
  tables.pairs->prefetch_slots(pairs, grow_buffer(slot_indexes_, pairs.size() + kLoopPaddingCount));

  const uint32_t stop_word_count = vocabulary.get_stop_word_count();
  const uint32_t word_count = tables.word_weights.size() - stop_word_count;
  const TermWeight* word_weights = tables.word_weights.data();
  const auto visit_row = [&](uint32_t row) {
    visit_term(row - stop_word_count < word_count, get_word_term_key(row), word_weights, row);
  };
  const auto visit_unknown_token = [&](const Token& token) {
    visit_term(true, compute_hashed_key(token.key, settings.hash_seed), &settings.unknown_word_weight, 0);
    visit_term(has_shared_stem(token, parameters.tokenizer.stem_length),
               compute_hashed_key(~token.stem_key, settings.hash_seed), &settings.unknown_stem_weight, 0);
  };
  const std::span<const Feature> token_features = text.features.first(text.token_feature_count);
  if (filter != nullptr) {
    uint32_t* candidates = grow_buffer(candidate_rows_, token_features.size());
    size_t candidate_count = 0;
#pragma GCC unroll 4
    for (const Feature& feature : token_features) {
      const uint32_t row = feature.row;
      candidates[candidate_count] = row;
      candidate_count += filter->may_contain_word(row);
    }
    std::for_each_n(candidates, candidate_count, visit_row);
  } else {
#pragma GCC unroll 4
    for (const Feature& feature : token_features) {
      visit_row(feature.row);
    }
  }
  for (const size_t index : analysis.stemmed_tokens) {
    visit_unknown_token(analysis.tokens[index]);
  }
  // The parts of a known compound read no row, but have the terms that they would have alone.
  for (const uint32_t index : analysis.known_compound_parts) {
    const Token token = analysis.tokens[index];
    const uint32_t row = vocabulary.find_row(token.key);
    row == Vocabulary::kNoRow ? visit_unknown_token(token) : visit_row(row);
  }

  tables.pairs->read_rows(pairs, slot_indexes_.data(),
                          grow_buffer(pair_indexes_, pairs.size() + kLoopPaddingCount));
  for (const uint32_t index : std::span(pair_indexes_).first(pairs.size())) {
    visit_term(index != Vocabulary::kNoRow, get_pair_term_key(index), tables.pair_weights.data(), index);
  }
}

int32_t TermExtractor::score_terms(const ModelParameters& parameters, const TextFeatures& text,
                                   EmbeddingKernel kernel, const QueryTermSet& query_terms) {
  TermKey* keys = grow_buffer(keys_, 3 * text.analysis.tokens.size() + 1);
  return run_with_kernel(kernel, [&](auto /*register_size*/) {
    size_t count = 0;
    visit_terms(
        parameters, text, kernel, &query_terms,
        [&, keys](bool is_term, TermKey key, const TermWeight* /*weights*/, uint32_t /*weight_index*/) {
          keys[count] = key;
          count += is_term & query_terms.may_contain(key);
        });
    return query_terms.sum_weights({keys, count}) * kTermWeightUnit;
  });
}

std::span<const TermKey> TermExtractor::list_passage_terms(const ModelParameters& parameters,
                                                           const TextFeatures& text, EmbeddingKernel kernel) {
  TermKey* keys = grow_buffer(keys_, 3 * text.analysis.tokens.size() + kSortPaddingCount);
  const size_t count = run_with_kernel(kernel, [&](auto /*register_size*/) {
    size_t key_count = 0;
    visit_terms(
        parameters, text, kernel, nullptr,
        [&, keys](bool is_term, TermKey key, const TermWeight* /*weights*/, uint32_t /*weight_index*/) {
          keys[key_count] = key;
          key_count += is_term;
        });
    return key_count;
  });
  run_with_kernel(kernel, [&]<size_t Bytes>(RegisterSize<Bytes>) {
    SortingNetwork<Bytes>::sort_values({keys, count});
  });
  size_t distinct_count = 0;
  TermKey previous_key = 0;
#pragma GCC unroll 4
  for (const TermKey key : std::span(keys, count)) {
    keys[distinct_count] = key;
    distinct_count += key != std::exchange(previous_key, key);
  }
  return {keys, distinct_count};
}

std::span<const QueryTerm> TermExtractor::list_query_terms(const ModelParameters& parameters,
                                                           const TextFeatures& text, EmbeddingKernel kernel) {
  const size_t capacity = 3 * text.analysis.tokens.size() + 1;
  TermKey* keys = grow_buffer(keys_, capacity);
  const TermWeight** weight_pointers = grow_buffer(weight_pointers_, capacity);
  const size_t priority_count = run_with_kernel(kernel, [&](auto /*register_size*/) {
    size_t count = 0;
    visit_terms(parameters, text, kernel, nullptr,
                [&, keys, weight_pointers](bool is_term, TermKey key, const TermWeight* weights,
                                           uint32_t weight_index) {
                  keys[count] = key;
                  weight_pointers[count] = weights + (weight_index & -uint32_t{is_term});
                  count += is_term;
                });
    return count;
  });
  uint64_t* priorities = grow_buffer(term_priorities_, priority_count);
  for (size_t index = 0; index < priority_count; ++index) {
    priorities[index] = encode_priority(keys[index], *weight_pointers[index]);
  }
  const TermSettings& settings = parameters.terms->get_settings();
  // A word of a script without spaces takes several terms: its characters, and their pairs.
  const std::span<const uint64_t> terms = select_heaviest_terms(
      {priorities, priority_count},
      text.analysis.tokens.unspaced_count != 0 ? kMaxQueryTermCount : settings.max_query_term_count);
  uint32_t weight_sum = 0;
  for (const uint64_t term : terms) {
    weight_sum += decode_weight(term);
  }
  // A query of one token asks for that word. No closeness of codes, such as a shared prefix gives, may
  // outweigh it.
  const uint32_t query_weight_sum =
      text.analysis.tokens.size() == 1 ? kMaxTermWeightSum : settings.query_weight_sum;
  // Rounding the running sum makes the weights add up to query_weight_sum exactly.
  query_terms_.clear();
  uint32_t running_sum = 0;
  uint32_t assigned_sum = 0;
  for (const uint64_t term : terms) {
    running_sum += decode_weight(term);
    const uint32_t rounded_sum = (running_sum * query_weight_sum + weight_sum / 2) / weight_sum;
    if (rounded_sum > assigned_sum) {
      query_terms_.push_back({decode_key(term), static_cast<uint8_t>(rounded_sum - assigned_sum)});
      assigned_sum = rounded_sum;
    }
  }
  std::ranges::sort(query_terms_, {}, &QueryTerm::key);
  return query_terms_;
}

TermExtractor& get_thread_term_extractor() {
  thread_local TermExtractor extractor;
  return extractor;
}

}  // namespace driftless
