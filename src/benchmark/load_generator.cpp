#include "benchmark/load_generator.h"

#include <cmath>
#include <set>
#include <thread>

#include "common/files/descriptor_table.h"
#include "common/json.h"

namespace driftless {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr double kEditShare = 0.3;
constexpr double kDeleteShare = 0.1;
constexpr size_t kMaxErrorMessageCount = 5;
// The client waits longer than the timeout that it asks for, so that the gateway's own reply arrives.
constexpr Duration kSearchGracePeriod = seconds(1);
constexpr Duration kWriteTimeout = seconds(15);
// Requests are generated once to twice this long before their time, so that only the thread that sends them
// has to wake up punctually.
constexpr Duration kLeadTime = milliseconds(25);
constexpr size_t kRestoreBatchLineCount = 2000;
constexpr int kRestoreAttemptCount = 30;

Status send_bulk(HttpClient& client, const std::string& body, const HttpHeaders& headers) {
  const Result<HttpResponse> response =
      client.send_blocking({"POST", "/v1/bulk", body, headers}, kWriteTimeout);
  DRIFTLESS_RETURN_IF_ERROR(response);
  const Result<boost::json::value> reply = parse_json(response->body);
  boost::json::error_code error;
  if (response->status != 200 || !reply || reply->find_pointer("/errors/0", error) != nullptr) {
    return make_error(ErrorCode::kUnavailable, "cannot restore the corpus: status {}: {:.300}",
                      response->status, response->body);
  }
  return {};
}

}  // namespace

LoadGenerator::LoadGenerator(const Corpus& corpus, LoadOptions options)
    : corpus_(corpus),
      options_(std::move(options)),
      gateways_(options_.urls.size(), options_.is_round_robin),
      hedge_policy_(options_.urls.size()),
      random_(options_.queries.seed, RandomPurpose::kSchedule, 0),
      next_insert_index_(corpus.get_options().passage_count),
      sample_random_(options_.queries.seed, RandomPurpose::kSchedule, 1) {}

Result<std::unique_ptr<LoadGenerator>> LoadGenerator::create(const Corpus& corpus, LoadOptions options) {
  reserve_file_descriptors();
  std::unique_ptr<LoadGenerator> generator(new LoadGenerator(corpus, std::move(options)));
  const bool has_walls = corpus.get_options().profile == Profile::kWalls;
  const bool may_hedge = !generator->options_.is_hedging_disabled && generator->options_.urls.size() > 1 &&
                         generator->options_.priority != "batch";
  for (size_t thread = 0; thread < generator->options_.thread_count; ++thread) {
    EventLoop& loop = generator->loops_.emplace_back("bench");
    std::vector<std::unique_ptr<HttpClient>> clients;
    for (const std::string& url : generator->options_.urls) {
      Result<std::unique_ptr<HttpClient>> client = HttpClient::create(
          loop, url, generator->options_.tls, has_walls ? HttpHeaders() : generator->options_.headers);
      DRIFTLESS_RETURN_IF_ERROR(client);
      clients.push_back(std::move(*client));
    }
    generator->senders_.emplace_back(loop, std::move(clients), generator->gateways_,
                                     may_hedge ? &generator->hedge_policy_ : nullptr);
  }
  if (has_walls) {
    generator->wall_driver_ = std::make_unique<WallDriver>(
        generator->senders_.front().get_client(0), generator->options_.headers, generator->options_.walls);
    DRIFTLESS_RETURN_IF_ERROR(generator->wall_driver_->start_changes());
  }
  return generator;
}

LoadGenerator::~LoadGenerator() {
  std::ignore = wall_driver_ && wall_driver_->stop_changes();
  for (EventLoop& loop : loops_) {
    loop.stop();
  }
}

void LoadGenerator::open_connections(double searches_per_s) {
  constexpr double kStallDurationS = 0.25;
  const size_t connection_count =
      std::min(options_.max_in_flight, static_cast<size_t>(searches_per_s * kStallDurationS)) /
      (senders_.size() * options_.urls.size());
  std::vector<std::jthread> threads;
  for (const RequestSender& sender : senders_) {
    for (size_t index = 0; index < options_.urls.size(); ++index) {
      if (options_.urls[index].starts_with("https:")) {
        threads.emplace_back([&client = sender.get_client(index), connection_count] {
          client.open_connections({"GET", "/healthz"}, connection_count, seconds(3));
        });
      }
    }
  }
}

