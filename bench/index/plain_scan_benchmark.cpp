// Measures the scan of model formats 1 and 2 through ScanEngine on one thread, over more rows than the caches
// hold.
#include <benchmark/benchmark.h>

#include <random>

#include "index/scan_engine.h"
#include "index/shard_index.h"

namespace driftless {
namespace {

constexpr size_t kRowCount = 2'000'000;

// Components in [-19, 19] give about the norm of a real code.
EncodedVector generate_vector(std::mt19937_64& random) {
  Code code;
  std::ranges::generate(code, [&] { return static_cast<int>(random() % 39) - 19; });
  return EncodedVector(view_code_bytes(code));
}

IndexSnapshotPointer build_snapshot() {
  std::mt19937_64 random(1);
  ShardIndex index(SpaceId{1});
  for (size_t row = 0; row < kRowCount; ++row) {
    index.put({std::to_string(row), {}, generate_vector(random)});
  }
  index.publish();
  return index.get_snapshot();
}

void measure_scan(benchmark::State& state) {
  static const IndexSnapshotPointer snapshot = build_snapshot();
  std::mt19937_64 random(2);
  ScanEngine engine({});
  while (state.KeepRunning()) {
    DRIFTLESS_CHECK(engine.search({snapshot}, {{generate_vector(random)}}).has_value());
  }
  state.counters["comparisons"] =
      benchmark::Counter(kRowCount, benchmark::Counter::kIsIterationInvariantRate);
}
BENCHMARK(measure_scan)->MeasureProcessCPUTime()->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace driftless

BENCHMARK_MAIN();
