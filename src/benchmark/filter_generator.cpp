#include "benchmark/filter_generator.h"

#include <algorithm>

namespace driftless {
namespace {

using Operator = LabelCondition::Operator;

constexpr double kSelectivityTolerance = 0.05;
constexpr double kMinDateRangeShare = 0.001;
constexpr double kMaxDeniedShare = 0.05;

// Returns clients that hold `share` of the contracts. One is rare and random, so that no list repeats.
std::vector<uint64_t> draw_clients(double share, RandomStream& random) {
  const double log_count = std::log(kClientCount + 1);
  const auto compute_share = [&](uint64_t rank) { return std::log1p(1.0 / rank) / log_count; };
  std::vector<uint64_t> ranks = {random.draw_integer(kClientCount / 2, kClientCount)};
  double remaining_share = share - compute_share(ranks.front());
  for (uint64_t rank = 0; remaining_share > kSelectivityTolerance * share && rank < kClientCount;) {
    rank =
        std::clamp<uint64_t>(std::ceil(1 / std::expm1(remaining_share * log_count)), rank + 1, kClientCount);
    remaining_share -= compute_share(ranks.emplace_back(rank));
  }
  return ranks;
}

LabelCondition draw_range(LabelField field, double share, RandomStream& random) {
  const double begin = random.draw_fraction() * (1 - share);
  return {field,
          Operator::kRange,
          {compute_label_quantile(field, begin), compute_label_quantile(field, begin + share)}};
}

// The amount is independent of the other fields, so the shares of the conditions multiply.
LabelFilter draw_conjunction(const SourceSet& sources, double selectivity, RandomStream& random) {
  LabelFilter filter{{{LabelField::kOffice, Operator::kAnyOf, {random.draw_integer(0, kOfficeCount - 1)}}}};
  double remaining_share = selectivity * kOfficeCount;
  const Source& source = random.draw_element(sources.sources);
  if (source.contract_type_share > remaining_share) {
    filter.contract_type = source.contract_type;
    remaining_share /= source.contract_type_share;
  } else {
    remaining_share = std::sqrt(remaining_share);
    filter.conditions.push_back(draw_range(LabelField::kSigned, remaining_share, random));
  }
  filter.conditions.push_back(draw_range(LabelField::kAmount, remaining_share, random));
  return filter;
}

LabelFilter draw_wall(double selectivity, RandomStream& random) {
  if (random.draw_fraction() < 0.5) {
    return {{{LabelField::kClient, Operator::kNoneOf, draw_clients(selectivity, random)}}};
  }
  const double denied_share = kMaxDeniedShare * random.draw_fraction();
  return {{{LabelField::kClient, Operator::kNoneOf, draw_clients(denied_share, random)},
           draw_range(LabelField::kAmount, selectivity / (1 - denied_share), random)}};
}

}  // namespace

LabelFilter generate_filter(const SourceSet& sources, FilterKind kind, double selectivity,
                            RandomStream& random) {
  switch (kind) {
    case FilterKind::kEquality:
      return {{{LabelField::kClient, Operator::kAnyOf, draw_clients(selectivity, random)}}};
    case FilterKind::kConjunction:
      return draw_conjunction(sources, selectivity, random);
    case FilterKind::kRange: {
      const bool is_date = selectivity > kMinDateRangeShare && random.draw_fraction() < 0.5;
      return {{draw_range(is_date ? LabelField::kSigned : LabelField::kAmount, selectivity, random)}};
    }
    case FilterKind::kWall:
      return draw_wall(selectivity, random);
    default:
      return {};
  }
}

}  // namespace driftless
