// Seeded queries, taken from the documents that the corpus was not spliced from.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "benchmark/corpus.h"

namespace driftless {

enum class FilterField { kNone, kMatter, kOffice };

struct QueryOptions {
  uint64_t seed = 1;
  // The weights of keyword, pasted-clause and off-topic queries.
  std::array<double, 3> mix = {45, 45, 10};
  FilterField filter_field = FilterField::kNone;
  uint32_t k = 10;
};

struct BenchmarkQuery {
  bool accepts(const PassageLabels& labels) const;
  std::string format_request_body(uint64_t timeout_ms) const;

  std::string text;
  uint32_t k = 10;
  FilterField filter_field = FilterField::kNone;
  uint64_t filter_value = 0;
};

// One query in ten repeats one of 1,000 popular queries, by Zipf's law, and the others are drawn afresh. If
// the corpus has identical passages, one clause query in ten is an excerpt of their text.
BenchmarkQuery generate_query(const Corpus& corpus, const QueryOptions& options, uint64_t query_index);

}  // namespace driftless
