#include "drift/drift_service.h"

#include <gtest/gtest.h>

#include <future>

#include "common/files/file.h"
#include "drift/model_collector.h"
#include "embedding/cells/term_model.h"
#include "embedding/model/model_contents.h"
#include "unit/drift/test_process.h"

namespace driftless {
namespace {

const std::vector<std::string_view> kTexts = {"Arbitration in Zanzibar", "Kündigung aus wichtigem Grund"};

class DriftServiceTest : public testing::Test {
 protected:
  void SetUp() override {
    first.start();
    first.get_drift().set_peers({});
    expected_vectors = Embedder(get_default_model()).embed_passages(kTexts);
    query_vectors = Embedder(get_default_model()).embed_verified(kTexts, TextRole::kQuery).value();
  }

  void TearDown() override { first.get_loop().stop(); }

  Status confirm_queries(std::span<const EncodedVector> vectors) {
    std::promise<Status> promise;
    first.get_drift().confirm_queries(first.get_loop(), client, space, {kTexts.begin(), kTexts.end()},
                                      vectors, {std::chrono::seconds(30), std::chrono::milliseconds(8)},
                                      [&](Status status) { promise.set_value(std::move(status)); });
    return promise.get_future().get();
  }

  bool wait_for_repair(size_t incident_count) {
    return wait_until([&] {
      const auto incidents = first.list_incidents();
      return incidents.size() == incident_count && incidents.back().repaired_unix_ms() != 0;
    });
  }

