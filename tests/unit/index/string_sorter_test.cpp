#include "index/attributes/string_sorter.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>
#include <string>

namespace driftless {
namespace {

// The strings repeat, share long prefixes, and differ in trailing zero bytes.
TEST(StringSorter, orders_strings_and_marks_duplicates) {
  std::mt19937 random(1);
  const std::array<std::string, 5> pieces = {std::string(1, '\0'), std::string(9, '\0'), "a", "\xFF",
                                             "a long shared piece"};
  for (const size_t string_count : {1, 2, 40, 5000}) {
    std::vector<std::string> strings(string_count);
    for (std::string& value : strings) {
      for (size_t piece_count = random() % 7; piece_count > 0; --piece_count) {
        value += pieces[random() % pieces.size()];
      }
    }
    std::vector<uint32_t> ids(string_count);
    std::iota(ids.begin(), ids.end(), 0);
    const std::vector<std::string_view> views(strings.begin(), strings.end());
    std::vector<std::string_view> expected = views;
    std::sort(expected.begin(), expected.end());
    StringSorter sorter(views);
    const std::span<const StringSorter::Entry> entries = sorter.sort_strings(ids);
    ASSERT_EQ(entries.size(), string_count);
    for (size_t index = 0; index < string_count; ++index) {
      ASSERT_EQ(views[entries[index].id], expected[index]);
      ASSERT_EQ(entries[index].is_duplicate, index > 0 && expected[index] == expected[index - 1]);
    }
  }
}

}  // namespace
}  // namespace driftless
