#include "embedding/fitting/vocabulary_fitting.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>

#include "embedding/fitting/passage_counter.h"
#include "embedding/text/word_rules.h"

namespace driftless {
namespace {

// journal/embedding-model.md compares other values of these constants.
constexpr size_t kMaxTermCount = kMaxRowCount - kHashedRowCount;
constexpr size_t kMaxSpellingBytes = 64;
constexpr size_t kMaxStopWordLength = 3;
constexpr float kMinStopWordShare = 0.15F;  // Of the passages.
// A term competes for a row with the number of its passages, divided by the minimum of its kind.
constexpr float kMinStemPassageCount = 5;
constexpr float kMinPairPassageCount = 10;
constexpr float kMinCompoundPassageCount = 3;
// A word that is split less often than this was only hyphenated at the end of a line.
constexpr float kMinCompoundShare = 0.2F;

// Keeps the kMaxTermCount terms of the highest priority, whatever the order in which they are offered.
class TermSelection {
 public:
  void offer(uint64_t key, TermKind kind, uint32_t passage_count, float min_passage_count) {
    if (const float priority = static_cast<float>(passage_count) / min_passage_count; priority >= 1) {
      candidates_.push_back({key, kind, passage_count, priority});
    }
    if (candidates_.size() >= 2 * kMaxTermCount) {
      remove_excess();
    }
  }

  // Returns the stop words, and then the other terms by descending frequency, which keeps the entries that
  // most texts read in few cache lines.
  std::vector<Term> list_terms(uint64_t key_mask) {
    remove_excess();
    std::ranges::sort(candidates_, {}, [](const Candidate& candidate) {
      return std::tuple(candidate.kind != TermKind::kStopWord, ~candidate.passage_count, candidate.key,
                        candidate.kind);
    });
    std::vector<Term> terms;
    absl::flat_hash_set<uint64_t> compared_bits;
    for (const Candidate& candidate : candidates_) {
      if (compared_bits.insert(candidate.key & key_mask).second) {
        terms.push_back({candidate.key, candidate.kind, candidate.passage_count, candidate.key});
      }
    }
    return terms;
  }

 private:
  struct Candidate {
    uint64_t key;
    TermKind kind;
    uint32_t passage_count;
    float priority;
  };

  void remove_excess() {
    if (candidates_.size() > kMaxTermCount) {
      // Ties are broken by the low bits, because Vocabulary needs uniformly distributed high bits.
      std::ranges::nth_element(
          candidates_, candidates_.begin() + kMaxTermCount, {}, [](const Candidate& candidate) {
            return std::tuple(-candidate.priority, std::rotl(candidate.key, 48), candidate.kind);
          });
      candidates_.resize(kMaxTermCount);
    }
  }

