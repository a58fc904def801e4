#include "controller/controller.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <condition_variable>
#include <stop_token>

#include "common/concurrency/mutex.h"
#include "common/concurrency/thread_pool.h"
#include "controller/admin_service.h"
#include "controller/controller_metrics.h"
#include "controller/etcd/election.h"
#include "controller/etcd/key_store.h"
#include "controller/takeover_monitor.h"
#include "drift/drift_service.h"
#include "embedding/model/model_builder.h"
#include "membership/control_client.h"
#include "proto/membership.pb.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimerInterval = 20ms;
// Of a longer gap between timer callbacks only this much counts, since the loop has not handled heartbeats
// either.
constexpr Duration kMaxObservedTimerInterval = 100ms;
constexpr Duration kCampaignInterval = 100ms;
// Lets a controller that can read the records take over, and keeps a misconfigured one from filling etcd.
constexpr Duration kFailedLoadDelay = 2s;
constexpr Duration kRenewalInterval = 300ms;
// Longer than the lease. A controller that is cut off from etcd then makes the members look for another.
constexpr Duration kRenewalTimeout = 3s;
// Below the default failure timeout, before which a successor declares no node lost.
constexpr Duration kViewConfirmationDuration = 1s;
// A tenure that makes no progress during this many renewals ends. A pause of the process counts as one.
constexpr size_t kMaxStalledRenewalCount = 50;
constexpr Duration kEtcdProbeInterval = 1s;

// Returns false if a stop is requested.
bool sleep_unless_stopped(const std::stop_token& stop, Duration duration) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, duration, [] { return false; });
  return !stop.stop_requested();
}

// Nodes get a new model last, so a search for it among them would be in vain.
std::vector<std::string> list_model_sources(ClusterView view, std::string_view own_name) {
  std::erase_if(view.members, [](const auto& entry) { return entry.second.role() == proto::ROLE_NODE; });
  return view.list_peer_addresses(own_name);
}

}  // namespace

class Controller::State {
 public:
  explicit State(ControllerOptions options) : options_(std::move(options)) {}

  ~State() {
    election_thread_ = {};
    etcd_probe_thread_ = {};
    control_.stop();
    loop_.stop();
    bundle_worker_.stop();
    drift_.stop();
    key_store_.reset();
    etcd_loop_.stop();
  }

  Status start() {
    auto etcd =
        EtcdClient::create(etcd_loop_, options_.etcd_urls, options_.credentials.tls, options_.etcd_user);
    DRIFTLESS_RETURN_IF_ERROR(etcd);
    etcd_ = std::move(*etcd);
    key_store_.emplace(*etcd_, server_, options_.credentials.membership);
    const auto model = load_model_or_default(options_.model_path).and_then([this](const auto& bundle) {
      return drift_.add_model(*bundle);
    });
    DRIFTLESS_RETURN_IF_ERROR(model);
    initial_model_ = *model;

    publish_cluster_metrics(nullptr);
    register_methods();
    const auto bound_address = server_.listen(options_.listen_address);
    DRIFTLESS_RETURN_IF_ERROR(bound_address);
    address_ = options_.advertised_address.empty() ? *bound_address : options_.advertised_address;
    DRIFTLESS_RETURN_IF_ERROR(control_.start(address_));

    loop_.post_periodically(kTimerInterval, [this, last_time = Clock::now()]() mutable {
      const TimePoint previous_time = std::exchange(last_time, Clock::now());
      if (const auto tenure = find_tenure()) {
        (*tenure)->advance_time(std::min(last_time - previous_time, kMaxObservedTimerInterval));
      }
    });
    election_thread_ = std::jthread([this](const std::stop_token& stop) { run_elections(stop); });
    etcd_probe_thread_ = std::jthread([this](const std::stop_token& stop) { probe_etcd_members(stop); });
    return {};
  }

  const std::string& get_address() const { return address_; }

 private:
  void register_methods() {
    drift_.register_methods(server_);
    control_.register_methods(server_);
    register_admin_methods(
        server_, [this] { return find_tenure(); }, drift_, bundle_worker_, takeover_monitor_);
    server_.register_method<proto::ControllerIdentityRequest, proto::ControllerIdentityResponse>(
        [this](const auto& /*request*/, auto respond) { respond(describe_identity()); });
    server_.allow_without_membership<proto::ControllerIdentityRequest>();  // Before its own first view.
    server_.allow_without_membership<proto::HeartbeatRequest>();
    server_.allow_without_membership<proto::ClusterStateRequest>();  // For `cluster up`.
    server_.register_method<proto::HeartbeatRequest, proto::HeartbeatResponse>([this](auto request,
                                                                                      auto respond) {
      const auto tenure = find_tenure();
      if (!tenure && request.member().role() == proto::ROLE_NODE &&
          !is_foreign_cluster(request.cluster_id())) {
        takeover_monitor_.record_refused_heartbeat(request.member().name(), Clock::now());
      }
      auto response = tenure.and_then([&](const auto& active) { return active->handle_heartbeat(request); });
      if (response) {
        response->set_controller_address(address_);
        // After a pause, this controller may have been deposed without knowing it.
        if (Clock::now() >= view_confirmation_deadline_.load()) {
          response->set_is_view_withheld(true);
        }
      }
      respond(std::move(response));
    });
  }

