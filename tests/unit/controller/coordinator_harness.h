// Runs a Coordinator against in-memory records and members, on simulated time.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <functional>

#include "common/json.h"
#include "controller/coordinator/coordinator.h"
#include "controller/coordinator/state_report.h"
#include "controller/etcd/record_format.h"
#include "membership/report_encoder.h"
#include "unit/controller/ideal_replicas.h"

namespace driftless {

inline constexpr uint64_t kReferenceSpace = 0xa1;

struct SimulatedMember {
  proto::MemberRole role = proto::ROLE_NODE;
  uint64_t incarnation = 0;
  bool is_running = true;
  std::function<void(proto::MemberReport&)> edit_report;
  ClusterView view;
  ClusterView stored_view;
  ReportEncoder encoder;
  proto::HeartbeatResponse last_response;
};

class CoordinatorHarness {
 public:
  static constexpr Duration kStep = std::chrono::milliseconds(100);

  CoordinatorHarness(uint32_t shard_count, uint32_t replica_count, size_t node_count,
                     CoordinatorOptions options = {})
      : options_(options) {
    spdlog::set_level(spdlog::level::err);
    options_.initial_node_count = node_count;
    proto::StoredRecord record;
    record.mutable_cluster()->set_cluster_id("test");
    record.mutable_cluster()->set_shard_count(shard_count);
    *record.mutable_cluster()->mutable_shard_map() = ShardMap(shard_count).encode();
    record.mutable_cluster()->set_replica_count(replica_count);
    record.mutable_cluster()->mutable_spaces()->mutable_active()->set_space(kReferenceSpace);
    records[make_record_key(record)] = record;
    for (size_t index = 0; index < node_count; ++index) {
      start_member(fmt::format("node-{}", index));
    }
    start_member("gateway-0", proto::ROLE_GATEWAY);
    start_tenure();
  }

  // Starts a new incarnation, without a stored view.
  void start_member(const std::string& name, proto::MemberRole role = proto::ROLE_NODE) {
    members[name] = {.role = role, .incarnation = ++incarnation_count_};
  }

  void start_tenure(const std::string& failed_zone = {}) {
    options_.failed_zone = failed_zone;
    std::vector<proto::StoredRecord> loaded;
    loaded.reserve(records.size());
    for (const auto& [key, record] : records) {
      loaded.push_back(record);
    }
    coordinator.emplace(options_, ++tenure_count_ << 32, loaded);
  }

  proto::HeartbeatRequest make_heartbeat(const std::string& name) {
    SimulatedMember& member = members.at(name);
    proto::MemberReport report = make_ideal_report(member.view, name, member.incarnation);
    if (member.edit_report) {
      member.edit_report(report);
    }
    proto::HeartbeatRequest request = member.encoder.encode_report(std::move(report));
    request.mutable_member()->set_name(name);
    request.mutable_member()->set_role(member.role);
    request.mutable_member()->set_zone(zones[name]);
    request.mutable_member()->set_address(name + ":1");
    request.mutable_member()->set_is_alive(true);
    request.set_incarnation(member.incarnation);
    member.view.describe_in(request);
    member.stored_view.add_known_decisions(&member.view, request);
    request.set_round(coordinator->get_round());
    return request;
  }

  void send_heartbeat(const std::string& name) {
    SimulatedMember& member = members.at(name);
    member.last_response = coordinator->handle_heartbeat(make_heartbeat(name)).value();
    if (!member.last_response.needs_complete_report()) {
      member.encoder.acknowledge_heartbeat();
    }
    if (member.last_response.has_update()) {
      member.view.apply_update(member.last_response.update());
      member.stored_view.apply_update(member.last_response.update());
    }
  }

  void commit_decision(const Decision& decision) {
    ASSERT_TRUE(decision.has_capacity(0));
    std::set<std::string> keys;
    for (const proto::StoredRecord& record : decision.written) {
      ASSERT_TRUE(keys.insert(make_record_key(record)).second);
      records[make_record_key(record)] = record;
    }
    for (const proto::StoredRecord& record : decision.deleted) {
      ASSERT_TRUE(keys.insert(make_record_key(record)).second);
      records.erase(make_record_key(record));
    }
    coordinator->apply_decision(decision);
    ++transaction_count;
  }

  // Returns the error message, or an empty string once the decision has committed.
  template <typename Plan, typename... Arguments>
  std::string run_command(Plan plan, const Arguments&... arguments) {
    const Result<Decision> decision = plan(coordinator->get_model(), arguments...);
    if (decision) {
      commit_decision(*decision);
    }
    return decision ? "" : decision.error().message;
  }

  // In each step, every running member sends a heartbeat, and the coordinator's decisions commit.
  void run_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += kStep) {
      for (const auto& [name, member] : members) {
        if (member.is_running) {
          send_heartbeat(name);
        }
      }
      coordinator->advance_time(kStep, unix_time_ms_ += 100);
      for (Decision decision; (decision = coordinator->plan_decision()).get_record_count() > 0;) {
        commit_decision(decision);
      }
    }
  }

  const proto::ShardRoute& get_route(uint32_t shard) const {
    return members.at("gateway-0").view.routes.at(shard);
  }
  std::string get_pending_condition() const {
    return report_cluster_state(*coordinator, "").pending_condition();
  }
  boost::json::value get_state() const {
    return parse_json(report_cluster_state(*coordinator, "").json()).value();
  }

  std::map<std::string, proto::StoredRecord> records;
  std::map<std::string, SimulatedMember> members;
  std::map<std::string, std::string> zones;  // By member name.
  std::optional<Coordinator> coordinator;
  size_t transaction_count = 0;

 private:
  CoordinatorOptions options_;
  uint64_t incarnation_count_ = 0;
  uint64_t tenure_count_ = 0;
  uint64_t unix_time_ms_ = 0;
};

}  // namespace driftless
