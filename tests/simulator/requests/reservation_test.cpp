// Runs DocumentReservations between a model of a shard's log and a model of the gateways' rounds and retries,
// which follows gateway/documents/document_write.cpp and gateway/write/shard_write.cpp.
#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <set>

#include "node/document_reservations.h"
#include "replication/write_condition.h"
#include "simulator/scheduler.h"

namespace driftless::simulator {
namespace {

using namespace std::chrono_literals;

struct ReservationOptions {
  size_t max_document_count = 3;  // Of one request.
  bool has_faults = false;        // Rejected writes, abandoned requests and failovers.
  bool sorts_documents = true;
};

struct ReservationOutcome {
  std::set<std::string> violations;
  size_t grant_count = 0;
  size_t refusal_count = 0;
};

constexpr const char* kDeadlockViolation = "requests wait for each other's reservations";

class ReservationSimulation {
 public:
  ReservationSimulation(uint64_t seed, ReservationOptions options) : random_(seed), options_(options) {}

  ReservationOutcome run_clients() {
    for (size_t count = 2 + random_.draw_below(4); count != 0; --count) {
      start_request(Kind::kLargeAmendment);
    }
    for (size_t count = random_.draw_below(5); count != 0; --count) {
      start_request(random_.draw_percent(50) ? Kind::kPut : Kind::kSmallAmendment);
    }
    if (options_.has_faults) {
      scheduler_.schedule_task(random_.draw_duration(kLoadDuration), [this] { replace_primary(); });
    }
    while (scheduler_.run_next_task(kLoadDuration + 1min)) {
    }
    check_invariant(std::ranges::all_of(requests_, &Request::has_ended), "a request never ends");
    return outcome_;
  }

 private:
  static constexpr SimulatedTime kLoadDuration = 12s;
  static constexpr SimulatedTime kTimeout = 10s;
  static constexpr SimulatedTime kReservationDelay = 250ms;

  enum class Kind { kPut, kSmallAmendment, kLargeAmendment };
  using DocumentIds = std::vector<std::string>;

  // The attempts of one batch on one primary.
  struct Attempts {
    std::optional<uint64_t> first_number;
    std::optional<uint64_t> first_refusal_number;
    std::set<std::string> awaited_ids;
    SimulatedTime backoff = 5ms;
  };

  struct Request {
    std::string id;
    Kind kind = Kind::kPut;
    SimulatedTime batch_cost{};
    DocumentIds remaining_ids;
    SimulatedTime progress_time{};
    bool has_progress = true;
    bool has_lost_reservation = false;
    bool has_ended = false;

    // Of the current round.
    SimulatedTime round_start_time{};
    SimulatedTime reservation{};
    std::map<std::string, Version> read_versions;
    std::set<std::string> ids_held_at_read;
    std::deque<DocumentIds> batches;
    Attempts attempts;  // Of the first of batches.
  };

  // What the protocol has promised a request.
  struct Hold {
    Request* owner = nullptr;
    SimulatedTime end_time{};
  };

  SimulatedTime get_time() const { return scheduler_.get_time(); }

  void check_invariant(bool is_satisfied, const char* violation) {
    if (!is_satisfied) {
      outcome_.violations.insert(violation);
    }
  }

  Request* find_holder(const std::string& id) {
    const auto hold = holds_.find(id);
    if (hold == holds_.end()) {
      return nullptr;
    }
    if (get_time() < hold->second.end_time) {
      return hold->second.owner;
    }
    release_hold(id, /*is_lost=*/true);
    return nullptr;
  }

  void release_hold(const std::string& id, bool is_lost) {
    Request& owner = *holds_.extract(id).mapped().owner;
    owner.has_lost_reservation |= is_lost;
    if (is_lost) {
      owner.ids_held_at_read.erase(id);
    }
  }

  void start_request(Kind kind) {
    if (get_time() >= kLoadDuration) {
      return;
    }
    Request& request = requests_.emplace_back(
        Request{.id = fmt::format("request-{}-", requests_.size()),
                .kind = kind,
                .batch_cost = kind == Kind::kLargeAmendment ? 20ms + random_.draw_duration(130ms) : 2ms});
    for (size_t count = kind == Kind::kPut ? 1 : 1 + random_.draw_below(options_.max_document_count);
         count != 0; --count) {
      const auto id = random_.draw_element<std::string>({"deed", "lease", "nda"});
      if (std::ranges::count(request.remaining_ids, id) == 0) {
        request.remaining_ids.push_back(id);
      }
    }
    start_round(request);
  }

  void end_request(Request& request) {
    request.has_ended = true;
    request.attempts = {};
    scheduler_.schedule_task(random_.draw_duration(100ms),
                             [this, kind = request.kind] { start_request(kind); });
  }

