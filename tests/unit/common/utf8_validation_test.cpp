#include <gtest/gtest.h>

#include "common/json.h"
#include "common/text.h"

namespace driftless {
namespace {

TEST(Utf8ValidationTest, checks_a_sequence_at_every_offset_of_a_json_string) {
  // The invalid ones are a lone continuation, a truncated and an overlong form, a surrogate, and U+110000.
  for (const auto& [sequence, is_valid] : {std::pair{"é", true},
                                           {"“合", true},
                                           {"\xF4\x8F\xBF\xBF", true},
                                           {"\x80", false},
                                           {"\xE2\x80", false},
                                           {"\xC0\xAF", false},
                                           {"\xED\xA0\x80", false},
                                           {"\xF4\x90\x80\x80", false}}) {
    for (size_t offset = 0; offset <= 40; ++offset) {
      const std::string text = std::string(offset, 'a') + sequence + std::string(40 - offset, 'z');
      ASSERT_EQ(is_valid_utf8(text), is_valid) << offset << " " << sequence;
      const Result<boost::json::value> value = parse_json("\"\\n" + text + "\"");
      ASSERT_EQ(value.has_value(), is_valid) << offset << " " << sequence;
      ASSERT_TRUE(!value || value->get_string() == "\n" + text);
    }
  }
}

}  // namespace
}  // namespace driftless
