// Sends searches and writes open-loop: on a Poisson schedule that does not wait for replies.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <vector>

#include "benchmark/gateway_chooser.h"
#include "benchmark/records.h"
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
    return samples_;
  }
  // Examples of failed requests.
  std::vector<std::string> get_error_messages() const {
    const MutexLock lock(mutex_);
    return error_messages_;
  }

 private:
  using ResponseCallback = Callback<void(const Result<HttpResponse>&)>;

  LoadGenerator(const Corpus& corpus, LoadOptions options);

  void schedule_search(TimePoint scheduled_time);
  uint64_t draw_written_index();
  void schedule_write(TimePoint scheduled_time);
  HttpClient& get_client(size_t thread_index, size_t gateway_index);
  // Sends the request at its scheduled time, unless open_count is at its limit then, and completes the
  // record. on_response runs afterwards.
  void schedule_request(RequestRecord& record, std::atomic<size_t>& open_count, HttpRequest request,
                        Duration timeout, ResponseCallback on_response);
  void send_request(size_t thread_index, RequestRecord& record, HttpRequest request, Duration timeout,
                    ResponseCallback on_response);
  Outcome classify_response(const Result<HttpResponse>& response);
  void record_error(const std::string& message);
  void offer_sample(SampledAnswer sample);

  const Corpus& corpus_;
  const LoadOptions options_;
  std::deque<EventLoop> loops_;
  std::vector<std::unique_ptr<HttpClient>> clients_;  // By thread, and then by URL.
  std::unique_ptr<WallDriver> wall_driver_;
  GatewayChooser gateways_;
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
  std::vector<SampledAnswer> samples_ GUARDED_BY(mutex_);
  std::vector<std::string> error_messages_ GUARDED_BY(mutex_);
};

}  // namespace driftless
