#include "words/index/segment_lookup.h"

#include <absl/container/flat_hash_set.h>

#include "index/multiversioned.h"
#include "words/index/posting_codec.h"

namespace driftless {
namespace {

// Reading one text takes as long as decoding this many bytes of postings.
constexpr size_t kPostingBytesPerText = 512;

// The index only narrows the candidates, so a longer phrase uses its first words.
constexpr int kMaxLookupWordCount = 32;

void insert_decoded_postings(const WordSegment& segment, const Postings& postings, OffsetSet& offsets) {
  decode_postings(postings.bytes, postings.count, segment.get_version_count(),
                  offsets ? *offsets : offsets.emplace(segment.get_version_count()));
}

// Returns those of offsets whose ranks among them are in ranks.
[[DRIFTLESS_MULTIVERSIONED]] RowBitmap select_ranks(const RowBitmap& offsets, const RowBitmap& ranks,
                                                    size_t offset_limit) {
  constexpr size_t kWordBits = 64;
  RowBitmap selected(offset_limit);
  size_t index = 0;
  uint64_t bits = offsets.get_words()[0];
  size_t first_rank = 0;  // Of the lowest of bits.
  ranks.visit_rows([&](uint32_t rank) {
    while (first_rank + std::popcount(bits) <= rank) {
      first_rank += std::popcount(bits);
      bits = offsets.get_words()[++index];
    }
    for (; first_rank < rank; ++first_rank) {
      bits &= bits - 1;
    }
    selected.insert(index * kWordBits + std::countr_zero(bits));
  });
  return selected;
}

// The postings of one word or pair of a phrase, which are decoded only if that pays.
struct Constraint {
  size_t word_index = 0;  // For a pair, of its second word.
  bool is_pair = false;
  size_t posting_count = 0;
  std::string bytes;
  OffsetSet offsets;
};

// Intersects the constraints of the first words of one phrase.
class PhraseConstraints {
 public:
  PhraseConstraints(const WordSegment& segment, const proto::Phrase& phrase) : segment_(segment) {
    const auto is_frequent = [&](int index) {
      return !phrase.words(index).is_prefix() && words_[index].posting_count >= get_min_pair_count();
    };
    for (int index = 0; index < std::min(phrase.words_size(), kMaxLookupWordCount); ++index) {
      const proto::PhraseWord& word = phrase.words(index);
      Constraint constraint = read_constraint(make_term(WordTermKind::kWord, word.token()), word.is_prefix());
      if (constraint.posting_count == 0) {
        break;
      }
      constraint.word_index = index;
      words_.push_back(std::move(constraint));
      if (index > 0 && is_frequent(index - 1) && is_frequent(index)) {
        Constraint& pair = pairs_.emplace_back(read_constraint(
            make_pair_term(phrase.words(index - 1).token(), word.token()), /*is_prefix=*/false));
        pair.word_index = index;
        pair.is_pair = true;
      }
    }
  }

  // No passage of the segment holds more of the phrase's first words.
  int get_word_count() const { return static_cast<int>(words_.size()); }

  // Returns nothing unless the segment decides the phrase of the first two words.
  OffsetSet find_exact_first_pair() {
    return !pairs_.empty() && pairs_.front().word_index == 1 && decode_pair(pairs_.front())
               ? pairs_.front().offsets
               : std::nullopt;
  }

  // Erases passages that cannot hold the first word_count words. If offsets has no value, it starts as all
  // passages.
  OffsetSet narrow_offsets(OffsetSet offsets, size_t word_count) {
    size_t count = offsets ? offsets->count_rows() : SIZE_MAX;
    for (std::vector<Constraint>* constraints : {&words_, &pairs_}) {
      for (Constraint* constraint : order_by_rarity(*constraints, word_count)) {
        if (count_undecoded_bytes(*constraint) / kPostingBytesPerText > count) {
          continue;
        }
        if (offsets) {
          offsets->intersect(decode_offsets(*constraint), /*is_negated=*/false);
        } else {
          offsets = decode_offsets(*constraint);
        }
        count = offsets->count_rows();
        if (count == 0) {
          return std::nullopt;
        }
      }
    }
    return offsets;
  }

 private:
  size_t get_min_pair_count() const { return segment_.get_header().min_pair_passage_count(); }

  static std::vector<Constraint*> order_by_rarity(std::vector<Constraint>& constraints, size_t word_count) {
    std::vector<Constraint*> ordered;
    for (Constraint& constraint : constraints) {
      if (constraint.word_index < word_count) {
        ordered.push_back(&constraint);
      }
    }
    std::ranges::sort(ordered, {}, &Constraint::posting_count);
    return ordered;
  }

  Constraint read_constraint(const std::string& term, bool is_prefix) const {
    Constraint constraint;
    std::ignore = segment_.visit_postings(term, is_prefix, [&](const Postings& postings) {
      constraint.posting_count += postings.count;
      if (is_prefix) {
        insert_decoded_postings(segment_, postings, constraint.offsets);
      } else {
        constraint.bytes = postings.bytes;
      }
    });
    return constraint;
  }

