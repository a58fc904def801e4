#include "schema/passage.h"

#include <gmock/gmock.h>
#include <zlib.h>

#include <random>

#include "common/files/file.h"
#include "common/json.h"
#include "schema/line_reader.h"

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

TEST(PassageTest, keeps_extra_fields_as_metadata) {
  EXPECT_EQ(
      parse_passage_line(R"({"id":1,"text":"a","client":"acme","version":[2],"b":1,"metadata":{"b":1}})")
          ->passage.metadata,
      R"({"b":1,"client":"acme","version":[2]})");
  EXPECT_EQ(parse_passage_body("1", R"({"id":1,"text":"a","version":2})")->metadata, R"({"version":2})");
  EXPECT_EQ(
      parse_passage_body(
          "1", R"({"id":"1","text":"a","metadata":{"b":1},"version":2,"shard":0,"space":"0123456789abcdef"})")
          ->metadata,
      R"({"b":1})");
}

TEST(PassageTest, refuses_by_name_what_it_cannot_keep) {
  const std::vector<std::string> ignored_fields{"payload", "vector", "chunks", "client"};
  for (const std::string_view member : {R"("payload":{"client":"acme"})", R"("vector":[0.5])",
                                        R"("chunks":[{}])", R"("client":"a","metadata":{"client":"b"})"}) {
    const std::string line = fmt::format(R"({{"id":"a","text":"a",{}}})", member);
    const std::string quoted_field(member.substr(0, member.find(':')));
    EXPECT_THAT(parse_passage_line(line).error().message, HasSubstr(quoted_field));
    EXPECT_THAT(parse_passage_body("a", line).error().message, HasSubstr(quoted_field));
    EXPECT_TRUE(parse_passage_line(line, {.ignored_fields = ignored_fields}));
  }
  EXPECT_THAT(parse_passage_body("a", R"({"id":"b","text":"a"})").error().message, HasSubstr("in the path"));
}

TEST(PassageTest, stores_numbers_exactly) {
  const std::string metadata =
      R"({"a":[1,1.0,-0.0,2.5,1e+100,9007199254740993,-123456789012345678901,0.10000000000000000001]})";
  EXPECT_EQ(parse_passage_body("a", R"({"text":"a","metadata":)" + metadata + "}")->metadata, metadata);
  EXPECT_FALSE(parse_passage_body("a", R"({"text":"a","metadata":123456789012345678901})"));
}

TEST(JsonTest, refuses_a_duplicate_key_at_any_depth) {
  EXPECT_THAT(parse_json(R"([{"b":{"a":1,"c":{},"\u0061":2}}])").error().message,
              HasSubstr("duplicate key \"a\""));
  EXPECT_TRUE(parse_json(R"({"a":{"a":1},"b":[{"a":1},{"a":2}]})"));
}

TEST(JsonTest, stops_at_max_value_count) {
  EXPECT_TRUE(parse_json("[1,{}]", {}, 3));
  EXPECT_THAT(parse_json("[1,{},2]", {}, 3).error().message, HasSubstr("limit of 3"));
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
    ASSERT_EQ(parse_json(fmt::format("{}", number)).value().to_number<double>(), number);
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

TEST_F(LineReaderTest, reads_every_gzip_member_and_refuses_other_trailing_data) {
  write_gzip("one\n");
  const std::string member = read_file(path_).value();
  const std::string padding(3, '\0');
  ASSERT_TRUE(write_file_atomically(path_, member + member + padding + member + padding));
  EXPECT_THAT(read_lines().value(), ElementsAre(Pair(1, "one"), Pair(2, "one"), Pair(3, "one")));
  for (const char* trailer : {"two\n", "\x1F", "\x1Ftwo"}) {
    ASSERT_TRUE(write_file_atomically(path_, member + trailer));
    EXPECT_THAT(read_lines().error().message, HasSubstr("gzip"));
  }
}

TEST_F(LineReaderTest, reports_a_truncated_gzip_file) {
  write_gzip("one\ntwo\nthree\n");
  std::filesystem::resize_file(path_, std::filesystem::file_size(path_) - 10);
  EXPECT_THAT(read_lines().error().message, HasSubstr("unexpected end of file"));
}

}  // namespace
}  // namespace driftless
