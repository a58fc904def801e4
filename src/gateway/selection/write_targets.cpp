#include "gateway/selection/write_targets.h"

#include "common/json.h"
#include "common/passages/document_id.h"
#include "gateway/selection/passage_listing.h"

namespace driftless {
namespace {

namespace json = boost::json;

// Returns, as IDs, the values of the first condition that requires `document` to equal some.
std::vector<std::string> extract_document_ids(const json::value& filter) {
  for (const json::value& object : view_elements(filter)) {
    const json::value* operand = object.as_object().if_contains(kDocumentField);
    const bool has_operators = operand != nullptr && is_json_object(*operand);
    const json::value* values = has_operators ? operand->get_object().if_contains("any_of") : operand;
    if (values == nullptr) {
      continue;
    }
    std::vector<std::string> ids;
    for (const json::value& value : view_elements(*values)) {
      ids.push_back(value.is_string() ? std::string(value.get_string()) : format_json(value));
    }
    std::ranges::sort(ids);
    ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
    return ids;
  }
  return {};
}

size_t count_conditions(const json::value& filter) {
  size_t count = 0;
  for (const json::value& object : view_elements(filter)) {
    for (const json::key_value_pair& condition : object.as_object()) {
      count += is_json_object(condition.value()) ? condition.value().get_object().size() : 1;
    }
  }
  return count;
}

void add_skip_operators(json::value& filter) {
  for (json::value& object : filter.is_array() ? std::span(filter.get_array()) : std::span(&filter, 1)) {
    for (json::key_value_pair& condition : object.as_object()) {
      if (is_json_object(condition.value())) {
        condition.value().get_object()[kSkipOperator] = true;
      }
    }
  }
}

Result<TargetFilter> parse_target_filter(const std::string& requested_filter,
                                         const std::string& mandatory_filter) {
  std::string text = combine_filters(requested_filter, mandatory_filter);
  return parse_filter_text(text).map([&](Filter parsed) {
    return TargetFilter{std::move(text), std::move(parsed)};
  });
}

}  // namespace

Result<WriteTargets> WriteTargets::create(const GatewayContext& context, const std::string& requested_filter,
                                          const std::string& mandatory_filter) {
  WriteTargets targets(context);
  Result<TargetFilter> filter = parse_target_filter(requested_filter, mandatory_filter);
  DRIFTLESS_RETURN_IF_ERROR(filter);
  targets.filter_ = std::move(*filter);
  Result<json::value> requested = parse_json(requested_filter.empty() ? "{}" : requested_filter);
  DRIFTLESS_RETURN_IF_ERROR(requested);
  targets.document_ids_ = extract_document_ids(*requested);
  targets.selects_whole_documents_ = !targets.document_ids_.empty() && count_conditions(*requested) == 1;
  targets.listing_filter_ = targets.filter_.text;
  if (targets.can_be_undecided()) {
    add_skip_operators(*requested);
    targets.listing_filter_ = combine_filters(format_json(*requested), mandatory_filter);
  }
  return targets;
}

bool WriteTargets::can_be_undecided() const {
  return std::ranges::any_of(filter_.parsed.conditions, [](const Condition& condition) {
    return !condition.undecided_intervals.empty();
  });
}

Task<Result<uint64_t>> WriteTargets::count_targets() const {
  return count_passages(context_, filter_.text);
}

}  // namespace driftless
