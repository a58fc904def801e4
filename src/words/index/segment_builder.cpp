#include "words/index/segment_builder.h"

#include <absl/container/flat_hash_map.h>

#include <array>
#include <numeric>
#include <optional>
#include <utility>

#include "common/hash.h"
#include "index/multiversioned.h"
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

// Separates the runs of successive words in a passage's sequence.
constexpr WordId kNoWord = UINT32_MAX;

// Lists in one array, which a counting sort fills.
template <typename Element>
class GroupedLists {
 public:
  // visit_elements(add) calls add(list_index, element) for each element. It runs twice.
  template <typename Visitor>
  void assign_elements(size_t list_count, const Visitor& visit_elements) {
    ends_.assign(list_count + 1, 0);
    uint32_t* const ends = ends_.data();
    visit_elements([ends](size_t list_index, Element /*element*/) { ++ends[list_index + 1]; });
    std::partial_sum(ends_.begin(), ends_.end(), ends_.begin());
    elements_.resize(ends_.back());
    Element* const elements = elements_.data();
    visit_elements(
        [ends, elements](size_t list_index, Element element) { elements[ends[list_index]++] = element; });
  }

  std::span<Element> get_list(size_t index) {
    return {elements_.data() + (index == 0 ? 0 : ends_[index - 1]), elements_.data() + ends_[index]};
  }

 private:
  std::vector<uint32_t> ends_;
  std::vector<Element> elements_;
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

// Encodes the ranks of offsets among the passages that have both words, which halves the size of a pair's
// list. Returns nothing if those are fewer than min_passage_count.
[[DRIFTLESS_MULTIVERSIONED]] std::optional<std::string> encode_pair_postings(
    std::span<const uint16_t> offsets, std::span<const uint64_t> first_word_bits,
    std::span<const uint64_t> second_word_bits, size_t min_passage_count) {
  constexpr size_t kWordBits = 64;
  std::array<uint16_t, kMaxWordSegmentVersionCount / kWordBits> first_ranks;  // NOLINT(*-member-init)
  size_t common_count = 0;
  for (size_t index = 0; index < first_word_bits.size(); ++index) {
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
    passages_.push_back({offset, hash_bytes(stored_text), sequence_});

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
    encode_pairs(encode_words(version_count, header.min_pair_passage_count(), terms),
                 header.min_pair_passage_count(), terms);
    for (auto& [term, list] : other_lists_) {
      const std::span<const uint16_t> offsets = remove_duplicates(list);
      terms.push_back({term, offsets.size(), encode_postings(offsets, version_count)});
    }
    std::ranges::sort(terms, {}, &EncodedTerm::term);
    WordSegmentWriter writer(std::move(header));
    for (const auto& [term, posting_count, bytes] : terms) {
      writer.append_term(term, {posting_count, bytes});
    }
    return verify_word_characters(characters_).map([&] { return writer.take_bytes(); });
  }

 private:
  struct Passage {
    uint16_t offset;
    uint64_t text_hash;
    std::vector<WordId> sequence;
  };

  struct FrequentWord {
    WordId id;
    RowBitmap offsets;
  };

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

  // Returns the words that at least min_passage_count passages have.
  std::vector<FrequentWord> encode_words(size_t version_count, size_t min_passage_count,
                                         std::vector<EncodedTerm>& terms) const {
    GroupedLists<uint16_t> lists;
    lists.assign_elements(words_.get_word_count(), [&](const auto& add_offset) {
      for (const Passage& passage : passages_) {
        for (const WordId word : passage.sequence) {
          if (word != kNoWord) {
            add_offset(word, passage.offset);
          }
        }
      }
    });
    std::vector<FrequentWord> frequent_words;
    for (WordId word = 0; word < words_.get_word_count(); ++word) {
      const std::span<const uint16_t> offsets = remove_duplicates(lists.get_list(word));
      terms.push_back({make_term(WordTermKind::kWord, words_.get_word(word)), offsets.size(),
                       encode_postings(offsets, version_count)});
      if (offsets.size() >= min_passage_count) {
        frequent_words.emplace_back(FrequentWord{word, RowBitmap(version_count)})
            .offsets.insert_rows(offsets);
      }
    }
    return frequent_words;
  }

  // Sorts the occurrences by their first word, and then each word's by the second. Unlike a hash table of all
  // pairs, that stays in the cache.
  void encode_pairs(std::span<const FrequentWord> frequent_words, size_t min_passage_count,
                    std::vector<EncodedTerm>& terms) {
    struct __attribute__((packed)) Successor {
      uint32_t word_index;
      uint16_t offset;
    };
    // All other words get the index after the last. Sorting them too is faster than a branch.
    const uint32_t other_index = frequent_words.size();
    std::vector<uint32_t> indexes(words_.get_word_count() + 1, other_index);
    for (uint32_t index = 0; index < other_index; ++index) {
      indexes[frequent_words[index].id] = index;
    }
    for (Passage& passage : passages_) {
      for (WordId& word : passage.sequence) {
        word = indexes[std::min<size_t>(word, words_.get_word_count())];
      }
    }
    GroupedLists<Successor> successors;
    successors.assign_elements(other_index + 1, [&](const auto& add_successor) {
      for (const Passage& passage : passages_) {
        for (size_t position = 1; position < passage.sequence.size(); ++position) {
          add_successor(passage.sequence[position - 1],
                        Successor{passage.sequence[position], passage.offset});
        }
      }
    });
    GroupedLists<uint16_t> lists;
    std::vector<uint32_t> list_indexes(other_index + 1);  // Plus one, by the second word's index.
    std::vector<uint32_t> second_indexes;
    for (uint32_t first_index = 0; first_index < other_index; ++first_index) {
      for (const Successor successor : successors.get_list(first_index)) {
        if (list_indexes[successor.word_index] == 0) {
          second_indexes.push_back(uint32_t{successor.word_index});
          list_indexes[successor.word_index] = second_indexes.size();
        }
      }
      lists.assign_elements(second_indexes.size(), [&](const auto& add_offset) {
        for (const Successor successor : successors.get_list(first_index)) {
          add_offset(list_indexes[successor.word_index] - 1, successor.offset);
        }
      });
      for (const uint32_t second_index : std::exchange(second_indexes, {})) {
        const std::span<uint16_t> list = lists.get_list(std::exchange(list_indexes[second_index], 0) - 1);
        if (second_index != other_index) {
          encode_pair(frequent_words[first_index], frequent_words[second_index], remove_duplicates(list),
                      min_passage_count, terms);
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
  std::vector<WordId> sequence_;  // Of the current passage.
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
