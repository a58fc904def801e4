#include "words/index/segment_builder.h"

#include <absl/container/flat_hash_map.h>

#include <array>
#include <numeric>
#include <optional>
#include <utility>

#include "common/hash.h"
#include "index/multiversioned.h"
#include "index/store/scratch_vector.h"
#include "words/index/posting_codec.h"
#include "words/index/segment_vocabulary.h"
#include "words/index/terms.h"
#include "words/index/word_segment.h"
#include "words/text/characters.h"
#include "words/text/token_graph.h"

namespace driftless {
namespace {

constexpr size_t kMaxTextBytesPerSegment = size_t{96} << 20;
// Fewer texts are cheaper to read than to index, and a small segment would otherwise index all pairs.
constexpr size_t kMinPairPassageCount = 32;
constexpr size_t kSampleCount = 8;

// Ends each run of successive words.
constexpr WordId kNoWord = UINT32_MAX;
// From this passage on, a segment is expected to become full.
constexpr size_t kReservingPassageCount = 8193;

// One word of a passage.
struct [[gnu::packed]] WordOccurrence {
  uint32_t successor;  // 1 plus the ID of the next word, or zero at the end of a run.
  uint16_t offset;
};

// offsets do not descend.
std::span<const uint16_t> remove_duplicates(std::span<uint16_t> offsets) {
  size_t count = 0;
  for (int32_t previous = -1; const uint16_t offset : offsets) {
    offsets[count] = offset;
    count += offset != std::exchange(previous, offset) ? 1 : 0;
  }
  return offsets.first(count);
}

struct EncodedTerm {
  std::string term;
  size_t posting_count = 0;
  std::string bytes;
};

// Compares the first 16 bytes as a number, which decides most comparisons without reading the terms.
std::vector<const EncodedTerm*> sort_terms(std::span<const EncodedTerm> terms) {
  using Entry = std::pair<std::array<uint64_t, 2>, const EncodedTerm*>;
  std::vector<Entry> entries;
  entries.reserve(terms.size());
  for (const EncodedTerm& term : terms) {
    std::array<uint64_t, 2> prefix{};
    term.term.copy(reinterpret_cast<char*>(prefix.data()), sizeof(prefix));
    entries.push_back({{__builtin_bswap64(prefix[0]), __builtin_bswap64(prefix[1])}, &term});
  }
  std::ranges::sort(entries, [](const Entry& left, const Entry& right) {
    return std::tie(left.first[0], left.first[1], left.second->term) <
           std::tie(right.first[0], right.first[1], right.second->term);
  });
  std::vector<const EncodedTerm*> sorted_terms(entries.size());
  std::ranges::transform(entries, sorted_terms.begin(), &Entry::second);
  return sorted_terms;
}

// Encodes the ranks of offsets among the passages that have both words, which halves the size of a pair's
// list. Returns nothing if those are fewer than min_passage_count.
[[DRIFTLESS_MULTIVERSIONED]] std::optional<std::string> encode_pair_postings(
    std::span<const uint16_t> offsets, std::span<const uint64_t> first_word_bits,
    std::span<const uint64_t> second_word_bits, size_t min_passage_count) {
  constexpr size_t kWordBits = 64;
  std::array<uint16_t, kMaxWordSegmentVersionCount / kWordBits> first_ranks;  // NOLINT(*-member-init)
  size_t common_count = 0;
  // A bitmap ends with padding.
  for (size_t index = 0; index < std::min(first_word_bits.size(), first_ranks.size()); ++index) {
    first_ranks[index] = common_count;
    common_count += std::popcount(first_word_bits[index] & second_word_bits[index]);
  }
  if (common_count < min_passage_count) {
    return std::nullopt;
  }
  std::vector<uint16_t> ranks(offsets.size());
  for (size_t position = 0; position < offsets.size(); ++position) {
    const size_t index = offsets[position] / kWordBits;
    ranks[position] =
        first_ranks[index] + std::popcount(first_word_bits[index] & second_word_bits[index] &
                                           ((uint64_t{1} << offsets[position] % kWordBits) - 1));
  }
  return encode_postings(ranks, common_count);
}

}  // namespace

class WordSegmentBuilder::State {
 public:
  State(Version begin, size_t pair_divisor) : begin_(begin), pair_divisor_(pair_divisor) {}

  void add_passage(Version version, std::string_view stored_text) {
    DRIFTLESS_CHECK(version - begin_ < kMaxWordSegmentVersionCount);
    const auto offset = static_cast<uint16_t>(version - begin_);
    text_bytes_ += stored_text.size();
    graph_.clear();
    graph_.append_passage(stored_text);
    sequence_.clear();
    words_.add_tokens(graph_, sequence_);
    if (graph_.has_alternatives()) {
      add_alternatives(offset);
    }
    append_sequence();
    passages_.push_back({offset, hash_bytes(stored_text), all_words_.size()});

    other_lists_[make_term(WordTermKind::kIndexed)].push_back(offset);
    if (const size_t token_count = graph_.compute_min_token_count();
        token_count <= kMaxLengthTermTokenCount) {
      other_lists_[make_length_term(token_count)].push_back(offset);
    }
    visit_next_tokens(0, [&](std::string_view token, TokenNode /*end*/) {
      other_lists_[make_term(WordTermKind::kFirstWord, token)].push_back(offset);
    });
    if (graph_.get_last_node() > 0) {
      other_lists_[make_term(WordTermKind::kLastWord, graph_.get_token(graph_.get_last_node() - 1))]
          .push_back(offset);
    }
  }

