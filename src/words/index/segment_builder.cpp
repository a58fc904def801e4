#include "words/index/segment_builder.h"

#include <absl/container/flat_hash_map.h>

#include <array>
#include <climits>
#include <deque>
#include <numeric>
#include <optional>
#include <utility>

#include "common/concurrency/mutex.h"
#include "common/concurrency/pacer.h"
#include "common/hash.h"
#include "index/store/scratch_vector.h"
#include "words/index/common_ranks.h"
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

// Ends each run of successive words.
constexpr WordId kNoWord = UINT32_MAX;
// From this passage on, a segment is expected to become full.
constexpr size_t kReservingPassageCount = 8193;

// One word of a passage.
struct WordOccurrence {
  uint16_t offset;
  uint16_t successor;  // The index of the next word among the pair candidates, or else their count.
};

// The large arrays of a build.
struct BuildBuffers {
  ScratchVector<WordId> words;  // The sequences of all passages.
  ScratchVector<WordOccurrence> occurrences;
};

// Keeps the buffers between the builds of a load, because zeroing fresh pages would take a tenth of each.
class BuildBufferPool {
 public:
  static BuildBufferPool& get_instance() {
    static auto& instance = *new BuildBufferPool();
    return instance;
  }

  BuildBuffers take_buffers() {
    const MutexLock lock(mutex_);
    if (entries_.empty()) {
      return {};
    }
    BuildBuffers buffers = std::move(entries_.back().buffers);
    entries_.pop_back();
    return buffers;
  }
  void return_buffers(BuildBuffers buffers) {
    buffers.words.clear();
    buffers.occurrences.clear();
    const MutexLock lock(mutex_);
    entries_.push_back({std::move(buffers), Clock::now()});
  }
  // The caller frees the result outside the lock.
  std::vector<BuildBuffers> take_idle_buffers(TimePoint max_return_time) {
    std::vector<BuildBuffers> idle_buffers;
    const MutexLock lock(mutex_);
    for (; !entries_.empty() && entries_.front().return_time <= max_return_time; entries_.pop_front()) {
      idle_buffers.push_back(std::move(entries_.front().buffers));
    }
    return idle_buffers;
  }

 private:
  struct Entry {
    BuildBuffers buffers;
    TimePoint return_time;
  };

  Mutex mutex_;
  std::deque<Entry> entries_ GUARDED_BY(mutex_);  // The most recent is last.
};

// offsets do not descend.
std::span<uint16_t> remove_duplicates(std::span<uint16_t> offsets) {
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

}  // namespace

class WordSegmentBuilder::State {
 public:
  State(Version begin, size_t pair_divisor) : begin_(begin), pair_divisor_(pair_divisor) {}
  ~State() {
    if (passages_.size() > kReservingPassageCount) {
      BuildBufferPool::get_instance().return_buffers({std::move(all_words_), std::move(occurrences_)});
    }
  }

  void add_passage(Version version, std::string_view stored_text, uint64_t text_hash) {
    DRIFTLESS_CHECK(version - begin_ < kMaxWordSegmentVersionCount);
    const auto offset = static_cast<uint16_t>(version - begin_);
    text_bytes_ += stored_text.size();
    graph_.clear();
    graph_.append_passage(stored_text);
    sequence_.clear();
    words_.add_tokens(graph_, sequence_);
    if (graph_.has_alternatives()) {
      add_alternatives(offset);
    } else if (!sequence_.empty()) {
      first_words_.push_back({sequence_.front(), offset});
    }
    append_sequence();
    passages_.push_back({offset, text_hash, all_words_.size()});
    update_size_estimate();

    if (const size_t token_count = graph_.compute_min_token_count();
        token_count <= kMaxLengthTermTokenCount) {
      length_lists_[std::bit_width(token_count)].push_back(offset);
    }
    if (graph_.get_last_node() > 0) {
      last_words_.push_back({sequence_[graph_.get_last_node() - 1], offset});
    }
  }

  bool is_full() const { return text_bytes_ >= kMaxTextBytesPerSegment || build_bytes_ >= kMaxBuildBytes; }
  Version get_indexed_end() const {
    return passages_.empty() ? begin_ : begin_ + passages_.back().offset + 1;
  }

