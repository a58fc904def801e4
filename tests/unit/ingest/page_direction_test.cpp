#include "ingest/pdf/page_direction.h"

#include <gmock/gmock.h>

namespace driftless {
namespace {

// visual_words are from left to right, and so are their characters. Returns the row in reading order.
std::vector<std::string> read_row(const std::vector<std::string>& visual_words) {
  PageWords page{.width = 600, .height = 800};
  for (const std::string& word : visual_words) {
    const auto left = static_cast<float>(50 * page.words.size());
    page.words.push_back({word, {left, 100, left + 47, 112}});
  }
  const bool is_mirrored = mirror_right_to_left_page(page);
  std::ranges::reverse(page.words);
  reorder_opposite_runs(page.words, is_mirrored);
  std::vector<std::string> words;
  std::ranges::transform(page.words, std::back_inserter(words), &WordBox::text);
  return words;
}

TEST(PageDirectionTest, keeps_a_number_after_a_hebrew_prefix) {
  EXPECT_THAT(read_row({"01.03.2024-\u05DE", "12.5%-\u05D1", "1,500\u05D1"}),
              testing::ElementsAre("\u05D1"
                                   "1,500",
                                   "\u05D1-12.5%", "\u05DE-01.03.2024"));
}

TEST(PageDirectionTest, keeps_an_amount_before_several_latin_words) {
  EXPECT_THAT(read_row({"\u05D3", "\u05D2", "\u05D1", "US", "dollars", "100", "\u05D0"}),
              testing::ElementsAre("\u05D0", "100", "US", "dollars", "\u05D1", "\u05D2", "\u05D3"));
}

TEST(PageDirectionTest, keeps_an_amount_before_its_unit) {
  EXPECT_THAT(read_row({"\u05D2", "\u05D1", "USD", "100", "\u05D0"}),
              testing::ElementsAre("\u05D0", "100", "USD", "\u05D1", "\u05D2"));
}

}  // namespace
}  // namespace driftless