  void start_round(Request& request) {
    const SimulatedTime round_duration = get_time() - std::exchange(request.round_start_time, get_time());
    if (std::exchange(request.has_progress, false)) {
      request.progress_time = get_time();
    }
    request.reservation = get_time() >= request.progress_time + kReservationDelay
                              ? std::chrono::ceil<std::chrono::milliseconds>(
                                    std::min(2 * round_duration + kReservationDelay, kTimeout / 2))
                              : 0ms;
    DocumentIds ids = request.remaining_ids;
    if (options_.sorts_documents) {
      std::ranges::sort(ids);
    }
    request.ids_held_at_read.clear();
    for (const std::string& id : ids) {
      request.read_versions[id] = versions_[id];
      if (find_holder(id) == &request) {
        request.ids_held_at_read.insert(id);
      }
      if (request.batches.empty() || request.kind == Kind::kLargeAmendment) {
        request.batches.emplace_back();
      }
      request.batches.back().push_back(id);
    }
    send_batch(request, request.batch_cost);
  }

  void send_batch(Request& request, SimulatedTime delay) {
    if (options_.has_faults && random_.draw_below(200) == 0) {
      end_request(request);
      return;
    }
    scheduler_.schedule_task(delay + random_.draw_duration(4ms),
                             [this, &request] { receive_batch(request); });
  }

  void retry_batch(Request& request) {
    SimulatedTime& backoff = request.attempts.backoff;
    send_batch(request, std::exchange(backoff, std::min<SimulatedTime>(2 * backoff, 100ms)));
  }

  static proto::WriteRequest make_write(const Request& request) {
    proto::WriteRequest write;
    write.set_timeout_ms(kTimeout / 1ms);
    write.set_reservation_ms(request.reservation / 1ms);
    write.mutable_batch()->set_request_id(request.id);
    for (const std::string& id : request.batches.front()) {
      if (request.kind == Kind::kPut) {
        write.mutable_batch()->add_mutations()->set_id(id + "#0");
      } else {
        write.mutable_batch()->add_documents()->set_id(id);
      }
    }
    return write;
  }

  void receive_batch(Request& request) {
    const proto::WriteRequest write = make_write(request);
    request.attempts.first_number = request.attempts.first_number.value_or(++attempt_count_);
    if (!reservations_->admit_write(write, TimePoint(get_time()))) {
      record_refusal(request);
      retry_batch(request);
      return;
    }
    record_admission(request);
    log_end_time_ = std::max(log_end_time_, get_time()) + request.batch_cost;
    scheduler_.schedule_task(
        log_end_time_ - get_time(), [this, &request, primary = reservations_,
                                     claim = reservations_->reserve_documents(write, TimePoint(get_time()))] {
          const bool is_rejected = options_.has_faults && random_.draw_percent(3);
          const std::vector<Version> versions =
              primary != reservations_ || is_rejected ? std::vector<Version>() : apply_batch(request);
          primary->finish_write(claim, versions, TimePoint(get_time()));
          finish_batch(request, versions);
        });
  }

  void record_refusal(Request& request) {
    ++outcome_.refusal_count;
    Attempts& attempts = request.attempts;
    attempts.first_refusal_number = attempts.first_refusal_number.value_or(++attempt_count_);
    for (const std::string& id : request.batches.front()) {
      const Request* holder = find_holder(id);
      if ((holder != nullptr && holder != &request) || request.batches.front().size() == 1) {
        attempts.awaited_ids.insert(id);
      }
    }
    check_invariant(!has_wait_cycle(request, {}), kDeadlockViolation);
    check_invariant(options_.has_faults || get_time() < request.progress_time + kTimeout,
                    "a request makes no progress until its timeout");
  }

  // A request that has lost a reservation may need it again while it holds later ones, until those expire.
  bool has_wait_cycle(const Request& request, std::set<const Request*> visited) {
    if (!visited.insert(&request).second) {
      return true;
    }
    return std::ranges::any_of(request.attempts.awaited_ids, [&](const std::string& id) {
      const Request* holder = find_holder(id);
      return holder != nullptr && holder != &request && !request.has_lost_reservation &&
             has_wait_cycle(*holder, visited);
    });
  }

  void record_admission(Request& request) {
    request.attempts.awaited_ids.clear();
    const bool is_holder = std::ranges::any_of(holds_, [&](const auto& entry) {
      return entry.second.owner == &request && get_time() < entry.second.end_time;
    });
    for (const std::string& id : request.batches.front()) {
      const Request* holder = find_holder(id);
      check_invariant(holder == nullptr || holder == &request,
                      "a write passes another request's reservation");
      if (request.reservation == 0ms) {
        if (holder == &request) {
          release_hold(id, /*is_lost=*/false);
        }
        continue;
      }
      if (holder == nullptr) {
        ++outcome_.grant_count;
        check_grant_order(request, id, is_holder);
      }
      holds_[id] = {&request, get_time() + kTimeout};
    }
  }

