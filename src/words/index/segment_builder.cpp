#include "words/index/segment_builder.h"

#include <absl/container/flat_hash_map.h>

#include <array>
#include <climits>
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
// Contract text reaches kMaxTextBytesPerSegment first. Tables of numbers reach this limit.
constexpr size_t kMaxBuildBytes = size_t{256} << 20;
// The peak of the vocabulary, the lists and the sort, while their arrays grow.
constexpr size_t kBuildBytesPerWord = 256;
// The vocabulary, and the serialized segment while it grows.
constexpr size_t kWordCopyCount = 4;
// In occurrences. A count of the frequent words reads the whole vocabulary.
constexpr size_t kFrequentWordCountInterval = size_t{1} << 17;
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

// The encoded lists of all words, by ID.
class WordLists {
 public:
  explicit WordLists(size_t word_count) { entries_.reserve(word_count); }

  void append_list(const Postings& postings) {
    bytes_ += postings.bytes;
    entries_.push_back({static_cast<uint32_t>(postings.count), static_cast<uint32_t>(bytes_.size())});
  }
  Postings get_list(WordId word) const {
    const size_t begin = word == 0 ? 0 : entries_[word - 1].end;
    return {entries_[word].posting_count, std::string_view(bytes_).substr(begin, entries_[word].end - begin)};
  }

 private:
  struct Entry {
    uint32_t posting_count;
    uint32_t end;  // In bytes_.
  };

  std::vector<Entry> entries_;
  std::string bytes_;
};

