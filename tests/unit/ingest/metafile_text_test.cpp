#include "ingest/docx/metafile_text.h"

#include <gtest/gtest.h>

#include <cstdint>
#include <initializer_list>
#include <string>

namespace driftless {
namespace {

std::string encode_integers(std::initializer_list<uint32_t> values) {
  return {reinterpret_cast<const char*>(values.begin()), values.size() * sizeof(uint32_t)};
}

std::string encode_utf16(std::u16string_view text) {
  return {reinterpret_cast<const char*>(text.data()), text.size() * sizeof(char16_t)};
}

std::string make_record(uint32_t type, std::string content) {
  content.resize((content.size() + 3) / 4 * 4);
  return encode_integers({type, static_cast<uint32_t>(8 + content.size())}) + content;
}

// An EmrText without advances.
std::string make_text_object(uint32_t y, uint32_t unit_count, uint32_t text_offset, uint32_t options = 0) {
  return encode_integers({0, y, unit_count, text_offset, options, 0, 0, 0, 0, 0});
}

// type is EMR_EXTTEXTOUTA or EMR_EXTTEXTOUTW.
std::string make_text_record(uint32_t type, uint32_t y, const std::string& bytes, uint32_t options = 0) {
  const auto unit_count = static_cast<uint32_t>(bytes.size() / (type == 84 ? 2 : 1));
  return make_record(type, std::string(28, '\0') + make_text_object(y, unit_count, 76, options) + bytes);
}

std::string make_font_records(uint32_t character_set) {
  return make_record(82, encode_integers({1, 0, 0, 0, 0, 0, character_set << 24})) +
         make_record(37, encode_integers({1}));
}

std::string make_emf_plus_records(bool is_dual, uint32_t driver_options) {
  return make_record(
      70, encode_integers({0}) + "EMF+" + make_record(is_dual ? 0x14001 : 0x4001, encode_integers({0})) +
              make_record(0x401C, encode_integers({0, 0, 0, 4, 0, 0, 0, 0}) + encode_utf16(u"Rent")) +
              make_record(0x4036, encode_integers({0, 0, driver_options, 0, 3}) + encode_utf16(u"due")));
}

void expect_text(const std::string& bytes, std::string_view expected_text, bool has_unreadable_text = false) {
  const MetafileText picture = read_metafile_text(bytes);
  EXPECT_EQ(picture.text, expected_text);
  EXPECT_EQ(picture.has_unreadable_text, has_unreadable_text) << expected_text;
}

TEST(MetafileTextTest, decodes_single_bytes_in_the_charset_of_the_font) {
  expect_text(
      make_text_record(83, 0, "\x80 5") + make_font_records(204) + make_text_record(83, 9, "\xE4\xE0"),
      "€ 5\nда");
}

TEST(MetafileTextTest, reads_small_texts_and_several_texts_of_one_record) {
  expect_text(make_record(108, encode_integers({0, 0, 3, 0x300, 0, 0, 0}) + "Pay") +
                  make_record(97, std::string(28, '\0') + encode_integers({2}) + make_text_object(0, 3, 120) +
                                      make_text_object(9, 4, 126) + encode_utf16(u"therent")),
              "Pay\nthe\nrent");
}

TEST(MetafileTextTest, reads_emf_plus_unless_other_records_repeat_it) {
  expect_text(make_emf_plus_records(/*is_dual=*/false, 1), "Rent\ndue");
  expect_text(make_emf_plus_records(/*is_dual=*/true, 0) + make_text_record(84, 0, encode_utf16(u"Rent due")),
              "Rent due");
}

TEST(MetafileTextTest, reports_glyph_indexes_and_damage) {
  const std::string record = make_text_record(84, 0, encode_utf16(u"Rent"));
  expect_text(record + make_text_record(84, 9, encode_utf16(u"GXH"), 0x10), "Rent", true);
  expect_text(make_emf_plus_records(/*is_dual=*/false, 0), "Rent", true);
  expect_text(record + record.substr(0, record.size() - 1), "Rent", true);
  expect_text(record + make_record(97, std::string(28, '\0') + encode_integers({UINT32_MAX})), "Rent", true);
  expect_text(record + make_record(14, "") + "padding", "Rent");
}

}  // namespace
}  // namespace driftless
