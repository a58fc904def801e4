// What a run leaves for the exhaustive check, which other machines can share through a file.
#pragma once

#include <boost/json/object.hpp>

#include "benchmark/answer_checker.h"

namespace driftless {

struct AnswerLog {
  std::vector<SampledAnswer> samples;
  std::deque<WriteRecord> writes;
};

std::string format_answer_log(AnswerLog log);
[[nodiscard]] Result<AnswerLog> parse_answer_log(std::string_view text);

// Sets report["check"], and fails if an answer is wrong.
[[nodiscard]] Status check_answer_log(const Corpus& corpus, const Embedder& embedder, const AnswerLog& log,
                                      CorpusPart part, boost::json::object& report);

}  // namespace driftless