  proto::ControllerIdentityResponse describe_identity() const {
    proto::ControllerIdentityResponse identity;
    identity.set_address(address_);
    const MutexLock lock(tenure_mutex_);
    identity.set_leader_address(leader_address_);
    return identity;
  }

  void follow_leader(const std::string& address) {
    {
      const MutexLock lock(tenure_mutex_);
      leader_address_ = address;
    }
    control_.set_controller_addresses({address});
  }

  bool is_foreign_cluster(const std::string& cluster_id) const {
    const ClusterViewPointer view = control_.get_view();
    return view && !cluster_id.empty() && cluster_id != view->settings.cluster_id();
  }

  bool is_leader_partitioned() const {
    const ClusterViewPointer view = control_.get_view();
    const auto is_node = [](const auto& entry) { return entry.second.role() == proto::ROLE_NODE; };
    const size_t node_count =
        view ? std::ranges::count_if(view->members, is_node) : options_.coordinator.initial_node_count;
    const TimePoint now = Clock::now();
    // A node that calls this standby reaches the leader only through a relay, if at all.
    const auto is_live_node = [&](const auto& entry) {
      return is_node(entry) && entry.second.is_alive() && !takeover_monitor_.is_calling(entry.first, now);
    };
    const size_t live_count = view ? std::ranges::count_if(view->members, is_live_node) : node_count;
    // Exactly half of the nodes suffice if fewer report to the leader, because those cannot take it back.
    const size_t voter_count = 2 * live_count < node_count ? node_count - 1 : node_count;
    return takeover_monitor_.should_take_over(voter_count, now);
  }

  // Returns the zone of the leader if that zone seems to be lost, and otherwise an empty string.
  std::string find_failed_zone(const std::string& leader_name) const {
    const ClusterViewPointer view = control_.get_view();
    const proto::Member* leader =
        view && leader_name != options_.name ? view->find_member(leader_name) : nullptr;
    return leader != nullptr && takeover_monitor_.has_zone_failed(*view, leader->zone(), Clock::now())
               ? leader->zone()
               : "";
  }

  void probe_etcd_members(const std::stop_token& stop) {
    set_thread_name("etcd-probes");
    while (sleep_unless_stopped(stop, kEtcdProbeInterval)) {
      if (find_tenure()) {
        const std::vector<bool> is_alive = etcd_->probe_members();
        if (const auto tenure = find_tenure()) {
          (*tenure)->set_etcd_liveness(is_alive);
        }
        if (const auto member = std::ranges::find(is_alive, true); member != is_alive.end()) {
          const auto alarms = etcd_->list_alarms(member - is_alive.begin());
          if (const auto tenure = find_tenure(); tenure && alarms) {
            (*tenure)->set_etcd_alarms(*alarms);
          }
        }
      }
    }
  }

  // As a member, a controller receives the spaces and so keeps a copy of every model in use.
  ControlClientOptions make_member_options() {
    return {
        .name = options_.name,
        .zone = options_.zone,
        .role = proto::ROLE_CONTROLLER,
        .data_directory = options_.data_directory,
        .credentials = options_.credentials,
        .collect_report =
            [this] {
              proto::MemberReport report;
              drift_.add_to_report(report);
              return report;
            },
        .on_view =
            [this](const ClusterViewPointer& view, std::span<const ShardId> /*changed_shards*/) {
              drift_.set_peers(list_model_sources(*view, options_.name));
              drift_.set_spaces(view->settings.spaces());
            },
        .on_incident_stored = [this](const std::string& id,
                                     uint32_t revision) { drift_.get_incidents().acknowledge(id, revision); },
        .on_current_view = [this](TimePoint time) { takeover_monitor_.record_leader_contact(time); }};
  }

  Result<std::shared_ptr<ActiveTenure>> find_tenure() const {
    const MutexLock lock(tenure_mutex_);
    if (!tenure_) {
      return make_error(ErrorCode::kNotPrimary, "{} is not the active controller", options_.name);
    }
    return tenure_;
  }

  void set_tenure(std::shared_ptr<ActiveTenure> tenure) {
    const MutexLock lock(tenure_mutex_);
    tenure_ = std::move(tenure);
  }

