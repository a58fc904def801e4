// What the load generator sent and received.
#pragma once

#include <array>
#include <deque>
#include <string>
#include <vector>

#include "benchmark/query_generator.h"

namespace driftless {

inline Duration convert_seconds(double value) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(value));
}

// Returns what must be added to a time of Clock to get the time since the Unix epoch.
inline Duration get_unix_time_offset() {
  return std::chrono::system_clock::now().time_since_epoch() - Clock::now().time_since_epoch();
}

// Everything but kFull is a miss. kDropped: not sent, because too many requests were in flight.
enum class Outcome { kFull, kPartial, kRefused, kTimeout, kError, kDropped };

struct RequestRecord {
  TimePoint scheduled_time;  // The request is never sent before this.
  TimePoint reply_time;
  Outcome outcome = Outcome::kDropped;
  TimePoint send_time;  // When it had a connection.
  uint32_t gateway_index = 0;
  bool is_hedged = false;  // The two fields above are then those of the request whose response counts.
};

// The parts of a search's latency, which add up to it. docs/internals/benchmark.md explains them.
inline constexpr std::array kLatencyPartNames{"client",  "transit", "gateway", "batch",
                                              "fan_out", "node",    "fetch"};
using LatencyParts = std::array<uint32_t, kLatencyPartNames.size()>;  // In microseconds.

struct SearchRecord : RequestRecord {
  uint64_t text_hash = 0;
  QueryKind kind = QueryKind::kKeywords;
  FilterKind filter_kind = FilterKind::kNone;
  std::vector<uint32_t> excluded_shards;
  LatencyParts latency_parts{};  // Of an answered search.
};

// The revision of a passage, or nothing if it does not exist.
using PassageState = std::optional<uint64_t>;

// kFull means acknowledged, kRefused and kDropped mean not applied, and otherwise the effect is unknown.
struct WriteRecord : RequestRecord {
  uint64_t passage_index = 0;
  PassageState state;
};

struct AnswerHit {
  std::string id;
  uint32_t distance = 0;
  uint64_t text_hash = 0;
};

struct Answer {
  SpaceId space{};
  bool is_partial = false;
  uint32_t shard_count = 1;
  std::vector<uint32_t> excluded_shards;
  std::vector<AnswerHit> hits;
  double took_ms = 0;
};

struct SampledAnswer {
  BenchmarkQuery query;
  TimePoint scheduled_time;
  TimePoint reply_time;
  Answer answer;
};

// What one run leaves for the exhaustive check.
struct AnswerLog {
  std::vector<SampledAnswer> samples;
  std::deque<WriteRecord> writes;  // In the order of their scheduled times, with ascending revisions.
};

// Parses the body of a successful POST /v1/search.
[[nodiscard]] Result<Answer> parse_answer(std::string_view body);
// Skips the hits, which are nearly all of the body.
[[nodiscard]] Result<Answer> parse_answer_without_hits(std::string_view body);

// server_timing is the header of the answer. Without one, the gateway's part includes those that follow it.
LatencyParts divide_latency(const RequestRecord& record, double took_ms, std::string_view server_timing);

}  // namespace driftless