  // Each term goes straight to the writer, in the order of WordTermKind's values.
  Result<std::string> serialize_segment(Version end) {
    const size_t version_count = end - begin_;
    std::vector<PairCandidate> candidates = list_pair_candidates();
    WordSegmentWriter writer(make_header(end));
    sort_occurrences(candidates);
    const WordLists word_lists = encode_words(version_count, candidates);
    const std::vector<WordId> sorted_words = sort_words(words_);
    write_edge_words(WordTermKind::kLastWord, last_words_, sorted_words, version_count, writer);
    std::vector<uint16_t> indexed_offsets(passages_.size());
    std::ranges::transform(passages_, indexed_offsets.begin(), &Passage::offset);
    write_list(make_term(WordTermKind::kIndexed), indexed_offsets, version_count, writer);
    for (size_t width = 0; width < length_lists_.size(); ++width) {
      write_list(make_length_term((size_t{1} << width) - 1), length_lists_[width], version_count, writer);
    }
    write_pairs(candidates, writer);
    write_edge_words(WordTermKind::kFirstWord, first_words_, sorted_words, version_count, writer);
    for (const WordId word : sorted_words) {
      writer.append_term(make_term(WordTermKind::kWord, words_.get_word(word)), word_lists.get_list(word));
      pace_thread();
    }
    return verify_word_characters(characters_).map([&] { return writer.take_bytes(); });
  }

 private:
  struct Passage {
    uint16_t offset;
    uint64_t text_hash;
    size_t word_end;  // In all_words_.
  };

  // A word that occurs often enough to have pair terms, unless it repeats itself within its passages.
  struct PairCandidate {
    WordId id;
    std::optional<RowBitmap> offsets;  // Only if enough passages have it.
  };

  // The first or the last word of a passage.
  struct EdgeWord {
    WordId id;
    uint16_t offset;
  };

