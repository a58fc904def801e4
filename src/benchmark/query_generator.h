// Seeded queries, taken from the documents that the corpus was not spliced from.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "benchmark/corpus.h"
#include "benchmark/filter_generator.h"
#include "benchmark/wall_model.h"

namespace driftless {

enum class QueryKind {
  kKeywords,
  kClause,
  kOffTopic,
  kQuestion,
  kPartyName,
  kLongClause,
  kTwoTopics,
  kOtherLanguage
};
inline constexpr std::array kQueryKindNames = {"keywords",   "clause",      "off-topic",  "question",
                                               "party-name", "long-clause", "two-topics", "other-language"};

// Each member that is set replaces that part of the corpus's profile.
struct QueryOptions {
  uint64_t seed = 1;
  std::vector<double> mix;  // The weights of the first kinds of QueryKind.
  std::optional<uint32_t> k;
  std::optional<FilterKind> filter_kind;   // Other than kNone, it needs the mixed corpus.
  std::optional<LabelField> filter_field;  // Every search asks for one random value of it.
  std::array<double, 2> selectivity_range = {1e-5, 0.5};
};

struct BenchmarkQuery {
  std::string format_request_body(uint64_t timeout_ms, bool is_batch = false) const;

  std::string text;
  uint32_t k = 10;
  LabelFilter filter;
  QueryKind kind = QueryKind::kKeywords;
  FilterKind filter_kind = FilterKind::kNone;
  uint64_t index = 0;  // The argument of generate_query.
  WallContext walls;   // Set by the load generator.
};

// One query in ten repeats the text of one of 1,000 popular queries, by Zipf's law. If the corpus has
// identical passages or boilerplate, one clause query in ten is an excerpt of their text.
BenchmarkQuery generate_query(const Corpus& corpus, const QueryOptions& options, uint64_t query_index);

}  // namespace driftless
