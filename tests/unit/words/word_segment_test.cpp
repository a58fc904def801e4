#include "words/index/word_segment.h"

#include <gtest/gtest.h>
#include <unicode/uchar.h>
#include <unicode/utf8.h>

#include <map>
#include <random>

#include "words/index/posting_codec.h"
#include "words/index/segment_builder.h"
#include "words/index/segment_lookup.h"
#include "words/text/phrase.h"
#include "words/text/token_graph.h"

namespace driftless {
namespace {

size_t count_offsets(const OffsetSet& offsets) {
  return offsets ? offsets->count_rows() : 0;
}

TEST(PostingCodecTest, decodes_lists_of_every_density) {
  std::mt19937 random(1);
  for (const size_t offset_limit : {1, 2, 7, 64, 1000, 65536}) {
    for (const double share : {0.0, 0.0005, 0.02, 0.3, 0.5, 0.97, 1.0}) {
      std::vector<uint16_t> offsets;
      for (size_t offset = 0; offset < offset_limit; ++offset) {
        if (std::bernoulli_distribution(share)(random)) {
          offsets.push_back(offset);
        }
      }
      RowBitmap bitmap(offset_limit);
      decode_postings(encode_postings(offsets, offset_limit), offsets.size(), offset_limit, bitmap);
      std::vector<uint16_t> decoded;
      bitmap.visit_rows([&](uint32_t offset) { decoded.push_back(offset); });
      EXPECT_EQ(decoded, offsets) << offset_limit << " " << share;
    }
  }
}

TEST(PostingCodecTest, decodes_a_gap_of_any_size_among_random_offsets) {
  constexpr size_t kOffsetLimit = 65536;
  std::mt19937 random(1);
  for (size_t gap = 0; gap < kOffsetLimit; gap += 1 + gap / 16) {
    std::vector<uint16_t> offsets;
    for (size_t offset = 0; offset < kOffsetLimit; ++offset) {
      if (offset >= gap && random() % 10 == 0) {
        offsets.push_back(offset);
      }
    }
    RowBitmap bitmap(kOffsetLimit);
    decode_postings(encode_postings(offsets, kOffsetLimit), offsets.size(), kOffsetLimit, bitmap);
    std::vector<uint16_t> decoded;
    bitmap.visit_rows([&](uint32_t offset) { decoded.push_back(offset); });
    ASSERT_EQ(decoded, offsets) << gap;
  }
}

TEST(WordSegmentTest, lists_a_pair_in_every_offset_of_a_full_segment) {
  WordSegmentBuilder builder(0);
  for (Version version = 0; version < kMaxWordSegmentVersionCount; ++version) {
    builder.add_passage(version, version % 3 == 0 ? "net rent" : "rent net");
  }
  const WordSegment::Pointer segment =
      WordSegment::open_bytes(builder.serialize_segment(kMaxWordSegmentVersionCount).value()).value();
  const OffsetSet offsets = SegmentLookup(*segment).find_phrase(tokenize_phrase("net rent")).candidates;
  ASSERT_EQ(count_offsets(offsets), kMaxWordSegmentVersionCount / 3 + 1);
  EXPECT_TRUE(offsets->contains(kMaxWordSegmentVersionCount - 1));
}

// The builder writes the pair terms in the order of their first words.
TEST(WordSegmentTest, no_word_has_a_byte_up_to_the_pair_separator_after_its_first) {
  TokenGraph graph;
  for (UChar32 code_point = 1; code_point <= UCHAR_MAX_VALUE; ++code_point) {
    std::string character(U8_LENGTH(code_point), '\0');
    if (size_t size_bytes = 0; !character.empty()) {  // A surrogate has no encoding.
      U8_APPEND_UNSAFE(character, size_bytes, code_point);
    }
    graph.clear();
    graph.append_passage(fmt::format("a{0}b {0}{0} 1{0}2", character));
    for (TokenNode node = 0; node < graph.get_last_node(); ++node) {
      graph.visit_tokens(node, [&](std::string_view token, TokenNode /*end*/) {
        EXPECT_TRUE(std::ranges::all_of(token.substr(1), [](uint8_t byte) { return byte > ' '; }))
            << code_point;
      });
    }
  }
}

TEST(WordSegmentTest, tells_apart_words_that_share_their_first_bytes) {
  const std::string longest = "indemnificationclauses";
  WordSegmentBuilder builder(0);
  for (size_t size_bytes = 1; size_bytes <= longest.size(); ++size_bytes) {
    builder.add_passage(2 * size_bytes, longest.substr(0, size_bytes));
    builder.add_passage(2 * size_bytes + 1, longest.substr(0, size_bytes));
  }
  const WordSegment::Pointer segment =
      WordSegment::open_bytes(builder.serialize_segment(100).value()).value();
  std::vector<size_t> posting_counts;
  ASSERT_TRUE(segment->visit_postings(
      "w", /*is_prefix=*/true, [&](const Postings& postings) { posting_counts.push_back(postings.count); }));
  EXPECT_EQ(posting_counts, std::vector<size_t>(longest.size(), 2));
}

TEST(WordSegmentTest, finds_each_term_and_each_prefix_across_blocks) {
  std::mt19937 random(1);
  const auto draw_term = [&] {
    std::string term(1 + random() % 7, ' ');
    std::ranges::generate(term, [&] { return "ab\xC3\xFF"[random() % 4]; });
    return term;
  };
  std::map<std::string, std::string> lists;
  while (lists.size() < 3000) {
    lists[draw_term()] = std::string(random() % 50 == 0 ? 3000 : random() % 9, 'x');
  }
  proto::WordSegmentHeader header;
  header.set_end_version(10);
  WordSegmentWriter writer(header);
  for (const auto& [term, bytes] : lists) {
    writer.append_term(term, {1, bytes});
  }
  const WordSegment::Pointer segment = WordSegment::open_bytes(writer.take_bytes()).value();
  for (int count = 0; count < 4000; ++count) {
    const std::string term = draw_term();
    const bool is_prefix = count % 2 == 0;
    std::vector<std::string> expected;
    for (auto list = lists.lower_bound(term);
         list != lists.end() && (is_prefix ? list->first.starts_with(term) : list->first == term); ++list) {
      expected.push_back(list->second);
    }
    std::vector<std::string> actual;
    ASSERT_TRUE(segment->visit_postings(
        term, is_prefix, [&](const Postings& postings) { actual.emplace_back(postings.bytes); }));
    ASSERT_EQ(actual, expected) << term;
  }
}

TEST(WordSegmentTest, decides_a_word_and_a_pair_of_frequent_words_without_texts) {
  WordSegmentBuilder builder(100);
  for (Version version = 100; version < 1100; ++version) {
    builder.add_passage(version, fmt::format("It is sold {} under PO{}.",
                                             version % 10 == 0 ? "as is" : "as agreed", version));
  }
  const WordSegment::Pointer segment =
      WordSegment::open_bytes(builder.serialize_segment(1100).value()).value();
  for (const auto& [phrase, expected_count] :
       {std::pair{"as is", 100}, {"PO512", 1}, {"sold", 1000}, {"is as", 0}, {"PO51", 0}}) {
    const PhrasePostings postings = SegmentLookup(*segment).find_phrase(tokenize_phrase(phrase));
    EXPECT_EQ(count_offsets(postings.candidates), expected_count) << phrase;
    EXPECT_TRUE(expected_count == 0 || postings.are_candidates_exact) << phrase;
  }
}

TEST(WordSegmentTest, refuses_each_truncated_file) {
  WordSegmentBuilder builder(0);
  builder.add_passage(1, "The rent is due.");
  const std::string bytes = builder.serialize_segment(2).value();
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_EQ(WordSegment::open_bytes(bytes.substr(0, size)).error().code, ErrorCode::kCorruption);
  }
}

TEST(WordSegmentTest, notices_a_header_that_has_changed_in_memory) {
  WordSegmentBuilder builder(8);
  builder.add_passage(9, "The rent is due.");
  const WordSegment::Pointer segment = WordSegment::open_bytes(builder.serialize_segment(16).value()).value();
  const_cast<proto::WordSegmentHeader&>(segment->get_header()).set_begin_version(9);
  std::ignore = SegmentLookup(*segment).find_indexed_passages();
  EXPECT_TRUE(segment->is_damaged());
}

}  // namespace
}  // namespace driftless
