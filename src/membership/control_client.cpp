#include "membership/control_client.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <set>

#include "common/concurrency/mutex.h"
#include "common/files/file_operation.h"
#include "common/json.h"
#include "common/random_id.h"
#include "membership/cluster_identity.h"
#include "membership/cluster_state.h"
#include "membership/controller_addresses.h"
#include "membership/controller_discovery.h"
#include "membership/heartbeat_timeout.h"
#include "membership/report_encoder.h"
#include "proto/access.pb.h"
#include "proto/admin.pb.h"
#include "rpc/client.h"
#include "rpc/peer_address.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHeartbeatInterval = 200ms;
constexpr Duration kMinHeartbeatInterval = 5ms;
// Short, because trying a node delays the search for a new active controller.
constexpr Duration kFirstRelayTimeout = 300ms;
// Until then a node calls only the controllers, so that a standby takes over if most nodes are cut off.
constexpr Duration kNodeRelayDelay = 4s;
// After every controller has been tried once.
constexpr Duration kRetryInterval = 100ms;
constexpr Duration kDisconnectionTimeout = 3s;
constexpr Duration kClusterStateTimeout = 1s;
// How long no controller has answered before an overloaded node tells the gateways, and between its notices.
constexpr Duration kOverloadNoticeDelay = 500ms;
constexpr Duration kKeyTimeout = 2s;
// A revision is announced after one or two intervals. A running gateway has it by then, and a change waits
// longer for one that does not confirm it.
constexpr Duration kKeyAnnouncementInterval = kKeyLeaseRetention / 4;

proto::Release encode_release(const ReleaseInfo& release) {
  proto::Release message;
  message.set_name(std::string(release.name));
  message.set_min_cluster_version(to_underlying(release.min_version));
  message.set_max_cluster_version(to_underlying(release.max_version));
  return message;
}

}  // namespace

// One heartbeat is in flight at a time, so updates arrive in order.
class ControlClient::State {
 public:
  explicit State(ControlClientOptions options) : options_(std::move(options)) {}
  ~State() { stop(); }

  Status start(const std::string& advertised_address) {
    if (advertised_address.starts_with("0.0.0.0:") || advertised_address.starts_with("[::]:")) {
      return make_error(ErrorCode::kInvalidArgument,
                        "other processes cannot reach the address {}: pass --advertise HOST:PORT",
                        advertised_address);
    }
    auto cluster_id = read_cluster_id(options_.data_directory);
    DRIFTLESS_RETURN_IF_ERROR(cluster_id);
    if (!cluster_id->empty()) {
      DRIFTLESS_RETURN_IF_ERROR(load_state(*cluster_id));
    }
    loop_.post([this, advertised_address] {
      member_.set_name(options_.name);
      member_.set_role(options_.role);
      member_.set_zone(options_.zone);
      member_.set_address(advertised_address);
      member_.set_is_alive(true);
      *member_.mutable_release() = encode_release(get_release());
      start_key_announcements();
      send_heartbeat();
    });
    return {};
  }

  void stop() { loop_.stop(); }

  ClusterViewPointer get_view() const {
    const MutexLock lock(view_mutex_);
    return published_view_;
  }

  bool is_node() const { return options_.role == proto::ROLE_NODE; }
  bool is_connected() const { return is_connected_; }
  Status check_cluster() const { return known_addresses_.check_cluster(); }

  ViewStore& get_view_store() { return view_store_; }
  KeyReplica& get_keys() { return keys_; }

  void request_heartbeat() {
    if (!is_heartbeat_requested_.exchange(true)) {
      loop_.post([this] {
        if (is_idle_) {
          schedule_heartbeat(kMinHeartbeatInterval);
        }
      });
    }
  }

  void handle_prompt(const proto::HeartbeatPrompt& prompt) {
    round_ = prompt.round();
    loop_.post([this, address = prompt.controller_address()] { switch_to_prompting_controller(address); });
    request_heartbeat();
  }

