#include "drift/embedder_registry.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/concurrency/idle_class.h"

namespace driftless {
namespace {

constexpr Duration kInstallRetryInterval = std::chrono::milliseconds(200);
constexpr Duration kAnchorFailureRetryDelay = std::chrono::seconds(10);
constexpr Duration kModelScrubInterval = std::chrono::seconds(2);

std::vector<SpaceScorerPointer> list_damaged_scorers(
    std::span<const std::weak_ptr<const SpaceScorer>> scorers) {
  std::vector<SpaceScorerPointer> damaged_scorers;
  for (const auto& weak_scorer : scorers) {
    if (SpaceScorerPointer scorer = weak_scorer.lock(); scorer && !scorer->is_intact()) {
      damaged_scorers.push_back(std::move(scorer));
    }
  }
  return damaged_scorers;
}

}  // namespace

std::vector<proto::ModelReference> list_models(const proto::SpaceSettings& settings) {
  std::vector<proto::ModelReference> models = {settings.active(), settings.target(), settings.previous()};
  std::erase_if(models, [](const proto::ModelReference& model) { return model.space() == 0; });
  return models;
}

EmbedderRegistry::EmbedderRegistry(IncidentLog& incidents, ModelLoader load_model,
                                   std::function<void()> on_change)
    : incidents_(incidents),
      load_model_(std::move(load_model)),
      on_change_(std::move(on_change)),
      background_pool_("drift-load", 1, set_idle_priority) {
  install_loop_.post_periodically(kInstallRetryInterval, [this] { install_models(); });
  probe_loop_.post_periodically(MonitoredEmbedder::kProbeInterval, [this] { probe_embedders(); });
  probe_loop_.post_periodically(kModelScrubInterval, [this] { scrub_models(); });
}

void EmbedderRegistry::set_models(const std::vector<proto::ModelReference>& models) {
  std::map<SpaceId, Entry> entries;
  const MutexLock lock(mutex_);
  for (const proto::ModelReference& model : models) {
    const SpaceId space{model.space()};
    if (auto existing = entries_.extract(space)) {
      entries.insert(std::move(existing));
    } else if (entries.try_emplace(space, Entry{model}).second) {
      install_loop_.post([this] { install_models(); });
    }
  }
  entries_.swap(entries);
}

std::optional<proto::ModelReference> EmbedderRegistry::find_model(SpaceId space) const {
  const MutexLock lock(mutex_);
  const auto entry = entries_.find(space);
  return entry == entries_.end() ? std::nullopt : std::optional(entry->second.model);
}

std::shared_ptr<const LoadedSpace> EmbedderRegistry::find(SpaceId space) const {
  const MutexLock lock(mutex_);
  const auto entry = entries_.find(space);
  return entry == entries_.end() ? nullptr : entry->second.loaded;
}

void EmbedderRegistry::monitor(const std::shared_ptr<MonitoredEmbedder>& embedder) {
  const MutexLock lock(mutex_);
  monitored_.push_back(embedder);
}

void EmbedderRegistry::inject_fault(const EmbedderFault& fault) {
  MutexLock lock(mutex_);
  const std::map<SpaceId, Entry> entries = entries_;
  lock.unlock();
  for (const auto& [space, entry] : entries) {
    if (!entry.loaded) {
      continue;
    }
    const MonitoredEmbedder& live = *entry.loaded->live;
    const auto faulty = live.derive(apply_fault(live.get_embedder(), fault), make_drift_handler(space));
    lock.lock();
    // An instance that is about to be reinstalled would lose the fault anyway.
    if (const auto current = entries_.find(space); current != entries_.end() && !current->second.incident) {
      current->second.loaded = std::make_shared<LoadedSpace>(LoadedSpace{faulty, entry.loaded->standby});
      monitored_.push_back(faulty);
    }
    lock.unlock();
  }
}

proto::EmbedderReport EmbedderRegistry::get_report() const {
  const MutexLock lock(mutex_);
  proto::EmbedderReport report;
  for (const auto& [space, entry] : entries_) {
    if (entry.loaded) {
      proto::SpaceReport& space_report = *report.add_spaces();
      space_report.set_space(to_underlying(space));
      space_report.set_state(entry.incident ? proto::REPLICA_DRIFTED : proto::REPLICA_VERIFIED);
      space_report.set_measured_space(
          to_underlying(entry.incident ? entry.loaded->live->get_measured_space() : space));
    }
  }
  return report;
}

void EmbedderRegistry::schedule(Duration interval, Callback<void()> task) {
  install_loop_.post_periodically(interval, std::move(task));
}

void EmbedderRegistry::stop() {
  probe_loop_.stop();
  install_loop_.stop();
}

MonitoredEmbedder::DriftHandler EmbedderRegistry::make_drift_handler(SpaceId space) {
  // The incident is opened on the install thread, so that the thread that found the drift does not wait.
  return [this, space](const DriftEvidence& evidence) {
    install_loop_.post([this, space, evidence] {
      MutexLock lock(mutex_);
      auto entry = entries_.find(space);
      if (entry == entries_.end() || entry->second.incident || !entry->second.loaded ||
          !entry->second.loaded->live->is_drifted()) {
        return;
      }
      lock.unlock();  // Opening an incident runs the change callback.
      proto::DriftIncident incident = incidents_.open(std::nullopt, space, evidence);
      lock.lock();
      if (entry = entries_.find(space); entry != entries_.end()) {
        entry->second.incident = std::move(incident);
      }
      lock.unlock();
      install_models();
    });
  };
}

void EmbedderRegistry::install_models() {
  MutexLock lock(mutex_);
  const std::map<SpaceId, Entry> entries = entries_;
  lock.unlock();
  const bool has_model =
      std::ranges::any_of(entries, [](const auto& entry) { return entry.second.loaded != nullptr; });
  for (const auto& [space, entry] : entries) {
    if ((entry.loaded && !entry.incident) || Clock::now() < entry.next_install_time) {
      continue;
    }
    const Status status = install_model(entry, /*is_urgent=*/entry.loaded || !has_model);
    if (!status && std::exchange(last_install_error_, status.error().message) != status.error().message) {
      spdlog::warn("cannot install the model of space {} yet: {}", format_space_id(space),
                   last_install_error_);
    }
  }
}

Status EmbedderRegistry::install_model(const Entry& entry, bool is_urgent) {
  const SpaceId space{entry.model.space()};
  Result<ModelBundlePointer> bundle;
  std::shared_ptr<MonitoredEmbedder> live;
  bool has_passed = false;
  const auto load_and_check = [&] {
    bundle = load_model_(entry.model);
    if (bundle) {
      live = std::make_shared<MonitoredEmbedder>(Embedder(*bundle), make_drift_handler(space));
      has_passed = (*bundle)->get_space() == space && live->pass_all_anchors();
    }
  };
  is_urgent ? load_and_check() : background_pool_.run_task(load_and_check);
  DRIFTLESS_RETURN_IF_ERROR(bundle);
  if (!has_passed) {
    record_failed_install(entry, live->measure_space());
    return make_error(ErrorCode::kDrifted, "this machine computes the anchors of space {} instead",
                      format_space_id(live->measure_space()));
  }
  for (const SpaceScorerPointer& scorer : list_damaged_scorers(entry.scorers)) {
    scorer->restore_axes(*(*bundle)->get_scorer());
  }
  {
    const MutexLock lock(mutex_);
    if (const auto current = entries_.find(space); current != entries_.end()) {
      current->second.loaded = std::make_shared<LoadedSpace>(LoadedSpace{live, live->get_embedder()});
      current->second.incident.reset();
      std::erase_if(current->second.scorers, [](const auto& scorer) { return scorer.expired(); });
      current->second.scorers.push_back((*bundle)->get_scorer());
      monitored_.push_back(live);
    }
  }
  spdlog::info("the model of space {} passed all {} anchors", format_space_id(space), kAnchorCount);
  on_change_();
  if (std::optional<proto::DriftIncident> incident = entry.incident) {
    if (entry.loaded) {
      entry.loaded->live->diagnose(*incident);
    }
    incidents_.close(*incident);
  }
  return {};
}

void EmbedderRegistry::record_failed_install(const Entry& entry, SpaceId measured_space) {
  const SpaceId space{entry.model.space()};
  proto::DriftIncident incident =
      entry.incident
          ? *entry.incident
          : incidents_.open(std::nullopt, space,
                            {Detector::kAnchorProbe, "the intact model fails its anchors in this process"});
  if (SpaceId{incident.measured_space()} != measured_space) {
    incident.set_measured_space(to_underlying(measured_space));
    incidents_.update(incident);
  }
  const MutexLock lock(mutex_);
  if (const auto current = entries_.find(space); current != entries_.end()) {
    current->second.incident = std::move(incident);
    current->second.next_install_time = Clock::now() + kAnchorFailureRetryDelay;
  }
}

void EmbedderRegistry::scrub_models() {
  MutexLock lock(mutex_);
  const std::map<SpaceId, Entry> entries = entries_;
  lock.unlock();
  for (const auto& [space, entry] : entries) {
    if (entry.loaded && (!entry.loaded->standby.get_bundle()->are_tables_intact() ||
                         !list_damaged_scorers(entry.scorers).empty())) {
      entry.loaded->live->mark_drifted(
          {Detector::kScrub, "a table of the model in memory differs from its checksum"});
    }
  }
}

void EmbedderRegistry::probe_embedders() {
  MutexLock lock(mutex_);
  std::erase_if(monitored_, [](const auto& embedder) { return embedder.expired(); });
  const std::vector<std::weak_ptr<MonitoredEmbedder>> monitored = monitored_;
  lock.unlock();
  for (const auto& weak_embedder : monitored) {
    if (const auto embedder = weak_embedder.lock()) {
      embedder->probe();
    }
  }
}

}  // namespace driftless
