// What the postings of one WordSegment say about a phrase.
#pragma once

#include <optional>

#include "index/attributes/row_bitmap.h"
#include "words/index/terms.h"
#include "words/index/word_segment.h"

namespace driftless {

// The offsets of versions in a segment. No value stands for the empty set, which most lookups give.
using OffsetSet = std::optional<RowBitmap>;

struct PhrasePostings {
  // Includes each passage that holds a whole match.
  OffsetSet candidates;
  bool are_candidates_exact = false;
  // Includes each passage in which a match starts that continues in the next passage. For two words, it is
  // exactly the passages that end with the first.
  OffsetSet unfinished;
};

// The results cover only the passages that the segment indexes. They are arbitrary if the segment
// is_damaged() after the call.
class SegmentLookup {
 public:
  explicit SegmentLookup(const WordSegment& segment) : segment_(segment) {}

  OffsetSet find_indexed_passages() const;
  // Returns the other offsets of its range.
  OffsetSet find_unindexed_offsets() const;
  // Includes each passage with a path of at most max_token_count tokens.
  OffsetSet find_short_passages(size_t max_token_count) const;
  // Returns the passages that start with a word of phrase other than its first.
  OffsetSet find_continuations(const proto::Phrase& phrase) const;
  PhrasePostings find_phrase(const proto::Phrase& phrase) const;

 private:
  void insert_postings(const std::string& term, bool is_prefix, OffsetSet& offsets) const;
  void insert_word(WordTermKind kind, const proto::PhraseWord& word, OffsetSet& offsets) const;

  const WordSegment& segment_;
};

}  // namespace driftless