  std::vector<Candidate> candidates_;
};

struct TokenCounts {
  PassageCounter tokens;
  PassageCounter stems;
  PassageCounter compounds;
  PassageCounter short_words;
  size_t total_count = 0;
};

void count_word(const Token& token, std::string_view spelling, uint32_t passage_index, TokenCounts& counts) {
  if ((token.flags & Token::kCompound) != 0) {
    counts.compounds.add(token.key, passage_index);
  }
  const auto is_first_byte = [](char byte) { return (byte & 0xC0) != 0x80; };
  if (std::cmp_less_equal(std::ranges::count_if(spelling, is_first_byte), kMaxStopWordLength)) {
    counts.short_words.add(token.key, passage_index);
  }
}

TokenCounts count_tokens(const TokenizerSettings& settings, std::span<const std::string_view> texts) {
  TokenCounts counts;
  std::atomic<size_t> total_count = 0;
  count_in_parallel([&](auto owns_key) {
    Tokenizer tokenizer;
    size_t owned_count = 0;
    for (uint32_t index = 0; index < texts.size(); ++index) {
      for (const Token& token : tokenizer.split_text(settings, texts[index])) {
        const bool is_word = (token.flags & (Token::kUnspaced | Token::kBigram)) == 0;
        if (is_word && owns_key(token.stem_key)) {
          counts.stems.add(token.stem_key, index);
        }
        if (owns_key(token.key)) {
          ++owned_count;
          counts.tokens.add(token.key, index);
          if (is_word) {
            count_word(token, tokenizer.get_spelling(token), index, counts);
          }
        }
      }
    }
    total_count += owned_count;
  });
  counts.total_count = total_count;
  return counts;
}

bool has_share(size_t count, size_t total_count, float min_share) {
  return static_cast<float>(count) > min_share * static_cast<float>(total_count);
}

void offer_tokens(const TokenCounts& counts, size_t text_count, TermSelection& selection) {
  counts.tokens.visit_counts([&](uint64_t key, uint32_t count) {
    const bool is_stop_word =
        has_share(count, text_count, kMinStopWordShare) && counts.short_words.get_count(key) != 0;
    selection.offer(key, is_stop_word ? TermKind::kStopWord : TermKind::kToken, count,
                    counts.compounds.get_count(key) == count ? kMinCompoundPassageCount : 1);
  });
  counts.stems.visit_counts([&](uint64_t key, uint32_t count) {
    if (count > 1 && counts.tokens.get_count(key) == 0) {
      selection.offer(key, TermKind::kStem, count, kMinStemPassageCount);
    }
  });
}

void offer_word_pairs(const TokenizerSettings& settings, std::span<const std::string_view> texts,
                      TermSelection& selection) {
  PassageCounter counter;
  count_in_parallel([&](auto owns_key) {
    FeatureExtractor extractor;
    for (uint32_t index = 0; index < texts.size(); ++index) {
      const TextAnalysis analysis = extractor.analyze_text(settings, texts[index]);
      for (const WordPair& pair : analysis.pairs) {
        if (const uint64_t key = analysis.compute_key(pair); owns_key(key)) {
          counter.add(key, index);
        }
      }
    }
  });
  counter.visit_counts([&](uint64_t key, uint32_t count) {
    selection.offer(key, TermKind::kWordPair, count, kMinPairPassageCount);
  });
}

std::shared_ptr<const Vocabulary> create_vocabulary(std::span<const Term> terms, uint64_t key_mask) {
  std::vector<uint64_t> keys(terms.size());
  std::ranges::transform(terms, keys.begin(), &Term::key);
  const size_t stop_word_count = std::ranges::count(terms, TermKind::kStopWord, &Term::kind);
  return Vocabulary::create(std::move(keys), stop_word_count, kHashedRowCount, key_mask).value();
}

// Two spaces keep single letters and digits from being joined again.
std::string join_parts(const FeatureExtractor& extractor, const TokenColumns& tokens, size_t first_index) {
  std::string parts;
  for (size_t index = first_index; index < tokens.size() && (tokens[index].flags & Token::kPart) != 0;
       ++index) {
    parts.append(extractor.get_spelling(tokens[index])).append("  ");
  }
  return parts;
}

// Sets stem_key, spelling and parts of the terms that text holds and earlier texts did not.
void spell_terms(const TokenizerSettings& settings, const TokenCounts& counts, std::string_view text,
                 FeatureExtractor& extractor, std::span<Term> terms) {
  const Vocabulary& vocabulary = *settings.vocabulary;
  const auto set_spelling = [&](uint64_t key, uint64_t stem_key, const auto& format_spelling) {
    const uint32_t row = vocabulary.find_row(key);
    if (row == Vocabulary::kNoRow || !terms[row].spelling.empty()) {
      return;
    }
    // Without its context, a spelling can be split differently: the pair "5 000" is one amount.
    const std::string spelling(format_spelling());
    if (spelling.size() <= kMaxSpellingBytes &&
        std::ranges::count(extract_features(settings, spelling), row, &Feature::row) != 0) {
      terms[row].spelling = spelling;
      terms[row].stem_key = stem_key;
    }
  };
  const TextAnalysis analysis = extractor.analyze_text(settings, text);
  for (size_t index = 0; index < analysis.tokens.size(); ++index) {
    const Token token = analysis.tokens[index];
    const std::string_view spelling = extractor.get_spelling(token);
    set_spelling(token.key, token.stem_key, [&] { return spelling; });
    set_spelling(token.stem_key, token.stem_key,
                 [&] { return truncate_word(remove_footnote_number(spelling), settings.stem_length); });
    const uint32_t row = vocabulary.find_row(token.key);
    if ((token.flags & Token::kCompound) != 0 && row != Vocabulary::kNoRow && terms[row].parts.empty() &&
        has_share(counts.compounds.get_count(token.key), terms[row].passage_count, kMinCompoundShare)) {
      terms[row].parts = join_parts(extractor, analysis.tokens, index + 1);
    }
  }
  for (const WordPair& pair : analysis.pairs) {
    const uint64_t key = analysis.compute_key(pair);
    set_spelling(key, key, [&] {
      return fmt::format("{} {}", extractor.get_spelling(analysis.tokens[pair.first_token]),
                         extractor.get_spelling(analysis.tokens[pair.last_token]));
    });
  }
}

TermStatistics compute_statistics(std::span<const Term> terms, const TokenCounts& counts, size_t text_count) {
  const auto encode_inverse_frequency = [&](size_t passage_count) {
    return static_cast<uint16_t>(std::ceil(TermStatistics::kInverseFrequencyScale *
                                           compute_inverse_frequency(passage_count, text_count)));
  };
  TermStatistics statistics = {.unknown_inverse_frequency = encode_inverse_frequency(0),
                               .mean_token_count = std::max<uint32_t>(counts.total_count / text_count, 1)};
  for (const Term& term : terms) {
    statistics.inverse_frequencies.push_back(
        encode_inverse_frequency(std::max(term.passage_count, counts.stems.get_count(term.stem_key))));
  }
  return statistics;
}

}  // namespace

float compute_inverse_frequency(size_t passage_count, size_t total_passage_count) {
  return static_cast<float>(
      std::log(static_cast<double>(total_passage_count + 1) / (static_cast<double>(passage_count) + 0.5)));
}

FittedVocabulary fit_vocabulary(TokenizerSettings settings, std::span<const std::string_view> texts) {
  const TokenCounts counts = count_tokens(settings, texts);
  TermSelection selection;
  offer_tokens(counts, texts.size(), selection);
  // The pairs depend on the stop words and on the compounds that are known.
  settings.vocabulary = create_vocabulary(selection.list_terms(settings.key_mask), settings.key_mask);
  offer_word_pairs(settings, texts, selection);

  std::vector<Term> terms = selection.list_terms(settings.key_mask);
  settings.vocabulary = create_vocabulary(terms, settings.key_mask);
  FeatureExtractor extractor;
  for (const std::string_view text : texts) {
    spell_terms(settings, counts, text, extractor, terms);
  }
  // No anchor could cover these.
  std::erase_if(terms, [](const Term& term) { return term.spelling.empty(); });
  return {create_vocabulary(terms, settings.key_mask), terms,
          compute_statistics(terms, counts, texts.size())};
}

}  // namespace driftless
