// The file through which other machines share the check of a run's answers, and the report of a check.
#pragma once

#include <boost/json/object.hpp>

#include "benchmark/answer_checker.h"

namespace driftless {

std::string format_answer_log(AnswerLog log);
[[nodiscard]] Result<AnswerLog> parse_answer_log(std::string_view text);

// A search log has every search of a run, in Unix time, so that another machine can include it in its report.
std::string format_search_log(std::deque<SearchRecord> searches);
// Adds the searches of the log in text to searches, which stay ordered by scheduled time.
[[nodiscard]] Status merge_search_log(std::string_view text, std::deque<SearchRecord>& searches);

// Sets report["check"], and fails if an answer is wrong.
[[nodiscard]] Status check_answer_logs(const Corpus& corpus, const Embedder& embedder,
                                       std::vector<AnswerLog> logs, CorpusPart part,
                                       boost::json::object& report);

}  // namespace driftless
