#include "gateway/documents/document_write.h"

#include <absl/container/flat_hash_set.h>

#include "common/hash.h"
#include "common/passages/document_id.h"
#include "common/passages/document_source.h"
#include "gateway/documents/document_plan.h"
#include "gateway/documents/document_states.h"
#include "gateway/selection/change_audit.h"
#include "gateway/write/bulk_write.h"
#include "gateway/write/line_error_audit.h"
#include "replication/line_outcomes.h"

namespace driftless {
namespace {

// Other requests get the workers after this long, and a disconnect ends the work.
constexpr std::chrono::milliseconds kTaskTimeSlice{20};
// Writers that conflict wait for a random part of this time, so that they do not conflict again.
constexpr std::chrono::microseconds kMaxConflictDelay{4000};

// What the groups of one request share.
struct RequestState {
  const GatewayContext& context;
  const ApiRequest& request;
  const WriteOrigin& origin;
  DocumentRules rules;
  size_t remaining_excess_bytes = kMaxExcessBytes;
  ChangeAudit documents{request, "documents"};
  ChangeAudit deletions{request, "deleted_ids"};
  BulkResult result;  // Its errors are in no order yet.
  size_t passage_count = 0;
  bool has_sent_batch = false;
};

// Writes one group in rounds, each of which decides and sends the lines that have no outcome yet.
class GroupWrite {
 public:
  GroupWrite(RequestState& state, const DocumentGroup& group) : state_(state), request_id_(group.request_id) {
    for (const InputLine& input : list_group_lines(group)) {
      lines_.push_back({input});
    }
  }

  Task<Status> write_group() {
    TimePoint deadline = TimePoint::max();
    for (size_t previous_count = SIZE_MAX; finished_count_ < lines_.size();) {
      if (std::exchange(previous_count, finished_count_) != finished_count_) {
        deadline = Clock::now() + kWriteTimeout;
      } else if (Clock::now() < deadline) {
        co_await sleep_for(kMaxConflictDelay * static_cast<uint8_t>(generate_random_bytes(1).front()) / 256);
      } else {
        co_return make_error(ErrorCode::kUnavailable,
                             "other requests kept changing a document's metadata for {} s",
                             kWriteTimeout.count());
      }
      if (const Status status = co_await run_round(); !status) {
        co_return status;
      }
    }
    co_return Status();
  }

 private:
  struct Line {
    InputLine input;
    std::vector<std::string> ids;  // Once it has been parsed.
    LineDecision decision;         // Of its last round.
    bool is_finished = false;
  };

  // What remains of a mutation once it is sent.
  struct SentDocument {
    std::string id;
    google::protobuf::RepeatedPtrField<proto::DocumentLineOutcome> lines;
    std::optional<uint32_t> passage_count;  // Unset if it changes nothing.
  };

  Task<Status> run_round() {
    std::vector<DocumentLine> parsed;
    const std::vector<uint32_t> indexes = select_lines();
    const auto parse = [&](size_t position) { return parse_line(indexes[position], parsed); };
    if (const Status status = co_await run_in_slices(indexes.size(), parse); !status) {
      co_return status;
    }
    absl::flat_hash_set<std::string_view> ids;
    for (const DocumentLine& line : parsed) {
      ids.insert(line.ids.begin(), line.ids.end());
    }
    std::vector<std::string> id_list(ids.begin(), ids.end());
    DocumentStates states = co_await read_document_states(context_, std::move(id_list), request_id_);
    DocumentDecider decider(state_.rules, state_.remaining_excess_bytes);
    absl::flat_hash_set<std::string> known_ids;
    for (auto& [id, document] : states.documents) {
      known_ids.insert(id);
      decider.add_stored_document(id, std::move(document));
    }
    BulkPlan plan;
    std::vector<SentDocument> sent;
    const auto decide = [&](size_t position) {
      decide_line(std::move(parsed[position]), states.outcomes, known_ids, decider);
      if (position + 1 == parsed.size()) {
        plan = plan_batches(decider.take_mutations(), sent);
      }
      return Status();
    };
    if (const Status status = co_await run_in_slices(parsed.size(), decide); !status) {
      co_return status;
    }
    if (sent.empty()) {
      co_return states.status;
    }
    state_.has_sent_batch = true;
    const ClientConnection connection = make_client_connection(state_.request);
    const BulkResult result = co_await await_callback<BulkResult>(
        [&](auto on_done) { write_bulk(context_, std::move(plan), connection, std::move(on_done)); });
    const Status status = co_await run_work(state_.request.caller.audit ? &context_.workers : nullptr,
                                            [&] { return record_result(result, sent, decider); });
    co_return status ? states.status : status;
  }

