// Counts false alarms in full anchor passes over all kernels and with jitter, and measures what probing
// costs.
#include <CLI/CLI.hpp>
#include <atomic>
#include <ctime>
#include <thread>

#include "common/concurrency/parallel.h"
#include "drift/monitored_embedder.h"
#include "embedding/drift/embedder_fault.h"
#include "embedding/model/model_builder.h"

namespace driftless {
namespace {

constexpr std::array<double, 5> kJitterMagnitudes = {0, 1e-7, 1e-6, 1e-5, 1e-4};

// Sleeps between probes as a server does, so that each probe starts with cold caches.
void measure_probe_cost(const ModelBundlePointer& model) {
  constexpr size_t kProbeCount = kAnchorCount / MonitoredEmbedder::kProbeAnchorCount;
  MonitoredEmbedder embedder(Embedder(model), nullptr);
  const std::clock_t start_time = std::clock();
  for (size_t probe = 0; probe < kProbeCount; ++probe) {
    embedder.probe();
    std::this_thread::sleep_for(MonitoredEmbedder::kProbeInterval);
  }
  const double cpu_seconds = static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC;
  const double seconds =
      std::chrono::duration<double>(kProbeCount * MonitoredEmbedder::kProbeInterval).count();
  fmt::print("probing {} anchors in {} s took {:.1f} ms of CPU time: {:.3f}% of a core\n", kAnchorCount,
             seconds, 1000 * cpu_seconds, 100 * cpu_seconds / seconds);
}

// Each pass has its own noise, and runs both the probe and the float32 path. Returns true without failures.
bool run_passes(const ModelBundlePointer& model, size_t pass_count) {
  const std::vector<EmbeddingKernel> kernels = list_embedding_kernels();
  std::atomic<size_t> alarm_count = 0;
  std::atomic<size_t> wrong_pass_count = 0;
  run_in_parallel(pass_count, 1, [&](size_t pass, size_t /*count*/) {
    const EmbedderFault jitter = {
        .kind = FaultKind::kJitter,
        .magnitude = kJitterMagnitudes[pass / kernels.size() % kJitterMagnitudes.size()],
        .seed = pass};
    MonitoredEmbedder embedder(apply_fault(Embedder(model, kernels[pass % kernels.size()]), jitter),
                               [&](const DriftEvidence& /*evidence*/) { ++alarm_count; });
    embedder.pass_all_anchors();
    if (!std::ranges::equal(compute_vector_digests(embedder.embed(model->get_anchor_texts())),
                            model->get_anchor_digests())) {
      ++wrong_pass_count;
    }
  });
  fmt::print("{} passes on {} kernels: {} alarms, {} passes with a wrong code on the float32 path\n",
             pass_count, kernels.size(), alarm_count.load(), wrong_pass_count.load());
  return alarm_count == 0 && wrong_pass_count == 0;
}

}  // namespace
}  // namespace driftless

int main(int argc, char** argv) {
  CLI::App app("Counts false drift alarms, and measures the cost of anchor probes");
  std::filesystem::path model_path;
  size_t pass_count = 100000;
  app.add_option("--model", model_path, "Model bundle (default: the unfitted model)");
  app.add_option("--passes", pass_count, "Number of full anchor passes")->capture_default_str();
  CLI11_PARSE(app, argc, argv);
  const auto model = driftless::load_model_or_default(model_path);
  if (!model) {
    fmt::print(stderr, "error: {}\n", model.error().message);
    return 1;
  }
  driftless::measure_probe_cost(*model);
  return driftless::run_passes(*model, pass_count) ? 0 : 1;
}
