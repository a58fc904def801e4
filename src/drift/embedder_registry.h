// The live embedder of each space in one process: loading, probing and reinstalling.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "common/concurrency/event_loop.h"
#include "common/concurrency/mutex.h"
#include "common/concurrency/thread_pool.h"
#include "drift/incident_log.h"
#include "drift/monitored_embedder.h"
#include "embedding/drift/embedder_fault.h"
#include "proto/drift.pb.h"

namespace driftless {

// Returns the models of the spaces that are set, with the active one first.
std::vector<proto::ModelReference> list_models(const proto::SpaceSettings& settings);

// A space whose model has been loaded and has passed all anchors.
struct LoadedSpace {
  std::shared_ptr<MonitoredEmbedder> live;
  // Equal to the live instance when it was installed. Only its witness path is used, which checks itself.
  Embedder standby;
};

// Thread-safe.
class EmbedderRegistry {
 public:
  using ModelLoader = std::function<Result<ModelBundlePointer>(const proto::ModelReference&)>;

  // load_model may block. on_change runs when get_report() may have changed.
  EmbedderRegistry(IncidentLog& incidents, ModelLoader load_model, std::function<void()> on_change);
  ~EmbedderRegistry() { stop(); }

  void set_models(const std::vector<proto::ModelReference>& models);
  std::optional<proto::ModelReference> find_model(SpaceId space) const;
  // Returns null until the model is loaded.
  std::shared_ptr<const LoadedSpace> find(SpaceId space) const;

  void monitor(const std::shared_ptr<MonitoredEmbedder>& embedder);
  // Changes every live embedder, and nothing else.
  void inject_fault(const EmbedderFault& fault);

  proto::EmbedderReport get_report() const;
  // Run a task once, or periodically, on the thread that loads models.
  void post(Callback<void()> task) { install_loop_.post(std::move(task)); }
  void schedule(Duration interval, Callback<void()> task);
  void stop();

 private:
  struct Entry {
    proto::ModelReference model;
    std::shared_ptr<const LoadedSpace> loaded;
    std::optional<proto::DriftIncident> incident;  // Set from a drift until the reinstall.
    TimePoint next_install_time{};
    // Of every install. An index keeps the scorer with which it was created.
    std::vector<std::weak_ptr<const SpaceScorer>> scorers;
  };

  MonitoredEmbedder::DriftHandler make_drift_handler(SpaceId space);
  void install_models();
  // Unless is_urgent, it runs at idle priority: an upgrade makes all processes load a model at once.
  Status install_model(const Entry& entry, bool is_urgent);
  void record_failed_install(const Entry& entry, SpaceId measured_space);
  void probe_embedders();
  // Reinstalls each model that has a damaged table in memory.
  void scrub_models();

  IncidentLog& incidents_;
  const ModelLoader load_model_;
  const std::function<void()> on_change_;
  mutable Mutex mutex_;
  std::map<SpaceId, Entry> entries_ GUARDED_BY(mutex_);
  std::vector<std::weak_ptr<MonitoredEmbedder>> monitored_ GUARDED_BY(mutex_);
  std::string last_install_error_;  // Used on install_loop_ only.
  // Separate threads, because a download must not delay the probes.
  ThreadPool background_pool_;
  EventLoop install_loop_{"drift-install"};
  EventLoop probe_loop_{"drift-probe"};
};

}  // namespace driftless