  void set_controller_addresses(std::vector<std::string> addresses) {
    loop_.post([this, addresses = std::move(addresses)] { options_.controller_addresses = addresses; });
  }

  void call_controller(MethodId method, std::string payload, Duration timeout,
                       Callback<void(Result<std::string_view>)> on_reply) {
    loop_.post(
        [this, method, payload = std::move(payload), timeout, on_reply = std::move(on_reply)]() mutable {
          if (!is_connected_ || active_address_.empty()) {
            on_reply(make_error(ErrorCode::kUnavailable, "no active controller is reachable"));
            return;
          }
          rpc_.call_serialized(active_address_, method, std::move(payload), timeout, std::move(on_reply));
        });
  }

  // A cluster that runs on copies of this one's disks has the same cluster ID, but other controllers.
  Status check_relay_sender(const proto::HeartbeatRequest& request) const {
    const std::string& address = request.last_controller_address();
    const ClusterViewPointer view = get_view();
    const auto has_address = [&](const auto& entry) { return entry.second == address; };
    if (std::ranges::count(options_.controller_addresses, address) != 0 ||
        (view && std::ranges::any_of(view->list_member_addresses(proto::ROLE_CONTROLLER), has_address))) {
      return {};
    }
    return make_error(ErrorCode::kUnavailable, "{} knows no controller at \"{}\"", options_.name, address);
  }

  // Runs on the loop's thread.
  Result<std::string> format_last_state() const {
    if (!has_received_view_) {
      return make_error(ErrorCode::kUnavailable, "{} has not reached a controller yet", options_.name);
    }
    return boost::json::serialize(format_cluster_state(*view_, totals_));
  }

 private:
  Status load_state(const std::string& cluster_id) {
    const auto version = read_stored_cluster_version(options_.data_directory);
    DRIFTLESS_RETURN_IF_ERROR(version);
    DRIFTLESS_RETURN_IF_ERROR(
        set_cluster_version_store(version->value_or(ClusterVersion::kInitial),
                                  std::bind_front(write_cluster_id, options_.data_directory, cluster_id)));
    DRIFTLESS_RETURN_IF_ERROR(view_store_.load(cluster_id));
    DRIFTLESS_RETURN_IF_ERROR(keys_.load(cluster_id));
    if (options_.role != proto::ROLE_CONTROLLER) {
      DRIFTLESS_RETURN_IF_ERROR(known_addresses_.load(cluster_id, /*is_confirmed_by_default=*/!is_node()));
    }
    cluster_id_ = cluster_id;
    options_.credentials.membership.set_cluster_id(cluster_id);
    return {};
  }

  void start_key_announcements() {
    options_.credentials.membership.announce_key_revision(keys_.get_revision());
    loop_.post_periodically(kKeyAnnouncementInterval, [this, revision = keys_.get_revision()]() mutable {
      options_.credentials.membership.announce_key_revision(std::exchange(revision, keys_.get_revision()));
    });
  }

  void request_keys(const proto::KeyTableRequest& request,
                    Callback<void(Result<proto::KeyTableUpdate>)> on_reply) {
    call_controller(get_method_id<proto::KeyTableRequest>(), request.SerializeAsString(),
                    get_key_call_timeout(request, kKeyTimeout),
                    [on_reply = std::move(on_reply)](Result<std::string_view> payload) mutable {
                      on_reply(payload.and_then(parse_message<proto::KeyTableUpdate>));
                    });
  }

  std::vector<std::string> list_controller_addresses() const {
    std::vector<std::string> addresses = options_.controller_addresses;
    std::ranges::copy(known_addresses_.get_discovered_addresses(), std::back_inserter(addresses));
    return addresses;
  }

  void discover_controllers() {
    if (view_ && !leader_address_.empty() && options_.role != proto::ROLE_CONTROLLER) {
      discovery_.update_addresses(*view_, leader_address_);
    }
  }

