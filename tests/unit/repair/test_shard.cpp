#include "unit/repair/test_shard.h"

#include <map>
#include <ranges>

#include "common/hash.h"
#include "index/scan_engine.h"

namespace driftless {
namespace {

constexpr Duration kCallTimeout = std::chrono::seconds(60);

}  // namespace

TestShard::TestShard(size_t node_count, Duration scrub_period) {
  gateway_.listen();
  for (size_t index = 0; index < node_count; ++index) {
    TestNode& node = *nodes_.emplace_back(std::make_unique<TestNode>());
    node.database = Database::open(node.process.get_directory() / "database").value();
    node.store = node.database->open_shard(ShardId{0}).value();
    node.manager = std::make_unique<VectorManager>(
        node.process.get_drift(), node.engine,
        VectorManagerOptions{
            .thread_count = 2, .scrub_period = scrub_period, .repair_delay = std::chrono::milliseconds(100)});
    node.manager->register_methods(node.process.get_server());
    node.process.listen();
    node.process.get_drift().set_peers({gateway_.get_address()});
  }
  for (size_t index = 0; index < node_count; ++index) {
    open_replica(index);
  }
  set_spaces(get_default_model());
  for (size_t index = 0; index < node_count; ++index) {
    EXPECT_TRUE(wait_until_exact(index));
  }
}

TestShard::~TestShard() {
  gateway_.get_loop().stop();
  for (const auto& node : nodes_) {
    node->process.get_loop().stop();
    node->manager->stop();
    node->process.get_drift().stop();
  }
}

void TestShard::set_spaces(const ModelBundlePointer& active, const ModelBundlePointer& target) {
  proto::SpaceSettings settings = make_settings(*active);
  models_ = {active};
  if (target) {
    *settings.mutable_target() = make_model_reference(*target);
    models_.push_back(target);
  }
  for (const ModelBundlePointer& model : models_) {
    ASSERT_TRUE(gateway_.get_drift().add_pending_model(*model));
  }
  gateway_.get_drift().set_spaces(settings);
  for (const auto& node : nodes_) {
    node->manager->set_spaces(settings);
  }
}

void TestShard::set_may_repair(bool may_repair) {
  may_repair_ = may_repair;
  for (size_t index = 0; index < nodes_.size(); ++index) {
    assign_role(index);
  }
}

proto::WriteBatch TestShard::make_batch(const Writes& writes) {
  proto::WriteBatch batch;
  batch.set_request_id(std::to_string(++request_count_));
  for (const auto& [id, text] : writes) {
    proto::Mutation& mutation = *batch.add_mutations();
    mutation.set_id(id);
    mutation.set_is_delete(!text);
    mutation.set_text(text.value_or(""));
  }
  for (const ModelBundlePointer& model : models_) {
    batch.add_spaces(to_underlying(model->get_space()));
    const Embedder embedder(model);
    for (proto::Mutation& mutation : *batch.mutable_mutations()) {
      if (!mutation.is_delete()) {
        mutation.add_code_digests(compute_vector_digest(embedder.embed_passages({{mutation.text()}})[0]));
      }
    }
  }
  return batch;
}

void TestShard::write(const Writes& writes) {
  const proto::WriteBatch batch = make_batch(writes);
  Status status;
  ASSERT_TRUE(wait_until([&] {
    status = get_node().replica->check_digests(batch);
    return status || status.error().code == ErrorCode::kDrifted;
  }));
  ASSERT_TRUE(status) << status.error().message;
  log_batch(batch);
}

void TestShard::log_batch(const proto::WriteBatch& batch) {
  proto::LogRecord record;
  *record.mutable_write() = batch;
  append(record);
  for (const proto::Mutation& mutation : batch.mutations()) {
    if (mutation.is_delete()) {
      expected_texts_.erase(mutation.id());
    } else {
      expected_texts_[mutation.id()] = mutation.text();
    }
  }
}

void TestShard::log_divergent_batches(const proto::WriteBatch& batch, size_t index,
                                      const proto::WriteBatch& divergent) {
  const std::lock_guard lock(log_mutex_);
  ++position_;
  for (const auto& node : nodes_) {
    proto::LogRecord record;
    *record.mutable_write() = node == nodes_[index] ? divergent : batch;
    apply_record(*node, record);
  }
}

void TestShard::load_passages(size_t passage_count) {
  Writes writes;
  for (size_t index = 0; index < passage_count; ++index) {
    writes.emplace_back(fmt::format("passage-{}", index),
                        fmt::format("Clause {}: the Lizenzgebühr of party-{} is due in {}", index,
                                    index * 7919, index % 100 == 0 ? "zanzibar" : "Zürich"));
  }
  write(writes);
}

void TestShard::reopen_replica(size_t index, const std::function<void(ShardStore&)>& modify) {
  get_node(index).replica->close();
  if (modify) {
    modify(*get_node(index).store);
  }
  open_replica(index);
}

Result<proto::FaultResponse> TestShard::inject_fault(const std::string& fields, size_t index) {
  proto::FaultRequest request;
  request.set_shard(0);
  request.set_body("{" + fields + "}");
  return client_.call_blocking<proto::FaultResponse>(get_node(index).process.get_address(), request,
                                                     kCallTimeout);
}

Result<proto::VectorCheckResponse> TestShard::request_check(Version version, size_t index) {
  proto::VectorCheckRequest request;
  request.set_space(to_underlying(models_.front()->get_space()));
  request.add_versions(version);
  return client_.call_blocking<proto::VectorCheckResponse>(get_node(index).process.get_address(), request,
                                                           kCallTimeout);
}

int TestShard::count_donated_vectors(size_t index) {
  proto::VectorCopyRequest request;
  request.set_space(to_underlying(models_.front()->get_space()));
  for (Version version = 1; version <= 100; ++version) {
    request.add_versions(version);
  }
  return client_
      .call_blocking<proto::VectorCopyResponse>(get_node(index).process.get_address(), request, kCallTimeout)
      .value()
      .versions_size();
}

testing::AssertionResult TestShard::is_exact_or_excluded(size_t index, ModelBundlePointer model) {
  model = model ? model : models_.front();
  const auto snapshot = get_node(index).replica->acquire_snapshot(model->get_space());
  if (!snapshot) {
    return testing::AssertionSuccess();
  }
  const Embedder embedder(model);
  // The index need not be able to return a vector, so its distances from several queries stand for it.
  const std::vector<std::string_view> query_texts = {"passage", "the text of an agreement", "notice 7"};
  std::vector<IndexQuery> queries;
  std::vector<QueryScorer> scorers;
  for (const auto vectors = embedder.embed_verified(query_texts, TextRole::kQuery);
       const EncodedVector& vector : vectors.value()) {
    queries.push_back({vector, static_cast<uint32_t>(snapshot->index->get_row_count() + 1)});
    scorers.push_back(QueryScorer::create(model->get_scorer(), vector).value());
  }
  const std::vector<IndexHits> results = ScanEngine({}).search({snapshot->index}, queries).value();
  std::map<std::string, std::vector<uint32_t>> distances;
  for (const IndexHit& hit : results | std::views::join) {
    distances[hit.id].push_back(hit.distance);
  }
  size_t right_count = 0;
  for (const auto& [id, text] : expected_texts_) {
    const EncodedVector vector = embedder.embed_passages({{text}}).front();
    right_count += std::ranges::equal(distances[id], scorers, {}, {},
                                      [&](QueryScorer& scorer) { return scorer.compute_distance(vector); });
  }
  if (right_count != expected_texts_.size() || right_count != snapshot->index->get_row_count()) {
    return testing::AssertionFailure()
           << right_count << " of " << snapshot->index->get_row_count() << " rows are right, and "
           << expected_texts_.size() << " are expected";
  }
  return testing::AssertionSuccess();
}

testing::AssertionResult TestShard::wait_until_exact(size_t index, ModelBundlePointer model) {
  model = model ? model : models_.front();
  TestNode& node = get_node(index);
  if (!wait_until([&] { return node.replica->acquire_snapshot(model->get_space()).has_value(); })) {
    return testing::AssertionFailure() << "not verified: " << node.replica->get_report().ShortDebugString();
  }
  size_t wrong_count = 0;
  const Status status = node.store->create_view()->visit_vectors(
      model->get_space(), {}, [&](const PassageRecord& record, const StoredVector* stored) {
        wrong_count += !stored || stored->measured_space != model->get_space() ||
                       compute_vector_digest(stored->vector) != record.find_digest(model->get_space());
        return true;
      });
  if (!status || wrong_count > 0) {
    return testing::AssertionFailure() << wrong_count << " vectors on disk are wrong";
  }
  return is_exact_or_excluded(index, model);
}

proto::DriftIncident TestShard::wait_for_repair(size_t incident_index, size_t index) {
  std::vector<proto::DriftIncident> incidents;
  const bool is_repaired = wait_until([&] {
    incidents = get_node(index).process.list_incidents();
    return incidents.size() > incident_index && incidents[incident_index].repaired_unix_ms() != 0;
  });
  EXPECT_TRUE(is_repaired) << get_node(index).replica->get_report().ShortDebugString();
  EXPECT_TRUE(wait_until_exact(index));
  return is_repaired ? incidents[incident_index] : proto::DriftIncident();
}

void TestShard::append(const proto::LogRecord& record) {
  const std::lock_guard lock(log_mutex_);
  ++position_;
  for (const auto& node : nodes_) {
    apply_record(*node, record);
  }
}

void TestShard::apply_record(TestNode& node, const proto::LogRecord& record) const {
  const std::string payload = record.SerializeAsString();
  const CommittedEntry entry{position_, Epoch{1}, payload};
  node.replica->apply(node.store->apply({&entry, 1}).value());
  node.replica->release_snapshots(std::min(position_, node.max_visible_position.load()));
}

void TestShard::open_replica(size_t index) {
  TestNode& node = get_node(index);
  VectorReplicaHooks hooks{[this](const proto::LogRecord& record, Callback<void(Status)> on_done) {
                             append(record);
                             on_done({});
                           },
                           [&node](const Error&) { node.is_source_damaged = true; },
                           [&node](ComparisonResult result) {
                             node.comparison = result;
                             if (result == ComparisonResult::kOutvoted) {
                               node.is_source_damaged = true;
                             }
                           }};
  const std::lock_guard lock(log_mutex_);
  node.replica = node.manager->open_replica(node.store, std::move(hooks));
  assign_role(index);
}

void TestShard::assign_role(size_t index) {
  ReplicaRole role{.is_primary = index == 0,
                   .member_index = index,
                   .may_repair = may_repair_,
                   .serving_epoch = Epoch{1},
                   .majority = nodes_.size() / 2 + 1};
  for (const auto& node : nodes_) {
    if (node != nodes_[index]) {
      role.peer_addresses.push_back(node->process.get_address());
      role.hosting_peer_addresses.push_back(node->process.get_address());
    }
  }
  get_node(index).replica->set_role(std::move(role));
}

}  // namespace driftless
