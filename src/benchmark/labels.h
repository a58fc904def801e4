// The metadata of generated passages, and filters on it. Neither shares code with the product's filters.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "benchmark/source_set.h"

namespace driftless {

enum class LabelField { kMatter, kOffice, kClient, kSigned, kAmount, kContract };

// One "matter" selects 0.1% of the corpus, and one "office" 50%. Clients follow Zipf's law.
inline constexpr uint64_t kMatterCount = 1000;
inline constexpr uint64_t kOfficeCount = 2;
inline constexpr uint64_t kClientCount = 100'000;

// Returns the value of field below which that fraction of all contracts lies.
uint64_t compute_label_quantile(LabelField field, double fraction);

struct PassageLabels {
  std::string format_metadata() const;

  std::array<uint64_t, to_underlying(LabelField::kContract) + 1> values{};
  // A passage of the document that the contract is made from. If null, only matter and office exist.
  const Source* source = nullptr;
};

// Matter, client and signing date depend on the source document for most contracts. Office and amount do not.
PassageLabels generate_contract_labels(const SourceSet& sources, uint64_t seed, uint64_t contract_index);

struct LabelCondition {
  enum class Operator { kAnyOf, kNoneOf, kRange };

  LabelField field;
  Operator comparison;
  std::vector<uint64_t> values;  // For kRange, the inclusive minimum and maximum.
};

struct LabelFilter {
  bool accepts(const PassageLabels& labels) const;
  std::string format_json() const;

  std::vector<LabelCondition> conditions;  // On different fields.
  std::string contract_type;               // Empty accepts all.
};

}  // namespace driftless
