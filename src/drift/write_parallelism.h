// How the texts of one write are divided among threads for embedding.
#pragma once

#include <algorithm>
#include <cstddef>

namespace driftless {

// Returns items_per_task for run_in_parallel. A document's texts are embedded three times in sequence, which
// is half of its write's latency. A larger write stays on its thread: it is part of a load, which fills the
// cores anyway, or would take all of them from the searches.
constexpr size_t choose_texts_per_task(size_t text_count) {
  constexpr size_t kMaxParallelTextCount = 512;
  constexpr size_t kMaxTaskCount = 4;
  constexpr size_t kMinTaskTextCount = 24;  // Their embedding takes ten times as long as waking a thread.
  const size_t task_count = text_count > kMaxParallelTextCount
                                ? 1
                                : std::clamp<size_t>(text_count / kMinTaskTextCount, 1, kMaxTaskCount);
  return std::max<size_t>(1, (text_count + task_count - 1) / task_count);
}

}  // namespace driftless
