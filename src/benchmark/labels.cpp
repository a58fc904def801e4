#include "benchmark/labels.h"

#include <absl/time/civil_time.h>
#include <fmt/format.h>

#include <algorithm>

#include "common/json.h"

namespace driftless {
namespace {

constexpr std::array kFieldNames = {"matter", "office", "client", "signed", "amount", "contract"};
constexpr absl::CivilDay kFirstSigningDay(1996, 1, 1);
constexpr uint64_t kSigningDayCount = 11'000;
constexpr double kMinAmount = 1e4;
constexpr double kMaxAmount = 1e9;
constexpr double kCorrelatedShare = 0.7;
constexpr double kCorrelatedSpread = 0.002;

std::string format_value(LabelField field, uint64_t value) {
  switch (field) {
    case LabelField::kAmount:
      return std::to_string(value);
    case LabelField::kSigned: {
      const absl::CivilDay day = kFirstSigningDay + value;
      return fmt::format(R"("{}-{:02}-{:02}")", day.year(), day.month(), day.day());
    }
    default:
      return fmt::format(R"("{}-{}")", kFieldNames[to_underlying(field)], value);
  }
}

std::string format_member(LabelField field, std::string_view value) {
  return fmt::format(R"("{}":{})", kFieldNames[to_underlying(field)], value);
}

std::string format_text_member(std::string_view name, std::string_view text) {
  std::string member = fmt::format(R"("{}":)", name);
  append_json_string(member, text);
  return member;
}

std::string format_condition(const LabelCondition& condition) {
  std::vector<std::string> values(condition.values.size());
  std::ranges::transform(condition.values, values.begin(), std::bind_front(format_value, condition.field));
  if (condition.comparison == LabelCondition::Operator::kRange) {
    // The field is undeclared, so without a decimal point an amount such as 21912 could be a month.
    const std::string_view suffix = condition.field == LabelField::kAmount ? ".0" : "";
    return fmt::format(R"({{"gte":{0}{2},"lte":{1}{2}}})", values[0], values[1], suffix);
  }
  if (condition.comparison == LabelCondition::Operator::kNoneOf) {
    return fmt::format(R"({{"none_of":[{}]}})", fmt::join(values, ","));
  }
  return values.size() == 1 ? values[0] : fmt::format("[{}]", fmt::join(values, ","));
}

}  // namespace

uint64_t compute_label_quantile(LabelField field, double fraction) {
  switch (field) {
    case LabelField::kMatter:
      return fraction * kMatterCount;
    case LabelField::kOffice:
      return fraction * kOfficeCount;
    case LabelField::kClient:
      return compute_zipf_rank(fraction, kClientCount);
    case LabelField::kSigned:
      return fraction * kSigningDayCount;
    default:
      DRIFTLESS_CHECK(field == LabelField::kAmount);
      return kMinAmount * std::pow(kMaxAmount / kMinAmount, fraction);
  }
}

PassageLabels generate_contract_labels(const SourceSet& sources, uint64_t seed, uint64_t contract_index) {
  RandomStream random(seed, RandomPurpose::kContract, contract_index);
  const double source_fraction = random.draw_fraction();
  PassageLabels labels{.source = &sources.sources[source_fraction * sources.sources.size()]};
  for (const LabelField field : {LabelField::kMatter, LabelField::kClient, LabelField::kSigned}) {
    // A sum modulo 1 stays uniform, so each value's share of the corpus is known.
    const double spread = random.draw_fraction() < kCorrelatedShare ? kCorrelatedSpread : 1;
    const double fraction = std::fmod(source_fraction + spread * random.draw_fraction(), 1);
    labels.values[to_underlying(field)] = compute_label_quantile(field, fraction);
  }
  for (const LabelField field : {LabelField::kOffice, LabelField::kAmount}) {
    labels.values[to_underlying(field)] = compute_label_quantile(field, random.draw_fraction());
  }
  labels.values[to_underlying(LabelField::kContract)] = contract_index;
  return labels;
}

std::string PassageLabels::format_metadata() const {
  const LabelField last_field = source == nullptr ? LabelField::kOffice : LabelField::kContract;
  std::vector<std::string> members;
  for (int field = 0; field <= to_underlying(last_field); ++field) {
    members.push_back(format_member(LabelField{field}, format_value(LabelField{field}, values[field])));
  }
  if (source != nullptr) {
    members.push_back(format_text_member("contract_type", source->contract_type));
    members.push_back(format_text_member("language", source->language));
  }
  return fmt::format("{{{}}}", fmt::join(members, ","));
}

bool LabelFilter::accepts(const PassageLabels& labels) const {
  return (contract_type.empty() || contract_type == labels.source->contract_type) &&
         std::ranges::all_of(conditions, [&](const LabelCondition& condition) {
           const uint64_t value = labels.values[to_underlying(condition.field)];
           if (condition.comparison == LabelCondition::Operator::kRange) {
             return condition.values[0] <= value && value <= condition.values[1];
           }
           return (std::ranges::count(condition.values, value) > 0) ==
                  (condition.comparison == LabelCondition::Operator::kAnyOf);
         });
}

std::string LabelFilter::format_json() const {
  std::vector<std::string> members;
  if (!contract_type.empty()) {
    members.push_back(format_text_member("contract_type", contract_type));
  }
  for (const LabelCondition& condition : conditions) {
    members.push_back(format_member(condition.field, format_condition(condition)));
  }
  return fmt::format("{{{}}}", fmt::join(members, ","));
}

}  // namespace driftless
