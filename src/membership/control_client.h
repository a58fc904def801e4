// A member's connection to the active controller: reports go up, and the cluster view comes down.
#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "membership/key_replica.h"
#include "membership/view_store.h"
#include "rpc/server.h"

namespace driftless {

// The callbacks run one at a time on the client's own thread, and must not block: a member whose heartbeats
// stop for about a second is considered dead. Any of them may be null.
struct ControlClientOptions {
  std::string name;
  std::string zone;  // May be empty.
  proto::MemberRole role = proto::ROLE_NODE;
  std::vector<std::string> controller_addresses;
  // Holds the files "cluster-id", "view" and "keys". A member never accepts a view of another cluster than
  // its first.
  std::filesystem::path data_directory;
  RpcCredentials credentials;

  // Returns the complete, current report, before every heartbeat. The client sends only what has changed.
  Callback<proto::MemberReport() const> collect_report;
  // changed_shards lists the assignments or routes in the update. One may equal its previous value.
  Callback<void(const ClusterViewPointer& view, std::span<const ShardId> changed_shards) const> on_view;
  // For IncidentLog::acknowledge.
  Callback<void(const std::string& id, uint32_t revision) const> on_incident_stored;
  // Runs whenever is_connected() changes.
  Callback<void(bool is_connected) const> on_connection_change;
  // Runs after any on_view, when a controller has confirmed the view in its reply to the heartbeat.
  Callback<void(TimePoint heartbeat_time) const> on_current_view;
  // Runs for each reply with HeartbeatResponse.has_rebuild_grant.
  Callback<void() const> on_rebuild_grant;
};

// Thread-safe. While no controller answers, the last view stays in force. A gateway that has none
// after three seconds uses the one on its disk, whose tenure is zero.
class ControlClient {
 public:
  explicit ControlClient(ControlClientOptions options);
  ~ControlClient();

  // Lets the controller push changes. Stop the server's loop before destroying this object.
  void register_methods(RpcServer& server);
  // Starts the heartbeats. advertised_address is that of the server.
  [[nodiscard]] Status start(const std::string& advertised_address);
  // No callback runs after it returns.
  void stop();

  // Returns null until the first view has arrived. Costs an uncontended lock.
  ClusterViewPointer get_view() const;
  // False before the first reply, and after three seconds without one.
  bool is_connected() const;
  // Fails if it is not connected, and a controller address belongs to another cluster.
  [[nodiscard]] Status check_cluster() const;

  ViewStore& get_view_store();

  KeyReplica& get_keys();

  // Sends a heartbeat within a few milliseconds. Call it when a report has changed in more than its counts,
  // or when the view seems stale. Calls are coalesced, so it is cheap to call often.
  void request_heartbeat();

  void set_controller_addresses(std::vector<std::string> addresses);

  // On a gateway: yields the body of GET /v1/cluster. It comes from the controller, which first collects
  // fresh reports, or else from the last view. Fails with kUnavailable until a controller has sent a view.
  void fetch_cluster_state(Callback<void(Result<std::string>)> on_state);

  // Calls a method of the active controller. on_reply runs on the client's thread.
  template <typename Response, typename Request>
  void call_controller(const Request& request, Duration timeout, Callback<void(Result<Response>)> on_reply) {
    call_serialized(get_method_id<Request>(), request.SerializeAsString(), timeout,
                    [on_reply = std::move(on_reply)](Result<std::string_view> payload) mutable {
                      on_reply(payload.and_then(parse_message<Response>));
                    });
  }

 private:
  void call_serialized(MethodId method, std::string payload, Duration timeout,
                       Callback<void(Result<std::string_view>)> on_reply);

  class State;
  std::unique_ptr<State> state_;
};

}  // namespace driftless