  const SpaceId space = get_default_model()->get_space();
  std::vector<EncodedVector> expected_vectors;
  std::vector<EncodedVector> query_vectors;
  TestProcess first;
  TestProcess second;
  RpcClient client{first.get_loop()};
};

TEST_F(DriftServiceTest, splits_a_backfill_of_large_texts_into_small_requests) {
  EventLoop loop("witness");
  RpcServer witness(loop);
  witness.register_method<proto::WitnessRequest, proto::WitnessResponse>(
      [](const auto& request, auto respond) {
        EXPECT_LE(request.texts_size(), 2);
        proto::WitnessResponse response;
        for (const std::string& text : request.texts()) {
          response.add_code_digests(text.size());
        }
        respond(response);
      });
  first.get_drift().set_peers({witness.listen("127.0.0.1:0").value()});
  const std::string text(64000, 'a');
  std::vector<std::string_view> texts;
  std::vector<uint64_t> expected_digests;
  for (size_t size = 63000; size < 63009; ++size) {
    texts.emplace_back(text.data(), size);
    expected_digests.push_back(size);
  }
  EXPECT_EQ(first.get_drift().fetch_witnessed_digests(space, texts, {}).value(), expected_digests);
  loop.stop();
}

TEST_F(DriftServiceTest, sends_a_bundle_in_chunks_that_fit_a_slow_link) {
  proto::BundleChunkRequest request;
  request.set_bundle_digest(get_default_model()->get_digest());
  const ModelStore store(first.get_directory() / "models");
  EXPECT_LE(store.read_chunk(request).value().data().size(), 4096);
  request.set_offset(4096);
  EXPECT_LE(store.read_chunk(request).value().data().size(), 65536);
}

TEST_F(DriftServiceTest, refuses_a_space_that_is_not_loaded) {
  EXPECT_EQ(first.get_drift().embed_verified(SpaceId{7}, kTexts).error().code, ErrorCode::kUnavailable);
  first.get_drift().set_spaces({});
  EXPECT_FALSE(first.get_drift().is_ready(space));
}

TEST_F(DriftServiceTest, fetches_a_missing_model_from_a_peer) {
  second.get_drift().set_peers({first.get_address()});
  second.get_drift().set_spaces(make_settings(*get_default_model()));
  ASSERT_TRUE(wait_until([&] { return second.get_drift().is_ready(space); }));
  EXPECT_EQ(second.get_drift().embed_verified(space, kTexts).value(), expected_vectors);
  EXPECT_TRUE(ModelStore(second.get_directory() / "models").load(get_default_model()->get_digest()));
  EXPECT_TRUE(second.list_incidents().empty());
}

TEST_F(DriftServiceTest, model_that_computes_another_space_is_reported_and_never_used) {
  proto::SpaceSettings settings = make_settings(*get_default_model());
  settings.mutable_active()->set_space(7);
  first.get_drift().set_spaces(settings);
  ASSERT_TRUE(wait_until([&] {
    const auto incidents = first.list_incidents();
    return incidents.size() == 1 && SpaceId{incidents[0].measured_space()} == space;
  }));
  EXPECT_FALSE(first.get_drift().is_ready(SpaceId{7}));
}

TEST_F(DriftServiceTest, deletes_unused_models_but_not_an_upload_that_awaits_its_decision) {
  DriftService& drift = first.get_drift();
  const ModelStore store(first.get_directory() / "models");
  const ModelBundlePointer upload = create_seeded_model(5);
  const ModelBundlePointer unused = create_seeded_model(6);
  ASSERT_TRUE(drift.add_pending_model(*upload));
  ASSERT_TRUE(drift.add_model(*unused));
  ASSERT_TRUE(wait_until([&] { return !store.load(unused->get_digest()); }));
  EXPECT_TRUE(store.has_stored(unused->get_digest()));
  EXPECT_TRUE(store.load(upload->get_digest()));

  proto::SpaceSettings settings = make_settings(*get_default_model());
  *settings.mutable_target() = make_model_reference(*upload);
  drift.set_spaces(settings);
  ASSERT_TRUE(wait_until([&] { return drift.is_ready(upload->get_space()); }));
  drift.set_spaces(make_settings(*get_default_model()));
  ASSERT_TRUE(
      wait_until([&] { return !store.load(upload->get_digest()); }, ModelCollector::kMaxPinDuration / 2));
  EXPECT_TRUE(store.load(get_default_model()->get_digest()));
}

TEST_F(DriftServiceTest, model_file_differs_by_any_changed_missing_or_added_byte) {
  const ModelStore store(first.get_directory() / "other-models");
  const ModelBundle& bundle = *get_default_model();
  EXPECT_FALSE(store.has_equal_file(bundle));
  ASSERT_TRUE(store.add(bundle));
  EXPECT_TRUE(store.has_equal_file(bundle));
  const std::string bytes(bundle.get_bytes());
  const std::string prefix = bytes.substr(0, bytes.size() - 1);
  for (const std::string& content : {prefix, bytes + 'x', prefix + static_cast<char>(~bytes.back())}) {
    ASSERT_TRUE(write_file_atomically(store.get_path(bundle.get_digest()), content));
    EXPECT_FALSE(store.has_equal_file(bundle));
  }
}

TEST_F(DriftServiceTest, restores_a_model_file_that_is_replaced_on_disk) {
  const ModelStore store(first.get_directory() / "models");
  const std::string& digest = get_default_model()->get_digest();
  ASSERT_TRUE(write_file_atomically(store.get_path(digest), create_seeded_model(5)->get_bytes()));
  ASSERT_TRUE(wait_for_repair(1));
  EXPECT_EQ(first.list_incidents()[0].detector(), "model_file");
  EXPECT_TRUE(store.load(digest));
}

// A memory fault races with every reader.
template <typename Value>
[[gnu::no_sanitize("thread"), gnu::noinline]] void flip_bit(const Value& value) {
  const_cast<Value&>(value) ^= 1;
}

TEST_F(DriftServiceTest, restores_the_scorer_that_an_index_holds_after_each_flipped_bit) {
  const SpaceScorerPointer scorer = first.get_drift().find_model(space)->get_scorer();
  const std::vector<Code> expected_axes = scorer->find_cell_axes()->axes;
  for (const size_t incident_count : {1, 2}) {
    flip_bit(scorer->find_cell_axes()->axes.back()[0]);
    ASSERT_TRUE(wait_for_repair(incident_count));
    EXPECT_EQ(first.list_incidents().back().detector(), "scrub");
    EXPECT_TRUE(scorer->find_cell_axes()->axes == expected_axes);
  }
}

TEST_F(DriftServiceTest, reinstalls_a_model_with_a_flipped_bit_that_no_anchor_reads) {
  const auto get_parameters = [&] { return first.get_drift().find_model(space)->get_contents().parameters; };
  flip_bit(get_parameters().tokenizer.characters->get_entries()[0xE000]);
  ASSERT_TRUE(wait_for_repair(1));
  flip_bit(get_parameters().terms->get_tables().word_weights.back());
  ASSERT_TRUE(wait_for_repair(2));
  EXPECT_TRUE(first.get_drift().find_model(space)->are_tables_intact());
}

TEST_F(DriftServiceTest, returns_right_codes_through_every_kind_of_drift_and_reinstalls) {
  size_t incident_count = 0;
  for (const std::string& fields : kDriftBodies) {
    SCOPED_TRACE(fields);
    ASSERT_TRUE(first.get_drift().inject_fault("{" + fields + "}"));
    EXPECT_EQ(first.get_drift().embed_verified(space, kTexts).value(), expected_vectors);
    ASSERT_TRUE(wait_for_repair(++incident_count));
    EXPECT_NE(SpaceId{first.list_incidents().back().measured_space()}, space);
    EXPECT_EQ(first.get_drift().embed_fast(space, kTexts).value(), expected_vectors);
  }
}

TEST_F(DriftServiceTest, confirms_right_codes_although_one_peer_never_answers) {
  second.start();
  TestProcess paused;
  paused.start();
  paused.get_loop().stop();
  first.get_drift().set_peers({paused.get_address(), second.get_address()});
  for (int attempt = 0; attempt < 10; ++attempt) {
    EXPECT_TRUE(confirm_queries(query_vectors));
  }
}

TEST_F(DriftServiceTest, confirms_nothing_without_a_peer) {
  EXPECT_EQ(confirm_queries(query_vectors).error().code, ErrorCode::kUnavailable);
}

TEST_F(DriftServiceTest, wrong_query_code_loses_the_arbitration) {
  second.start();
  first.get_drift().set_peers({second.get_address()});
  std::vector<EncodedVector> vectors = query_vectors;
  vectors[1][0] ^= 1;
  EXPECT_EQ(confirm_queries(vectors).error().code, ErrorCode::kDrifted);
  ASSERT_TRUE(wait_for_repair(1));
  EXPECT_EQ(first.list_incidents()[0].detector(), "query_witness");
  EXPECT_TRUE(second.list_incidents().empty());
}

TEST_F(DriftServiceTest, wrong_witness_loses_the_arbitration) {
  std::atomic<bool> is_notified = false;
  EventLoop loop("wrong-witness");
  RpcServer server(loop);
  server.register_method<proto::WitnessRequest, proto::WitnessResponse>(
      [](const proto::WitnessRequest& request, Responder<proto::WitnessResponse> respond) {
        proto::WitnessResponse response;
        response.mutable_code_digests()->Resize(request.texts_size(), 1);
        respond(response);
      });
  server.register_notification<proto::DriftNotice>([&](const proto::DriftNotice&) { is_notified = true; });
  first.get_drift().set_peers({server.listen("127.0.0.1:0").value()});
  EXPECT_TRUE(confirm_queries(query_vectors));
  EXPECT_TRUE(wait_until([&] { return is_notified.load(); }));
  EXPECT_TRUE(first.list_incidents().empty());
  loop.stop();
}

TEST(IncidentLog, keeps_an_incident_until_its_latest_revision_is_acknowledged) {
  IncidentLog log("node-0", nullptr);
  proto::DriftIncident incident = log.open(ShardId{3}, SpaceId{1}, {Detector::kScrub, "detail"});
  const uint32_t first_revision = incident.revision();
  log.close(incident);
  log.acknowledge(incident.id(), first_revision);
  ASSERT_EQ(log.list_unreported().size(), 1);
  log.acknowledge(incident.id(), incident.revision());
  EXPECT_TRUE(log.list_unreported().empty());
}

}  // namespace
}  // namespace driftless
