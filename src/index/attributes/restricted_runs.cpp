#include "index/attributes/restricted_runs.h"

namespace driftless {
namespace {

using enum Restriction::Effect;

constexpr WorkCost kEffectCost{100};
constexpr WorkCost kRunAttributeCost{250};
constexpr WorkCost kWholeRunCost{2000};

bool test_whole_run(const Restriction& restriction, const AttributeTable& table, uint32_t run,
                    WorkCost& cost) {
  cost += kWholeRunCost;
  return restriction.admits_passage(table.get_attributes(run));
}

}  // namespace

bool is_run_admitted(const Restriction& restriction, const AttributeTable& table, uint32_t run,
                     WorkCost& cost) {
  const AttributeDictionary& dictionary = table.get_dictionary();
  Restriction::Effect effect = restriction.depends_on_every_passage() ? kDependsOnPassage : kNone;
  const std::span<const AttributeInterval* const> names = restriction.get_fields();
  for (size_t index = 0; index < names.size() && effect != kHides; ++index) {
    const OrdinalRange fields = dictionary.find_fields(*names[index]);
    table.create_reader(fields).visit_ordinals(run, [&](uint32_t ordinal) {
      cost += kRunAttributeCost;
      dictionary.visit_attributes(
          fields.get_size() == 1 ? fields.begin : dictionary.find_field_of_attribute(ordinal),
          {ordinal, ordinal + 1}, [&](std::string_view attribute, const AttributeRange& /*range*/) {
            effect = std::max(effect, restriction.find_effect(index, attribute));
          });
    });
  }
  return effect == kNone || (effect == kDependsOnPassage && test_whole_run(restriction, table, run, cost));
}

void retain_admitted_runs(const Restriction& restriction, const AttributeTable& table, RowBitmap& runs,
                          WorkCost& cost) {
  const AttributeDictionary& dictionary = table.get_dictionary();
  const std::span<const AttributeInterval* const> names = restriction.get_fields();
  size_t attribute_count = 0;
  for (const AttributeInterval* field_names : names) {
    attribute_count += dictionary.get_ordinals(dictionary.find_fields(*field_names)).get_size();
  }
  if (restriction.depends_on_every_passage() ||
      kRunAttributeCost * (runs.count_rows() * names.size()) < kEffectCost * attribute_count) {
    runs.retain_rows([&](uint32_t run) { return is_run_admitted(restriction, table, run, cost); });
    return;
  }
  const uint32_t run_count = table.get_runs().get_run_count();
  RowBitmap hidden_runs(run_count);
  RowBitmap undecided_runs(run_count);
  for (size_t index = 0; index < names.size(); ++index) {
    const OrdinalRange fields = dictionary.find_fields(*names[index]);
    for (uint32_t field = fields.begin; field < fields.end; ++field) {
      dictionary.visit_attributes(
          field, dictionary.get_ordinals({field, field + 1}),
          [&](std::string_view attribute, const AttributeRange& range) {
            if (const auto effect = restriction.find_effect(index, attribute); effect != kNone) {
              table.insert_runs(range, effect == kHides ? hidden_runs : undecided_runs);
            }
          });
    }
  }
  cost += kEffectCost * attribute_count;
  runs.intersect(hidden_runs, true);
  undecided_runs.intersect(runs, false);
  undecided_runs.retain_rows([&](uint32_t run) { return !test_whole_run(restriction, table, run, cost); });
  runs.intersect(undecided_runs, true);
}

}  // namespace driftless
