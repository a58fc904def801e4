#include "replica/selection/selection_service.h"

#include "index/store/segment.h"
#include "replica/selection/document_listing.h"
#include "replica/selection/row_listing.h"
#include "replica/selection/text_selection.h"
#include "replica/selection/value_counting.h"
#include "words/text_conditions.h"

namespace driftless {
namespace {

constexpr size_t kScanThreadsPerThread = 4;
constexpr size_t kMaxPendingBytes = size_t{64} << 20;
constexpr size_t kRequestOverheadBytes = 4096;

constexpr size_t kListGrowthFactor = 4;
constexpr PickCost kListPickCost{.fixed_read_count = 2048, .reads_per_row = 4};

Result<SegmentRows> select_text_matches(TextWorkers& workers, const SelectedShard& shard,
                                        const proto::SelectRequest& request, const TextBudget& budget) {
  Result<TextSelection> selection = TextSelection::create(workers, {shard}, request.filter(), budget);
  DRIFTLESS_RETURN_IF_ERROR(selection);
  return selection->read_all_candidates().map([&] { return selection->get_matches(); });
}

// Reads the candidates in the order of the list, until its page is full.
Result<std::vector<ListedRow>> list_text_matches(TextWorkers& workers, const SelectedShard& shard,
                                                 const proto::SelectRequest& request,
                                                 const TextBudget& budget) {
  Result<TextSelection> selection = TextSelection::create(workers, {shard}, request.filter(), budget);
  DRIFTLESS_RETURN_IF_ERROR(selection);
  const auto list_page = [&] {
    return list_rows(*shard.snapshot, selection->get_matches(), request, request.after_id(), request.limit(),
                     budget.deadline);
  };
  std::string after_position = request.after_id();
  for (size_t read_count = request.limit();
       !selection->should_read_all(request.limit(), read_count, kListPickCost);
       read_count *= kListGrowthFactor) {
    const Result<std::vector<ListedRow>> rows = list_rows(
        *shard.snapshot, selection->get_candidates(), request, after_position, read_count, budget.deadline);
    DRIFTLESS_RETURN_IF_ERROR(rows);
    std::vector<RowLocation> locations(rows->size());
    std::ranges::transform(*rows, locations.begin(), &ListedRow::location);
    DRIFTLESS_RETURN_IF_ERROR(selection->read_candidates(locations));
    Result<std::vector<ListedRow>> page = list_page();
    if (!page || rows->size() < read_count ||
        (page->size() == request.limit() && page->back().position <= rows->back().position)) {
      return page;
    }
    after_position = rows->back().position;
  }
  return selection->read_all_candidates().and_then(list_page);
}

Result<std::vector<ListedRow>> list_filter_matches(const IndexSnapshot& snapshot, const Filter& filter,
                                                   const proto::SelectRequest& request, TimePoint deadline) {
  if (!request.has_order()) {
    return list_matching_rows(snapshot, filter, request.after_id(), request.limit(), deadline)
        .map(format_positions);
  }
  return select_rows(snapshot, filter, deadline).and_then([&](const SegmentRows& rows) {
    return list_rows(snapshot, rows, request, request.after_id(), request.limit(), deadline);
  });
}

// Returns nothing for a filter with text conditions, which TextSelection parses.
Result<std::optional<Filter>> parse_metadata_filter(const ReplicaHost& host,
                                                    const proto::SelectRequest& request, TimePoint deadline) {
  if (!request.lists_documents() && has_text_conditions(request.filter())) {
    return std::nullopt;
  }
  if (Clock::now() > deadline) {
    return make_error(ErrorCode::kTimeout, "the selection was queued for timeout_ms={}",
                      request.timeout_ms());
  }
  return parse_filter_text(request.filter(), host.get_restrictions()).map([](Filter filter) {
    return std::optional(std::move(filter));
  });
}

bool reads_values(const proto::SelectRequest& request) {
  return !request.group_field().empty() || !request.distinct_field().empty();
}

// Without a filter, any metadata may have been read.
Status verify_result(const IndexSnapshot& snapshot, const std::optional<Filter>& filter,
                     const SegmentRows& read_rows) {
  return filter ? verify_filtered_selection(snapshot, *filter, read_rows)
                : verify_selection(snapshot, /*uses_attributes=*/true);
}

Status count_matches(TextWorkers& workers, const SelectedShard& shard, const ShardStore& store,
                     const proto::SelectRequest& request, const std::optional<Filter>& filter,
                     const TextBudget& budget, proto::SelectResponse& response) {
  const Result<SegmentRows> rows = filter ? select_rows(*shard.snapshot, *filter, budget.deadline)
                                          : select_text_matches(workers, shard, request, budget);
  DRIFTLESS_RETURN_IF_ERROR(rows);
  response.set_match_count(count_visible_rows(*shard.snapshot, *rows));
  if (!reads_values(request)) {
    return verify_result(*shard.snapshot, filter, {});
  }
  DRIFTLESS_RETURN_IF_ERROR(count_values(*shard.snapshot, store, *rows, request, budget.deadline, response));
  return verify_result(*shard.snapshot, filter, *rows);
}

Status list_matches(TextWorkers& workers, const SelectedShard& shard, const proto::SelectRequest& request,
                    const std::optional<Filter>& filter, const TextBudget& budget,
                    proto::SelectResponse& response) {
  if (request.lists_documents()) {
    return select_rows(*shard.snapshot, filter.value(), budget.deadline).map([&](const SegmentRows& rows) {
      list_documents(*shard.snapshot, rows, request, response);
    });
  }
  Result<std::vector<ListedRow>> page =
      filter ? list_filter_matches(*shard.snapshot, *filter, request, budget.deadline)
             : list_text_matches(workers, shard, request, budget);
  DRIFTLESS_RETURN_IF_ERROR(page);
  for (auto& [position, location] : *page) {
    proto::SelectedPassage& passage = *response.add_passages();
    passage.set_id(request.has_order() ? location.segment->get_verified_id(location.row).format()
                                       : std::exchange(position, {}));
    passage.set_position(std::move(position));
    passage.set_version(location.segment->get_version(location.row));
  }
  return {};
}

// Returns a serialized proto::SelectResponse.
Result<std::string> select_passages(TextWorkers& workers, const ReplicaDataPointer& data,
                                    const proto::SelectRequest& request, const TextBudget& budget) {
  DRIFTLESS_RETURN_IF_ERROR(data->check_restore_finished());
  const auto make_unverified_error = [&] {
    return make_error(ErrorCode::kUnavailable, "the index of shard {} is not verified", request.shard());
  };
  const auto snapshot = data->vectors->acquire_snapshot(SpaceId{request.space()});
  if (!snapshot) {
    return make_unverified_error();
  }
  const SelectedShard shard{ShardId{request.shard()}, snapshot->index};
  proto::SelectResponse response;
  const Result<std::optional<Filter>> filter =
      parse_metadata_filter(workers.get_host(), request, budget.deadline);
  DRIFTLESS_RETURN_IF_ERROR(filter);
  if (request.limit() == 0) {
    DRIFTLESS_RETURN_IF_ERROR(
        count_matches(workers, shard, *data->store, request, *filter, budget, response));
  } else {
    DRIFTLESS_RETURN_IF_ERROR(list_matches(workers, shard, request, *filter, budget, response));
    DRIFTLESS_RETURN_IF_ERROR(reads_values(request) || request.has_order()
                                  ? verify_selection(*snapshot->index, /*uses_attributes=*/true)
                                  : verify_result(*snapshot->index, *filter, {}));
  }
  if (!snapshot->is_still_verified() || data->is_discarded) {
    return make_unverified_error();
  }
  return response.SerializeAsString();
}

}  // namespace

SelectionService::SelectionService(ReplicaHost& host, TextWorkers& text_workers, size_t scan_thread_count)
    : host_(host),
      text_workers_(text_workers),
      request_budget_(std::make_shared<MemoryBudget>("pending selections", kMaxPendingBytes)),
      pool_("selection", std::max<size_t>(1, scan_thread_count / kScanThreadsPerThread)) {}

void SelectionService::register_methods(RpcServer& server) {
  // A worker serializes the response, because one with many groups would delay the loop's searches.
  server.register_serialized(get_method_id<proto::SelectRequest>(), [this](std::string_view payload,
                                                                           Responder<std::string> respond) {
    if (Result<proto::SelectRequest> request = parse_message<proto::SelectRequest>(payload)) {
      handle_request(std::move(*request), std::move(respond));
    } else {
      respond(tl::unexpected(request.error()));
    }
  });
}

void SelectionService::handle_request(proto::SelectRequest request, Responder<std::string> respond) {
  const TimePoint now = Clock::now();
  const TextBudget budget{now, now + std::chrono::milliseconds(request.timeout_ms())};
  ReplicaDriver* driver = host_.find_replica(ShardId{request.shard()});
  auto memory = std::make_unique<MemoryReservation>(request_budget_);
  const Status admission =
      driver == nullptr
          ? make_error(ErrorCode::kUnavailable, "this node has no replica of shard {}", request.shard())
          : memory->try_grow(kRequestOverheadBytes + request.filter().size());
  if (!admission) {
    respond(tl::unexpected(admission.error()));
    return;
  }
  driver->fence([this, budget, request = std::move(request), memory = std::move(memory),
                 respond = driver->withhold_until_stable(std::move(respond))](
                    Result<ReplicaDataPointer> data) mutable {
    const bool is_expensive = request.is_expensive();
    const FlowId flow_id{request.flow_id()};
    Callback<void()> task = [this, budget, data = std::move(data), request = std::move(request),
                             memory = std::move(memory), respond = std::move(respond)]() mutable {
      respond(data ? select_passages(text_workers_, *data, request, budget) : tl::unexpected(data.error()));
    };
    if (is_expensive) {
      text_workers_.submit_request(std::move(task), flow_id);
    } else {
      pool_.submit(std::move(task), flow_id);
    }
  });
}

}  // namespace driftless
