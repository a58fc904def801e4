#include "unit/gateway/fake_cluster.h"

#include "proto/selection.pb.h"

#include <algorithm>
#include <random>
#include <thread>

#include "access/stored_wall_values.h"
#include "access/visibility.h"
#include "access/wall_guard.h"
#include "common/hash.h"
#include "embedding/model/model_builder.h"
#include "query/filter.h"
#include "replication/batch_compression.h"
#include "replication/line_outcomes.h"
#include "replication/write_condition.h"
#include "search/merge.h"

namespace driftless {
namespace {

namespace json = boost::json;

constexpr size_t kReplicaCount = 3;
constexpr std::chrono::seconds kHttpTimeout{60};

std::string get_node_name(size_t node) {
  return fmt::format("node-{}", node);
}

QueryScorer create_scorer(const Embedder& embedder, std::string_view query_vector) {
  return QueryScorer::create(embedder.get_bundle()->get_scorer(), query_vector).value();
}

bool is_ping(const google::protobuf::MessageLite& request) {
  const auto* scan = dynamic_cast<const proto::ScanRequest*>(&request);
  return scan != nullptr && scan->queries().empty();
}

}  // namespace

FakeCluster::FakeCluster(uint32_t shard_count, size_t node_count)
    : shard_count_(shard_count),
      directory_(std::filesystem::temp_directory_path() /
                 ("gateway-" + encode_hex(generate_random_bytes(8)))),
      embedder_(get_default_model()),
      witness_({.process_name = "controller", .model_directory = directory_ / "witness"}) {
  credentials_.membership.set_cluster_id("test");
  state_.behaviors.resize(node_count);
  *spaces_.mutable_active() = witness_.add_model(*get_default_model()).value();
  spaces_.set_revision(1);
  witness_.set_spaces(spaces_);
  witness_.register_methods(controller_server_);
  controller_server_.allow_without_membership<proto::HeartbeatRequest>();
  controller_server_.register_method<proto::HeartbeatRequest, proto::HeartbeatResponse>(
      [this](const proto::HeartbeatRequest& request, Responder<proto::HeartbeatResponse> respond) {
        respond(handle_heartbeat(request));
      });
  controller_server_.register_method<proto::KeyTableRequest, proto::KeyTableUpdate>(
      [](const proto::KeyTableRequest&, Responder<proto::KeyTableUpdate> respond) {
        proto::KeyTableUpdate update;
        update.mutable_period()->set_is_verified(true);
        respond(update);
      });
  controller_address_ = controller_server_.listen("127.0.0.1:0").value();
  for (size_t node = 0; node < node_count; ++node) {
    node_servers_.push_back(std::make_unique<RpcServer>(loop_, credentials_));
    witness_.register_methods(*node_servers_.back());
    serve_method(node, &FakeCluster::handle_scan);
    serve_method(node, &FakeCluster::handle_fetch);
    serve_method(node, &FakeCluster::handle_ticket);
    serve_method(node, &FakeCluster::handle_write);
    serve_method(node, &FakeCluster::handle_get);
    serve_method(node, &FakeCluster::handle_vector_check);
    serve_method(node, &FakeCluster::handle_fault);
    node_servers_[node]->register_method<proto::SelectRequest, proto::SelectResponse>(
        [unanswered = std::vector<Responder<proto::SelectResponse>>()](
            const proto::SelectRequest& /*request*/, Responder<proto::SelectResponse> respond) mutable {
          unanswered.push_back(std::move(respond));
        });
    node_addresses_.push_back(node_servers_.back()->listen("127.0.0.1:0").value());
  }
  start_gateway();
}

void FakeCluster::start_gateway() {
  const std::string name = "gateway-0";
  std::filesystem::create_directories(directory_ / name);
  gateway_ = std::make_unique<Gateway>(
      GatewayOptions{.name = name,
                     .http_address = "127.0.0.1:0",
                     .rpc_address = "127.0.0.1:0",
                     .data_directory = directory_ / name,
                     .controller_addresses = {controller_address_},
                     .loop_count = 2,
                     .worker_count = 2,
                     .search = {.fan_out_thread_count = node_addresses_.size() < 24 ? 0U : 3U}});
  Gateway& gateway = *gateway_;
  gateway.get_router().set_authorizer([](const HttpRequest& request, Role) -> Result<Caller> {
    Caller caller{.mandatory_filter = std::string(find_header(request.headers, "Test-Filter"))};
    if (!caller.mandatory_filter.empty()) {
      const auto viewer =
          std::make_shared<Viewer>(Viewer{.key_wall = std::make_shared<KeyWall>(caller.mandatory_filter)});
      const AllWalls walls{std::make_shared<WallSet>(std::array{&viewer->key_wall->get_conditions()}),
                           std::make_shared<WallIndex>()};
      caller.wall_guard = std::make_shared<WallGuard>(walls, WallRemoval::kAllow, viewer);
      caller.get_visibility = [=] { return std::make_shared<Visibility>(viewer, walls.named_walls); };
    }
    return caller;
  });
  DRIFTLESS_CHECK(gateway.get_context().drift.add_model(*get_default_model()));
  http_client_ = HttpClient::create(loop_, "http://" + gateway.start().value()).value();
  const TimePoint deadline = Clock::now() + kHttpTimeout;
  while (send("GET", "/readyz").status != 200 || !witness_.is_ready(SpaceId{spaces_.active().space()})) {
    DRIFTLESS_CHECK(Clock::now() < deadline);
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
}

FakeCluster::~FakeCluster() {
  gateway_.reset();
  loop_.stop();
  handler_pool_.stop();
  witness_.stop();
  std::filesystem::remove_all(directory_);
}

void FakeCluster::update(const std::function<void(ClusterState&)>& action) {
  const std::scoped_lock lock(mutex_, loop_mutex_);
  action(state_);
}

ClusterState FakeCluster::copy_state() {
  const std::scoped_lock lock(mutex_, loop_mutex_);
  return state_;
}

JsonResponse FakeCluster::send(const std::string& method, const std::string& target, const std::string& body,
                               const HttpHeaders& headers) {
  const HttpResponse response =
      http_client_->send_blocking({method, target, body, headers}, kHttpTimeout).value();
  return {response.status, response.content_type == "application/json" ? json::parse(response.body)
                                                                       : json::value(response.body)};
}

JsonResponse FakeCluster::search(const json::object& request, const HttpHeaders& headers) {
  return send("POST", "/v1/search", json::serialize(request), headers);
}

std::vector<std::pair<uint32_t, std::string>> FakeCluster::scan_exhaustively(
    std::string_view query, size_t k, const std::function<bool(const std::string&)>& accept_id) {
  QueryScorer scorer =
      create_scorer(embedder_, embedder_.embed_verified({&query, 1}, TextRole::kQuery).value().front());
  std::vector<std::pair<uint32_t, std::string>> hits;
  for (const auto& [id, vector] : copy_state().vectors) {
    if (!accept_id || accept_id(id)) {
      hits.emplace_back(scorer.compute_distance(vector), id);
    }
  }
  std::ranges::sort(hits);
  hits.resize(std::min(k, hits.size()));
  return hits;
}

template <typename Request, typename Response>
void FakeCluster::serve_method(size_t node,
                               Result<Response> (FakeCluster::*handler)(size_t, const Request&)) {
  node_servers_[node]->register_method<Request, Response>(
      [this, node, handler, unanswered = std::vector<Responder<Response>>()](
          const Request& request, Responder<Response> respond) mutable {
        const std::lock_guard lock(loop_mutex_);
        NodeBehavior& behavior = state_.behaviors[node];
        if (behavior.is_paused ||
            (behavior.ignores_fetches && std::is_same_v<Request, proto::FetchRequest>)) {
          unanswered.push_back(std::move(respond));
        } else if (behavior.error) {
          behavior.is_paused = behavior.pauses_after_error && !is_ping(request);
          respond(make_error(*behavior.error, "injected error"));
        } else if (is_ping(request)) {
          respond(Response());
        } else {
          handler_pool_.submit([this, node, handler, request, respond = std::move(respond)]() mutable {
            const std::lock_guard state_lock(mutex_);
            respond((this->*handler)(node, request));
          });
        }
      });
}

Result<proto::ScanResponse> FakeCluster::handle_scan(size_t node, const proto::ScanRequest& request) {
  ++state_.scan_count;
  const NodeBehavior& behavior = state_.behaviors[node];
  proto::ScanResponse response;
  response.set_space(request.space() + (behavior.reports_other_space ? 1 : 0));
  std::set<ShardId> shards;
  proto::QueryReply empty_reply;
  for (const uint32_t shard : request.shards()) {
    DRIFTLESS_CHECK((node + node_addresses_.size() - shard % node_addresses_.size()) %
                        node_addresses_.size() <
                    kReplicaCount);
    if (behavior.excluded_shards.contains(shard)) {
      proto::ExcludedShard& excluded = *empty_reply.add_excluded();
      excluded.set_shard(shard);
      excluded.set_reason(behavior.excluded_shards.at(shard));
      if (behavior.refuses_once) {
        state_.behaviors[node].excluded_shards.erase(shard);
      }
    } else {
      shards.insert(ShardId{shard});
    }
  }
  for (const proto::ScanQuery& query : request.queries()) {
    empty_reply.set_query_index(response.replies_size());
    proto::QueryReply& reply = *response.add_replies() = empty_reply;
    for (const proto::WitnessedText& witnessed : request.witnessed_texts()) {
      if (witnessed.query_index() == reply.query_index()) {
        const std::string_view text = witnessed.text();
        reply.set_is_confirmed(embedder_.embed_verified({&text, 1}, TextRole::kQuery).value().front() ==
                               query.vector());
      }
    }
    if (behavior.has_endless_ties && query.collapse()) {
      reply.set_rejection(make_tie_error().message);
      continue;
    }
    const Filter filter =
        parse_filter_text(query.filter_number() == 0 ? "" : request.filters(query.filter_number() - 1))
            .value();
    QueryScorer scorer = create_scorer(embedder_, query.vector());
    std::vector<std::pair<uint32_t, std::string>> hits;
    for (const auto& [id, passage] : state_.passages) {
      if (shards.contains(compute_shard(id, shard_count_)) &&
          filter.matches(extract_attributes(passage.metadata()))) {
        hits.emplace_back(
            scorer.compute_distance(state_.vectors.at(id)) / (behavior.halves_distances ? 2 : 1) +
                state_.distance_errors[id],
            id);
      }
    }
    std::ranges::sort(hits);
    std::map<std::string, uint32_t> copy_counts;  // By text.
    std::erase_if(hits, [&](const auto& hit) {
      const bool is_copy = query.collapse() && ++copy_counts[state_.passages.at(hit.second).text()] > 1;
      return is_copy || (query.has_after() && hit <= std::pair(query.after().distance(), query.after().id()));
    });
    size_t counted_hit_count = 0;
    for (const auto& [distance, id] : hits) {
      // With collapse, the ties with the cursor and with the k-th hit do not count toward k.
      if (counted_hit_count >= query.k() &&
          !(query.collapse() && distance == reply.hits().rbegin()->distance())) {
        break;
      }
      counted_hit_count +=
          query.collapse() && query.has_after() && distance == query.after().distance() ? 0 : 1;
      proto::ScanHit& hit = *reply.add_hits();
      hit.set_id(id);
      hit.set_distance(distance);
      hit.set_version(state_.passages.at(id).version());
      if (query.collapse()) {
        hit.set_collapse_key(hash_bytes(state_.passages.at(id).text()));
        hit.set_copy_count(copy_counts.at(state_.passages.at(id).text()));
      }
    }
  }
  return response;
}

Result<proto::FetchResponse> FakeCluster::handle_fetch(size_t node, const proto::FetchRequest& request) {
  proto::FetchResponse response;
  for (const proto::PassageReference& reference : request.passages()) {
    if (std::cmp_less(response.passages_size(), state_.behaviors[node].max_fetched_count)) {
      *response.add_passages() = state_.history.at(reference.version());
    }
  }
  return response;
}

Version FakeCluster::apply_mutation(const proto::Mutation& mutation) {
  const Version version = ++state_.last_version;
  if (mutation.is_delete()) {
    state_.passages.erase(mutation.id());
    state_.vectors.erase(mutation.id());
    return version;
  }
  const std::string_view text = mutation.text();
  const EncodedVector vector = embedder_.embed_passages({&text, 1}).front();
  DRIFTLESS_CHECK(mutation.code_digests(0) == compute_vector_digest(vector));
  proto::StoredPassage& passage = state_.history[version];
  passage.set_id(mutation.id());
  passage.set_version(version);
  passage.set_text(mutation.text());
  passage.set_metadata(mutation.metadata());
  state_.passages[mutation.id()] = passage;
  state_.vectors[mutation.id()] = vector;
  return version;
}

Result<proto::WriteTicket> FakeCluster::handle_ticket(size_t node, const proto::WriteTicketRequest& request) {
  if (node != (request.shard() + state_.primary_offset) % node_addresses_.size() &&
      !state_.behaviors[node].keeps_primary_role) {
    return make_error(ErrorCode::kNotPrimary, "not the primary");
  }
  proto::WriteTicket ticket;
  ticket.set_shard(request.shard());
  return ticket;
}

Result<proto::WriteResponse> FakeCluster::handle_write(size_t node, const proto::WriteRequest& request) {
  const ShardWallRules wall_rules(request.batch());
  proto::WriteBatch batch = request.batch();
  DRIFTLESS_CHECK(expand_batch(batch));
  proto::WriteResponse response;
  for (int index = 0; index < batch.mutations_size(); ++index) {
    const proto::Mutation& mutation = batch.mutations(index);
    DRIFTLESS_CHECK(compute_shard(mutation.id(), shard_count_) == ShardId{request.ticket().shard()});
    const auto stored = state_.passages.find(mutation.id());
    const auto wall_outcome = wall_rules.find_outcome(
        mutation,
        stored == state_.passages.end() ? StoredMetadata() : StoredMetadata{stored->second.metadata()});
    if (!wall_outcome) {
      proto::MetadataRefusal& refusal = *response.add_refusals();
      refusal.set_index(index);
      *refusal.mutable_unchecked_values() = wall_outcome.error();
      response.add_versions(kUndecidedVersion);
      continue;
    }
    const auto [line, is_new] =
        state_.line_versions.try_emplace({batch.request_id(), get_line_index(batch, index)});
    if (is_new) {
      line->second =
          wall_outcome == proto::WallVerdict::ADMITTED ? apply_mutation(mutation) : kHiddenPassageVersion;
    }
    response.add_versions(line->second);
  }
  if (state_.behaviors[node].loses_write_replies) {
    return make_error(ErrorCode::kUnavailable, "injected loss of a reply");
  }
  return response;
}

Result<proto::GetResponse> FakeCluster::handle_get(size_t /*node*/, const proto::GetRequest& request) {
  proto::GetResponse response;
  if (const auto entry = state_.passages.find(request.id()); entry != state_.passages.end()) {
    *response.mutable_passage() = entry->second;
  }
  return response;
}

Result<proto::VectorCheckResponse> FakeCluster::handle_vector_check(
    size_t /*node*/, const proto::VectorCheckRequest& /*request*/) {
  ++state_.vector_check_count;
  return proto::VectorCheckResponse();
}

Result<proto::FaultResponse> FakeCluster::handle_fault(size_t node, const proto::FaultRequest& request) {
  state_.faulted_replicas.emplace(node, request.shard());
  return proto::FaultResponse();
}

proto::HeartbeatResponse FakeCluster::handle_heartbeat(const proto::HeartbeatRequest& request) {
  const std::lock_guard lock(loop_mutex_);
  proto::HeartbeatResponse response;
  proto::ViewUpdate& update = *response.mutable_update();
  update.set_tenure(1);
  update.set_view_version(++view_version_);
  proto::ClusterSettings& settings = *update.mutable_settings();
  settings.set_cluster_id("test");
  settings.set_shard_count(shard_count_);
  *settings.mutable_shard_map() = ShardMap(shard_count_).encode();
  settings.set_replica_count(kReplicaCount - (state_.are_shards_moving ? 1 : 0));
  settings.set_is_fault_injection_enabled(true);
  *settings.mutable_spaces() = spaces_;
  gateway_members_[request.member().name()] = request.member();
  for (const auto& [name, member] : gateway_members_) {
    *update.add_members() = member;
    update.mutable_members()->rbegin()->set_is_alive(true);
  }
  for (size_t node = 0; node < node_addresses_.size(); ++node) {
    proto::Member& member = *update.add_members();
    member.set_name(get_node_name(node));
    member.set_address(node_addresses_[node]);
    member.set_is_alive(!state_.dead_nodes.contains(node));
  }
  for (uint32_t shard = 0; shard < shard_count_; ++shard) {
    proto::ShardRoute& route = *update.add_routes();
    route.set_shard(shard);
    route.set_primary(get_node_name((shard + state_.primary_offset) % node_addresses_.size()));
    for (size_t index = 0; index < kReplicaCount; ++index) {
      proto::ReplicaRoute& replica = *route.add_replicas();
      replica.set_node(get_node_name((shard + index) % node_addresses_.size()));
      replica.set_state(proto::REPLICA_VERIFIED);
      replica.set_is_reachable(true);
      replica.set_is_serving(true);
      replica.set_is_lost(state_.lost_nodes.contains((shard + index) % node_addresses_.size()));
    }
  }
  return response;
}

std::vector<std::pair<uint32_t, std::string>> list_hits(const JsonResponse& response) {
  std::vector<std::pair<uint32_t, std::string>> hits;
  for (const json::value& hit : response.body.at("hits").as_array()) {
    hits.emplace_back(hit.at("distance").to_number<uint32_t>(), hit.at("id").as_string());
  }
  return hits;
}

std::string generate_passage_lines(size_t passage_count) {
  const std::array words{"notice",  "breach",   "licence", "payment", "term",     "audit",
                         "assigns", "warranty", "royalty", "venue",   "insurance"};
  std::mt19937 generator(1);
  std::string lines;
  for (size_t index = 0; index < passage_count; ++index) {
    std::string text;
    for (size_t word_index = 0; word_index < 3; ++word_index) {
      text += fmt::format("{} ", words[generator() % words.size()]);
    }
    lines += fmt::format(R"({{"id":"p{}","text":"{}","metadata":{{"parity":{}}}}})", index, text, index % 2);
    lines += '\n';
  }
  return lines;
}

}  // namespace driftless
