#include "index/scan/filter_parser.h"

#include "query/restriction.h"

namespace driftless {
namespace {

constexpr size_t kMaxWaitingFilterCount = 64;
// All searches of a node may wait for one change of the walls.
constexpr size_t kMaxWallWaitingCount = 4096;

bool is_long_filter(std::string_view text) {
  detach_restriction_line(text);
  return estimate_filter_bytes(text) > kMaxInlineFilterBytes;
}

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
  return parse_filter_text(*query.filter_text, query.restrictions).map([&](Filter filter) {
    query.filter = std::make_shared<const Filter>(std::move(filter));
  });
}

bool FilterParser::has_long_unparsed_filter(const IndexQuery& query) {
  if (query.filter || !query.filter_text) {
    return false;
  }
  std::string_view text = *query.filter_text;
  const std::string_view line = detach_restriction_line(text);
  return is_long_filter(text) ||
         (!line.empty() && query.restrictions != nullptr && !query.restrictions->is_ready(line));
}

void FilterParser::submit_query(IndexQuery query, TimePoint deadline,
                                Callback<void(Result<IndexQuery>)> on_parsed) {
  const bool is_long = is_long_filter(*query.filter_text);
  ThreadPool& pool = is_long ? pool_ : wall_pool_;
  if (const size_t max_count = is_long ? kMaxWaitingFilterCount : kMaxWallWaitingCount;
      pool.get_queue_length() >= max_count) {
    on_parsed(make_error(ErrorCode::kOverloaded, "{} filters are waiting to be parsed", max_count));
    return;
  }
  pool.submit([query = std::move(query), deadline,
               outcome = std::make_unique<ParseOutcome>(std::move(on_parsed))]() mutable {
    outcome->set_result(parse_unless_expired(std::move(query), deadline));
  });
}

}  // namespace driftless
