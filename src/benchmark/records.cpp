#include "benchmark/records.h"

#include <charconv>
#include <cmath>

#include "common/json.h"

namespace driftless {
namespace {

// Returns 0 if the header lacks the metric. prefix is the text before its value.
double find_duration_ms(std::string_view server_timing, std::string_view prefix) {
  double duration_ms = 0;
  if (const size_t offset = server_timing.find(prefix); offset != std::string_view::npos) {
    std::from_chars(server_timing.begin() + offset + prefix.size(), server_timing.end(), duration_ms);
  }
  return duration_ms;
}

}  // namespace

LatencyParts divide_latency(const RequestRecord& record, double took_ms, std::string_view server_timing) {
  using Milliseconds = std::chrono::duration<double, std::milli>;
  const double batch_ms = find_duration_ms(server_timing, "batch;dur=");
  const double scan_ms = find_duration_ms(server_timing, "scan;dur=");
  const double node_ms = find_duration_ms(server_timing, "node;dur=");
  const double fetch_ms = find_duration_ms(server_timing, "fetch;dur=");
  const std::array parts_ms{Milliseconds(record.send_time - record.scheduled_time).count(),
                            Milliseconds(record.reply_time - record.send_time).count() - took_ms,
                            took_ms - batch_ms - scan_ms - fetch_ms,
                            batch_ms,
                            scan_ms - node_ms,
                            node_ms,
                            fetch_ms};
  LatencyParts parts;
  std::ranges::transform(parts_ms, parts.begin(),
                         [](double part_ms) { return std::lround(std::max(0.0, part_ms) * 1000); });
  return parts;
}

Result<Answer> parse_answer(std::string_view body) {
  boost::json::monotonic_resource memory(2 * body.size() + 4096);
  const Result<boost::json::value> root = parse_json(body, &memory);
  DRIFTLESS_RETURN_IF_ERROR(root);
  try {
    const Result<SpaceId> space = parse_space_id(root->at("space").as_string());
    DRIFTLESS_RETURN_IF_ERROR(space);
    const boost::json::value& shards = root->at("shards");
    Answer answer{*space, root->at("partial").as_bool(), shards.at("total").to_number<uint32_t>()};
    for (const boost::json::value& excluded : shards.at("excluded").as_array()) {
      answer.excluded_shards.push_back(excluded.at("shard").to_number<uint32_t>());
    }
    for (const boost::json::value& hit : root->at("hits").as_array()) {
      answer.hits.push_back({std::string(hit.at("id").as_string()), hit.at("distance").to_number<uint32_t>(),
                             hash_bytes(hit.at("text").as_string())});
    }
    answer.took_ms = root->at("took_ms").to_number<double>();
    return answer;
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::kInternal, "malformed search response: {}", exception.what());
  }
}

// The gateway writes the hits first. A string would escape the quotes of the next member's name.
Result<Answer> parse_answer_without_hits(std::string_view body) {
  const size_t offset = body.rfind(R"(],"space":")");
  if (offset == std::string_view::npos) {
    return make_error(ErrorCode::kInternal, "malformed search response: no \"space\" follows the hits");
  }
  return parse_answer(std::string(R"({"hits":[)").append(body.substr(offset)));
}

}  // namespace driftless
