// A fixture for scripted executions. The checker's properties apply throughout, as in a random run.
#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "replication/configuration.h"
#include "simulator/cluster.h"

namespace driftless::simulator {

using std::chrono::milliseconds;
using std::chrono::seconds;
using NodeList = std::vector<std::string>;

class Scenario : public testing::Test {
 protected:
  // Starts with "a" as the primary, and one acknowledged write.
  void start_cluster(const ClusterOptions& options = {}) {
    cluster = std::make_unique<Cluster>(options);
    wait_until_settled();
    ASSERT_TRUE(write_to("a", "initial"));
  }

  Node& get_node(const std::string& name) { return cluster->get_node(name); }
  const proto::ShardConfiguration& get_configuration() { return cluster->get_configuration(); }
  const DiskImage& get_image(const std::string& name) {
    return get_node(name).get_disk().get_current_image();
  }
  bool is_serving(const std::string& name) {
    return get_node(name).get_replica() != nullptr && get_node(name).get_replica()->get_status().is_serving;
  }

  void wait_until(const std::function<bool()>& condition) {
    require(cluster->run_until(condition, seconds(20)), "timeout: {}",
            get_configuration().ShortDebugString());
  }

  void wait_until_settled() {
    wait_until([&] { return cluster->is_settled(); });
  }

  void wait_for_serving_nodes(const NodeList& nodes) {
    wait_until([&] {
      return is_activated(get_configuration()) && list_serving_nodes(get_configuration()) == nodes &&
             std::all_of(nodes.begin(), nodes.end(), [&](const auto& node) { return is_serving(node); });
    });
  }

  // Sends the write that makes the controller evict the failed members.
  void evict_all_but(const NodeList& nodes, const std::string& request_id = "eviction") {
    wait_until([&] {
      const auto& configuration = get_configuration();
      const Replica* primary = get_node(configuration.primary()).get_replica();
      return is_eviction_pending(configuration) && primary != nullptr && primary->get_status().is_primary;
    });
    start_write(get_configuration().primary(), request_id);
    wait_for_serving_nodes(nodes);
  }

  // These return whether the request succeeds within timeout.
  bool write_to(const std::string& node, const std::string& request_id, SimulatedTime timeout = seconds(1)) {
    return wait_for_result([&](auto callback) { get_node(node).submit_write(request_id, callback); },
                           timeout);
  }

  bool commit_cluster_entry(const std::string& node, const std::string& request_id) {
    return wait_for_result(
        [&](auto callback) { get_node(node).submit_write(request_id, callback, /*is_cluster_entry=*/true); },
        seconds(1));
  }

  bool read_from(const std::string& node, SimulatedTime timeout = seconds(2),
                 ReadKind kind = ReadKind::kLinearizable) {
    return wait_for_result([&](auto callback) { get_node(node).submit_read(callback, kind); }, timeout);
  }

  bool write_to_primary(const std::string& request_id) {
    return write_to(get_configuration().primary(), request_id);
  }

  // Logs a write without waiting for its outcome.
  void start_write(const std::string& node, const std::string& request_id) {
    get_node(node).submit_write(request_id, [](bool) {});
    cluster->run_for(milliseconds(10));
  }

  void restart_node(const std::string& name) {
    get_node(name).cut_power();
    get_node(name).start_process();
  }

  void cut_links_between(const std::string& node, const NodeList& peers) {
    for (const auto& peer : peers) {
      cluster->get_network().cut_link(node, peer);
      cluster->get_network().cut_link(peer, node);
    }
  }

  // Ends all faults, and expects every replica to serve the given writes.
  void expect_recovery_with(const std::vector<std::string>& request_ids) {
    cluster->get_network().restore_links();
    for (const auto& name : cluster->get_node_names()) {
      get_node(name).resume_process();
      get_node(name).start_process();
    }
    wait_until_settled();
    EXPECT_TRUE(write_to_primary("final"));
    for (const auto& name : cluster->get_desired_nodes()) {
      ASSERT_TRUE(read_from(name)) << name;
      for (const auto& request_id : request_ids) {
        EXPECT_TRUE(get_image(name).applied.requests.contains(request_id)) << name << " lacks " << request_id;
      }
    }
  }

  std::unique_ptr<Cluster> cluster;

 private:
  bool wait_for_result(const std::function<void(CompletionCallback)>& submit, SimulatedTime timeout) {
    const auto result = std::make_shared<std::optional<bool>>();
    submit([result](bool is_success) { *result = is_success; });
    return cluster->run_until([&] { return result->has_value(); }, timeout) && **result;
  }
};

}  // namespace driftless::simulator
