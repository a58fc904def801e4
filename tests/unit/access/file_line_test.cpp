#include "access/file_line.h"

#include <gtest/gtest.h>

namespace driftless {
namespace {

constexpr std::string_view kLine = R"({"document_source":"file-a","document_load":"load-a","client":"acme"})";

TEST(FileLineTest, prefers_its_own_document_to_the_first_stored_and_to_the_last_id) {
  const std::vector<StoredDocument> documents{{"a"}, {"b", ""}, {"c", kLine}, {"d"}};
  EXPECT_EQ(find_target_index(kLine, documents), 2);
  EXPECT_EQ(find_target_index("", documents), 1);
  EXPECT_EQ(find_target_index(kLine, std::vector<StoredDocument>{{"a"}, {"b"}}), 1);
}

TEST(FileLineTest, replaces_the_document_of_another_file_only_under_an_id_that_its_manifest_declares) {
  const StoredDocument same_load{"a", R"({"document_source":"file-b","document_load":"load-a"})"};
  const StoredDocument other_load{"a", R"({"document_source":"file-b","document_load":"load-b"})"};
  EXPECT_TRUE(check_same_file(kLine, 2, {"a", kLine}, /*has_same_text=*/false));
  EXPECT_TRUE(check_same_file(kLine, 1, same_load, /*has_same_text=*/false));
  EXPECT_FALSE(check_same_file(kLine, 2, same_load, /*has_same_text=*/true));
  EXPECT_FALSE(check_same_file(kLine, 1, other_load, /*has_same_text=*/true));
  EXPECT_FALSE(check_same_file(R"({"document_source":"file-a"})", 1, {"a", R"({"document_source":"file-b"})"},
                               /*has_same_text=*/true));
}

TEST(FileLineTest, adopts_a_document_without_a_source_only_if_it_changes_nothing) {
  EXPECT_TRUE(check_same_file(kLine, 2, {"a", R"({"client":"acme"})"}, /*has_same_text=*/true));
  EXPECT_FALSE(check_same_file(kLine, 2, {"a", R"({"client":"acme"})"}, /*has_same_text=*/false));
  EXPECT_FALSE(check_same_file(kLine, 2, {"a", R"({"client":"globex"})"}, /*has_same_text=*/true));
  EXPECT_TRUE(check_same_file(kLine, 2, {"/a", R"({"client":"globex"})"}, /*has_same_text=*/false));
}

}  // namespace
}  // namespace driftless