  // A request that holds another document may overtake all but the plain writes of this one alone.
  void check_grant_order(const Request& request, const std::string& id, bool is_holder) {
    for (const Request& other : requests_) {
      if (other.attempts.awaited_ids.contains(id) &&
          (!is_holder || (other.reservation == 0ms && other.batches.front().size() == 1))) {
        check_invariant(other.reservation != 0ms, "a write that reserves nothing waits for two reservations");
        check_invariant(other.attempts.first_refusal_number > request.attempts.first_number,
                        "a reservation overtakes a write that was refused earlier");
      }
    }
  }

  // An amendment applies only to the version from which it was decided.
  std::vector<Version> apply_batch(const Request& request) {
    std::vector<Version> versions;
    for (const std::string& id : request.batches.front()) {
      const bool is_skipped = request.kind != Kind::kPut && request.read_versions.at(id) != versions_[id];
      find_holder(id);
      check_invariant(!is_skipped || !request.ids_held_at_read.contains(id),
                      "a reserved document has changed");
      versions.push_back(is_skipped ? kConditionFailedVersion : ++versions_[id]);
    }
    return versions;
  }

  // versions is empty if the write has failed.
  void finish_batch(Request& request, const std::vector<Version>& versions) {
    for (size_t index = 0; const std::string& id : request.batches.front()) {
      const bool is_skipped = !versions.empty() && versions[index++] == kConditionFailedVersion;
      if (find_holder(id) == &request && is_skipped) {
        holds_[id].end_time = get_time() + request.reservation;
      } else if (find_holder(id) == &request) {
        release_hold(id, /*is_lost=*/versions.empty());
      }
      if (versions.empty()) {
        request.ids_held_at_read.erase(id);
      } else if (!is_skipped) {
        std::erase(request.remaining_ids, id);
        request.has_progress = true;
      }
    }
    if (versions.empty()) {
      retry_batch(request);
      return;
    }
    request.attempts = {};
    request.batches.pop_front();
    if (!request.batches.empty()) {
      send_batch(request, 0ms);
    } else if (!request.remaining_ids.empty()) {
      start_round(request);
    } else {
      end_request(request);
    }
  }

  void replace_primary() {
    reservations_ = std::make_shared<DocumentReservations>();
    while (!holds_.empty()) {
      release_hold(std::string(holds_.begin()->first), /*is_lost=*/true);
    }
    for (Request& request : requests_) {
      request.attempts = {};
    }
  }

  Random random_;
  const ReservationOptions options_;
  Scheduler scheduler_{/*is_tracing=*/false};
  std::shared_ptr<DocumentReservations> reservations_ = std::make_shared<DocumentReservations>();
  std::deque<Request> requests_;
  std::map<std::string, Version> versions_;  // By document ID, as is holds_.
  std::map<std::string, Hold> holds_;
  SimulatedTime log_end_time_{};
  uint64_t attempt_count_ = 0;
  ReservationOutcome outcome_;
};

// The first seed that shows it, by violation.
using Violations = std::map<std::string, uint64_t>;

Violations find_violations(ReservationOptions options) {
  Violations violations;
  size_t grant_count = 0;
  size_t refusal_count = 0;
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    const ReservationOutcome outcome = ReservationSimulation(seed, options).run_clients();
    for (const std::string& violation : outcome.violations) {
      violations.emplace(violation, seed);
    }
    grant_count += outcome.grant_count;
    refusal_count += outcome.refusal_count;
  }
  EXPECT_GE(grant_count, 3000);
  EXPECT_GE(refusal_count, 3000);
  return violations;
}

TEST(ReservationSimulationTest, writes_of_one_document_take_turns) {
  EXPECT_EQ(find_violations({.max_document_count = 1}), Violations());
}

TEST(ReservationSimulationTest, writes_of_several_documents_take_turns) {
  EXPECT_EQ(find_violations({}), Violations());
}

TEST(ReservationSimulationTest, writes_take_turns_despite_faults) {
  EXPECT_EQ(find_violations({.has_faults = true}), Violations());
}

TEST(ReservationSimulationTest, requests_wait_for_each_other_unless_they_sort_their_documents) {
  EXPECT_TRUE(find_violations({.sorts_documents = false}).contains(kDeadlockViolation));
}

}  // namespace
}  // namespace driftless::simulator
