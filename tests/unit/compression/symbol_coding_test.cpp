#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

#include "compression/symbol_encoder.h"
#include "compression/symbol_training.h"

namespace driftless {
namespace {

std::string generate_text(std::mt19937& random) {
  static const std::vector<std::string> pieces = {
      " the", " Company", " shall not", ",", ".", "\n", "  ", " 10.2", " “Übergabe”", "合同", " договор",
      std::string(1, '\0'), "\xFF", "\x80\x80", " " + std::string(70, 'x'), std::string(70, ' '),
      // The hashes of these two are equal.
      " abcdefghXijklmnop", " abcdefghYijklmnop"};
  std::string text;
  for (size_t count = random() % 60; count > 0; --count) {
    text +=
        random() % 10 == 0 ? std::string(1, static_cast<char>(random())) : pieces[random() % pieces.size()];
  }
  return text;
}

std::vector<TrainingText> generate_sample(std::mt19937& random, size_t text_count) {
  std::vector<TrainingText> texts;
  while (texts.size() < text_count) {
    texts.push_back({generate_text(random), texts.size()});
  }
  return texts;
}

std::set<std::string_view> list_symbols(const SymbolTable& table) {
  std::set<std::string_view> symbols;
  for (uint32_t rank = 0; rank < table.get_symbol_count(); ++rank) {
    symbols.insert(table.get_symbol(rank));
  }
  return symbols;
}

TEST(SymbolCodingTest, decodes_any_text_with_a_table_of_any_sample) {
  std::mt19937 random(1);
  for (const size_t sample_count : {0, 1, 5, 3000}) {
    const auto table = SymbolTable::parse_bytes(train_symbol_table(generate_sample(random, sample_count)));
    ASSERT_TRUE(table);
    const SymbolEncoder encoder(*table);
    for (int round = 0; round < 3000; ++round) {
      const std::string text = generate_text(random);
      const std::string_view frame = encoder.encode_text(text);
      std::string decoded = "kept";
      ASSERT_TRUE(SymbolTable::is_symbol_frame(frame) && table->decode_text(frame, decoded));
      ASSERT_EQ(decoded, "kept" + text);
      ASSERT_FALSE(table->decode_text(frame.substr(0, frame.size() - 1), decoded));
    }
  }
}

TEST(SymbolCodingTest, encodes_a_batch_like_each_of_its_texts) {
  std::mt19937 random(3);
  for (const size_t sample_count : {0, 5, 3000}) {
    const auto table = SymbolTable::parse_bytes(train_symbol_table(generate_sample(random, sample_count)));
    const SymbolEncoder encoder(*table);
    for (const size_t text_count : {0, 1, 2, 7, 2000}) {
      std::vector<std::string> texts(text_count);
      std::ranges::generate(texts, [&] { return generate_text(random); });
      const std::vector<std::string> frames =
          encoder.encode_texts(std::vector<std::string_view>(texts.begin(), texts.end()));
      ASSERT_EQ(frames.size(), text_count);
      for (size_t index = 0; index < text_count; ++index) {
        ASSERT_EQ(frames[index], encoder.encode_text(texts[index])) << index;
      }
    }
  }
}

TEST(SymbolCodingTest, each_instruction_set_gives_the_same_atoms) {
  std::mt19937 random(4);
  TextAtoms expected(/*uses_avx512=*/false);
  TextAtoms actual;
  for (int round = 0; round < 1000; ++round) {
    const std::string text = generate_text(random);
    expected.append_text(text);
    actual.append_text(text);
  }
  ASSERT_EQ(actual.get_count(), expected.get_count());
  for (size_t index = 0; index < actual.get_count(); ++index) {
    ASSERT_EQ(actual.get_bytes(index, index + 1), expected.get_bytes(index, index + 1));
    ASSERT_EQ(actual.extend_hash(0, index), expected.extend_hash(0, index));
  }
}

TEST(SymbolCodingTest, learns_what_several_sources_share_and_nothing_that_one_repeats) {
  const std::string clause = " shall be governed by the laws of Delaware";
  std::vector<TrainingText> texts;
  texts.reserve(400);
  for (uint64_t index = 0; index < 400; ++index) {
    texts.push_back({std::to_string(index) + clause + (index < 20 ? " Zanzibar" : ""), index / 10});
  }
  const auto table = SymbolTable::parse_bytes(train_symbol_table(texts));
  EXPECT_LE(SymbolEncoder(*table).encode_text(clause).size(), 2);
  for (const std::string_view symbol : list_symbols(*table)) {
    EXPECT_EQ(symbol.find("Zanzibar"), std::string_view::npos);
  }
}

TEST(SymbolCodingTest, finds_each_symbol_in_its_sample) {
  std::mt19937 random(2);
  const std::vector<TrainingText> texts = generate_sample(random, 3000);
  const auto table = SymbolTable::parse_bytes(train_symbol_table(texts));
  const SymbolEncoder encoder(*table);
  std::vector<bool> are_found(table->get_symbol_count());
  for (const TrainingText& text : texts) {
    encoder.mark_symbols(text.text, are_found);
  }
  EXPECT_GT(are_found.size(), 200);
  for (uint32_t rank = 0; rank < are_found.size(); ++rank) {
    EXPECT_EQ(are_found[rank], !table->get_symbol(rank).empty()) << table->get_symbol(rank);
  }
}

TEST(SymbolCodingTest, rejects_a_truncated_table_and_an_incomplete_code) {
  std::mt19937 random(3);
  std::string bytes = train_symbol_table(generate_sample(random, 100));
  for (size_t size_bytes = 0; size_bytes < bytes.size(); size_bytes += 7) {
    EXPECT_FALSE(SymbolTable::parse_bytes(std::string_view(bytes).substr(0, size_bytes))) << size_bytes;
  }
  ++bytes[10];
  EXPECT_FALSE(SymbolTable::parse_bytes(bytes));
}

TEST(PrefixCodeTest, limits_the_length_of_a_code) {
  std::vector<uint32_t> fibonacci_counts = {0, 1};
  while (fibonacci_counts.size() < 45) {
    fibonacci_counts.push_back(fibonacci_counts.back() + fibonacci_counts.end()[-2]);
  }
  const std::vector<uint8_t> lengths = compute_code_lengths(fibonacci_counts);
  EXPECT_LE(std::ranges::max(lengths), kMaxPrefixCodeBits);
  EXPECT_TRUE(PrefixCode::create(lengths));
}

}  // namespace
}  // namespace driftless