TimePoint LoadGenerator::run_phases(Callback<std::optional<LoadPhase>()> get_next_phase) {
  const TimePoint start_time = Clock::now();
  // A request's key depends on the walls at the time at which it is generated.
  const Duration lead_time = wall_driver_ ? Duration::zero() : kLeadTime;
  double phase_end_s = 0;
  while (const std::optional<LoadPhase> phase = get_next_phase()) {
    const double requests_per_s = phase->searches_per_s + phase->writes_per_s;
    double elapsed_s = phase_end_s;
    phase_end_s += phase->duration_s;
    while ((elapsed_s -= std::log(1 - random_.draw_fraction()) / requests_per_s) < phase_end_s) {
      const TimePoint scheduled_time = start_time + convert_seconds(elapsed_s);
      if (scheduled_time - Clock::now() > 2 * lead_time) {
        std::this_thread::sleep_until(scheduled_time - lead_time);
      }
      if (random_.draw_fraction() * requests_per_s < phase->searches_per_s) {
        schedule_search(scheduled_time);
      } else {
        schedule_write(scheduled_time);
      }
    }
  }
  while (unfinished_count_ > 0) {
    std::this_thread::sleep_for(milliseconds(1));
  }
  return start_time;
}

void LoadGenerator::schedule_request(RequestRecord& record, std::atomic<size_t>& open_count,
                                     HttpRequest request, Duration timeout, ResponseCallback on_response) {
  const size_t thread_index = random_.draw_integer(0, options_.thread_count - 1);
  ++unfinished_count_;
  auto finish = [this, &record, &open_count,
                 on_response = std::move(on_response)](const Result<HttpResponse>& response) mutable {
    record.outcome = classify_response(response);
    on_response(response);
    --open_count;
    --unfinished_count_;
  };
  loops_[thread_index].post_after(record.scheduled_time - Clock::now(),
                                  [this, thread_index, &record, &open_count, request = std::move(request),
                                   timeout, finish = std::move(finish)]() mutable {
                                    if (open_count++ < options_.max_in_flight) {
                                      senders_[thread_index].send_request(record, std::move(request), timeout,
                                                                          std::move(finish));
                                    } else {
                                      --open_count;
                                      --unfinished_count_;
                                    }
                                  });
}

void LoadGenerator::schedule_search(TimePoint scheduled_time) {
  BenchmarkQuery query = generate_query(corpus_, options_.queries, searches_.size());
  SearchRecord& record = searches_.emplace_back(
      SearchRecord{{scheduled_time}, hash_bytes(query.text), query.kind, query.filter_kind});
  HttpRequest request{"POST", "/v1/search",
                      query.format_request_body(options_.timeout_ms, options_.priority == "batch")};
  if (wall_driver_) {
    query.walls = {static_cast<uint32_t>(random_.draw_integer(0, kPrincipalCount - 1)),
                   wall_driver_->get_acknowledged_state()};
    request.headers = wall_driver_->make_headers(query.walls.principal);
  }
  schedule_request(record, searches_in_flight_, std::move(request),
                   milliseconds(options_.timeout_ms) + kSearchGracePeriod,
                   [this, &record, query = std::move(query)](const Result<HttpResponse>& response) mutable {
                     if (record.outcome == Outcome::kFull) {
                       record_answer(record, std::move(query), *response);
                     }
                   });
}

void LoadGenerator::record_answer(SearchRecord& record, BenchmarkQuery query, const HttpResponse& response) {
  const std::optional<size_t> sample_index = draw_sample_index();
  Result<Answer> answer = (sample_index ? parse_answer : parse_answer_without_hits)(response.body);
  if (!answer) {
    record.outcome = Outcome::kError;
    record_error(answer.error().message);
    return;
  }
  record.outcome = answer->is_partial ? Outcome::kPartial : Outcome::kFull;
  record.excluded_shards = answer->excluded_shards;
  record.latency_parts =
      divide_latency(record, answer->took_ms, find_header(response.headers, "Server-Timing"));
  if (sample_index) {
    query.walls.requested = wall_driver_ ? wall_driver_->get_requested_state() : WallState();
    const MutexLock lock(mutex_);
    samples_[*sample_index] = {std::move(query), record.scheduled_time, record.reply_time,
                               std::move(*answer)};
  }
}

