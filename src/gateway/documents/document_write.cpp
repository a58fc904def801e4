#include "gateway/documents/document_write.h"

#include <cstring>

#include "common/cluster_version.h"
#include "common/hash.h"
#include "gateway/documents/document_plan.h"
#include "gateway/documents/document_states.h"
#include "gateway/schema/schema_access.h"
#include "gateway/selection/change_audit.h"
#include "gateway/write/bulk_write.h"
#include "gateway/write/line_error_audit.h"
#include "gateway/write/request_records.h"
#include "gateway/write/shard_write.h"
#include "proto/schema.pb.h"
#include "replication/batch_passages.h"
#include "schema/document_source.h"

namespace driftless {
namespace {

// Other requests get the workers after this long, and a disconnect ends the work.
constexpr std::chrono::milliseconds kTaskTimeSlice{20};
// Writers that conflict wait for a random part of this time, so that they do not conflict again.
constexpr std::chrono::microseconds kMaxConflictDelay{4000};
// A group that has made no progress for this long reserves its documents. The first such round still has the
// state from before its reservation.
constexpr std::chrono::milliseconds kReservationDelay{250};
constexpr size_t kMinReservingRoundCount = 2;
// The other writes of those documents must not time out meanwhile.
constexpr Duration kMaxReservation = Duration(kWriteTimeout) / 2;
// A write does not need the schema's shard. Without its reply, the lines of one document take a round each.
constexpr std::chrono::milliseconds kSchemaReadTimeout{500};

// Performs the I/O of one request's DocumentRounds.
class DocumentWrite {
 public:
  DocumentWrite(const GatewayContext& context, const ApiRequest& request, DocumentRules rules)
      : context_(context), request_(request), rules_(std::move(rules)) {}

  Task<Result<std::string>> write_groups(std::span<const DocumentGroup> groups) {
    Status status;
    for (size_t index = 0; status && index < groups.size(); ++index) {
      status = co_await write_group(groups[index]);
    }
    audited_documents_.finish_audit();
    audited_deletes_.finish_audit();
    if (status) {
      co_return co_await run_work(result_.errors.empty() ? nullptr : &context_.workers,
                                  [&] { return format_reply(); });
    }
    if (!may_have_written_ && status.error().code == ErrorCode::kOverloaded) {
      co_return tl::unexpected(status.error());
    }
    co_return make_error(ErrorCode::kUnavailable,
                         "some documents may not be written, so repeat the request: {}",
                         status.error().message);
  }

 private:
  Task<Status> write_group(const DocumentGroup& group) {
    DocumentRounds rounds(rules_, list_group_lines(group));
    const std::vector<FinishedLine>& finished = rounds.get_finished_lines();
    TimePoint progress_time;
    TimePoint round_start_time;
    size_t slow_round_count = 0;
    for (size_t previous_count = SIZE_MAX; !rounds.is_finished();) {
      const bool is_first_round = previous_count == SIZE_MAX;
      const TimePoint now = Clock::now();
      const Duration round_duration = now - std::exchange(round_start_time, now);
      if (std::exchange(previous_count, finished.size()) != finished.size()) {
        progress_time = now;
        slow_round_count = 0;
      } else if (now < progress_time + kWriteTimeout || slow_round_count < kMinReservingRoundCount) {
        slow_round_count += now >= progress_time + kReservationDelay ? 1 : 0;
        co_await sleep_for(kMaxConflictDelay * static_cast<uint8_t>(generate_random_bytes(1).front()) / 256);
      } else {
        co_return make_error(ErrorCode::kUnavailable,
                             "other requests kept changing a document's metadata for {} s",
                             kWriteTimeout.count());
      }
      const Duration reservation = slow_round_count != 0 && has_cluster_version(ClusterVersion::kRelease040)
                                       ? std::min(2 * round_duration + kReservationDelay, kMaxReservation)
                                       : Duration::zero();
      if (const Status status = co_await run_round(rounds, group.request_id, is_first_round, reservation);
          !status) {
        co_return status;
      }
    }
    for (const FinishedLine& line : finished) {
      result_.acknowledged_count += line.status ? 1 : 0;
      passage_count_ += line.passage_count;
      if (!line.status) {
        append_line_error(result_.errors, line.line_number, line.status.error());
      }
    }
    co_return Status();
  }

