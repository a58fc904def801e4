#include "common/passage.h"

#include <gmock/gmock.h>
#include <zlib.h>

#include <random>

#include "common/file.h"
#include "common/json.h"
#include "common/line_reader.h"

namespace driftless {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

TEST(PassageTest, normalizes_ids_and_metadata) {
  const auto line =
      parse_passage_line(R"({"_id": 17, "text": "a\"\n", "metadata": {"b": [0.5, "x"], "c": null}})");
  EXPECT_EQ(format_passage_line(line.value().passage),
            R"({"id":"17","text":"a\"\n","metadata":{"b":[0.5,"x"],"c":null}})");
  EXPECT_TRUE(parse_passage_line(R"({"id":"a","delete":true})").value().is_delete);
}

TEST(PassageTest, names_the_field_and_the_limit) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {R"({"text":"a"})", "id is required"},
      {R"({"id":")" + std::string(513, 'a') + R"(","text":"a"})", "id has 513 bytes, the limit is 512"},
      {R"({"id":"a","text":")" + std::string(65537, 'a') + R"("})",
       "text has 65537 bytes, the limit is 65536"},
      {R"({"id":"a","text":" \u3000\t"})", "text must not be blank"},
      {R"({"id":"a","text":"a","metadata":{"b":{}}})", "metadata.b"},
      {"{\"id\":\"a\",\"text\":\"\xE9t\xE9\"}", "not valid UTF-8"},
      {R"({"id":"a","text":"a"} x)", "invalid JSON"}};
  for (const auto& [line, expected] : cases) {
    EXPECT_THAT(parse_passage_line(line).error().message, HasSubstr(expected));
  }
}

TEST(JsonTest, escapes_every_ascii_character_at_every_offset) {
  for (int character = 0; character < 128; ++character) {
    for (size_t offset = 0; offset < 40; ++offset) {
      std::string text(40, 'a');
      text[offset] = static_cast<char>(character);
      std::string encoded;
      append_json_string(encoded, text);
      ASSERT_EQ(std::string_view(parse_json(encoded).value().as_string()), text);
    }
  }
}

TEST(JsonTest, reads_floating_point_numbers_exactly) {
  std::mt19937_64 generator(1);
  for (int count = 0; count < 10000; ++count) {
    const double number = std::ldexp(std::generate_canonical<double, 53>(generator) - 0.5, count % 200 - 100);
    ASSERT_EQ(parse_json(fmt::format("{:.17e}", number)).value().as_double(), number);
  }
  EXPECT_FALSE(parse_json(R"({"a":1e999})"));
}

class LineReaderTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove(path_); }

  void write_gzip(std::string_view content) {
    gzFile file = gzopen(path_.c_str(), "wb");
    gzwrite(file, content.data(), content.size());
    gzclose(file);
  }

  Result<std::vector<std::pair<uint64_t, std::string>>> read_lines() {
    std::vector<std::pair<uint64_t, std::string>> lines;
    DRIFTLESS_RETURN_IF_ERROR(visit_file_lines(path_, [&](const InputLine& line) {
      lines.emplace_back(line.number, line.text);
      return Status();
    }));
    return lines;
  }

  std::filesystem::path path_ = testing::TempDir() + "line_reader_" + std::to_string(getpid());
};

TEST_F(LineReaderTest, reads_plain_and_gzip_files_as_users_save_them) {
  const std::string long_line(3'000'000, 'x');
  const std::string content = "\xEF\xBB\xBFone\r\n\r\n \n" + long_line + "\nlast";
  const auto expected = ElementsAre(Pair(1, "one"), Pair(4, long_line), Pair(5, "last"));
  ASSERT_TRUE(write_file_atomically(path_, content));
  EXPECT_THAT(read_lines().value(), expected);
  write_gzip(content);
  EXPECT_THAT(read_lines().value(), expected);
}

TEST_F(LineReaderTest, reports_a_truncated_gzip_file) {
  write_gzip("one\ntwo\nthree\n");
  std::filesystem::resize_file(path_, std::filesystem::file_size(path_) - 10);
  EXPECT_THAT(read_lines().error().message, HasSubstr("unexpected end of file"));
}

}  // namespace
}  // namespace driftless
