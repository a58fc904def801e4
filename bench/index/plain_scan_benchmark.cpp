// Measures the exhaustive scan through ScanEngine on one thread, over more rows than the caches hold.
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

void measure_scan(benchmark::State& state, InstructionSet instruction_set,
                  const IndexSnapshotPointer& snapshot) {
  std::mt19937_64 random(2);
  ScanEngine engine({.instruction_set = instruction_set});
  std::vector<IndexQuery> queries(state.range(0));
  std::ranges::generate(queries, [&] { return IndexQuery{generate_vector(random)}; });
  while (state.KeepRunning()) {
    DRIFTLESS_CHECK(engine.search({snapshot}, queries).has_value());
  }
  state.counters["comparisons"] = benchmark::Counter(static_cast<double>(queries.size() * kRowCount),
                                                     benchmark::Counter::kIsIterationInvariantRate);
}

}  // namespace
}  // namespace driftless

int main(int argc, char** argv) {
  benchmark::Initialize(&argc, argv);
  const driftless::IndexSnapshotPointer snapshot = driftless::build_snapshot();
  for (const driftless::InstructionSet instruction_set : driftless::get_supported_instruction_sets()) {
    const std::string name(get_instruction_set_name(instruction_set));
    benchmark::RegisterBenchmark(name.c_str(), driftless::measure_scan, instruction_set, snapshot)
        ->ArgName("batch")
        ->Arg(1)
        ->Arg(16)
        ->Arg(48)
        ->Arg(96)
        ->UseRealTime()
        ->Unit(benchmark::kMillisecond);
  }
  benchmark::RunSpecifiedBenchmarks();
}