  Task<Status> run_round(DocumentRounds& rounds, const std::string& request_id, bool is_first_round,
                         Duration reservation) {
    std::vector<std::string> ids;
    const auto parse_line = [&] { return rounds.parse_next_line(); };
    bool needs_schema = false;
    const auto list_ids = [&]() -> Status {
      needs_schema = rounds.has_repeated_id();
      ids = rounds.list_document_ids();
      return is_first_round ? audit_ids(audited_documents_, ids) : Status();
    };
    rounds.begin_round();
    if (const Status status = co_await run_in_slices(parse_line, list_ids); !status) {
      co_return status;
    }
    DocumentStates states = co_await read_document_states(context_, std::move(ids), request_id);
    if (needs_schema) {
      const auto schema = co_await read_schema_state(context_, kSchemaShard, kSchemaReadTimeout);
      states.schema = schema ? context_.schema_cache.update_schema(*schema) : nullptr;
    }
    const Status read_status = states.status;
    rounds.set_states(std::move(states));

    BulkPlan plan(context_.topology_source.get_shard_map());
    std::vector<std::vector<std::string>> deleted_ids;  // By mutation, which is also its number in plan.
    const auto decide_line = [&] { return rounds.decide_next_line(); };
    const auto plan_batches = [&] {
      for (proto::DocumentMutation& mutation : rounds.take_mutations()) {
        deleted_ids.push_back(request_.caller.audit ? list_deleted_ids(mutation)
                                                    : std::vector<std::string>());
        mutation.set_requires_listed_deletions(request_.caller.audit &&
                                               has_cluster_version(ClusterVersion::kRelease040));
        proto::WriteBatch& batch = add_bulk_document(plan, deleted_ids.size() - 1, std::move(mutation));
        if (batch.documents_size() == 1) {
          batch.set_request_id(request_id);
          protect_walls(batch, rules_.wall_guard);
        }
      }
      return Status();
    };
    Status status = co_await run_in_slices(decide_line, plan_batches);
    if (!status || deleted_ids.empty()) {
      co_return status ? read_status : status;
    }
    if (reservation != Duration::zero()) {
      rounds.record_reservation();
    }
    ClientConnection connection = make_client_connection(request_);
    connection.reservation_duration = std::chrono::ceil<std::chrono::milliseconds>(reservation);
    status = co_await await_callback<Status>([&](Callback<void(Status)> on_done) {
      write_bulk(context_, std::move(plan), connection,
                 [&, on_done = std::move(on_done)](const BulkResult& result) mutable {
                   on_done(record_results(rounds, result, deleted_ids));
                 });
    });
    co_return status ? read_status : status;
  }

  // Calls step on the workers until it returns false, and then finish.
  Task<Status> run_in_slices(absl::FunctionRef<bool()> step, absl::FunctionRef<Status()> finish) const {
    Status status;
    for (bool has_steps = true; status && has_steps;) {
      status = co_await run_work(&context_.workers, [&] {
        for (const TimePoint end = Clock::now() + kTaskTimeSlice; has_steps && Clock::now() < end;) {
          has_steps = step();
        }
        return has_steps ? Status() : finish();
      });
    }
    co_return status;
  }

  Status record_results(DocumentRounds& rounds, const BulkResult& result,
                        std::span<const std::vector<std::string>> deleted_ids) {
    // A failed condition may be the reply to a repeated batch whose first attempt was applied.
    may_have_written_ |=
        !result.versions.empty() || std::ranges::any_of(result.errors, [](const LineError& line) {
          return line.error.code != ErrorCode::kOverloaded;
        });
    for (const auto& [index, version] : result.versions) {
      DRIFTLESS_RETURN_IF_ERROR(rounds.record_result(index, Status()));
      DRIFTLESS_RETURN_IF_ERROR(audit_ids(audited_deletes_, deleted_ids[index]));
    }
    for (const auto& [index, error] : result.errors) {
      DRIFTLESS_RETURN_IF_ERROR(rounds.record_result(index, tl::unexpected(error)));
    }
    return {};
  }

  static Status audit_ids(ChangeAudit& audit, std::span<const std::string> ids) {
    for (const std::string& id : ids) {
      DRIFTLESS_RETURN_IF_ERROR(audit.record_id(id));
    }
    return {};
  }

  Result<std::string> format_reply() {
    std::ranges::sort(result_.errors, {}, &LineError::line_number);
    DRIFTLESS_RETURN_IF_ERROR(audit_line_errors(request_, result_.errors));
    DRIFTLESS_RETURN_IF_ERROR(request_.requires_acknowledged_line ? check_any_acknowledged(result_)
                                                                  : Status());
    return fmt::format(R"({{{},"passage_count":{}}})", format_bulk_fields(result_), passage_count_);
  }

  const GatewayContext& context_;
  const ApiRequest& request_;
  DocumentRules rules_;
  ChangeAudit audited_documents_{request_, "documents"};
  ChangeAudit audited_deletes_{request_, "deleted_ids"};
  BulkResult result_;  // Its errors are in no order yet.
  size_t passage_count_ = 0;
  bool may_have_written_ = false;
};

}  // namespace

Task<Result<std::string>> write_documents(const GatewayContext& context, const ApiRequest& request) {
  const Result<WriteOrigin> origin = parse_write_origin(request);
  if (!origin) {
    co_return tl::unexpected(origin.error());
  }
  DocumentRules rules{
      .date_order = origin->date_order,
      .wall_guard = request.caller.wall_guard.get(),
      .allows_source_change = find_header(request.http.headers, kSourceChangeHeader) == "allow",
      .keeps_later_walls = find_header(request.http.headers, kLaterWallsHeader) == "keep",
      .is_cancellation = origin->is_cancellation,
      .records_refusals = !origin->idempotency_key.empty()};
  const std::string& body = request.http.body;
  const Result<std::vector<DocumentGroup>> groups =
      co_await run_work(body.size() > kMaxInlineEmbeddingBytes ? &context.workers : nullptr,
                        [&] { return plan_documents(body, *origin); });
  if (!groups) {
    co_return tl::unexpected(groups.error());
  }
  if (const Status status = co_await refuse_legacy_retry(context, request, LegacyRoute::kDocuments);
      !status) {
    co_return tl::unexpected(status.error());
  }
  // Shards check the stored metadata against their own schema, so only the line of a file needs a current
  // one.
  if (memmem(body.data(), body.size(), kSourceField.data(), kSourceField.size()) != nullptr) {
    std::ignore = co_await refresh_schema(context);
  }
  rules.schema = context.schema_cache.get_schema();
  DocumentWrite write(context, request, std::move(rules));
  co_return co_await write.write_groups(*groups);
}

}  // namespace driftless
