// Sends searches and writes open-loop: on a Poisson schedule that does not wait for replies.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <ranges>
#include <vector>

#include "benchmark/records.h"
#include "benchmark/request_sender.h"
#include "benchmark/wall_driver.h"
#include "common/concurrency/mutex.h"
#include "http/client.h"

namespace driftless {

struct LoadOptions {
  std::vector<std::string> urls;
  TlsContextPointer tls;
  HttpHeaders headers;
  QueryOptions queries;
  WallOptions walls;  // For Profile::kWalls.
  // Otherwise a request goes to the URL with the fewest open ones. Round robin lets the slowest gateway set
  // the p99, so use it only to show that effect. See journal/gateway-choice.md.
  bool is_round_robin = false;
  // Otherwise an interactive search that stalls is repeated on a second URL. Set it only to measure the
  // cluster without that help. See journal/client-hedging.md.
  bool is_hedging_disabled = false;
  size_t thread_count = 2;
  uint64_t timeout_ms = 1000;
  std::string priority = "interactive";
  size_t max_in_flight = 4096;  // For searches and for writes, each.
  size_t sample_count = 1000;   // Answers kept for checking, drawn uniformly.
};

// An interval with constant rates.
struct LoadPhase {
  double duration_s = 0;
  double searches_per_s = 0;
  double writes_per_s = 0;
};

// Use it from one thread. Records accumulate over all calls of run_phases().
class LoadGenerator {
 public:
  [[nodiscard]] static Result<std::unique_ptr<LoadGenerator>> create(const Corpus& corpus,
                                                                     LoadOptions options);
  ~LoadGenerator();

  // Opens the TLS connections that this rate needs during a stall, as a long-running client would have them.
  void open_connections(double searches_per_s);

  // Runs phases back to back until get_next_phase returns none, and waits for all replies. Returns the time
  // at which the first began.
  TimePoint run_phases(Callback<std::optional<LoadPhase>()> get_next_phase);

  // Null except in Profile::kWalls.
  WallDriver* get_wall_driver() { return wall_driver_.get(); }

  // Undoes all writes, so that the cluster holds exactly the corpus again.
  [[nodiscard]] Status restore_corpus();

  // Both are ordered by scheduled time.
  const std::deque<SearchRecord>& get_searches() const { return searches_; }
  const std::deque<WriteRecord>& get_writes() const { return writes_; }
  std::vector<SampledAnswer> get_samples() const {
    const MutexLock lock(mutex_);
    const auto samples = std::views::values(samples_);
    return {samples.begin(), samples.end()};
  }
  // Examples of failed requests.
  std::vector<std::string> get_error_messages() const {
    const MutexLock lock(mutex_);
    return error_messages_;
  }

 private:
  using ResponseCallback = RequestSender::ResponseCallback;

  LoadGenerator(const Corpus& corpus, LoadOptions options);

  void schedule_search(TimePoint scheduled_time);
  uint64_t draw_written_index();
  void schedule_write(TimePoint scheduled_time);
  // Sends the request at its scheduled time, unless open_count is at its limit then, and completes the
  // record. on_response runs afterwards.
  void schedule_request(RequestRecord& record, std::atomic<size_t>& open_count, HttpRequest request,
                        Duration timeout, ResponseCallback on_response);
  void record_answer(SearchRecord& record, BenchmarkQuery query, const HttpResponse& response);
  Outcome classify_response(const Result<HttpResponse>& response);
  void record_error(const std::string& message);
  // Returns the index in samples_ for the next answer, or nothing if that answer is not sampled.
  std::optional<size_t> draw_sample_index();

  const Corpus& corpus_;
  const LoadOptions options_;
  std::deque<EventLoop> loops_;
  GatewayChooser gateways_;
  HedgePolicy hedge_policy_;
  std::deque<RequestSender> senders_;  // One for each loop.
  std::unique_ptr<WallDriver> wall_driver_;
  RandomStream random_;
  // A reply's callback completes its record, and then decrements the counters.
  std::deque<SearchRecord> searches_;
  std::deque<WriteRecord> writes_;
  std::atomic<size_t> searches_in_flight_ = 0;
  std::atomic<size_t> writes_in_flight_ = 0;
  std::atomic<size_t> unfinished_count_ = 0;  // Scheduled or in flight.
  uint64_t next_insert_index_;

  mutable Mutex mutex_;
  RandomStream sample_random_ GUARDED_BY(mutex_);
  uint64_t answer_count_ GUARDED_BY(mutex_) = 0;
  std::map<size_t, SampledAnswer> samples_ GUARDED_BY(mutex_);
  std::vector<std::string> error_messages_ GUARDED_BY(mutex_);
};

}  // namespace driftless
