#include "benchmark/answer_log.h"

#include "common/json.h"

namespace driftless {
namespace {

namespace json = boost::json;

constexpr int kFormatVersion = 2;
constexpr size_t kMaxReportedErrorCount = 5;

// A record is stored as the array of these fields.
auto tie_fields(LabelCondition& value) {
  return std::tie(value.field, value.comparison, value.values);
}
auto tie_fields(WallState& value) {
  return std::tie(value.initial_count, value.closing_count);
}
auto tie_fields(BenchmarkQuery& value) {
  return std::tie(value.index, value.text, value.k, value.filter.conditions, value.filter.contract_type,
                  value.walls.principal, value.walls.acknowledged, value.walls.requested);
}
auto tie_fields(AnswerHit& value) {
  return std::tie(value.id, value.distance, value.text_hash);
}
auto tie_fields(Answer& value) {
  return std::tie(value.space, value.is_partial, value.shard_count, value.excluded_shards, value.hits);
}
auto tie_fields(SampledAnswer& value) {
  return std::tie(value.query, value.scheduled_time, value.reply_time, value.answer);
}
auto tie_fields(WriteRecord& value) {
  return std::tie(value.scheduled_time, value.reply_time, value.outcome, value.passage_index, value.state);
}
auto tie_fields(SearchRecord& value) {
  return std::tie(value.scheduled_time, value.reply_time, value.outcome, value.text_hash, value.kind,
                  value.filter_kind, value.excluded_shards, value.gateway_index, value.latency_parts,
                  value.is_hedged);
}
auto tie_fields(AnswerLog& value) {
  return std::tie(value.samples, value.writes);
}

template <typename Value>
json::value encode_value(Value& value) {
  if constexpr (requires { tie_fields(value); }) {
    return std::apply([](auto&... fields) { return json::array{encode_value(fields)...}; },
                      tie_fields(value));
  } else if constexpr (requires { value.emplace_back(); }) {
    json::array elements;
    for (auto& element : value) {
      elements.push_back(encode_value(element));
    }
    return elements;
  } else if constexpr (std::is_same_v<Value, TimePoint>) {
    return value.time_since_epoch().count();
  } else if constexpr (std::is_enum_v<Value>) {
    return to_underlying(value);
  } else {
    return json::value_from(value);
  }
}

template <typename Value>
void decode_value(const json::value& input, Value& value) {
  if constexpr (requires { tie_fields(value); }) {
    size_t index = 0;
    std::apply([&](auto&... fields) { (decode_value(input.at(index++), fields), ...); }, tie_fields(value));
  } else if constexpr (requires { value.emplace_back(); }) {
    for (const json::value& element : input.as_array()) {
      decode_value(element, value.emplace_back());
    }
  } else if constexpr (std::is_same_v<Value, TimePoint>) {
    value = TimePoint(Duration(input.to_number<Duration::rep>()));
  } else if constexpr (std::is_enum_v<Value>) {
    value = Value{input.to_number<std::underlying_type_t<Value>>()};
  } else {
    value = json::value_to<Value>(input);
  }
}

template <typename Log>
std::string format_log(Log& log) {
  return json::serialize(json::object{{"format_version", kFormatVersion}, {"log", encode_value(log)}});
}

template <typename Log>
Result<Log> parse_log(std::string_view text, std::string_view log_name) {
  try {
    const json::value root = json::parse(text);
    if (root.at("format_version") != kFormatVersion) {
      return make_error(ErrorCode::kInvalidArgument, "the {} has format_version {}: expected {}", log_name,
                        json::serialize(root.at("format_version")), kFormatVersion);
    }
    Log log;
    decode_value(root.at("log"), log);
    return log;
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::kInvalidArgument, "malformed {}: {}", log_name, exception.what());
  }
}

void shift_times(std::deque<SearchRecord>& searches, Duration offset) {
  for (SearchRecord& search : searches) {
    search.scheduled_time += offset;
    search.reply_time += offset;
  }
}

}  // namespace

std::string format_answer_log(AnswerLog log) {
  return format_log(log);
}

Result<AnswerLog> parse_answer_log(std::string_view text) {
  return parse_log<AnswerLog>(text, "answer log");
}

std::string format_search_log(std::deque<SearchRecord> searches) {
  shift_times(searches, get_unix_time_offset());
  return format_log(searches);
}

Status merge_search_log(std::string_view text, std::deque<SearchRecord>& searches) {
  Result<std::deque<SearchRecord>> logged = parse_log<std::deque<SearchRecord>>(text, "search log");
  DRIFTLESS_RETURN_IF_ERROR(logged);
  shift_times(*logged, -get_unix_time_offset());
  const auto first_logged = searches.insert(searches.end(), logged->begin(), logged->end());
  std::ranges::inplace_merge(searches, first_logged, {}, &SearchRecord::scheduled_time);
  return {};
}

Status check_answer_logs(const Corpus& corpus, const Embedder& embedder, std::vector<AnswerLog> logs,
                         CorpusPart part, boost::json::object& report) {
  const SpaceId space = embedder.get_bundle()->get_space();
  SpaceId other_space{};
  size_t other_space_count = 0;
  size_t checked_count = 0;
  json::array checked_counts;
  for (AnswerLog& log : logs) {
    other_space_count += std::erase_if(log.samples, [&](const SampledAnswer& sample) {
      other_space = sample.answer.space;
      return other_space != space;
    });
    checked_count += log.samples.size();
    checked_counts.push_back(log.samples.size());
  }
  fmt::print(stderr, "checking {} answers against {} passages\n", checked_count,
             corpus.get_options().passage_count / part.count);
  Result<std::vector<std::string>> errors = check_answers(corpus, embedder, logs, part);
  DRIFTLESS_RETURN_IF_ERROR(errors);
  const size_t wrong_count = errors->size();
  errors->resize(std::min(wrong_count, kMaxReportedErrorCount));
  report["check"] = {{"checked", checked_count},
                     {"checked_by_log", std::move(checked_counts)},
                     {"wrong", wrong_count},
                     {"in_other_space", other_space_count},
                     {"examples", boost::json::value_from(*errors)}};
  if (wrong_count > 0) {
    return make_error(ErrorCode::kInternal, "{} of {} checked answers are wrong", wrong_count, checked_count);
  }
  if (checked_count == 0 && other_space_count > 0) {
    return make_error(ErrorCode::kSpaceMismatch, "the cluster answers in space {}, but --model has space {}",
                      format_space_id(other_space), format_space_id(space));
  }
  return {};
}

}  // namespace driftless
