#include "index/scan/filter_parser.h"

namespace driftless {
namespace {

constexpr size_t kMaxWaitingCount = 64;

// Delivers its result when it is destroyed, so also when the pool drops its task.
class ParseOutcome {
 public:
  explicit ParseOutcome(Callback<void(Result<IndexQuery>)> on_parsed) : on_parsed_(std::move(on_parsed)) {}
  ~ParseOutcome() { on_parsed_(std::move(result_)); }

  void set_result(Result<IndexQuery> result) { result_ = std::move(result); }

 private:
  Callback<void(Result<IndexQuery>)> on_parsed_;
  Result<IndexQuery> result_ = make_error(ErrorCode::kUnavailable, "the filter parser has stopped");
};

Result<IndexQuery> parse_unless_expired(IndexQuery query, TimePoint deadline) {
  if (Clock::now() > deadline || (query.is_cancelled && *query.is_cancelled)) {
    return make_error(ErrorCode::kTimeout,
                      "the scan was cancelled or timed out before its filter was parsed");
  }
  return parse_query_filter(query).map([&] { return std::move(query); });
}

}  // namespace

Status parse_query_filter(IndexQuery& query) {
  if (!query.filter_text || query.filter) {
    return {};
  }
  return parse_filter_text(*query.filter_text).map([&](Filter filter) {
    query.filter = std::make_shared<const Filter>(std::move(filter));
  });
}

void FilterParser::submit_query(IndexQuery query, TimePoint deadline,
                                Callback<void(Result<IndexQuery>)> on_parsed) {
  if (pool_.get_queue_length() >= kMaxWaitingCount) {
    on_parsed(
        make_error(ErrorCode::kOverloaded, "{} long filters are waiting to be parsed", kMaxWaitingCount));
    return;
  }
  pool_.submit([query = std::move(query), deadline,
                outcome = std::make_unique<ParseOutcome>(std::move(on_parsed))]() mutable {
    outcome->set_result(parse_unless_expired(std::move(query), deadline));
  });
}

}  // namespace driftless
