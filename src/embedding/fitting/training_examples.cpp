#include "embedding/fitting/training_examples.h"

#include <algorithm>
#include <array>

#include "common/concurrency/parallel.h"
#include "embedding/text/word_rules.h"

namespace driftless {
namespace {

// Lengths are in positions. journal/embedding-model.md compares other values of these constants.
constexpr uint32_t kMinPassageLength = 8;
constexpr uint16_t kMaxPassageLength = 1024;
constexpr uint32_t kMinSpanLength = 2;
constexpr uint32_t kMaxSpanLength = 24;
constexpr uint32_t kMaxHeadingLength = 6;
constexpr uint32_t kMinLengthAfterHeading = 15;
constexpr size_t kMinContentWordBytes = 4;
constexpr float kHeadingProbability = 0.6F;
constexpr float kQueryRemovalProbability = 0.6F;
constexpr float kPassageDropout = 0.2F;
constexpr float kQueryPairDropout = 0.3F;
constexpr uint32_t kMaxNoiseWordCount = 6;
constexpr float kNoiseWordProbability = 0.25F;

// positions holds the position of each token.
std::vector<RowOccurrence> list_occurrences(const TextAnalysis& analysis, std::span<const uint32_t> positions,
                                            size_t vocabulary_size) {
  std::vector<RowOccurrence> occurrences;
  occurrences.reserve(analysis.rows.size());
  const uint32_t* next_row = analysis.rows.data();
  const auto add_next_row = [&](uint32_t first_position, uint32_t last_position) {
    if (const uint32_t row = *next_row++; row < vocabulary_size && last_position < kMaxPassageLength) {
      occurrences.push_back(
          {row, static_cast<uint16_t>(first_position), static_cast<uint16_t>(last_position)});
    }
  };
  for (size_t index = 0; index < positions.size(); ++index) {
    add_next_row(positions[index] - ((analysis.tokens[index].flags & Token::kBigram) != 0), positions[index]);
  }
  for (const WordPair& pair : analysis.pairs) {
    add_next_row(positions[pair.first_token], positions[pair.last_token]);
  }
  for (const size_t index : analysis.stemmed_tokens) {
    add_next_row(positions[index], positions[index]);
  }
  return occurrences;
}

TrainingPassage encode_passage(const TokenizerSettings& settings, std::string_view text,
                               FeatureExtractor& extractor) {
  const TextAnalysis analysis = extractor.analyze_text(settings, text);
  TrainingPassage passage;
  std::vector<uint32_t> positions;
  uint32_t sentence_begin = 0;
  bool has_content_word = false;
  for (size_t index = 0; index < analysis.tokens.size(); ++index) {
    const Token token = analysis.tokens[index];
    if ((token.flags & Token::kStartsSentence) != 0) {
      if (has_content_word && passage.position_count - sentence_begin <= kMaxHeadingLength) {
        passage.headings.push_back({sentence_begin, passage.position_count});
      }
      sentence_begin = passage.position_count;
      has_content_word = false;
    }
    const std::string_view spelling = extractor.get_spelling(token);
    has_content_word |= token.has_own_position() && spelling.size() >= kMinContentWordBytes &&
                        std::ranges::none_of(spelling, is_ascii_digit);
    positions.push_back(passage.position_count - ((token.flags & Token::kBigram) != 0));
    passage.position_count += token.has_own_position();
  }
  passage.position_count = std::min<uint32_t>(passage.position_count, kMaxPassageLength);
  std::erase_if(passage.headings, [&](const TokenPositionRange& heading) {
    return heading.end + kMinLengthAfterHeading > passage.position_count;
  });
  passage.occurrences = list_occurrences(analysis, positions, settings.vocabulary->get_keys().size());
  return passage;
}

TokenPositionRange sample_query_range(const TrainingPassage& passage, SplitMix& generator) {
  if (!passage.headings.empty() && generator.draw_boolean(kHeadingProbability)) {
    return passage.headings[generator.draw_index(passage.headings.size())];
  }
  const uint32_t length = std::min(kMinSpanLength + generator.draw_index(kMaxSpanLength - kMinSpanLength + 1),
                                   passage.position_count / 2);
  const uint32_t begin = generator.draw_index(passage.position_count - length + 1);
  return {begin, begin + length};
}

}  // namespace

TrainingCorpus::TrainingCorpus(const TokenizerSettings& settings, std::span<const Term> terms,
                               std::span<const std::string_view> texts)
    : passages_(texts.size()) {
  constexpr size_t kTextsPerTask = 1024;
  run_in_parallel(texts.size(), kTextsPerTask, [&](size_t first, size_t count) {
    FeatureExtractor extractor;
    for (size_t index = first; index < first + count; ++index) {
      passages_[index] = encode_passage(settings, texts[index], extractor);
    }
  });
  uint32_t sum = 0;
  cumulative_counts_.push_back(sum);
  for (const Term& term : terms) {
    sum += term.kind == TermKind::kStopWord || term.kind == TermKind::kToken ? term.passage_count : 0;
    cumulative_counts_.push_back(sum);
  }
}

std::vector<uint32_t> TrainingCorpus::list_eligible_passages() const {
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < passages_.size(); ++index) {
    if (passages_[index].position_count >= kMinPassageLength && !passages_[index].occurrences.empty()) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

void TrainingCorpus::sample_example(uint32_t passage_index, SplitMix& generator,
                                    TrainingExample& example) const {
  const TrainingPassage& passage = passages_[passage_index];
  const TokenPositionRange query = sample_query_range(passage, generator);
  std::array<uint8_t, kMaxPassageLength> is_kept;
  std::generate_n(is_kept.begin(), passage.position_count,
                  [&] { return !generator.draw_boolean(kPassageDropout); });
  if (generator.draw_boolean(kQueryRemovalProbability)) {
    std::fill(is_kept.begin() + query.begin, is_kept.begin() + query.end, false);
  }

  example.query_rows.clear();
  example.passage_rows.resize(passage.occurrences.size());
  size_t kept_count = 0;
  for (const RowOccurrence& occurrence : passage.occurrences) {
    example.passage_rows[kept_count] = occurrence.row;
    kept_count += is_kept[occurrence.first_position] & is_kept[occurrence.last_position];
    if (query.contains(occurrence.first_position) && query.contains(occurrence.last_position) &&
        (occurrence.first_position == occurrence.last_position ||
         !generator.draw_boolean(kQueryPairDropout))) {
      example.query_rows.push_back(occurrence.row);
    }
  }
  example.passage_rows.resize(kept_count);

  for (uint32_t index = 0; index < kMaxNoiseWordCount && cumulative_counts_.back() > 0; ++index) {
    if (generator.draw_boolean(kNoiseWordProbability)) {
      const auto next =
          std::ranges::upper_bound(cumulative_counts_, generator.draw_index(cumulative_counts_.back()));
      example.query_rows.push_back(next - cumulative_counts_.begin() - 1);
    }
  }
}

}  // namespace driftless
