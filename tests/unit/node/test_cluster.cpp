#include "unit/node/test_cluster.h"

#include <gtest/gtest.h>

#include "embedding/model/model_builder.h"
#include "placement/shard_map.h"
#include "replication/configuration.h"

namespace driftless {
namespace {

std::string get_node_name(int node) {
  return fmt::format("node-{}", node);
}

}  // namespace

bool wait_until(Callback<bool()> condition) {
  const TimePoint deadline = Clock::now() + std::chrono::seconds(60);
  while (!condition()) {
    if (Clock::now() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return true;
}

TestCluster::TestCluster(uint32_t shard_count, int node_count, const ReplicaOptions& replication)
    : replication_(replication),
      drift_({.process_name = "controller", .model_directory = directory_.get_path() / "models"}),
      nodes_(node_count),
      addresses_(node_count),
      shards_(shard_count) {
  settings_.set_cluster_id("test");
  credentials_.membership.set_cluster_id("test");
  settings_.set_shard_count(shard_count);
  *settings_.mutable_shard_map() = ShardMap(shard_count).encode();
  settings_.set_replica_count(3);
  *settings_.mutable_spaces()->mutable_active() = drift_.add_model(*get_default_model()).value();
  drift_.set_spaces(settings_.spaces());
  for (uint32_t shard = 0; shard < shard_count; ++shard) {
    set_placement(shard, {0, 1, 2});
    shards_[shard].configuration = create_initial_configuration(ShardId{shard}, shards_[shard].desired_nodes);
  }
  drift_.register_methods(server_);
  server_.allow_without_membership<proto::HeartbeatRequest>();
  server_.register_method<proto::HeartbeatRequest, proto::HeartbeatResponse>(
      [this](const proto::HeartbeatRequest& request, Responder<proto::HeartbeatResponse> respond) {
        respond(handle_heartbeat(request));
      });
  controller_address_ = server_.listen("127.0.0.1:0").value();
  proto::Member& controller = members_["controller"];
  controller.set_name("controller");
  controller.set_address(controller_address_);
  controller.set_is_alive(true);
  for (int node = 0; node < node_count; ++node) {
    start_node(node);
  }
  EXPECT_TRUE(wait_until([this] { return is_settled() && drift_.is_ready(get_space()); }));
}

TestCluster::~TestCluster() {
  nodes_.clear();
  loop_.stop();
}

void TestCluster::start_node(int node) {
  const std::filesystem::path data_directory = get_database_path(node).parent_path();
  std::filesystem::create_directories(data_directory);
  nodes_[node] = Node::start({.name = get_node_name(node),
                              .listen_address = "127.0.0.1:0",
                              .controller_addresses = {controller_address_},
                              .data_directory = data_directory,
                              .replication = replication_})
                     .value();
  addresses_[node] = nodes_[node]->get_address();
}

void TestCluster::stop_node(int node) {
  nodes_[node].reset();
  const std::string name = get_node_name(node);
  const std::lock_guard lock(mutex_);
  stopped_incarnations_[name] = incarnations_[name];
  members_[name].set_is_alive(false);
  statuses_.erase(name);
}

std::filesystem::path TestCluster::get_database_path(int node) const {
  return directory_.get_path() / get_node_name(node) / "database";
}

void TestCluster::set_placement(uint32_t shard, const std::vector<int>& nodes) {
  const std::lock_guard lock(mutex_);
  shards_[shard].desired_nodes.clear();
  std::ranges::transform(nodes, std::back_inserter(shards_[shard].desired_nodes), get_node_name);
}

proto::HeartbeatResponse TestCluster::handle_heartbeat(const proto::HeartbeatRequest& request) {
  const std::string& sender = request.member().name();
  const std::lock_guard lock(mutex_);
  if (stopped_incarnations_[sender] == request.incarnation()) {
    return {};
  }
  incarnations_[sender] = request.incarnation();
  members_[sender] = request.member();
  auto& statuses = statuses_[sender];
  if (request.base_sequence() == 0) {
    statuses.clear();
  }
  for (const uint32_t shard : request.closed_shards()) {
    statuses.erase(shard);
  }
  for (const proto::ReplicaStatus& status : request.report().replicas()) {
    statuses[status.log().shard()] = status;
  }

  proto::HeartbeatResponse response;
  proto::ViewUpdate& update = *response.mutable_update();
  *update.mutable_settings() = settings_;
  for (const auto& [name, member] : members_) {
    *update.add_members() = member;
  }
  for (ShardRecord& shard : shards_) {
    ReplicaReports reports;
    for (const auto& [name, node_statuses] : statuses_) {
      if (const auto status = node_statuses.find(shard.configuration.shard());
          status != node_statuses.end()) {
        reports[name] = status->second.log();
      }
    }
    const ShardEvidence evidence{.has_corrupt_member =
                                     request.report().has_corrupt_database() && !reports.contains(sender)};
    shard.configuration = plan_configuration(shard.configuration, reports, shard.desired_nodes, evidence)
                              .configuration.value_or(shard.configuration);
    proto::ShardAssignment& assignment = *update.add_assignments();
    *assignment.mutable_configuration() = shard.configuration;
    assignment.set_has_repair_grant(true);
  }
  return response;
}

bool TestCluster::is_reporting(int node, uint32_t shard) const {
  const std::lock_guard lock(mutex_);
  const auto statuses = statuses_.find(get_node_name(node));
  return statuses != statuses_.end() && statuses->second.contains(shard);
}

bool TestCluster::is_settled() const {
  const std::lock_guard lock(mutex_);
  return std::ranges::all_of(shards_, [this](const ShardRecord& shard) {
    const proto::ShardConfiguration& configuration = shard.configuration;
    return is_converged(configuration, shard.desired_nodes) &&
           std::ranges::all_of(shard.desired_nodes, [&](const std::string& name) {
             if (!statuses_.contains(name) || !statuses_.at(name).contains(configuration.shard())) {
               return false;
             }
             const proto::ReplicaStatus& status = statuses_.at(name).at(configuration.shard());
             return is_in_sync(configuration.members(), name, status.log().incarnation()) &&
                    status.log().activated_epoch() == configuration.epoch() &&
                    status.vectors().spaces_size() == 1 &&
                    status.vectors().spaces(0).state() == proto::REPLICA_VERIFIED;
           });
  });
}

proto::WriteRequest TestCluster::make_write(uint32_t shard, const std::map<std::string, std::string>& texts) {
  proto::WriteRequest request;
  request.mutable_ticket()->set_shard(shard);
  request.set_timeout_ms(20'000);
  proto::WriteBatch& batch = *request.mutable_batch();
  batch.set_request_id(generate_random_bytes(16));
  batch.add_spaces(to_underlying(get_space()));
  for (const auto& [id, text] : texts) {
    proto::Mutation& mutation = *batch.add_mutations();
    mutation.set_id(id);
    mutation.set_is_delete(text.empty());
    mutation.set_text(text);
    if (!text.empty()) {
      mutation.add_code_digests(compute_vector_digest(embed_text(text)));
    }
  }
  return request;
}

Result<proto::WriteRequest> TestCluster::add_ticket(int node, proto::WriteRequest request) {
  proto::WriteTicketRequest ticket_request;
  ticket_request.set_shard(request.ticket().shard());
  return call<proto::WriteTicket>(node, ticket_request).map([&](const proto::WriteTicket& ticket) {
    *request.mutable_ticket() = ticket;
    return std::move(request);
  });
}

Result<proto::WriteResponse> TestCluster::attempt_write(int node, const proto::WriteRequest& request) {
  return add_ticket(node, request).and_then([&](const proto::WriteRequest& ticketed) {
    return call<proto::WriteResponse>(node, ticketed);
  });
}

Result<proto::WriteResponse> TestCluster::write(const proto::WriteRequest& request) {
  Result<proto::WriteResponse> response;
  size_t attempt = 0;
  EXPECT_TRUE(wait_until([&] {
    response = attempt_write(static_cast<int>(attempt++ % nodes_.size()), request);
    return response.has_value();
  }));
  return response;
}

proto::ScanRequest TestCluster::make_scan(std::string_view query, const std::vector<uint32_t>& shards) {
  proto::ScanRequest request;
  request.set_space(to_underlying(get_space()));
  request.mutable_shards()->Add(shards.begin(), shards.end());
  request.set_timeout_ms(20'000);
  proto::ScanQuery& scan_query = *request.add_queries();
  scan_query.set_k(10);
  scan_query.set_text_count(10);
  scan_query.set_vector(embed_text(query, TextRole::kQuery));
  return request;
}

Result<std::string> TestCluster::get_text(int node, uint32_t shard, const std::string& id) {
  proto::GetRequest request;
  request.set_shard(shard);
  request.set_id(id);
  return call<proto::GetResponse>(node, request).map([](const auto& response) {
    return response.passage().text();
  });
}

}  // namespace driftless
