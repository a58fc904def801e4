#include "words/index/segment_builder.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>
#include <numeric>
#include <random>

#include "words/index/common_ranks.h"
#include "words/index/posting_codec.h"
#include "words/index/segment_lookup.h"
#include "words/text/phrase.h"
#include "words/text/token_graph.h"

namespace driftless {
namespace {

std::vector<uint16_t> list_offsets(const OffsetSet& set) {
  std::vector<uint16_t> offsets;
  if (set) {
    set->visit_rows([&](uint32_t offset) { offsets.push_back(offset); });
  }
  return offsets;
}

std::vector<std::string> list_tokens(const TokenGraph& graph) {
  std::vector<std::string> tokens;
  for (TokenNode node = 0; node < graph.get_last_node(); ++node) {
    graph.visit_tokens(node, [&](std::string_view token, TokenNode end) {
      tokens.push_back(fmt::format("{}:{}", token, end));
    });
  }
  return tokens;
}

TEST(SegmentBuilderTest, each_instruction_set_finds_the_tokens_of_the_character_rules) {
  const std::vector<std::string> pieces{" ", " ",  "a ", "Ab", "7",  "Agreement", ".", ",", "(",
                                        "/", "@[", "`{", "\n", "\t", "-\n",       "$", "é", "\x7F"};
  std::mt19937 random(1);
  for (int round = 0; round < 4000; ++round) {
    // The later pieces end a run of plain words.
    const size_t piece_count = 1 + random() % pieces.size();
    std::string text;
    for (size_t count = random() % 700; count > 0; --count) {
      text += pieces[random() % piece_count];
    }
    TokenGraph expected;
    expected.locate_tokens(text);
    for (const bool uses_avx512 : {false, has_avx512_bit_instructions()}) {
      TokenGraph actual(uses_avx512);
      actual.append_passage(text);
      ASSERT_EQ(list_tokens(actual), list_tokens(expected)) << uses_avx512 << " " << text;
    }
  }
}

TEST(SegmentBuilderTest, each_instruction_set_classifies_every_ascii_character) {
  for (int character = 1; character < 0x80; ++character) {
    const std::string text = fmt::format("a{0}b 1{0}2 {0} c", static_cast<char>(character));
    TokenGraph expected;
    expected.locate_tokens(text);
    for (const bool uses_avx512 : {false, has_avx512_bit_instructions()}) {
      TokenGraph actual(uses_avx512);
      actual.append_passage(text);
      EXPECT_EQ(list_tokens(actual), list_tokens(expected)) << uses_avx512 << " " << character;
    }
  }
}

TEST(SegmentBuilderTest, each_instruction_set_ranks_the_common_offsets) {
  std::mt19937 random(1);
  for (const bool uses_avx512 : {false, has_avx512_bit_instructions()}) {
    CommonRanks ranks(uses_avx512);
    for (const size_t offset_limit : {65536, 1, 64, 511, 512, 1000, 65535}) {
      for (const double share : {1.0, 0.1, 0.9}) {
        RowBitmap first(offset_limit);
        RowBitmap second(offset_limit);
        for (size_t offset = 0; offset < 2 * offset_limit; ++offset) {
          if (std::bernoulli_distribution(share)(random)) {
            (offset % 2 == 0 ? first : second).insert(offset / 2);
          }
        }
        RowBitmap common = first;
        common.intersect(second, /*is_negated=*/false);
        std::vector<uint16_t> offsets = list_offsets(common);
        std::vector<uint16_t> expected(offsets.size());
        std::iota(expected.begin(), expected.end(), 0);
        ASSERT_EQ(ranks.assign_bitmaps(first, second), offsets.size());
        ranks.rank_offsets(offsets);
        ASSERT_EQ(offsets, expected) << uses_avx512 << " " << offset_limit << " " << share;
      }
    }
  }
}

TEST(SegmentBuilderTest, a_sample_chooses_the_code_that_suits_a_list) {
  constexpr size_t kOffsetLimit = 65536;
  std::mt19937 random(1);
  std::vector<uint16_t> scattered;
  std::vector<uint16_t> clustered;
  for (size_t offset = 0; offset < kOffsetLimit; ++offset) {
    if (random() % 16 == 0) {
      scattered.push_back(offset);
    }
    if (offset % 1000 < 500) {
      clustered.push_back(offset);
    }
  }
  EXPECT_EQ(encode_postings(scattered, kOffsetLimit)[0] & 1, 1);  // The flag of a Golomb code.
  EXPECT_LT(encode_postings(clustered, kOffsetLimit).size(), clustered.size() / 32);
}

TEST(SegmentBuilderTest, reused_buffers_give_the_exact_pairs) {
  WordSegmentBuilder::free_idle_buffers(Clock::now());
  const TimePoint start_time = Clock::now();
  std::mt19937 random(1);
  for (const size_t passage_count : {20000, 9000, 30000}) {
    WordSegmentBuilder builder(0);
    std::map<std::string, std::vector<uint16_t>> expected;
    for (Version version = 0; version < passage_count; ++version) {
      const auto draw_word = [&] { return fmt::format("w{}", std::string(random() % 4 * 5, 'x')); };
      const std::string pair = draw_word() + " " + draw_word();
      builder.add_passage(version, fmt::format("id{} {}", version, pair));
      expected[pair].push_back(version);
    }
    const auto segment = WordSegment::open_bytes(builder.serialize_segment(passage_count).value()).value();
    for (const auto& [pair, offsets] : expected) {
      EXPECT_EQ(list_offsets(SegmentLookup(*segment).find_phrase(tokenize_phrase(pair)).candidates), offsets);
    }
  }
  EXPECT_EQ(WordSegmentBuilder::free_idle_buffers(start_time), 0);
  EXPECT_EQ(WordSegmentBuilder::free_idle_buffers(Clock::now()), 1);
}

TEST(SegmentBuilderTest, lists_fewer_pairs_if_the_frequent_words_exceed_16_bits) {
  constexpr size_t kPassageCount = 32;
  std::string text;
  for (size_t word = 0; word < 66000; ++word) {
    text += fmt::format("w{} ", word);
  }
  WordSegmentBuilder builder(0);
  for (Version version = 0; version < kPassageCount; ++version) {
    builder.add_passage(version, text);
  }
  const auto segment = WordSegment::open_bytes(builder.serialize_segment(kPassageCount).value()).value();
  EXPECT_GT(segment->get_header().min_pair_passage_count(), kPassageCount);
  EXPECT_EQ(
      list_offsets(SegmentLookup(*segment).find_phrase(tokenize_phrase("w9998 w9999")).candidates).size(),
      kPassageCount);
}

}  // namespace
}  // namespace driftless
