#include "words/index/segment_builder.h"

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "common/hash.h"
#include "index/multiversioned.h"
#include "words/index/posting_codec.h"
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

using WordId = uint32_t;
// Separates the runs of successive words in a passage's sequence.
constexpr WordId kNoWord = UINT32_MAX;

class OffsetList {
 public:
  // offset must not descend.
  void insert(uint16_t offset) {
    if (offset != last_offset_) {
      offsets_.push_back(offset);
      last_offset_ = offset;
    }
  }
  std::span<const uint16_t> get_offsets() const { return offsets_; }

 private:
  int32_t last_offset_ = -1;  // Saves a cache miss for each repeated word.
  absl::InlinedVector<uint16_t, 8> offsets_;
};

struct EncodedTerm {
  std::string term;
  size_t posting_count = 0;
  std::string bytes;
};

// Encodes the ranks of offsets among the passages that have both words, which halves the size of a pair's
// list.
[[DRIFTLESS_MULTIVERSIONED]] std::string encode_pair_postings(std::span<const uint16_t> offsets,
                                                              std::span<const uint64_t> first_word_bits,
                                                              std::span<const uint64_t> second_word_bits) {
  constexpr size_t kWordBits = 64;
  std::vector<uint16_t> ranks(offsets.size());
  size_t common_count = 0;
  for (size_t index = 0, position = 0; index < first_word_bits.size(); ++index) {
    const uint64_t bits = first_word_bits[index] & second_word_bits[index];
    for (; position < offsets.size() && offsets[position] / kWordBits == index; ++position) {
      ranks[position] =
          common_count + std::popcount(bits & ((uint64_t{1} << offsets[position] % kWordBits) - 1));
    }
    common_count += std::popcount(bits);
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
    for (TokenNode node = 0; node < graph_.get_last_node(); ++node) {
      sequence_.push_back(add_word(graph_.get_token(node), offset));
    }
    if (graph_.has_alternatives()) {
      add_alternatives(offset);
    }
    passages_.push_back({offset, hash_bytes(stored_text), sequence_});

    other_lists_[make_term(WordTermKind::kIndexed)].insert(offset);
    if (const size_t token_count = graph_.compute_min_token_count();
        token_count <= kMaxLengthTermTokenCount) {
      other_lists_[make_length_term(token_count)].insert(offset);
    }
    visit_next_tokens(0, [&](std::string_view token, TokenNode /*end*/) {
      other_lists_[make_term(WordTermKind::kFirstWord, token)].insert(offset);
    });
    if (graph_.get_last_node() > 0) {
      other_lists_[make_term(WordTermKind::kLastWord, graph_.get_token(graph_.get_last_node() - 1))].insert(
          offset);
    }
  }

  bool is_full() const { return text_bytes_ >= kMaxTextBytesPerSegment; }

  Result<std::string> serialize_segment(Version end) {
    const size_t version_count = end - begin_;
    proto::WordSegmentHeader header = make_header(end);
    std::vector<EncodedTerm> terms = encode_pairs(version_count, header.min_pair_passage_count());
    const auto add_term = [&](std::string term, const OffsetList& list) {
      terms.push_back(
          {std::move(term), list.get_offsets().size(), encode_postings(list.get_offsets(), version_count)});
    };
    for (WordId word = 0; word < words_.size(); ++word) {
      add_term(make_term(WordTermKind::kWord, words_[word]), word_lists_[word]);
    }
    for (const auto& [term, list] : other_lists_) {
      add_term(term, list);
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

  WordId add_word(std::string_view token, uint16_t offset) {
    auto entry = word_ids_.find(absl::string_view(token.data(), token.size()));
    if (entry == word_ids_.end()) {
      entry = word_ids_.emplace(words_.emplace_back(token), word_lists_.size()).first;
      word_lists_.emplace_back();
    }
    word_lists_[entry->second].insert(offset);
    return entry->second;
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
            sequence_.insert(sequence_.end(),
                             {kNoWord, add_word(token, offset), add_word(next_token, offset)});
          }
        });
        graph_.visit_skip_closure(end, [&](TokenNode reached) {
          if (reached == graph_.get_last_node()) {
            add_word(token, offset);
            other_lists_[make_term(WordTermKind::kLastWord, token)].insert(offset);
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

  std::vector<EncodedTerm> encode_pairs(size_t version_count, size_t min_passage_count) const {
    std::vector<std::unique_ptr<RowBitmap>> bitmaps(word_lists_.size());  // Of the frequent words.
    for (WordId word = 0; word < word_lists_.size(); ++word) {
      if (word_lists_[word].get_offsets().size() >= min_passage_count) {
        bitmaps[word] = std::make_unique<RowBitmap>(version_count);
        bitmaps[word]->insert_rows(word_lists_[word].get_offsets());
      }
    }
    // The key holds the first word's ID in its high half. The list is empty if too few passages have both
    // words.
    absl::flat_hash_map<uint64_t, OffsetList> lists;
    for (const Passage& passage : passages_) {
      for (WordId previous = kNoWord; const WordId word : passage.sequence) {
        const bool is_frequent = word != kNoWord && bitmaps[word];
        if (is_frequent && previous != kNoWord) {
          const auto [entry, is_new] = lists.try_emplace(uint64_t{previous} << 32 | word);
          if (is_new ? bitmaps[previous]->count_common_rows(*bitmaps[word]) >= min_passage_count
                     : !entry->second.get_offsets().empty()) {
            entry->second.insert(passage.offset);
          }
        }
        previous = is_frequent ? word : kNoWord;
      }
    }
    std::vector<EncodedTerm> terms;
    for (const auto& [pair, list] : lists) {
      if (const WordId first = pair >> 32, second = pair; !list.get_offsets().empty()) {
        terms.push_back({make_pair_term(words_[first], words_[second]), list.get_offsets().size(),
                         encode_pair_postings(list.get_offsets(), bitmaps[first]->get_words(),
                                              bitmaps[second]->get_words())});
      }
    }
    return terms;
  }

  const CharacterTable& characters_ = get_word_characters();
  const Version begin_;
  const size_t pair_divisor_;
  size_t text_bytes_ = 0;
  TokenGraph graph_;
  std::vector<WordId> sequence_;  // Of the current passage.
  std::vector<Passage> passages_;
  std::deque<std::string> words_;
  absl::flat_hash_map<absl::string_view, WordId> word_ids_;
  std::vector<OffsetList> word_lists_;
  absl::flat_hash_map<std::string, OffsetList> other_lists_;  // By term.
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
