#include <gtest/gtest.h>

#include "cli/loading/document_lines.h"
#include "unit/cli/simulated_store.h"

namespace driftless {
namespace {

constexpr std::string_view kEarlierText = "The tenant sublet.";
constexpr std::string_view kFixedText = "The tenant may not sublet.";

// The parameter says whether release 0.3.0 has stored the document.
class ReaderVersionTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    ASSERT_EQ(sync_file(1, kEarlierText), 1);
    if (GetParam()) {
      boost::json::object metadata;
      for (const auto& [name, value] : get_document().metadata) {
        if (name != kContentField) {
          metadata[name] = value;
        }
      }
      get_document().metadata = metadata;
    }
  }

  SimulatedStore::Document& get_document() { return store_.get_documents().at("lease"); }

  // Returns the number of times that the sync has converted the file.
  size_t sync_file(uint32_t reader_version, std::string_view text, const std::string& omitted_text = "") {
    const std::string added_text = reader_version == 1 ? "" : "may not";
    const StoredFiles stored = store_.list_files();
    SourceFile file{.path = "lease",
                    .id = "lease",
                    .ownership = stored.empty() ? Ownership::kNone : Ownership::kOwner,
                    .bytes_digest = compute_bytes_digest("bytes"),
                    .source = "file-lease",
                    .load_id = "load"};
    file.declare_metadata(R"({"access":"open","client":"c1","status":"draft"})", "");
    const LoadRules rules{
        .is_sync = true, .reader_version = reader_version, .wall_fields = store_.get_wall_fields()};
    const LoadPlan plan = plan_load({&file, 1}, stored, rules).value();
    for (const FileWrite& write : plan.writes) {
      const FileContents contents{
          .documents = {{"", std::vector{std::string(text)}, omitted_text, added_text}}};
      const FileLines lines = build_file_lines(write, contents, rules, {}, [&](const ListedDocument&) {
                                return Result<std::vector<std::string>>(std::vector{get_document().text});
                              }).value();
      EXPECT_TRUE(store_.apply_line(lines.lines.at(0).json));
    }
    return plan.writes.size();
  }

  SimulatedStore store_;
};

TEST_P(ReaderVersionTest, a_new_reader_replaces_the_text_once_and_keeps_updates) {
  get_document().metadata["access"] = "restricted";
  get_document().metadata["status"] = "signed";
  EXPECT_EQ(sync_file(1, kEarlierText), 0);
  EXPECT_EQ(sync_file(2, kFixedText), 1);
  EXPECT_EQ(get_document().text, kFixedText);
  EXPECT_EQ(get_document().metadata.at("access"), "restricted");
  EXPECT_EQ(get_document().metadata.at("status"), "signed");
  EXPECT_TRUE(store_.list_files().at("lease").has_later_wall());
  EXPECT_EQ(sync_file(2, kFixedText), 0);
  EXPECT_EQ(sync_file(1, kEarlierText), 0);
}

TEST_P(ReaderVersionTest, a_new_reader_undoes_no_amendment) {
  ASSERT_TRUE(store_.apply_line(R"({"id":"lease","text":"The sublet."})"));
  for (const uint32_t reader_version : {2, 3}) {
    EXPECT_EQ(sync_file(reader_version, kFixedText), 1);
    EXPECT_EQ(get_document().text, "The sublet.");
    EXPECT_EQ(sync_file(reader_version, kFixedText), 0);
  }
}

TEST_P(ReaderVersionTest, a_new_reader_undoes_no_put_that_keeps_the_metadata) {
  const SimulatedStore::Document loaded = get_document();
  for (const char* text :
       {"The sublet.", "The tenant sublet", "The sublet tenant.", "The tenant sublet. \u00A7"}) {
    get_document() = {text, loaded.metadata};
    EXPECT_EQ(sync_file(2, kFixedText), 1);
    EXPECT_EQ(get_document().text, text);
  }
}

TEST_P(ReaderVersionTest, a_new_reader_removes_text_that_the_file_does_not_show) {
  EXPECT_EQ(sync_file(2, "The may not sublet.", "tenant"), 1);
  EXPECT_EQ(get_document().text, "The may not sublet.");
}

TEST_P(ReaderVersionTest, a_new_reader_undoes_no_transposition_of_characters_that_it_also_omits) {
  get_document().text = "Pay $510,000. Draft of 15 March";
  EXPECT_EQ(sync_file(2, "Pay $150,000. may not", "Draft of 15 March"), 1);
  EXPECT_EQ(get_document().text, "Pay $510,000. Draft of 15 March");
}

INSTANTIATE_TEST_SUITE_P(BothFormats, ReaderVersionTest, testing::Bool());

}  // namespace
}  // namespace driftless