  bool is_full() const { return text_bytes_ >= kMaxTextBytesPerSegment; }

  Result<std::string> serialize_segment(Version end) {
    const size_t version_count = end - begin_;
    proto::WordSegmentHeader header = make_header(end);
    std::vector<EncodedTerm> terms;
    sort_occurrences();
    encode_pairs(encode_words(version_count, header.min_pair_passage_count(), terms),
                 header.min_pair_passage_count(), terms);
    for (auto& [term, list] : other_lists_) {
      const std::span<const uint16_t> offsets = remove_duplicates(list);
      terms.push_back({term, offsets.size(), encode_postings(offsets, version_count)});
    }
    WordSegmentWriter writer(std::move(header));
    for (const EncodedTerm* term : sort_terms(terms)) {
      writer.append_term(term->term, {term->posting_count, term->bytes});
    }
    return verify_word_characters(characters_).map([&] { return writer.take_bytes(); });
  }

 private:
  struct Passage {
    uint16_t offset;
    uint64_t text_hash;
    size_t word_end;  // In all_words_.
  };

  struct FrequentWord {
    WordId id;
    RowBitmap offsets;
  };

  void append_sequence() {
    if (passages_.size() == kReservingPassageCount) {
      all_words_.reserve(all_words_.size() * 9);
    }
    sequence_.push_back(kNoWord);
    all_words_.insert(all_words_.end(), sequence_.begin(), sequence_.end());
    occurrence_ends_.resize(words_.get_word_count() + 1);
    for (uint32_t* const counts = occurrence_ends_.data(); const WordId word : sequence_) {
      ++counts[word + 1];
    }
  }

  template <typename Visitor>
  void visit_next_tokens(TokenNode node, const Visitor& visit) const {
    graph_.visit_skip_closure(node, [&](TokenNode begin) { graph_.visit_tokens(begin, visit); });
  }

  // Adds the words, pairs and last words of the paths that use a join or a skip.
  void add_alternatives(uint16_t offset) {
    for (TokenNode node = 0; node < graph_.get_last_node(); ++node) {
      graph_.visit_tokens(node, [&](std::string_view token, TokenNode end) {
        visit_next_tokens(end, [&](std::string_view next_token, TokenNode next_end) {
          if (next_end != node + 2) {
            sequence_.insert(sequence_.end(), {kNoWord, words_.add_word(token), words_.add_word(next_token)});
          }
        });
        graph_.visit_skip_closure(end, [&](TokenNode reached) {
          if (reached == graph_.get_last_node()) {
            sequence_.insert(sequence_.end(), {kNoWord, words_.add_word(token)});
            other_lists_[make_term(WordTermKind::kLastWord, token)].push_back(offset);
          }
        });
      });
    }
  }

  proto::WordSegmentHeader make_header(Version end) const {
    proto::WordSegmentHeader header;
    header.set_begin_version(begin_);
    header.set_end_version(end);
    header.set_passage_count(passages_.size());
    header.set_min_pair_passage_count(std::max(kMinPairPassageCount, passages_.size() / pair_divisor_));
    header.set_is_full(is_full());
    for (size_t number = 1; number <= kSampleCount && !passages_.empty(); ++number) {
      const Passage& passage = passages_[(passages_.size() - 1) * number / kSampleCount];
      proto::WordSegmentHeader::Sample& sample = *header.add_samples();
      sample.set_version(begin_ + passage.offset);
      sample.set_text_hash(passage.text_hash);
    }
    return header;
  }

  // A counting sort by word, which gives both the words' lists and their pairs.
  void sort_occurrences() {
    occurrence_ends_[0] = 0;
    const uint32_t count = std::reduce(occurrence_ends_.begin(), occurrence_ends_.end());
    std::exclusive_scan(occurrence_ends_.begin(), occurrence_ends_.end(), occurrence_ends_.begin(), 0U);
    occurrences_.resize(count);
    uint32_t* const ends = occurrence_ends_.data();
    WordOccurrence* const occurrences = occurrences_.data();
    const WordId* const words = all_words_.data();
    for (size_t position = 0; const Passage& passage : passages_) {
      for (const size_t end = passage.word_end; position < end; ++position) {
        if (words[position] != kNoWord) {
          WordOccurrence* const output = &occurrences[ends[words[position] + 1]++];
          __builtin_prefetch(output + 1);
          *output = {words[position + 1] + 1, passage.offset};
        }
      }
    }
    all_words_ = ScratchVector<WordId>();
  }

