// The encodings of attributes of any bytes: their order, the dictionary, and the bins of the filter index.
#include <fuzzer/FuzzedDataProvider.h>

#include <numeric>
#include <set>

#include "index/attributes/attribute_bins.h"
#include "index/attributes/string_sorter.h"

namespace driftless {
namespace {

// Each string takes a prefix and a suffix of its predecessor, as the values of a field do.
std::vector<std::string> consume_strings(FuzzedDataProvider& provider, size_t max_count) {
  std::vector<std::string> strings(provider.ConsumeIntegralInRange<size_t>(1, max_count));
  for (std::string previous; std::string & string : strings) {
    const auto prefix_length = provider.ConsumeIntegralInRange<size_t>(0, previous.size());
    const auto suffix_offset = provider.ConsumeIntegralInRange<size_t>(prefix_length, previous.size());
    previous = string = previous.replace(prefix_length, suffix_offset - prefix_length,
                                         provider.ConsumeRandomLengthString(200));
  }
  return strings;
}

std::vector<std::string_view> sort_distinct_strings(const std::vector<std::string>& strings) {
  const std::vector<std::string_view> views(strings.begin(), strings.end());
  std::vector<uint32_t> ids(views.size());
  std::iota(ids.begin(), ids.end(), 0);
  std::vector<std::string_view> sorted;
  for (StringSorter sorter(views); const StringSorter::Entry& entry : sorter.sort_strings(ids)) {
    if (!entry.is_duplicate) {
      sorted.push_back(views[entry.id]);
    }
  }
  DRIFTLESS_CHECK(std::ranges::equal(sorted, std::set(views.begin(), views.end())));
  return sorted;
}

void check_dictionary(std::span<const std::string_view> attributes, const Condition& condition) {
  const OrdinalRange ordinals{0, static_cast<uint32_t>(attributes.size())};
  std::vector<uint32_t> posting_offsets = {0};
  for (const std::string_view attribute : attributes) {
    posting_offsets.push_back(posting_offsets.back() + attribute.size());
  }
  const AttributeDictionary dictionary({{{"field", ordinals}}}, attributes, posting_offsets);
  std::vector<AttributeRange> ranges;
  dictionary.find_attributes(0, condition.intervals, ranges);
  for (const AttributeRange& range : ranges) {
    DRIFTLESS_CHECK(range.postings.begin == posting_offsets[range.ordinals.begin] &&
                    range.postings.end == posting_offsets[range.ordinals.end]);
  }
  dictionary.visit_attributes(0, ordinals, [&](std::string_view attribute, const AttributeRange& range) {
    const uint32_t ordinal = range.ordinals.begin;
    const bool matches = condition.matches_attribute(attribute);
    DRIFTLESS_CHECK(attribute == attributes[ordinal] && contains_ordinal(ranges, ordinal) == matches);
    DRIFTLESS_CHECK(!matches || dictionary.may_be_in_intervals(0, ordinal, condition.intervals));
  });
}

// A row whose only attribute satisfies the condition has to be in a bin that the selection keeps.
void check_bins(FuzzedDataProvider& provider, std::span<const std::string_view> attributes,
                const Condition& condition) {
  AttributeBins::FieldInput field{"field"};
  for (const std::string_view attribute : attributes) {
    if (const auto count = provider.ConsumeIntegralInRange<uint32_t>(0, 3);
        count > 0 || attribute == attributes.front() || attribute == attributes.back()) {
      field.samples.push_back({std::string(attribute), count});
    }
  }
  const AttributeBins bins({&field, 1}, attributes.size(), /*sample_interval=*/2);
  const BinSelection selection = bins.select_bins(condition).value_or(BinSelection());
  const auto is_kept = [&](uint32_t bin) {
    return std::ranges::any_of(selection.ranges, [&](OrdinalRange range) { return range.contains(bin); }) !=
           selection.is_negated;
  };
  for (const std::string_view attribute : attributes) {
    DRIFTLESS_CHECK(
        condition.matches_attribute(attribute) == condition.negated ||
        is_kept(bins.get_bounds().find_lower_bound(0, std::string(attribute) + '\0', 0).ordinal - 1));
  }
  // The last bin has the rows without the field.
  DRIFTLESS_CHECK(!condition.negated || is_kept(bins.get_bin_count() - 1));
}

void check_attributes(FuzzedDataProvider& provider) {
  Condition condition{.fields = {"field", "fielde"}, .negated = provider.ConsumeBool()};
  const std::vector<std::string> strings = consume_strings(provider, 200);
  std::vector<std::string_view> attributes;
  std::vector<std::string_view> bounds;
  for (const std::string_view string : sort_distinct_strings(strings)) {
    const auto use = provider.ConsumeIntegralInRange(0, 3);
    if (use != 3 || attributes.empty()) {
      attributes.push_back(string);
    }
    if (use >= 2) {
      bounds.push_back(string);
    }
  }
  for (size_t index = 1; index < bounds.size(); index += 2) {
    condition.intervals.push_back({std::string(bounds[index - 1]), std::string(bounds[index])});
  }
  check_dictionary(attributes, condition);
  check_bins(provider, attributes, condition);
}

}  // namespace
}  // namespace driftless

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider provider(data, size);
  driftless::check_attributes(provider);
  return 0;
}
