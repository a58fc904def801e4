#include <gmock/gmock.h>
#include <utf8proc.h>

#include "embedding/model/model_parameters.h"
#include "embedding/text/key_literal.h"

namespace driftless {
namespace {

std::vector<uint64_t> list_keys(uint32_t format_version, std::string_view text) {
  static const std::array parameters{create_initial_parameters(2), create_initial_parameters(3)};
  Tokenizer tokenizer;
  std::vector<uint64_t> keys;
  for (const Token& token : tokenizer.split_text(parameters.at(format_version - 2).tokenizer, text)) {
    keys.insert(keys.end(), {token.key, token.stem_key});
  }
  return keys;
}

TEST(ScriptFolding, only_format_3_equates_arabic_and_persian_variants) {
  for (const auto& [left, right] : {std::pair{"\u0634\u0631\u0643\u062A", "\u0634\u0631\u06A9\u062A"},
                                    {"\u062A\u0623\u0645\u064A\u0646", "\u062A\u0627\u0645\u06CC\u0646"},
                                    {"\u0645\u0628\u0646\u0649", "\u0645\u0628\u0646\u064A"},
                                    {"\u0645\u062F\u0629", "\u0645\u062F\u06C0"},
                                    {"\u0671\u0644\u0643", "\u0627\u0644\uFB8F"},
                                    {"2,500.75", "\u0662\u066C\u0665\u0660\u0660\u066B\u06F7\u06F5"},
                                    {"\u0E21 25", "\u0E21\u0E52\u0E55"}}) {
    EXPECT_EQ(list_keys(3, left), list_keys(3, right)) << left;
    EXPECT_NE(list_keys(2, left), list_keys(2, right)) << left;
  }
}

TEST(ScriptFolding, reads_the_digits_of_every_script) {
  size_t script_count = 0;
  for (int32_t code_point = 0; code_point < 0x110000; ++code_point) {
    if (utf8proc_category(code_point) == UTF8PROC_CATEGORY_ND) {
      std::string digits;
      for (int value = 0; value < 10; ++value) {
        append_utf8(code_point++, digits);
      }
      --code_point;
      EXPECT_EQ(list_keys(3, digits), list_keys(3, "0123456789")) << digits;
      ++script_count;
    }
  }
  EXPECT_GT(script_count, 60);
}

TEST(KeyLiteral, is_a_token_with_that_key_only_in_format_3) {
  for (const uint64_t key : {uint64_t{0}, uint64_t{0xABCDEF12} << 32, kShortKeyMask}) {
    EXPECT_EQ(list_keys(3, format_key_literal(key)), std::vector(2, key));
  }
  EXPECT_EQ(list_keys(2, format_key_literal(kShortKeyMask)), list_keys(2, "ffffffff"));
  EXPECT_FALSE(
      parse_key_literal("\xEF\xB7\x90"
                        "0000000g"));
}

}  // namespace
}  // namespace driftless