// Compares the first 12 bytes as numbers, which decides most comparisons without reading the words.
std::vector<WordId> sort_words(const SegmentVocabulary& words) {
  struct Entry {
    uint64_t head;
    uint32_t tail;
    WordId id;
  };
  std::vector<Entry> entries(words.get_word_count());
  for (WordId id = 0; id < entries.size(); ++id) {
    std::array<uint64_t, 2> prefix{};
    words.get_word(id).copy(reinterpret_cast<char*>(prefix.data()), sizeof(prefix));
    entries[id] = {__builtin_bswap64(prefix[0]), __builtin_bswap32(prefix[1]), id};
  }
  std::ranges::sort(entries, [&](const Entry& left, const Entry& right) {
    return left.head != right.head   ? left.head < right.head
           : left.tail != right.tail ? left.tail < right.tail
                                     : words.get_word(left.id) < words.get_word(right.id);
  });
  std::vector<WordId> ids(entries.size());
  std::ranges::transform(entries, ids.begin(), &Entry::id);
  return ids;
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
    update_size_estimate();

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

  bool is_full() const { return text_bytes_ >= kMaxTextBytesPerSegment || build_bytes_ >= kMaxBuildBytes; }
  Version get_indexed_end() const {
    return passages_.empty() ? begin_ : begin_ + passages_.back().offset + 1;
  }

  // Each term goes straight to the writer, in the order of WordTermKind's values.
  Result<std::string> serialize_segment(Version end) {
    const size_t version_count = end - begin_;
    WordSegmentWriter writer(make_header(end));
    sort_occurrences();
    std::vector<FrequentWord> frequent_words;
    const WordLists word_lists = encode_words(version_count, frequent_words);
    write_other_terms({WordTermKind::kLastWord, WordTermKind::kIndexed, WordTermKind::kLength}, version_count,
                      writer);
    write_pairs(std::move(frequent_words), writer);
    occurrences_ = ScratchVector<WordOccurrence>();
    write_other_terms({WordTermKind::kFirstWord}, version_count, writer);
    for (const WordId word : sort_words(words_)) {
      writer.append_term(make_term(WordTermKind::kWord, words_.get_word(word)), word_lists.get_list(word));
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

  struct EncodedPair {
    uint32_t second_index;  // Among the frequent words.
    size_t posting_count;
    std::string bytes;
  };

  size_t compute_min_pair_passage_count() const {
    return std::max(kMinPairPassageCount, passages_.size() / pair_divisor_);
  }

  void update_size_estimate() {
    if (all_words_.size() >= counted_occurrence_count_ + kFrequentWordCountInterval) {
      counted_occurrence_count_ = all_words_.size();
      const uint32_t min_count = compute_min_pair_passage_count();
      max_frequent_word_count_ =
          std::ranges::count_if(occurrence_ends_, [&](uint32_t count) { return count >= min_count; });
    }
    build_bytes_ = all_words_.size() * (sizeof(WordId) + sizeof(WordOccurrence)) +
                   words_.get_word_count() * kBuildBytesPerWord + words_.get_text_bytes() * kWordCopyCount +
                   max_frequent_word_count_ * (kMaxWordSegmentVersionCount / CHAR_BIT);
  }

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
    header.set_min_pair_passage_count(compute_min_pair_passage_count());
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

  // Appends the words that may have pair terms to frequent_words.
  WordLists encode_words(size_t version_count, std::vector<FrequentWord>& frequent_words) const {
    const size_t min_passage_count = compute_min_pair_passage_count();
    WordLists word_lists(words_.get_word_count());
    ScratchVector<uint16_t> list;
    for (WordId word = 0; word < words_.get_word_count(); ++word) {
      list.resize(get_occurrences(word).size());
      std::ranges::transform(get_occurrences(word), list.begin(),
                             [](WordOccurrence occurrence) { return occurrence.offset; });
      const std::span<const uint16_t> offsets = remove_duplicates(list);
      word_lists.append_list({offsets.size(), encode_postings(offsets, version_count)});
      if (offsets.size() >= min_passage_count) {
        frequent_words.emplace_back(FrequentWord{word, RowBitmap(version_count)})
            .offsets.insert_rows(offsets);
      }
    }
    return word_lists;
  }

  void write_other_terms(std::initializer_list<WordTermKind> kinds, size_t version_count,
                         WordSegmentWriter& writer) {
    std::vector<std::pair<std::string_view, std::span<uint16_t>>> lists;
    for (auto& [term, list] : other_lists_) {
      if (std::ranges::find(kinds, WordTermKind{term.front()}) != kinds.end()) {
        lists.emplace_back(term, list);
      }
    }
    std::ranges::sort(lists, {}, [](const auto& entry) { return entry.first; });
    for (const auto& [term, list] : lists) {
      const std::span<const uint16_t> offsets = remove_duplicates(list);
      writer.append_term(term, {offsets.size(), encode_postings(offsets, version_count)});
    }
  }

  // Sorts each frequent word's occurrences by their successor. Unlike a hash table of all pairs, that stays
  // in the cache.
  void write_pairs(std::vector<FrequentWord> frequent_words, WordSegmentWriter& writer) const {
    const size_t min_passage_count = compute_min_pair_passage_count();
    // This is also the order of the pair terms: no word continues with a byte below their separator.
    std::ranges::sort(frequent_words, {}, [&](const FrequentWord& word) { return words_.get_word(word.id); });
    // All other words get the index after the last. Sorting them too is faster than a branch.
    const uint32_t other_index = frequent_words.size();
    std::vector<uint32_t> indexes(words_.get_word_count() + 1, other_index);  // By successor.
    for (uint32_t index = 0; index < other_index; ++index) {
      indexes[frequent_words[index].id + 1] = index;
    }
    std::vector<uint32_t> list_ends(other_index + 1);  // By index. Zero between words.
    std::vector<uint32_t> second_indexes(other_index + 2);
    ScratchVector<uint16_t> lists;
    std::vector<EncodedPair> pairs;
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
        if (index == other_index) {
          continue;
        }
        const auto offsets = remove_duplicates(std::span(lists).subspan(begin, end - begin));
        if (std::optional<std::string> bytes =
                encode_pair_postings(offsets, first.offsets.get_words(),
                                     frequent_words[index].offsets.get_words(), min_passage_count)) {
          pairs.push_back({index, offsets.size(), std::move(*bytes)});
        }
      }
      std::ranges::sort(pairs, {}, &EncodedPair::second_index);
      for (const EncodedPair& pair : pairs) {
        writer.append_term(
            make_pair_term(words_.get_word(first.id), words_.get_word(frequent_words[pair.second_index].id)),
            {pair.posting_count, pair.bytes});
      }
      pairs.clear();
    }
  }

  const CharacterTable& characters_ = get_word_characters();
  const Version begin_;
  const size_t pair_divisor_;
  size_t text_bytes_ = 0;
  size_t build_bytes_ = 0;  // The estimated peak, up to the end of serialize_segment().
  // The words that may get a bitmap, as of that many occurrences.
  size_t max_frequent_word_count_ = 0;
  size_t counted_occurrence_count_ = 0;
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

Version WordSegmentBuilder::get_indexed_end() const {
  return state_->get_indexed_end();
}

Result<std::string> WordSegmentBuilder::serialize_segment(Version end) {
  return state_->serialize_segment(end);
}

}  // namespace driftless
