#include "gateway/selection/write_targets.h"

#include "common/json.h"
#include "common/passages/document_id.h"
#include "gateway/selection/document_selection.h"
#include "gateway/selection/passage_listing.h"
#include "gateway/selection/shard_selection.h"

namespace driftless {
namespace {

namespace json = boost::json;

// Removes the first condition that requires `document` to equal some values, and returns these as IDs.
std::vector<std::string> extract_document_ids(json::value& filter) {
  const std::span objects = filter.is_array()
                                ? std::span(filter.get_array().data(), filter.get_array().size())
                                : std::span(&filter, 1);
  for (json::value& object : objects) {
    json::value* operand = object.as_object().if_contains(kDocumentField);
    const bool has_operators = operand != nullptr && is_json_object(*operand);
    const json::value* values = has_operators ? operand->get_object().if_contains("any_of") : operand;
    if (values == nullptr) {
      continue;
    }
    std::vector<std::string> ids;
    for (const json::value& value : view_elements(*values)) {
      ids.push_back(value.is_string() ? std::string(value.get_string()) : format_json(value));
    }
    if (has_operators && operand->get_object().size() > 1) {
      operand->get_object().erase("any_of");
    } else {
      object.get_object().erase(kDocumentField);
    }
    std::ranges::sort(ids);
    ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
    return ids;
  }
  return {};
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
  if (targets.document_ids_.empty()) {
    return targets;
  }
  const Result<std::string> remaining_text = serialize_filter(*requested);
  DRIFTLESS_RETURN_IF_ERROR(remaining_text);
  Result<TargetFilter> remaining_filter = parse_target_filter(*remaining_text, mandatory_filter);
  DRIFTLESS_RETURN_IF_ERROR(remaining_filter);
  targets.named_document_filter_ = std::move(*remaining_filter);
  return targets;
}

bool WriteTargets::can_be_undecided() const {
  return std::ranges::any_of(filter_.parsed.conditions, [](const Condition& condition) {
    return !condition.undecided_intervals.empty();
  });
}

Task<Result<uint64_t>> WriteTargets::count_targets() const {
  const Result<uint64_t> match_count = co_await count_passages(context_, filter_.text);
  if (!match_count) {
    co_return match_count;
  }
  uint64_t target_count = *match_count;
  const DocumentPageVisitor count_page = [&](const proto::DocumentResponse& page) -> Task<Status> {
    const size_t page_count = co_await run_sized_work(context_, page.ByteSizeLong(), [&] {
      // The matches of filter_ are a subset, and are in match_count.
      return select_matches(page, document_ids_, named_document_filter_.parsed).size() -
             select_matches(page, document_ids_, filter_.parsed).size();
    });
    target_count += page_count;
    co_return Status();
  };
  const ShardVisitor count_shard = [&](ShardId shard) {
    return visit_document_passages(context_, shard, document_ids_, count_page);
  };
  const Status status = co_await visit_shards(context_, kMaxConcurrentReadCount, count_shard);
  co_return status.map([&] { return target_count; });
}

}  // namespace driftless