  size_t count_undecoded_bytes(const Constraint& constraint) const {
    // A bitmap costs almost nothing.
    if (constraint.offsets ||
        (!constraint.is_pair && constraint.bytes.size() * 8 >= segment_.get_version_count())) {
      return 0;
    }
    return constraint.bytes.size() + (constraint.is_pair
                                          ? count_undecoded_bytes(words_[constraint.word_index - 1]) +
                                                count_undecoded_bytes(words_[constraint.word_index])
                                          : 0);
  }

  const RowBitmap& decode_offsets(Constraint& constraint) {
    if (!constraint.offsets && constraint.is_pair) {
      decode_pair(constraint);
    } else if (!constraint.offsets) {
      insert_decoded_postings(segment_, {constraint.posting_count, constraint.bytes}, constraint.offsets);
    }
    return constraint.offsets.value();
  }

  // Returns false if the pair is not indexed. Its offsets are then those of the passages with both words.
  bool decode_pair(Constraint& pair) {
    RowBitmap& offsets = pair.offsets.emplace(decode_offsets(words_[pair.word_index - 1]));
    offsets.intersect(decode_offsets(words_[pair.word_index]), /*is_negated=*/false);
    const size_t common_count = offsets.count_rows();
    if (common_count < std::max(get_min_pair_count(), pair.posting_count)) {
      return false;
    }
    RowBitmap ranks(common_count);
    decode_postings(pair.bytes, pair.posting_count, common_count, ranks);
    offsets = select_ranks(offsets, ranks, segment_.get_version_count());
    return true;
  }

  const WordSegment& segment_;
  std::vector<Constraint> words_;
  std::vector<Constraint> pairs_;
};

}  // namespace

OffsetSet SegmentLookup::find_indexed_passages() const {
  OffsetSet offsets;
  insert_postings(make_term(WordTermKind::kIndexed), /*is_prefix=*/false, offsets);
  return offsets;
}

OffsetSet SegmentLookup::find_unindexed_offsets() const {
  // Each lookup of a term verifies the header.
  if (segment_.get_header().passage_count() == segment_.get_version_count()) {
    return std::nullopt;
  }
  RowBitmap offsets(segment_.get_version_count(), /*is_full=*/true);
  if (const OffsetSet indexed_offsets = find_indexed_passages()) {
    offsets.intersect(*indexed_offsets, /*is_negated=*/true);
  }
  return offsets;
}

OffsetSet SegmentLookup::find_short_passages(size_t max_token_count) const {
  if (max_token_count > kMaxLengthTermTokenCount) {
    return find_indexed_passages();
  }
  OffsetSet offsets;
  for (size_t token_count = 0; token_count <= max_token_count;
       token_count = std::max<size_t>(1, 2 * token_count)) {
    insert_postings(make_length_term(token_count), /*is_prefix=*/false, offsets);
  }
  return offsets;
}

OffsetSet SegmentLookup::find_continuations(const proto::Phrase& phrase) const {
  OffsetSet offsets;
  absl::flat_hash_set<std::pair<std::string_view, bool>> words;
  for (int index = 1; index < phrase.words_size(); ++index) {
    if (const proto::PhraseWord& word = phrase.words(index);
        words.emplace(word.token(), word.is_prefix()).second) {
      insert_word(WordTermKind::kFirstWord, word, offsets);
    }
  }
  return offsets;
}

PhrasePostings SegmentLookup::find_phrase(const proto::Phrase& phrase) const {
  PhraseConstraints constraints(segment_, phrase);
  PhrasePostings postings;
  if (OffsetSet pair_offsets =
          phrase.words_size() == 2 ? constraints.find_exact_first_pair() : std::nullopt) {
    postings = {std::move(pair_offsets), true};
  } else if (constraints.get_word_count() == std::min(phrase.words_size(), kMaxLookupWordCount)) {
    postings = {constraints.narrow_offsets(std::nullopt, phrase.words_size()), phrase.words_size() == 1};
  }
  const int max_word_count = std::min(constraints.get_word_count(), phrase.words_size() - 1);
  for (int word_count = 1; word_count <= max_word_count; ++word_count) {
    OffsetSet offsets;
    if (word_count == kMaxLookupWordCount) {
      offsets = postings.candidates;
    } else {
      insert_word(WordTermKind::kLastWord, phrase.words(word_count - 1), offsets);
    }
    if (offsets && word_count > 1) {
      offsets = constraints.narrow_offsets(std::move(offsets), word_count);
    }
    if (offsets && postings.unfinished) {
      postings.unfinished->unite(*offsets);
    } else if (offsets) {
      postings.unfinished = std::move(offsets);
    }
  }
  return postings;
}

void SegmentLookup::insert_postings(const std::string& term, bool is_prefix, OffsetSet& offsets) const {
  std::ignore = segment_.visit_postings(term, is_prefix, [&](const Postings& postings) {
    insert_decoded_postings(segment_, postings, offsets);
  });
}

void SegmentLookup::insert_word(WordTermKind kind, const proto::PhraseWord& word, OffsetSet& offsets) const {
  insert_postings(make_term(kind, word.token()), word.is_prefix(), offsets);
}

}  // namespace driftless