uint64_t LoadGenerator::draw_written_index() {
  const CorpusOptions& options = corpus_.get_options();
  if (!corpus_.is_mixed()) {
    return random_.draw_integer(0, options.passage_count - 1);
  }
  return RandomStream(options.seed, RandomPurpose::kWrittenPassage,
                      random_.draw_zipf_rank(options.passage_count))
      .draw_integer(0, options.passage_count - 1);
}

void LoadGenerator::schedule_write(TimePoint scheduled_time) {
  const double choice = random_.draw_fraction();
  WriteRecord& record = writes_.emplace_back(
      WriteRecord{{scheduled_time},
                  choice < kDeleteShare + kEditShare ? draw_written_index() : next_insert_index_++,
                  choice < kDeleteShare ? std::nullopt : PassageState(writes_.size() + 1)});
  const Passage passage = corpus_.generate_passage(record.passage_index, record.state.value_or(0));
  HttpRequest request{"DELETE", "/v1/passages/" + encode_percent(passage.id)};
  if (wall_driver_) {
    const auto principal = static_cast<uint32_t>(random_.draw_integer(0, kPrincipalCount - 1));
    WallState walls = wall_driver_->get_requested_state();
    ++walls.closing_count;
    request.headers = walls.hides_passage(principal, corpus_.generate_labels(record.passage_index))
                          ? wall_driver_->get_admin_headers()
                          : wall_driver_->make_headers(principal);
  }
  if (record.state) {
    request.method = "PUT";
    request.body = fmt::format(R"({{"metadata":{},"text":)", passage.metadata);
    append_json_string(request.body, passage.text);
    request.body += '}';
  }
  schedule_request(record, writes_in_flight_, std::move(request), kWriteTimeout,
                   [](const Result<HttpResponse>& /*response*/) {});
}

Outcome LoadGenerator::classify_response(const Result<HttpResponse>& response) {
  if (response && response->status == 200) {
    return Outcome::kFull;
  }
  const Error error = response ? parse_error_response(*response) : response.error();
  record_error(error.message);
  if (response && response->status < 500) {
    return Outcome::kRefused;
  }
  return error.code == ErrorCode::kTimeout ? Outcome::kTimeout : Outcome::kError;
}

void LoadGenerator::record_error(const std::string& message) {
  const MutexLock lock(mutex_);
  if (error_messages_.size() < kMaxErrorMessageCount && std::ranges::count(error_messages_, message) == 0) {
    error_messages_.push_back(message);
  }
}

// Reservoir sampling.
std::optional<size_t> LoadGenerator::draw_sample_index() {
  const MutexLock lock(mutex_);
  const uint64_t index =
      answer_count_ < options_.sample_count ? answer_count_ : sample_random_.draw_integer(0, answer_count_);
  ++answer_count_;
  return index < options_.sample_count ? std::optional(index) : std::nullopt;
}

Status LoadGenerator::restore_corpus() {
  const HttpHeaders headers = wall_driver_ ? wall_driver_->get_admin_headers() : HttpHeaders();
  std::set<uint64_t> written_indexes;
  for (const WriteRecord& write : writes_) {
    written_indexes.insert(write.passage_index);
  }
  while (!written_indexes.empty()) {
    std::string body;
    for (size_t line = 0; line < kRestoreBatchLineCount && !written_indexes.empty(); ++line) {
      const uint64_t index = written_indexes.extract(written_indexes.begin()).value();
      body += index < corpus_.get_options().passage_count
                  ? format_passage_line(corpus_.generate_passage(index))
                  : fmt::format(R"({{"id":"{}","delete":true}})", Corpus::format_id(index));
      body += '\n';
    }
    Status status = send_bulk(senders_.front().get_client(0), body, headers);
    for (int attempt = 1; !status && attempt < kRestoreAttemptCount; ++attempt) {
      std::this_thread::sleep_for(milliseconds(500));
      status = send_bulk(senders_.front().get_client(attempt % options_.urls.size()), body, headers);
    }
    DRIFTLESS_RETURN_IF_ERROR(status);
  }
  return {};
}

}  // namespace driftless
