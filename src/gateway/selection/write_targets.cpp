#include "gateway/selection/write_targets.h"

#include "common/json.h"
#include "common/passages/document_id.h"
#include "gateway/selection/document_selection.h"
#include "gateway/selection/passage_listing.h"
#include "gateway/selection/shard_selection.h"

namespace driftless {
namespace {

namespace json = boost::json;

// A search waits until the batches before it are applied on every shard, so they are small, and few are
// in flight at a time.
constexpr size_t kTargetsPerBatch = 256;
constexpr size_t kShardsPerConcurrentBatch = 4;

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

}  // namespace

Result<WriteTargets> WriteTargets::create(const GatewayContext& context, const std::string& requested_filter,
                                          const std::string& mandatory_filter) {
  WriteTargets targets(context);
  targets.filter_text_ = combine_filters(requested_filter, mandatory_filter);
  Result<Filter> filter = parse_filter_text(targets.filter_text_);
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
  targets.remaining_filter_text_ = combine_filters(*remaining_text, mandatory_filter);
  Result<Filter> remaining_filter = parse_filter_text(targets.remaining_filter_text_);
  DRIFTLESS_RETURN_IF_ERROR(remaining_filter);
  targets.remaining_filter_ = std::move(*remaining_filter);
  return targets;
}

Task<Status> WriteTargets::visit_shard_targets(ShardId shard, const Visitor& visit_targets) const {
  const PageVisitor visit_matches = [&](ShardId, const proto::SelectResponse& page) -> Task<Status> {
    const std::vector<proto::SelectedPassage> targets(page.passages().begin(), page.passages().end());
    if (targets.empty()) {
      co_return Status();
    }
    co_return co_await visit_targets(targets, filter_text_);
  };
  const DocumentPageVisitor visit_document_page = [&](const proto::DocumentResponse& page) -> Task<Status> {
    const std::vector<proto::SelectedPassage> targets =
        co_await run_sized_work(context_, page.ByteSizeLong(), [&] { return select_document_targets(page); });
    Status status;
    for (size_t index = 0; status && index < targets.size(); index += kTargetsPerBatch) {
      const auto batch =
          std::span(targets).subspan(index, std::min(kTargetsPerBatch, targets.size() - index));
      status = co_await visit_targets(batch, remaining_filter_text_);
    }
    co_return status;
  };
  if (const Status status =
          co_await visit_shard_matches(context_, shard, filter_text_, kTargetsPerBatch, visit_matches);
      !status) {
    co_return status;
  }
  co_return co_await visit_document_passages(context_, shard, document_ids_, visit_document_page);
}

size_t WriteTargets::get_write_concurrency() const {
  return std::max<size_t>(2, context_.topology_source.get_shard_count() / kShardsPerConcurrentBatch);
}

bool WriteTargets::can_be_undecided() const {
  return std::ranges::any_of(
      filter_.conditions, [](const Condition& condition) { return !condition.undecided_intervals.empty(); });
}

Task<Result<uint64_t>> WriteTargets::count_targets() const {
  const Result<uint64_t> match_count = co_await count_passages(context_, filter_text_);
  if (!match_count) {
    co_return match_count;
  }
  uint64_t target_count = *match_count;
  const DocumentPageVisitor count_page = [&](const proto::DocumentResponse& page) -> Task<Status> {
    const size_t page_count = co_await run_sized_work(context_, page.ByteSizeLong(),
                                                      [&] { return select_document_targets(page).size(); });
    target_count += page_count;
    co_return Status();
  };
  const ShardVisitor count_shard = [&](ShardId shard) {
    return visit_document_passages(context_, shard, document_ids_, count_page);
  };
  const Status status = co_await visit_shards(context_, kMaxConcurrentReadCount, count_shard);
  co_return status.map([&] { return target_count; });
}

// Leaves out the passages that match filter_, which have been visited.
std::vector<proto::SelectedPassage> WriteTargets::select_document_targets(
    const proto::DocumentResponse& page) const {
  std::vector<bool> is_target;  // By metadata index.
  for (const std::string& metadata : page.metadata()) {
    const auto attributes = extract_attributes(metadata);
    is_target.push_back(remaining_filter_.matches(attributes) && !filter_.matches(attributes));
  }
  std::vector<proto::SelectedPassage> targets;
  for (const proto::DocumentPassage& passage : page.passages()) {
    if (is_target[passage.metadata_index()]) {
      targets.emplace_back().set_id(
          format_passage_id({document_ids_[passage.document_index()], passage.passage_index()}));
      targets.back().set_version(passage.version());
    }
  }
  return targets;
}

}  // namespace driftless