  void select_controller(const std::string& address) {
    const std::vector<std::string> addresses = list_controller_addresses();
    failure_count_ = std::ranges::find(addresses, address) - addresses.begin();
    active_address_ = address;
  }

  // A new controller's first prompt ends the wait for a heartbeat to its silent predecessor. A member
  // whose last heartbeat has succeeded ignores it, since the sender may belong to a copy of the cluster.
  void switch_to_prompting_controller(const std::string& address) {
    const std::vector<std::string> addresses = list_controller_addresses();
    if (std::exchange(last_prompt_address_, address) != address && has_last_heartbeat_failed_ &&
        relay_address_.empty() && std::ranges::count(addresses, address) != 0 &&
        addresses[failure_count_ % addresses.size()] != address) {
      ++call_count_;
      consecutive_failure_count_ = 0;
      select_controller(address);
      schedule_heartbeat(Duration::zero());
    }
  }

  // Replaces the timer that is pending. interval counts from the start of the last heartbeat.
  void schedule_heartbeat(Duration interval) {
    loop_.post_after(std::max(Duration::zero(), last_heartbeat_time_ + interval - Clock::now()),
                     [this, timer = ++timer_count_] {
                       if (timer == timer_count_) {
                         send_heartbeat();
                       }
                     });
  }

  void send_heartbeat() {
    is_idle_ = false;
    is_heartbeat_requested_ = false;
    last_heartbeat_time_ = Clock::now();
    const std::vector<std::string> addresses = list_controller_addresses();
    if (addresses.empty()) {
      schedule_heartbeat(kRetryInterval);
      return;
    }
    const uint64_t round = round_;
    proto::MemberReport report = options_.collect_report ? options_.collect_report() : proto::MemberReport();
    if (is_node() && report.has_probes() && !report.probes().is_responsive()) {
      send_overload_notices();
    }
    report.set_oldest_file_operation_id(FileOperation::get_oldest_id());
    proto::HeartbeatRequest request = encoder_.encode_report(std::move(report));
    *request.mutable_member() = member_;
    request.set_incarnation(incarnation_);
    request.set_cluster_id(cluster_id_);
    request.set_known_cluster_version(cluster_id_.empty() ? 0 : to_underlying(get_cluster_version()));
    request.set_round(round);
    request.set_last_controller_address(known_addresses_.get_last_controller_address());
    if (view_) {
      view_->describe_in(request);
    }
    view_store_.add_known_decisions(view_.get(), request);
    request.set_key_revision(keys_.get_revision());
    view_store_.retry_write();
    keys_.retry_write();
    const bool is_relayed = !relay_address_.empty();
    const std::string address = is_relayed ? relay_address_ : addresses[failure_count_ % addresses.size()];
    const Duration timeout = is_relayed && address != last_success_address_
                                 ? kFirstRelayTimeout
                                 : get_heartbeat_timeout(view_ ? view_->members.size() : 0);
    rpc_.call<proto::HeartbeatResponse>(
        address, request, timeout,
        [this, address, is_relayed, call = ++call_count_](Result<proto::HeartbeatResponse> response) {
          if (call != call_count_) {
            return;
          }
          const Status status =
              response.and_then([this](const auto& reply) { return apply_response(reply); });
          if (status) {
            handle_success(address, is_relayed, response->controller_address());
          } else {
            handle_failure(address, is_relayed, status.error());
          }
        });
  }

  // Without a controller, the gateways would take this node's silence for a failure.
  void send_overload_notices() {
    const TimePoint now = Clock::now();
    if (!view_ || now - std::max(last_success_time_, last_overload_notice_time_) < kOverloadNoticeDelay) {
      return;
    }
    last_overload_notice_time_ = now;
    proto::NodeOverloadNotice notice;
    notice.set_node(options_.name);
    for (const auto& [name, address] : view_->list_member_addresses(proto::ROLE_GATEWAY)) {
      rpc_.send(format_peer_address(name, address), notice);
    }
  }