  void run_elections(const std::stop_token& stop) {
    set_thread_name("election");
    proto::LeaderRecord candidate;
    candidate.set_name(options_.name);
    candidate.set_address(address_);
    Election election(*etcd_, candidate, std::bind_front(check_stored_cluster_id, options_.data_directory));
    TimePoint next_log_time = Clock::now() + 3s;
    EtcdRevision leader_revision = 0;
    std::string leader_name;
    do {
      const std::string failed_zone = find_failed_zone(leader_name);
      const auto result =
          election.run_campaign(is_leader_partitioned() || !failed_zone.empty() ? leader_revision : 0);
      if (result) {
        if (std::exchange(leader_revision, result->revision) != result->revision) {
          takeover_monitor_.clear_refusals();
          takeover_monitor_.record_leader_contact(Clock::now());
        }
        leader_name = result->leader.name();
        follow_leader(result->leader.address());
        if (result->has_won) {
          serve_tenure(stop, election, *result, failed_zone);
        }
      } else if (Clock::now() >= next_log_time) {
        spdlog::warn("cannot campaign: {}", result.error().message);
        next_log_time = Clock::now() + 10s;
      }
    } while (sleep_unless_stopped(stop, kCampaignInterval));
  }

  void serve_tenure(const std::stop_token& stop, Election& election, const ElectionResult& result,
                    const std::string& failed_zone) {
    std::shared_ptr<ActiveTenure> tenure;
    try {
      tenure = std::make_shared<ActiveTenure>(options_, initial_model_, *etcd_, result, rpc_, failed_zone);
    } catch (const std::system_error& error) {
      spdlog::error("cannot start the tenure's thread: {}", error.what());
      std::ignore = election.resign_tenure();
      sleep_unless_stopped(stop, kFailedLoadDelay);
      return;
    }
    key_store_->schedule_reload();
    set_tenure(tenure);
    Status renewal;
    TimePoint renewal_time = Clock::now();
    uint64_t iteration_count = 0;
    size_t stalled_renewal_count = 0;
    while (sleep_unless_stopped(stop, renewal ? kRenewalInterval : kTimerInterval) && !tenure->has_failed()) {
      if (const uint64_t count = tenure->get_iteration_count();
          std::exchange(iteration_count, count) != count) {
        stalled_renewal_count = 0;
      } else if (stalled_renewal_count >= kMaxStalledRenewalCount) {
        spdlog::error("the tenure ends: it made no progress during {} lease renewals", stalled_renewal_count);
        break;
      }
      const TimePoint renewal_start_time = Clock::now();
      // After a longer pause, a restore of etcd may have revived the lease, and erased a successor's tenure.
      renewal = renewal_start_time - renewal_time > kRenewalTimeout
                    ? make_error(ErrorCode::kNotPrimary, "the lease was not renewed for more than {} s",
                                 kRenewalTimeout / 1s)
                    : election.renew_tenure();
      if (renewal) {
        view_confirmation_deadline_ = renewal_start_time + kViewConfirmationDuration;
        ++stalled_renewal_count;
        renewal_time = renewal_start_time;
        key_store_->schedule_reload();
      } else if (renewal.error().code == ErrorCode::kNotPrimary ||
                 Clock::now() - renewal_time > kRenewalTimeout) {
        spdlog::warn("the tenure ends: {}", renewal.error().message);
        break;
      }
    }
    set_tenure(nullptr);
    tenure->stop();
    // If this fails, or if stop() blocks, the lease expires.
    std::ignore = election.resign_tenure();
    if (!tenure->has_loaded_records()) {
      sleep_unless_stopped(stop, kFailedLoadDelay);
    }
  }

  const ControllerOptions options_;
  std::string address_;
  proto::ModelReference initial_model_;

  EventLoop loop_{"rpc"};
  EventLoop etcd_loop_{"etcd"};
  RpcServer server_{loop_, options_.credentials, options_.name};
  RpcClient rpc_{loop_, options_.credentials};
  std::unique_ptr<EtcdClient> etcd_;
  std::optional<KeyStore> key_store_;
  ControlClient control_{make_member_options()};
  DriftService drift_{{.process_name = options_.name,
                       .model_directory = options_.data_directory / "models",
                       .active_model_copy_path = options_.active_model_copy_path,
                       .credentials = options_.credentials,
                       .on_change = [this] { control_.request_heartbeat(); }}};

  ThreadPool bundle_worker_{"bundles", 1};
  TakeoverMonitor takeover_monitor_;
  // Until then, a heartbeat's response confirms that the member's view is current.
  std::atomic<TimePoint> view_confirmation_deadline_{TimePoint()};

  mutable Mutex tenure_mutex_;
  std::shared_ptr<ActiveTenure> tenure_ GUARDED_BY(tenure_mutex_);  // Null on a standby.
  std::string leader_address_ GUARDED_BY(tenure_mutex_);
  std::jthread election_thread_;
  std::jthread etcd_probe_thread_;
};

Result<std::unique_ptr<Controller>> Controller::start(ControllerOptions options) {
  auto state = std::make_unique<State>(std::move(options));
  DRIFTLESS_RETURN_IF_ERROR(state->start());
  return std::unique_ptr<Controller>(new Controller(std::move(state)));
}

Controller::Controller(std::unique_ptr<State> state) : state_(std::move(state)) {}

Controller::~Controller() = default;

const std::string& Controller::get_address() const {
  return state_->get_address();
}

}  // namespace driftless
