#include "replica/vectors/passage_batch.h"

#include <algorithm>

namespace driftless {
namespace {

// Reading past this many unneeded passages costs about as much as a seek.
constexpr Version kMaxSkippedVersionCount = 16;

}  // namespace

Result<PassageBatch> read_passages(const ShardView& view, std::span<const Version> versions) {
  PassageBatch batch;
  while (!versions.empty()) {
    size_t run_length = 1;
    while (run_length < versions.size() &&
           versions[run_length] - versions[run_length - 1] <= kMaxSkippedVersionCount) {
      ++run_length;
    }
    const auto run = versions.first(run_length);
    versions = versions.subspan(run_length);
    DRIFTLESS_RETURN_IF_ERROR(view.visit_records({run.front(), run.back() + 1}, [&](PassageRecord& record) {
      if (std::ranges::binary_search(run, record.version)) {
        batch.records.push_back(std::move(record));
      }
      return true;
    }));
  }
  return view.read_texts(batch.records).map([&](std::vector<std::string> texts) {
    return PassageBatch{std::move(batch.records), std::move(texts)};
  });
}

}  // namespace driftless