  std::span<const WordOccurrence> get_occurrences(WordId word) const {
    return {occurrences_.data() + occurrence_ends_[word], occurrences_.data() + occurrence_ends_[word + 1]};
  }

  // Returns the words that at least min_passage_count passages have.
  std::vector<FrequentWord> encode_words(size_t version_count, size_t min_passage_count,
                                         std::vector<EncodedTerm>& terms) const {
    std::vector<FrequentWord> frequent_words;
    ScratchVector<uint16_t> list;
    for (WordId word = 0; word < words_.get_word_count(); ++word) {
      list.resize(get_occurrences(word).size());
      std::ranges::transform(get_occurrences(word), list.begin(),
                             [](WordOccurrence occurrence) { return occurrence.offset; });
      const std::span<const uint16_t> offsets = remove_duplicates(list);
      terms.push_back({make_term(WordTermKind::kWord, words_.get_word(word)), offsets.size(),
                       encode_postings(offsets, version_count)});
      if (offsets.size() >= min_passage_count) {
        frequent_words.emplace_back(FrequentWord{word, RowBitmap(version_count)})
            .offsets.insert_rows(offsets);
      }
    }
    return frequent_words;
  }

  // Sorts each frequent word's occurrences by their successor. Unlike a hash table of all pairs, that stays
  // in the cache.
  void encode_pairs(std::span<const FrequentWord> frequent_words, size_t min_passage_count,
                    std::vector<EncodedTerm>& terms) const {
    // All other words get the index after the last. Sorting them too is faster than a branch.
    const uint32_t other_index = frequent_words.size();
    std::vector<uint32_t> indexes(words_.get_word_count() + 1, other_index);  // By successor.
    for (uint32_t index = 0; index < other_index; ++index) {
      indexes[frequent_words[index].id + 1] = index;
    }
    std::vector<uint32_t> list_ends(other_index + 1);  // By index. Zero between words.
    std::vector<uint32_t> second_indexes(other_index + 2);
    ScratchVector<uint16_t> lists;
    for (const FrequentWord& first : frequent_words) {
      const std::span<const WordOccurrence> occurrences = get_occurrences(first.id);
      size_t second_count = 0;
      for (const WordOccurrence occurrence : occurrences) {
        const uint32_t index = second_indexes[second_count] = indexes[occurrence.successor];
        second_count += list_ends[index]++ == 0 ? 1 : 0;
      }
      for (uint32_t end = 0; const uint32_t index : std::span(second_indexes).first(second_count)) {
        end += std::exchange(list_ends[index], end);
      }
      lists.resize(occurrences.size());
      for (const WordOccurrence occurrence : occurrences) {
        lists[list_ends[indexes[occurrence.successor]]++] = occurrence.offset;
      }
      for (uint32_t end = 0; const uint32_t index : std::span(second_indexes).first(second_count)) {
        const uint32_t begin = std::exchange(end, std::exchange(list_ends[index], 0));
        if (index != other_index) {
          encode_pair(first, frequent_words[index],
                      remove_duplicates(std::span(lists).subspan(begin, end - begin)), min_passage_count,
                      terms);
        }
      }
    }
  }

  void encode_pair(const FrequentWord& first, const FrequentWord& second, std::span<const uint16_t> offsets,
                   size_t min_passage_count, std::vector<EncodedTerm>& terms) const {
    if (std::optional<std::string> bytes = encode_pair_postings(
            offsets, first.offsets.get_words(), second.offsets.get_words(), min_passage_count)) {
      terms.push_back({make_pair_term(words_.get_word(first.id), words_.get_word(second.id)), offsets.size(),
                       std::move(*bytes)});
    }
  }

  const CharacterTable& characters_ = get_word_characters();
  const Version begin_;
  const size_t pair_divisor_;
  size_t text_bytes_ = 0;
  TokenGraph graph_;
  std::vector<WordId> sequence_;     // Of the current passage.
  ScratchVector<WordId> all_words_;  // The sequences of all passages.
  // At 1 plus a word's ID: the count of its occurrences, and once they are sorted their end.
  std::vector<uint32_t> occurrence_ends_ = {0};
  ScratchVector<WordOccurrence> occurrences_;
  std::vector<Passage> passages_;
  SegmentVocabulary words_;
  absl::flat_hash_map<std::string, std::vector<uint16_t>> other_lists_;  // By term.
};

WordSegmentBuilder::WordSegmentBuilder(Version begin, size_t pair_divisor)
    : state_(std::make_unique<State>(begin, pair_divisor)) {}

WordSegmentBuilder::~WordSegmentBuilder() = default;

void WordSegmentBuilder::add_passage(Version version, std::string_view stored_text) {
  state_->add_passage(version, stored_text);
}

bool WordSegmentBuilder::is_full() const {
  return state_->is_full();
}

Result<std::string> WordSegmentBuilder::serialize_segment(Version end) {
  return state_->serialize_segment(end);
}

}  // namespace driftless