  Status apply_response(const proto::HeartbeatResponse& response) {
    if (response.needs_complete_report()) {
      is_heartbeat_requested_ = true;
      return {};
    }
    encoder_.acknowledge_heartbeat();
    if (response.has_totals()) {
      totals_ = response.totals();
    }
    if (response.key_revision() > keys_.get_revision()) {
      keys_.mark_stale();
    }
    for (const proto::IncidentReceipt& receipt : response.stored_incidents()) {
      if (options_.on_incident_stored) {
        options_.on_incident_stored(receipt.id(), receipt.revision());
      }
    }
    DRIFTLESS_RETURN_IF_ERROR(response.has_update() ? apply_update(response.update()) : Status());
    if (!response.is_view_withheld() && options_.on_current_view) {
      options_.on_current_view(last_heartbeat_time_);
    }
    if (response.has_rebuild_grant() && options_.on_rebuild_grant) {
      options_.on_rebuild_grant();
    }
    return {};
  }

  Status apply_update(const proto::ViewUpdate& update) {
    DRIFTLESS_RETURN_IF_ERROR(raise_cluster_version(ClusterVersion{update.settings().cluster_version()}));
    // From then on the controller of any other cluster refuses this member's heartbeats.
    if (cluster_id_.empty()) {
      DRIFTLESS_RETURN_IF_ERROR(
          write_cluster_id(options_.data_directory, update.settings().cluster_id(), get_cluster_version()));
      DRIFTLESS_RETURN_IF_ERROR(load_state(update.settings().cluster_id()));
    }
    if (!view_ || view_->tenure != update.tenure()) {
      keys_.mark_stale();
    }
    view_store_.record_update(update);
    has_received_view_ = true;
    publish_view(update);
    return {};
  }

  void publish_view(const proto::ViewUpdate& update) {
    auto view = view_ ? std::make_shared<ClusterView>(*view_) : std::make_shared<ClusterView>();
    view->apply_update(update);
    {
      const MutexLock lock(view_mutex_);
      published_view_ = view_ = std::move(view);
    }
    std::vector<ShardId> changed_shards;
    for (const proto::ShardAssignment& assignment : update.assignments()) {
      changed_shards.push_back(ShardId{assignment.configuration().shard()});
    }
    for (const proto::ShardRoute& route : update.routes()) {
      changed_shards.push_back(ShardId{route.shard()});
    }
    if (options_.on_view) {
      options_.on_view(view_, changed_shards);
    }
  }

  // Routes are hints, so old ones can cost an answer but never make it wrong.
  void publish_stored_routes() {
    if (const proto::ViewUpdate update = view_store_.to_update(); !update.routes().empty()) {
      spdlog::warn("no controller is reachable: using the stored routes");
      publish_view(update);
      if (options_.on_connection_change) {
        options_.on_connection_change(false);
      }
    }
  }

  bool can_use_relay() const {
    // A member that was pointed at other controllers may run on a copy of a disk, and must not replace the
    // original in the cluster of its stored view.
    return check_cluster() && (is_node() ? Clock::now() - last_direct_success_time_ >= kNodeRelayDelay
                                         : options_.role == proto::ROLE_GATEWAY && view_);
  }

  // Returns the address of the next node in turn, or an empty string if this member uses no relay.
  std::string choose_relay_address() {
    if (!can_use_relay()) {
      return {};
    }
    auto nodes = view_ ? view_->list_member_addresses(proto::ROLE_NODE) : view_store_.list_node_addresses();
    nodes.erase(options_.name);
    if (nodes.empty()) {
      return {};
    }
    const auto next_node = nodes.upper_bound(last_relay_name_);
    last_relay_name_ = (next_node == nodes.end() ? nodes.begin() : next_node)->first;
    return format_peer_address(last_relay_name_, nodes.at(last_relay_name_));
  }