  // Calls step for the numbers below count, on the workers.
  Task<Status> run_in_slices(size_t count, absl::FunctionRef<Status(size_t)> step) const {
    Status status;
    for (size_t position = 0; status && position < count;) {
      status = co_await run_work(&context_.workers, [&]() -> Status {
        for (const TimePoint end = Clock::now() + kTaskTimeSlice; position < count && Clock::now() < end;) {
          DRIFTLESS_RETURN_IF_ERROR(step(position++));
        }
        return {};
      });
    }
    co_return status;
  }

  std::vector<uint32_t> select_lines() const {
    std::vector<uint32_t> indexes;
    absl::flat_hash_set<std::string_view> earlier_ids;
    for (uint32_t index = 0; index < lines_.size(); ++index) {
      const Line& line = lines_[index];
      if (line.is_finished) {
        continue;
      }
      if (combines_lines_ ||
          std::ranges::none_of(line.ids, [&](const auto& id) { return earlier_ids.contains(id); })) {
        indexes.push_back(index);
      }
      earlier_ids.insert(line.ids.begin(), line.ids.end());
    }
    return indexes;
  }

  Status parse_line(uint32_t index, std::vector<DocumentLine>& parsed) {
    Line& line = lines_[index];
    Result<DocumentLine> document = parse_document_line(line.input.text, index, state_.origin.date_order);
    if (!document) {
      finish_line(line, tl::unexpected(document.error()));
      return {};
    }
    for (const std::string& id : line.ids.empty() ? document->ids : std::span<const std::string>()) {
      DRIFTLESS_RETURN_IF_ERROR(audited_ids_.insert(id).second ? state_.documents.record_id(id) : Status());
    }
    line.ids = document->ids;
    parsed.push_back(std::move(*document));
    return {};
  }

  // A line waits for a retry of the request if one of its documents could not be read. So do the later lines
  // of its other documents, which must not overtake it.
  void decide_line(DocumentLine document, const proto::LineOutcomes& outcomes,
                   absl::flat_hash_set<std::string>& known_ids, DocumentDecider& decider) {
    Line& line = lines_[document.line_index];
    const proto::DocumentLineOutcome* outcome = find_document_line(outcomes, document.line_index);
    if (!std::ranges::all_of(line.ids, [&](const std::string& id) { return known_ids.contains(id); })) {
      std::ranges::for_each(line.ids, [&](const std::string& id) { known_ids.erase(id); });
    } else if (outcome == nullptr) {
      line.decision = decider.decide_line(std::move(document));
    } else if (outcome->error_code() == 0) {
      finish_line(line, Status(), outcome->passage_count());
    } else {
      // A record has no message, because that may quote what an erasure has to remove.
      const auto code = static_cast<ErrorCode>(outcome->error_code());
      const Status refusal = decider.check_line(document);
      finish_line(line,
                  !refusal && refusal.error().code == code
                      ? refusal
                      : make_error(code,
                                   "an earlier request with this Idempotency-Key was refused or cancelled: "
                                   "send the line with a new key"));
    }
  }

  // The number of a mutation in the plan is its index in sent.
  BulkPlan plan_batches(std::vector<proto::DocumentMutation> mutations, std::vector<SentDocument>& sent) {
    BulkPlan plan(context_.topology_source.get_shard_map());
    for (proto::DocumentMutation& mutation : mutations) {
      SentDocument document{mutation.id(), mutation.lines()};
      if (mutation.change_case() != proto::DocumentMutation::CHANGE_NOT_SET) {
        document.passage_count = mutation.replacement().passages_size();
      } else if (state_.origin.idempotency_key.empty()) {
        finish_lines(document);  // No retry will ask for these refusals.
        continue;
      }
      add_bulk_document(plan, sent.size(), std::move(mutation)).set_request_id(request_id_);
      sent.push_back(std::move(document));
    }
    return plan;
  }

