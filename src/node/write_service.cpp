#include "node/write_service.h"

#include "common/elapsed_time.h"
#include "common/metrics.h"
#include "common/passages/document_id.h"
#include "membership/node_resources.h"
#include "node/split_service.h"
#include "replication/batch_compression.h"
#include "replication/batch_passages.h"
#include "replication/full_disk_error.h"
#include "replication/line_outcomes.h"
#include "replication/split_state.h"
#include "storage/changes/change_applier.h"
#include "storage/changes/change_rule.h"

namespace driftless {
namespace {

constexpr size_t kMaxShardPendingBytes = size_t{32} << 20;
// Beyond this, each shard may still have one write pending. Otherwise the shards that lack a majority, whose
// writes stay pending, would stop the writes of all others.
constexpr size_t kMaxPendingBytes = size_t{64} << 20;
// What a request costs beyond its payload.
constexpr size_t kRequestOverheadBytes = 1024;
constexpr Duration kWindowPollInterval = std::chrono::milliseconds(10);

// A redacted line only gets its recorded outcome. An update that has started on its anchor would stay half
// done, so only its steps wait for space.
bool adds_data(const proto::WriteBatch& batch) {
  const proto::FilterChangeStart& start = batch.filter_change().start();
  return std::ranges::any_of(
             batch.mutations(),
             [](const proto::Mutation& line) { return !line.is_delete() && !line.is_redacted(); }) ||
         std::ranges::any_of(batch.documents(),
                             [](const proto::DocumentMutation& line) {
                               return line.has_replacement() && !line.is_redacted();
                             }) ||
         (start.definition().has_update() && !start.shard_versions().empty() &&
          !is_delete_mark_update(start.definition()));
}

// Only a change by filter uses replica_count.
Result<std::string> check_and_encode(const ReplicaData& data, proto::WriteBatch batch, bool is_disk_full,
                                     size_t replica_count, TimePoint deadline) {
  if (Clock::now() > deadline) {
    return make_error(ErrorCode::kOverloaded, "the write's deadline passed before its digests were checked");
  }
  if (batch.has_filter_change()) {
    if (is_disk_full && adds_data(batch)) {
      return make_full_disk_error(data.store->get_shard());
    }
    return encode_filter_change(data, std::move(*batch.mutable_filter_change()), replica_count);
  }
  proto::WriteBatch expanded = batch;
  DRIFTLESS_RETURN_IF_ERROR(expand_batch(expanded));
  DRIFTLESS_RETURN_IF_ERROR(data.vectors->check_digests(expanded));
  // After an error the store is discarded or has failed, which the proposal reports.
  const Result<proto::LineOutcomes> outcomes = data.access_store(
      [&](const ShardStore& store) { return store.find_line_outcomes(batch.request_id()); });
  const bool is_redacted = outcomes && redact_decided_lines(expanded, *outcomes);
  if (is_disk_full && adds_data(expanded)) {
    return make_full_disk_error(data.store->get_shard());
  }
  return encode_write_payload(std::move(is_redacted ? expanded : batch));
}

bool is_copied_to_children(const ShardMap& map, ShardId shard) {
  return map.is_pending_child(map.get_children(shard).front());
}

uint64_t get_epoch(const ReplicaDriver& driver) {
  return driver.get_replica()->get_configuration().epoch();
}

}  // namespace

// One more thread than cores, because an arbitration blocks its thread.
WriteService::WriteService(ReplicaHost& host, EventLoop& loop, ChangeRunner& change_runner,
                           size_t thread_count)
    : host_(host),
      loop_(loop),
      change_runner_(change_runner),
      check_pool_("write-check", thread_count + 1, set_write_priority),
      bulk_check_pool_("bulk-check", thread_count + 1, set_write_priority) {}

void WriteService::register_methods(RpcServer& server) {
  server.register_method<proto::WriteTicketRequest, proto::WriteTicket>(
      [this](const proto::WriteTicketRequest& request, Responder<proto::WriteTicket> respond) {
        if (request.size_bytes() == 0) {
          respond(issue_ticket(request));
        } else {
          queue_ticket_request(request, std::move(respond));
        }
      });
  server.register_notification<proto::WriteTicket>([this](const proto::WriteTicket& ticket) {
    if (claim_ticket(ticket)) {
      finish_ticket(ticket, [] {});
      finish_window_write(ShardId{ticket.shard()}, TicketNumber{ticket.number()}, false);
    }
  });
  server.register_method<proto::WriteRequest, proto::WriteResponse>(
      [this](proto::WriteRequest request, Responder<proto::WriteResponse> respond) {
        handle_write(std::move(request), std::move(respond));
      });
}

Result<ReplicaDriver*> WriteService::find_primary(ShardId shard) const {
  ReplicaDriver* driver = host_.find_replica(shard);
  if (driver == nullptr || !driver->is_primary() || !driver->get_data()) {
    return make_error(ErrorCode::kNotPrimary, "this node is not the primary of shard {}",
                      to_underlying(shard));
  }
  return driver;
}

Result<proto::WriteTicket> WriteService::issue_ticket(const proto::WriteTicketRequest& request) {
  const Result<ReplicaDriver*> primary = find_primary(ShardId{request.shard()});
  DRIFTLESS_RETURN_IF_ERROR(primary);
  // The entry would be rejected.
  DRIFTLESS_RETURN_IF_ERROR(check_split_permits_writes(*(*primary)->get_data()->store->share_state()));
  return primary.map([&](const ReplicaDriver* driver) {
    ShardWrites& writes = shards_[driver->get_shard()];
    run_ready_actions(writes);
    const TimePoint expiry_time = Clock::now() + std::chrono::milliseconds(request.hold_ms());
    proto::WriteTicket ticket;
    ticket.set_shard(request.shard());
    ticket.set_epoch(get_epoch(*driver));
    ticket.set_number(
        to_underlying(writes.sequencer.issue_ticket(expiry_time, Clock::now() + kTicketLifetime)));
    return ticket;
  });
}

void WriteService::queue_ticket_request(const proto::WriteTicketRequest& request,
                                        Responder<proto::WriteTicket> respond) {
  const ShardId shard{request.shard()};
  const Result<ReplicaDriver*> primary = find_primary(shard);
  if (!primary) {
    respond(tl::unexpected(primary.error()));
    return;
  }
  auto on_decided = [this, request, respond = std::move(respond)](const Status& decision) mutable {
    Result<proto::WriteTicket> ticket = decision.and_then([&] { return issue_ticket(request); });
    const auto number = ticket ? std::optional(TicketNumber{ticket->number()}) : std::nullopt;
    respond(std::move(ticket));
    return number;
  };
  window_.add_request({.shard = shard,
                       .size_bytes = request.size_bytes(),
                       .deadline = Clock::now() + std::chrono::milliseconds(request.timeout_ms()),
                       .hold_duration = std::chrono::milliseconds(request.hold_ms()),
                       .is_throttled = is_copied_to_children(host_.get_shard_map(), shard) ||
                                       (*primary)->get_replica()->has_lagging_candidate(),
                       .on_decided = std::move(on_decided)});
  decide_ticket_requests();
}

void WriteService::finish_window_write(ShardId shard, TicketNumber ticket, bool is_applied) {
  window_.finish_write(shard, ticket, is_applied, Clock::now());
  // Issuing a ticket may log writes, and the caller may be finishing others.
  loop_.post([this] { decide_ticket_requests(); });
}

void WriteService::decide_ticket_requests() {
  if (const proto::NodeResources resources = host_.get_resources(); resources.disk_size_bytes() != 0) {
    // With less, the node counts as full. Its shards then refuse writes, or do not depend on it.
    const uint64_t min_disk_bytes = compute_disk_reserve_bytes(resources.disk_size_bytes());
    const uint64_t min_memory_bytes = compute_memory_reserve_bytes(resources) / 2;
    window_.set_free_bytes(std::min(std::max(resources.disk_free_bytes(), min_disk_bytes),
                                    std::max(resources.memory_free_bytes(), min_memory_bytes)));
  }
  window_.decide_requests(Clock::now());
  bulk_admission_.set_unsent_bytes(window_.get_waiting_bytes());
  if (window_.get_waiting_bytes() != 0 && !std::exchange(has_window_timer_, true)) {
    loop_.post_after(kWindowPollInterval, [this] {
      has_window_timer_ = false;
      decide_ticket_requests();
    });
  }
}

bool WriteService::claim_ticket(const proto::WriteTicket& ticket) {
  const auto writes = shards_.find(ShardId{ticket.shard()});
  return writes != shards_.end() &&
         writes->second.sequencer.claim_ticket(TicketNumber{ticket.number()}, Clock::now());
}

void WriteService::finish_ticket(const proto::WriteTicket& ticket, Callback<void()> action) {
  ShardWrites& writes = shards_.at(ShardId{ticket.shard()});
  writes.sequencer.set_action(TicketNumber{ticket.number()}, std::move(action));
  run_ready_actions(writes);
}

void WriteService::run_ready_actions(ShardWrites& writes) {
  const TimePoint now = Clock::now();
  const std::optional<TimePoint> expiry_time = writes.sequencer.run_ready_actions(now);
  if (expiry_time && !std::exchange(writes.has_timer, true)) {
    loop_.post_after(*expiry_time - now, [this, &writes] {
      writes.has_timer = false;
      run_ready_actions(writes);
    });
  }
}

Result<ReplicaDataPointer> WriteService::admit_write(const proto::WriteRequest& request) {
  const ShardId shard{request.ticket().shard()};
  const Result<ReplicaDriver*> driver = find_primary(shard);
  DRIFTLESS_RETURN_IF_ERROR(driver);
  for (const proto::Mutation& mutation : request.batch().mutations()) {
    DRIFTLESS_RETURN_IF_ERROR(host_.check_shard_of_id(mutation.id(), shard));
  }
  for (const proto::DocumentMutation& document : request.batch().documents()) {
    DRIFTLESS_RETURN_IF_ERROR(host_.check_shard_of_id(format_passage_id({document.id()}), shard));
  }
  DRIFTLESS_RETURN_IF_ERROR(check_split_permits_change(request.batch().filter_change(),
                                                       find_requested_stage(host_.get_view(), shard)));
  ShardStore& store = *(*driver)->get_data()->store;
  DRIFTLESS_RETURN_IF_ERROR(
      check_no_document_waits(store.get_change_cache(), *store.share_state(), request.batch()));
  const size_t shard_bytes = shards_.at(shard).pending_bytes;
  if (shard_bytes >= kMaxShardPendingBytes || (shard_bytes > 0 && pending_bytes_ >= kMaxPendingBytes)) {
    return make_error(ErrorCode::kOverloaded,
                      "too many pending writes: shard_bytes={} (limit {}), node_bytes={} (limit {})",
                      shard_bytes, kMaxShardPendingBytes, pending_bytes_, kMaxPendingBytes);
  }
  DRIFTLESS_RETURN_IF_ERROR(reservations_.admit_write(request, Clock::now()));
  return (*driver)->get_data();
}

void WriteService::handle_write(proto::WriteRequest request, Responder<proto::WriteResponse> respond) {
  static prometheus::Histogram& latency =
      get_latency_histogram("node_write_seconds", "Time from a write batch's arrival to its reply");
  static prometheus::Counter& mutation_counter =
      get_counter("node_mutations_total", "Puts and deletes that this node acknowledged as a primary");
  if (!claim_ticket(request.ticket())) {
    respond(make_error(ErrorCode::kConflict, "the write arrived after its ticket was revoked"));
    return;
  }
  const ShardId shard{request.ticket().shard()};
  const TicketNumber ticket_number{request.ticket().number()};
  Result<ReplicaDataPointer> data = admit_write(request);
  if (!data) {
    finish_ticket(request.ticket(), [] {});
    finish_window_write(shard, ticket_number, false);
    respond(tl::unexpected(data.error()));
    return;
  }
  const size_t size_bytes = compute_expanded_size(request.batch()) + kRequestOverheadBytes;
  const bool is_small = size_bytes <= kMaxSmallWriteBytes;
  pending_bytes_ += size_bytes;
  shards_.at(shard).pending_bytes += size_bytes;
  const TimePoint start = Clock::now();
  const TimePoint deadline = start + std::chrono::milliseconds(request.timeout_ms());

  auto on_applied = [this, shard, ticket_number, size_bytes, is_small, start,
                     is_filter_change = request.batch().has_filter_change(),
                     mutation_count = list_batch_passages(request.batch()).size(),
                     claim = reservations_.reserve_documents(request, start),
                     respond = std::move(respond)](const WriteOutcome& outcome) mutable {
    reservations_.finish_write(claim, outcome ? outcome->versions : std::span<const Version>(), Clock::now());
    pending_bytes_ -= size_bytes;
    shards_.at(shard).pending_bytes -= size_bytes;
    if (!is_small) {
      finish_window_write(shard, ticket_number, outcome.has_value());
    }
    latency.Observe(get_elapsed_seconds(start));
    if (is_filter_change) {
      change_runner_.continue_changes(shard);
    }
    respond(outcome.map([&](const AppliedWrite& applied) {
      mutation_counter.Increment(static_cast<double>(mutation_count));
      proto::WriteResponse response;
      response.mutable_versions()->Add(applied.versions.begin(), applied.versions.end());
      response.mutable_refusals()->Add(applied.refusals.begin(), applied.refusals.end());
      const proto::ReplicaReport report = host_.find_replica(shard)->get_replica()->get_report();
      response.set_committed_epoch(report.applied().epoch());
      response.set_committed_position(report.applied().position());
      return response;
    }));
  };
  auto check_write = [this, ticket = request.ticket(), deadline, is_small,
                      is_disk_full = host_.is_disk_full(shard), data = std::move(*data),
                      replica_count = request.batch().has_filter_change() ? host_.list_replicas().size() : 0,
                      batch = std::move(*request.mutable_batch()),
                      on_applied = std::move(on_applied)]() mutable -> Callback<void()> {
    auto log_write = [this, ticket, deadline, is_small,
                      payload =
                          check_and_encode(*data, std::move(batch), is_disk_full, replica_count, deadline),
                      on_finished = WriteCallback(std::move(on_applied))]() mutable {
      propose_write(ticket, std::move(payload), deadline,
                    is_small ? batcher_.track_proposal(std::move(on_finished)) : std::move(on_finished));
    };
    return [this, ticket, log_write = std::move(log_write)]() mutable {
      finish_ticket(ticket, std::move(log_write));
    };
  };
  if (is_small) {
    batcher_.submit_write(std::move(check_write));
  } else {
    window_.start_write(shard, ticket_number, size_bytes, start);
    bulk_admission_.add_write(size_bytes);
    bulk_check_pool_.submit(
        [this, size_bytes, start, deadline, check_write = std::move(check_write)]() mutable {
          bulk_admission_.wait_for_turn(size_bytes, start, deadline);
          host_.wait_for_apply_capacity();
          loop_.post(check_write());
        });
  }
}

void WriteService::propose_write(const proto::WriteTicket& ticket, Result<std::string> payload,
                                 TimePoint deadline, WriteCallback on_applied) {
  const Result<ReplicaDriver*> driver = find_primary(ShardId{ticket.shard()});
  if (!payload || !driver) {
    on_applied(tl::unexpected(payload ? driver.error() : payload.error()));
  } else if (get_epoch(**driver) != ticket.epoch()) {  // Another primary may have logged writes meanwhile.
    on_applied(make_error(ErrorCode::kNotPrimary, "ticket epoch mismatch: expected={}, actual={}",
                          get_epoch(**driver), ticket.epoch()));
  } else {
    (*driver)->propose(std::move(*payload), deadline, std::move(on_applied));
  }
}

}  // namespace driftless