  // Leaves the relay once the active controller answers directly. A request for a ticket changes nothing
  // there.
  void probe_controllers() {
    for (const std::string& address : list_controller_addresses()) {
      // A takeover helps this node only if the standby answers within kHeartbeatTimeout.
      proto::CommandTicketRequest request;
      request.set_relayed_node(is_node() && responsive_standbys_.contains(address) ? options_.name : "");
      rpc_.call<proto::CommandResponse>(address, request, kHeartbeatTimeout,
                                        [this, address](const Result<proto::CommandResponse>& response) {
                                          if (!response && response.error().code == ErrorCode::kNotPrimary) {
                                            responsive_standbys_.insert(address);
                                          } else {
                                            responsive_standbys_.erase(address);
                                          }
                                          if (response && !relay_address_.empty()) {
                                            select_controller(address);
                                            relay_address_.clear();
                                            request_heartbeat();
                                          }
                                        });
    }
  }

  void handle_success(const std::string& address, bool is_relayed, const std::string& advertised_address) {
    if (std::exchange(last_success_address_, address) != address || !is_connected_) {
      spdlog::info("the active controller is {}{}", is_relayed ? "reachable only through " : "", address);
    }
    discovery_.record_reply(address, advertised_address);
    leader_address_ = advertised_address;
    discover_controllers();
    if (!is_relayed) {
      select_controller(address);
    } else if (!relay_address_.empty()) {
      active_address_.clear();
      probe_controllers();
    }
    if (!is_relayed) {
      known_addresses_.record_success(advertised_address);
      last_direct_success_time_ = Clock::now();
    }
    last_success_time_ = Clock::now();
    has_last_heartbeat_failed_ = false;
    consecutive_failure_count_ = 0;
    set_connected(true);
    if (view_ && !is_relayed) {
      keys_.synchronize_if_stale();
    }
    is_idle_ = true;
    schedule_heartbeat(is_heartbeat_requested_ ? kMinHeartbeatInterval : kHeartbeatInterval);
  }

  void handle_failure(const std::string& address, bool is_relayed, const Error& error) {
    const TimePoint now = Clock::now();
    has_last_heartbeat_failed_ = true;
    known_addresses_.record_failure(address, error);
    discover_controllers();
    if (now - last_success_time_ > kDisconnectionTimeout) {
      set_connected(false);
      if (!view_ && options_.role == proto::ROLE_GATEWAY) {
        publish_stored_routes();
      }
      TimePoint& next_log_time = next_log_times_[address];
      if (!is_relayed && now >= next_log_time) {
        spdlog::warn("heartbeat to controller {} failed: {}", address, error.message);
        next_log_time = now + 10s;
      }
    }
    if (is_relayed) {
      relay_address_.clear();
      schedule_heartbeat(kRetryInterval);
      return;
    }
    ++failure_count_;
    const bool has_tried_all = ++consecutive_failure_count_ >= list_controller_addresses().size();
    if (has_tried_all) {
      consecutive_failure_count_ = 0;
      relay_address_ = choose_relay_address();
    }
    schedule_heartbeat(has_tried_all && relay_address_.empty() ? kRetryInterval : Duration::zero());
  }

  void set_connected(bool is_connected) {
    if (is_connected_.exchange(is_connected) != is_connected && options_.on_connection_change) {
      options_.on_connection_change(is_connected);
    }
  }

  ControlClientOptions options_;
  const uint64_t incarnation_ = generate_random_id();
  std::atomic<bool> is_connected_ = false;
  std::atomic<bool> is_heartbeat_requested_ = false;
  std::atomic<uint64_t> round_ = 0;
  ControllerAddresses known_addresses_{options_.data_directory, options_.controller_addresses,
                                       kDisconnectionTimeout};
  ViewStore view_store_{options_.data_directory};
  KeyReplica keys_{options_.data_directory, std::bind_front(&State::request_keys, this)};
  mutable Mutex view_mutex_;
  ClusterViewPointer published_view_ GUARDED_BY(view_mutex_);

