#include <gtest/gtest.h>

#include <ranges>
#include <set>
#include <sstream>

#include "benchmark/corpus_writer.h"
#include "common/json.h"
#include "unit/benchmark/sample_corpus.h"

namespace driftless {
namespace {

std::string write_range(const Corpus& corpus, uint64_t begin, uint64_t end) {
  std::ostringstream output;
  EXPECT_EQ(write_corpus(corpus, {begin, end}, output).value().passage_count, end - begin);
  return output.str();
}

TEST(CorpusTest, parts_add_up_to_the_whole_and_depend_on_the_seed) {
  const Corpus corpus = create_sample_corpus({});
  EXPECT_EQ(write_range(create_sample_corpus({}), 0, 30) + write_range(corpus, 30, 50),
            write_range(corpus, 0, 50));
  EXPECT_NE(write_range(create_sample_corpus({.seed = 2}), 0, 50), write_range(corpus, 0, 50));
}

TEST(CorpusTest, writes_only_the_selected_shards) {
  const Corpus corpus = create_sample_corpus({});
  std::string expected;
  for (uint64_t index = 0; index < 5000; ++index) {
    if (to_underlying(compute_shard(Corpus::format_id(index), 4)) % 2 == 1) {
      expected += format_passage_line(corpus.generate_passage(index)) + '\n';
    }
  }
  std::ostringstream output;
  ASSERT_TRUE(write_corpus(corpus, {0, 5000, 4, {1, 3}}, output));
  EXPECT_TRUE(output.str() == expected);
}

TEST(CorpusTest, writes_each_contract_once_and_whole_for_any_division_of_the_range) {
  const Corpus corpus = create_sample_corpus({.passage_count = 170});
  std::stringstream output;
  for (const auto& [begin, end] : {std::pair(0U, 30U), {30, 100}, {100, 151}, {151, 170}}) {
    ASSERT_TRUE(write_corpus(corpus, {.begin = begin, .end = end, .is_by_document = true}, output));
  }
  uint64_t index = 0;
  for (std::string line; std::getline(output, line);) {
    const boost::json::value document = parse_json(line).value();
    for (size_t number = 0; const boost::json::value& text : document.at("passages").as_array()) {
      const Passage expected = corpus.generate_passage(index++);
      EXPECT_EQ(fmt::format("{}#{}", document.at("id").as_string().c_str(), number++), expected.id);
      EXPECT_EQ(text.as_string(), expected.text);
      EXPECT_EQ(document.at("metadata"), parse_json(expected.metadata).value());
    }
  }
  EXPECT_EQ(index, 170);
}

TEST(CorpusTest, counts_exact_duplicates) {
  std::ostringstream output;
  EXPECT_EQ(
      write_corpus(create_sample_corpus({.identical_count = 7}), {0, 500}, output).value().duplicate_count,
      6);
}

TEST(CorpusTest, queries_share_no_document_with_the_corpus_and_are_mostly_distinct) {
  const Corpus corpus = create_sample_corpus({});
  const auto insert_documents = [](const std::string& text, std::set<std::string>& documents) {
    std::istringstream words(text);
    for (std::string word; words >> word;) {
      documents.insert(word.substr(word.find("document")));
    }
  };
  std::set<std::string> corpus_documents;
  std::set<std::string> query_documents;
  std::map<std::string, int> query_counts;
  for (uint64_t index = 0; index < 1000; ++index) {
    const std::string query = generate_query(corpus, {.mix = {1, 1, 0}}, index).text;
    ++query_counts[query];
    insert_documents(query, query_documents);
    insert_documents(corpus.generate_text(index), corpus_documents);
  }
  EXPECT_EQ(query_documents.size(), 2);
  EXPECT_EQ(corpus_documents.size(), 18);
  corpus_documents.merge(query_documents);
  EXPECT_EQ(corpus_documents.size(), 20);
  EXPECT_GT(query_counts.size(), 800);
  EXPECT_GE(std::ranges::max(std::views::values(query_counts)), 5);
}

TEST(CorpusTest, splices_text_without_spaces_at_character_boundaries) {
  std::string text;
  for (int index = 0; index < 100; ++index) {
    text += "合同é";
  }
  const Corpus corpus(SourceSet::create({{{"a", text}, {"b", text}, {"c", "x"}}}, 1).value(), {});
  for (uint64_t index = 0; index < 200; ++index) {
    EXPECT_TRUE(parse_passage_line(format_passage_line(corpus.generate_passage(index))).has_value());
  }
}

TEST(CorpusTest, rejects_a_single_document) {
  EXPECT_EQ(SourceSet::create({{{"a", "text"}}}, 1).error().code, ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace driftless