  Status record_result(const BulkResult& result, std::span<const SentDocument> sent,
                       const DocumentDecider& decider) {
    Status status;
    for (const auto& [index, version] : result.versions) {
      finish_lines(sent[index]);
      DRIFTLESS_RETURN_IF_ERROR(audit_deletes(sent[index], decider.get_stored_document(sent[index].id)));
    }
    for (const auto& [index, error] : result.errors) {
      const auto& outcomes = sent[index].lines;
      if (error.code == ErrorCode::kInvalidArgument && outcomes.size() == 1) {
        finish_line(lines_[outcomes[0].line_index()], tl::unexpected(error));
      } else if (error.code == ErrorCode::kInvalidArgument) {
        combines_lines_ = false;
      } else if (error.code != ErrorCode::kPreconditionFailed) {
        status = tl::unexpected(error);
      }
    }
    return status;
  }

  Status audit_deletes(const SentDocument& document, const proto::DocumentState& stored) {
    const auto& bounds = stored.index_bounds();
    for (int bound = 0; state_.request.caller.audit && document.passage_count && bound + 1 < bounds.size();
         bound += 2) {
      for (uint32_t index = std::max(bounds[bound], *document.passage_count); index < bounds[bound + 1];
           ++index) {
        DRIFTLESS_RETURN_IF_ERROR(state_.deletions.record_id(format_passage_id({document.id, index})));
      }
    }
    return {};
  }

  void finish_lines(const SentDocument& document) {
    for (const proto::DocumentLineOutcome& outcome : document.lines) {
      Line& line = lines_[outcome.line_index()];
      finish_line(line, line.decision.status, outcome.passage_count());
    }
  }

  void finish_line(Line& line, const Status& status, size_t passage_count = 0) {
    line.is_finished = true;
    ++finished_count_;
    if (!status) {
      append_line_error(state_.result.errors, line.input.number, status.error());
      return;
    }
    ++state_.result.acknowledged_count;
    state_.passage_count += passage_count;
    state_.remaining_excess_bytes -= std::min(state_.remaining_excess_bytes, line.decision.excess_bytes);
  }

  RequestState& state_;
  const GatewayContext& context_ = state_.context;
  const std::string request_id_;
  std::vector<Line> lines_;  // By line index.
  size_t finished_count_ = 0;
  // Cleared once a shard has refused the metadata that several lines leave, to find the line that is the
  // cause.
  bool combines_lines_ = true;
  absl::flat_hash_set<std::string> audited_ids_;
};

Result<std::string> format_reply(RequestState& state) {
  std::ranges::sort(state.result.errors, {}, &LineError::line_number);
  DRIFTLESS_RETURN_IF_ERROR(audit_line_errors(state.request, state.result.errors));
  return fmt::format(R"({{{},"passage_count":{}}})", format_bulk_fields(state.result), state.passage_count);
}

}  // namespace

Task<Result<std::string>> write_documents(const GatewayContext& context, const ApiRequest& request) {
  const Result<WriteOrigin> origin = parse_write_origin(request);
  if (!origin) {
    co_return tl::unexpected(origin.error());
  }
  const std::string& body = request.http.body;
  RequestState state{context, request, *origin};
  state.rules.wall_guard = request.caller.wall_guard.get();
  state.rules.allows_source_change = find_header(request.http.headers, kSourceChangeHeader) == "allow";
  state.rules.is_cancellation = origin->is_cancellation;
  const Result<std::vector<DocumentGroup>> groups =
      co_await run_sized_work(context, body.size() + request.caller.mandatory_filter.size(), [&] {
        return parse_filter_text(request.caller.mandatory_filter).and_then([&](Filter filter) {
          state.rules.mandatory_filter = std::move(filter);
          return plan_documents(body, *origin);
        });
      });
  if (!groups) {
    co_return tl::unexpected(groups.error());
  }
  Status status;
  for (size_t index = 0; status && index < groups->size(); ++index) {
    GroupWrite write(state, (*groups)[index]);
    status = co_await write.write_group();
  }
  state.documents.finish_audit();
  state.deletions.finish_audit();
  if (status) {
    co_return co_await run_work(state.result.errors.empty() ? nullptr : &context.workers,
                                [&] { return format_reply(state); });
  }
  if (!state.has_sent_batch && status.error().code == ErrorCode::kOverloaded) {
    co_return tl::unexpected(status.error());
  }
  co_return make_error(ErrorCode::kUnavailable,
                       "some documents may not be written, so repeat the request: {}",
                       status.error().message);
}

}  // namespace driftless