  // Used on the loop's thread only.
  ClusterViewPointer view_;
  proto::Member member_;
  std::string cluster_id_;
  ReportEncoder encoder_;
  proto::ClusterTotals totals_;
  // False while view_ holds the stored routes, which have no totals and replica states of unknown age.
  bool has_received_view_ = false;
  std::string active_address_;  // Empty while a node relays the heartbeats.
  std::string last_success_address_;
  std::string leader_address_;  // The advertised address in the last reply.
  // The node that forwards the heartbeats of a member that reaches no controller, or empty.
  std::string relay_address_;
  // The addresses at which a standby refused the last completed probe before its timeout.
  std::set<std::string> responsive_standbys_;
  std::string last_relay_name_ = options_.name;  // So that nodes start with different relays.
  size_t failure_count_ = 0;                     // Selects the controller to call.
  size_t consecutive_failure_count_ = 0;
  uint64_t timer_count_ = 0;
  uint64_t call_count_ = 0;  // The reply to any but the last heartbeat is ignored.
  std::string last_prompt_address_;
  bool has_last_heartbeat_failed_ = false;
  bool is_idle_ = false;  // True between a successful heartbeat and the next.
  TimePoint last_heartbeat_time_;
  TimePoint last_success_time_ = Clock::now();
  TimePoint last_direct_success_time_ = Clock::now();
  TimePoint last_overload_notice_time_;
  std::map<std::string, TimePoint> next_log_times_;

  EventLoop loop_{"control"};
  RpcClient rpc_{loop_, options_.credentials};
  ControllerDiscovery discovery_{rpc_, known_addresses_};
};

ControlClient::ControlClient(ControlClientOptions options)
    : state_(std::make_unique<State>(std::move(options))) {}

ControlClient::~ControlClient() = default;

void ControlClient::register_methods(RpcServer& server) {
  if (state_->is_node()) {
    server.register_method<proto::HeartbeatRequest, proto::HeartbeatResponse>(
        [this](const proto::HeartbeatRequest& request, Responder<proto::HeartbeatResponse> respond) {
          if (const Status status = state_->check_relay_sender(request); !status) {
            respond(tl::unexpected(status.error()));
            return;
          }
          call_controller<proto::HeartbeatResponse>(request, kHeartbeatTimeout, std::move(respond));
        });
  }
  server.register_notification<proto::HeartbeatPrompt>(
      [this](const proto::HeartbeatPrompt& prompt) { state_->handle_prompt(prompt); });
  server.register_method<proto::KeyPollRequest, proto::KeyTableUpdate>(
      std::bind_front(&KeyReplica::handle_poll, &get_keys()));
}

Status ControlClient::start(const std::string& advertised_address) {
  return state_->start(advertised_address);
}

void ControlClient::stop() {
  state_->stop();
}

ClusterViewPointer ControlClient::get_view() const {
  return state_->get_view();
}

bool ControlClient::is_connected() const {
  return state_->is_connected();
}

Status ControlClient::check_cluster() const {
  return state_->check_cluster();
}

ViewStore& ControlClient::get_view_store() {
  return state_->get_view_store();
}

KeyReplica& ControlClient::get_keys() {
  return state_->get_keys();
}

void ControlClient::request_heartbeat() {
  state_->request_heartbeat();
}

void ControlClient::set_controller_addresses(std::vector<std::string> addresses) {
  state_->set_controller_addresses(std::move(addresses));
}

void ControlClient::fetch_cluster_state(Callback<void(Result<std::string>)> on_state) {
  call_controller<proto::ClusterStateResponse>(
      proto::ClusterStateRequest(), kClusterStateTimeout,
      [this, on_state = std::move(on_state)](Result<proto::ClusterStateResponse> response) mutable {
        if (response) {
          on_state(std::move(*response->mutable_json()));
        } else {
          on_state(state_->format_last_state());
        }
      });
}

void ControlClient::call_serialized(MethodId method, std::string payload, Duration timeout,
                                    Callback<void(Result<std::string_view>)> on_reply) {
  state_->call_controller(method, std::move(payload), timeout, std::move(on_reply));
}

}  // namespace driftless