  struct EncodedPair {
    uint32_t second_index;  // Among the candidates.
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
      BuildBuffers buffers = BuildBufferPool::get_instance().take_buffers();
      // Buffers of about the expected size are not replaced.
      if (buffers.words.capacity() < all_words_.size() * 8) {
        buffers.words.reserve(all_words_.size() * 10);
      }
      buffers.words.assign(all_words_.begin(), all_words_.end());
      all_words_ = std::move(buffers.words);
      occurrences_ = std::move(buffers.occurrences);
    }
    sequence_.push_back(kNoWord);
    all_words_.resize(all_words_.size() + sequence_.size());
    std::ranges::copy(sequence_, all_words_.end() - std::ssize(sequence_));
    occurrence_ends_.resize(words_.get_word_count() + 1);
    for (uint32_t* const counts = occurrence_ends_.data(); const WordId word : sequence_) {
      ++counts[word + 1];
    }
  }

  template <typename Visitor>
  void visit_next_tokens(TokenNode node, const Visitor& visit) const {
    graph_.visit_skip_closure(node, [&](TokenNode begin) { graph_.visit_tokens(begin, visit); });
  }

  // Adds the first words, and the words, pairs and last words of the paths that use a join or a skip.
  void add_alternatives(uint16_t offset) {
    visit_next_tokens(0, [&](std::string_view token, TokenNode /*end*/) {
      first_words_.push_back({words_.add_word(token), offset});
    });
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
            last_words_.push_back({sequence_.back(), offset});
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
    header.set_min_pair_passage_count(min_pair_passage_count_);
    header.set_is_full(is_full());
    std::vector<uint64_t> fields{begin_, end};
    for (const Passage& passage : passages_) {
      fields.insert(fields.end(), {passage.offset, passage.text_hash});
    }
    header.set_content_digest(
        hash_bytes({reinterpret_cast<const char*>(fields.data()), fields.size() * sizeof(uint64_t)}));
    return header;
  }

  // Sets min_pair_passage_count_, which it raises in the rare case that 16 bits cannot index the candidates.
  // Their order is that of the pair terms: no word continues with a byte below their separator.
  std::vector<PairCandidate> list_pair_candidates() {
    const std::span<const uint32_t> counts = std::span(occurrence_ends_).subspan(1);
    const auto is_frequent = [&](uint32_t count) { return count >= min_pair_passage_count_; };
    min_pair_passage_count_ = compute_min_pair_passage_count();
    while (std::ranges::count_if(counts, is_frequent) > UINT16_MAX) {
      min_pair_passage_count_ *= 2;
    }
    std::vector<PairCandidate> candidates;
    for (WordId word = 0; word < counts.size(); ++word) {
      if (is_frequent(counts[word])) {
        candidates.push_back({word});
      }
    }
    std::ranges::sort(candidates, {}, [&](const PairCandidate& word) { return words_.get_word(word.id); });
    return candidates;
  }

  // A counting sort by word, which gives both the words' lists and their pairs.
  void sort_occurrences(std::span<const PairCandidate> candidates) {
    // At 1 plus a word's ID, like occurrence_ends_.
    std::vector<uint16_t> indexes(occurrence_ends_.size(), candidates.size());
    for (size_t index = 0; index < candidates.size(); ++index) {
      indexes[candidates[index].id + 1] = index;
    }
    // The ends of the runs are sorted too, like a word before all others.
    std::exclusive_scan(occurrence_ends_.begin(), occurrence_ends_.end(), occurrence_ends_.begin(), 0U);
    occurrences_.reserve(all_words_.capacity());
    occurrences_.resize(all_words_.size());
    all_words_.push_back(kNoWord);
    uint32_t* const ends = occurrence_ends_.data();
    WordOccurrence* const occurrences = occurrences_.data();
    const WordId* const words = all_words_.data();
    for (size_t position = 0; const Passage passage : passages_) {
      for (; position < passage.word_end; ++position) {
        WordOccurrence* const output = &occurrences[ends[words[position] + 1]++];
        __builtin_prefetch(output + 8);
        *output = {passage.offset, indexes[words[position + 1] + 1]};
      }
      pace_thread();
    }
  }

  std::span<const WordOccurrence> get_occurrences(WordId word) const {
    return {occurrences_.data() + occurrence_ends_[word], occurrences_.data() + occurrence_ends_[word + 1]};
  }

  // Gives the candidates their offsets.
  WordLists encode_words(size_t version_count, std::span<PairCandidate> candidates) const {
    absl::flat_hash_map<WordId, PairCandidate*> candidates_by_id;
    for (PairCandidate& candidate : candidates) {
      candidates_by_id[candidate.id] = &candidate;
    }
    WordLists word_lists(words_.get_word_count());
    std::vector<uint16_t> list(passages_.size() + 1);
    for (WordId word = 0; word < words_.get_word_count(); ++word) {
      size_t count = 0;
      for (int32_t previous = -1; const WordOccurrence occurrence : get_occurrences(word)) {
        list[count] = occurrence.offset;
        count += occurrence.offset != std::exchange(previous, occurrence.offset) ? 1 : 0;
      }
      const std::span<const uint16_t> offsets(list.data(), count);
      word_lists.append_list({count, encode_postings(offsets, version_count)});
      if (count >= min_pair_passage_count_) {
        candidates_by_id[word]->offsets.emplace(version_count).insert_rows(offsets);
      }
      pace_thread();
    }
    return word_lists;
  }

  static void write_list(const std::string& term, std::span<const uint16_t> offsets, size_t version_count,
                         WordSegmentWriter& writer) {
    if (!offsets.empty()) {
      writer.append_term(term, {offsets.size(), encode_postings(offsets, version_count)});
    }
  }

  void write_edge_words(WordTermKind kind, std::span<const EdgeWord> edges,
                        std::span<const WordId> sorted_words, size_t version_count,
                        WordSegmentWriter& writer) const {
    std::vector<uint32_t> begins(sorted_words.size() + 1);  // By ID, in offsets.
    for (const EdgeWord& edge : edges) {
      ++begins[edge.id];
    }
    std::inclusive_scan(begins.begin(), begins.end(), begins.begin());
    std::vector<uint16_t> offsets(edges.size());
    for (size_t index = edges.size(); index-- > 0;) {
      offsets[--begins[edges[index].id]] = edges[index].offset;
    }
    for (const WordId word : sorted_words) {
      if (const size_t count = begins[word + 1] - begins[word]; count > 0) {
        write_list(make_term(kind, words_.get_word(word)),
                   remove_duplicates(std::span(offsets).subspan(begins[word], count)), version_count, writer);
      }
    }
  }

  // Sorts each frequent word's occurrences by their successor. Unlike a hash table of all pairs, that stays
  // in the cache. A pair's list has the ranks of its offsets among the passages with both words, which halves
  // its size.
  void write_pairs(const std::vector<PairCandidate>& candidates, WordSegmentWriter& writer) const {
    // All other words have the index after the last. Sorting them too is faster than a branch.
    const uint32_t other_index = candidates.size();
    std::vector<uint32_t> list_ends(other_index + 1);  // By index. Zero between words.
    std::vector<uint32_t> second_indexes(other_index + 2);
    ScratchVector<uint16_t> lists;
    std::vector<EncodedPair> pairs;
    CommonRanks ranks;
    for (const PairCandidate& first : candidates) {
      if (!first.offsets) {
        continue;
      }
      const std::span<const WordOccurrence> occurrences = get_occurrences(first.id);
      size_t second_count = 0;
      for (const WordOccurrence occurrence : occurrences) {
        second_indexes[second_count] = occurrence.successor;
        second_count += list_ends[occurrence.successor]++ == 0 ? 1 : 0;
      }
      for (uint32_t end = 0; const uint32_t index : std::span(second_indexes).first(second_count)) {
        end += std::exchange(list_ends[index], end);
      }
      lists.resize(occurrences.size());
      for (const WordOccurrence occurrence : occurrences) {
        lists[list_ends[occurrence.successor]++] = occurrence.offset;
      }
      for (uint32_t end = 0; const uint32_t index : std::span(second_indexes).first(second_count)) {
        const uint32_t begin = std::exchange(end, std::exchange(list_ends[index], 0));
        if (index == other_index || !candidates[index].offsets) {
          continue;
        }
        if (const size_t common_count = ranks.assign_bitmaps(*first.offsets, *candidates[index].offsets);
            common_count >= min_pair_passage_count_) {
          const std::span<uint16_t> offsets = remove_duplicates(std::span(lists).subspan(begin, end - begin));
          ranks.rank_offsets(offsets);
          pairs.push_back({index, offsets.size(), encode_postings(offsets, common_count)});
        }
      }
      std::ranges::sort(pairs, {}, &EncodedPair::second_index);
      for (const EncodedPair& pair : pairs) {
        writer.append_term(
            make_pair_term(words_.get_word(first.id), words_.get_word(candidates[pair.second_index].id)),
            {pair.posting_count, pair.bytes});
      }
      pairs.clear();
      pace_thread();
    }
  }

  const CharacterTable& characters_ = get_word_characters();
  const Version begin_;
  const size_t pair_divisor_;
  size_t min_pair_passage_count_ = 0;  // Set by list_pair_candidates().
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
  std::vector<EdgeWord> first_words_;
  std::vector<EdgeWord> last_words_;
  // By the bit width of the token count.
  std::array<std::vector<uint16_t>, std::bit_width(kMaxLengthTermTokenCount) + 1> length_lists_;
};

WordSegmentBuilder::WordSegmentBuilder(Version begin, size_t pair_divisor)
    : state_(std::make_unique<State>(begin, pair_divisor)) {}

WordSegmentBuilder::~WordSegmentBuilder() = default;

size_t WordSegmentBuilder::free_idle_buffers(TimePoint max_use_time) {
  return BuildBufferPool::get_instance().take_idle_buffers(max_use_time).size();
}

void WordSegmentBuilder::add_passage(Version version, std::string_view stored_text,
                                     std::optional<uint64_t> text_hash) {
  state_->add_passage(version, stored_text, text_hash ? *text_hash : hash_bytes(stored_text));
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
