// The file through which other machines share the check of a run's answers, and the report of a check.
#pragma once

#include <boost/json/object.hpp>

#include "benchmark/answer_checker.h"

namespace driftless {

std::string format_answer_log(AnswerLog log);
[[nodiscard]] Result<AnswerLog> parse_answer_log(std::string_view text);

// Sets report["check"], and fails if an answer is wrong.
[[nodiscard]] Status check_answer_logs(const Corpus& corpus, const Embedder& embedder,
                                       std::vector<AnswerLog> logs, CorpusPart part,
                                       boost::json::object& report);

}  // namespace driftless
