#include <gtest/gtest.h>

#include <random>

#include "index/selection.h"
#include "index/store/segment.h"
#include "unit/index/attribute_test_peer.h"
#include "unit/repair/test_shard.h"

namespace driftless {
namespace {

SpaceId get_reference_space() {
  return get_default_model()->get_space();
}

void flip_stored_bit(ShardStore& store, Version version) {
  StoredVector vector = *store.create_view()->find_vector(get_reference_space(), version).value();
  vector.vector[3] ^= 1;
  ASSERT_TRUE(store.write_vectors(get_reference_space(), {&vector, 1}));
}

TEST(VectorReplica, indexes_puts_edits_and_deletes_and_reloads_them) {
  TestShard shard(2);
  shard.load_passages(2500);
  shard.write({{"passage-1", "edited"},
               {"passage-2", std::nullopt},
               {"new", "first"},
               {"new", "second"},
               {"gone", "text"},
               {"gone", std::nullopt},
               {"unknown", std::nullopt}});
  for (size_t index = 0; index < 2; ++index) {
    EXPECT_TRUE(shard.get_node(index).replica->acquire_snapshot(get_reference_space()));
    EXPECT_TRUE(shard.wait_until_exact(index));
    shard.reopen_replica(index);
    EXPECT_TRUE(shard.wait_until_exact(index));
    EXPECT_TRUE(shard.get_node(index).process.list_incidents().empty());
  }
}

TEST(VectorReplica, serves_earlier_positions_until_their_release_or_a_drift) {
  TestShard shard;
  TestNode& node = shard.get_node();
  const auto acquire_snapshot = [&](LogPosition position) {
    return node.replica->acquire_snapshot(get_reference_space(), 0, position).value();
  };
  const LogPosition first_position = acquire_snapshot(kMaxLogPosition).position;
  node.max_visible_position = first_position;
  for (const char* id : {"a", "b", "c"}) {
    shard.write({{id, "text"}});
  }
  for (uint64_t entry_count = 0; entry_count <= 3; ++entry_count) {
    const VerifiedSnapshot snapshot = acquire_snapshot(first_position + entry_count);
    EXPECT_EQ(snapshot.position, first_position + entry_count);
    EXPECT_EQ(snapshot.index->get_row_count(), entry_count);
  }
  node.replica->release_snapshots(first_position + 2);
  EXPECT_EQ(acquire_snapshot(first_position).position, first_position + 2);

  ASSERT_TRUE(shard.inject_fault(R"("kind": "partial_upgrade", "stored_fraction": 1)"));
  shard.wait_for_repair();
  EXPECT_EQ(acquire_snapshot(first_position).position, first_position + 3);
}

TEST(VectorReplica, refuses_wrong_and_missing_digests_without_drifting) {
  TestShard shard;
  proto::WriteBatch batch = shard.make_batch({{"a", "first text"}, {"b", "second text"}});
  batch.mutable_mutations(1)->set_code_digests(0, 1);
  EXPECT_EQ(shard.get_node().replica->check_digests(batch).error().code, ErrorCode::kDrifted);
  batch.set_spaces(0, 1);
  EXPECT_EQ(shard.get_node().replica->check_digests(batch).error().code, ErrorCode::kSpaceMismatch);
  EXPECT_TRUE(shard.get_node().process.list_incidents().empty());
  EXPECT_EQ(shard.get_node().replica->acquire_snapshot(SpaceId{1}).error(), proto::EXCLUSION_UNVERIFIED);
}

TEST(VectorReplica, every_kind_of_drift_is_repaired_and_never_searchable) {
  TestShard shard;
  shard.load_passages(500);
  size_t incident_index = 0;
  for (const std::string& fields : kDriftBodies) {
    SCOPED_TRACE(fields);
    ASSERT_TRUE(shard.inject_fault(fields + R"(, "stored_fraction": 1)"));
    EXPECT_TRUE(shard.is_exact_or_excluded());
    shard.write({{"during", "Written in zanzibar during " + fields},
                 {fmt::format("passage-{}", incident_index + 1), std::nullopt}});
    EXPECT_TRUE(shard.is_exact_or_excluded());
    EXPECT_NE(SpaceId{shard.wait_for_repair(incident_index++).measured_space()}, get_reference_space());
  }
  EXPECT_EQ(shard.get_node().process.list_incidents().size(), kDriftBodies.size());
}

TEST(VectorReplica, drifted_vectors_are_tagged_with_their_space_and_wait_for_a_grant) {
  TestShard shard;
  shard.load_passages(3000);
  shard.set_may_repair(false);
  TestNode& node = shard.get_node();
  const VerifiedSnapshot snapshot = node.replica->acquire_snapshot(get_reference_space()).value();
  EXPECT_EQ(shard.inject_fault(R"("kind": "partial_upgrade", "stored_fraction": 1)")->reembedded_count(),
            3000);
  EXPECT_FALSE(snapshot.is_still_verified());
  ASSERT_TRUE(wait_until([&] { return node.process.list_incidents().at(0).measured_space() != 0; }));
  EXPECT_EQ(node.replica->acquire_snapshot(get_reference_space()).error(), proto::EXCLUSION_DRIFTED);
  EXPECT_TRUE(node.replica->get_report().needs_repair_grant());
  const SpaceId tag =
      node.store->create_view()->find_vector(get_reference_space(), 7).value()->measured_space;

  shard.set_may_repair(true);
  const proto::DriftIncident incident = shard.wait_for_repair();
  EXPECT_EQ(tag, SpaceId{incident.measured_space()});
  EXPECT_FALSE(incident.explanation().empty());
  EXPECT_EQ(incident.damaged_vector_count(), 3000);
  EXPECT_EQ(incident.reembedded_vector_count(), 3000);
}

TEST(VectorReplica, perturbed_vectors_are_detected_and_embedded_again) {
  TestShard shard;
  shard.load_passages(3000);
  shard.set_may_repair(false);
  // Jitter alone raises no alarm.
  ASSERT_TRUE(shard.inject_fault(
      R"("kind": "jitter", "magnitude": 0.0001, "stored_fraction": 1, "perturb_stored": true)"));
  EXPECT_EQ(shard.get_node().replica->acquire_snapshot(get_reference_space()).error(),
            proto::EXCLUSION_DRIFTED);
  shard.set_may_repair(true);
  const proto::DriftIncident incident = shard.wait_for_repair();
  EXPECT_EQ(incident.damaged_vector_count(), 3000);
  EXPECT_EQ(incident.reembedded_vector_count(), 3000);
}

TEST(VectorReplica, rare_token_is_caught_on_the_primary_and_on_a_secondary_by_its_first_write) {
  TestShard shard(2);
  for (size_t index = 0; index < 2; ++index) {
    ASSERT_TRUE(shard.inject_fault(kDriftBodies[1], index));
  }
  shard.write({{"a", "venue in zanzibar"}});
  for (size_t index = 0; index < 2; ++index) {
    EXPECT_EQ(shard.get_node(index).process.list_incidents().size(), 1);
    EXPECT_TRUE(shard.is_exact_or_excluded(index));
  }
  shard.wait_for_repair(0, 0);
  shard.wait_for_repair(0, 1);
}

TEST(VectorReplica, jitter_raises_no_alarm) {
  TestShard shard;
  shard.load_passages(1000);
  ASSERT_TRUE(shard.inject_fault(R"("kind": "jitter", "magnitude": 0.0001, "stored_fraction": 1)"));
  shard.load_passages(2000);
  EXPECT_TRUE(shard.wait_until_exact());
  EXPECT_TRUE(shard.get_node().process.list_incidents().empty());
}

TEST(VectorReplica, rejects_a_stored_fraction_above_one) {
  TestShard shard;
  EXPECT_EQ(shard.inject_fault(R"("kind": "weights", "stored_fraction": 1.5)").error().code,
            ErrorCode::kInvalidArgument);
}

TEST(VectorReplica, start_up_repairs_only_the_vectors_that_were_altered_on_disk) {
  TestShard shard;
  shard.load_passages(4000);
  shard.reopen_replica(0, [](ShardStore& store) {
    for (const Version version : {1, 1500, 4000}) {
      flip_stored_bit(store, version);
    }
  });
  const proto::DriftIncident incident = shard.wait_for_repair();
  EXPECT_EQ(incident.detector(), "scrub");
  EXPECT_EQ(incident.damaged_vector_count(), 3);
  EXPECT_EQ(incident.reembedded_vector_count(), 3);
}

TEST(VectorReplica, background_scrub_finds_a_vector_that_changes_on_disk) {
  TestShard shard(1, std::chrono::milliseconds(10));
  shard.load_passages(1500);
  flip_stored_bit(*shard.get_node().store, 1400);
  const proto::DriftIncident incident = shard.wait_for_repair();
  EXPECT_EQ(incident.detector(), "scrub");
  EXPECT_EQ(incident.reembedded_vector_count(), 1);
}

TEST(VectorReplica, background_scrub_repairs_metadata_that_changes_in_memory) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "the flipped bit is a deliberate data race with the scrub";
#endif
  for (const bool is_buffered : {false, true}) {
    TestShard shard(1, std::chrono::milliseconds(10));
    shard.write({{"unknown", std::nullopt}});
    ASSERT_TRUE(shard.wait_until_exact());
    TestShard::Writes writes;
    for (int index = 0; index < 130; ++index) {
      writes.emplace_back(std::to_string(index), "text");
    }
    proto::WriteBatch batch = shard.make_batch(writes);
    for (proto::Mutation& mutation : *batch.mutable_mutations()) {
      mutation.set_metadata(R"({"client":"acme"})");
    }
    shard.log_batch(batch);
    const auto get_snapshot = [&] {
      EXPECT_TRUE(shard.wait_until_exact());
      return shard.get_node().replica->acquire_snapshot(get_reference_space()).value().index;
    };
    const AttributeIndex::Pointer attributes = get_snapshot()->get_segments().at(0).attributes;
    if (is_buffered) {
      AttributeTestPeer::flip_buffered_attribute_bit(*attributes);
    } else {
      AttributeTestPeer::flip_posting_bit(*attributes->get_parts()[0].table);
    }

    const proto::DriftIncident incident = shard.wait_for_repair();
    EXPECT_EQ(incident.detector(), "scrub");
    EXPECT_EQ(incident.damaged_vector_count(), is_buffered ? 1 : 128);
    const Filter filter = parse_filter_text(R"({"client":"acme"})").value();
    const IndexSnapshotPointer snapshot = get_snapshot();
    EXPECT_EQ(count_visible_rows(*snapshot, select_rows(*snapshot, filter, TimePoint::max()).value()),
              writes.size());
  }
}

TEST(VectorReplica, background_scrub_reports_an_id_that_changes_in_memory) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "the flipped bit is a deliberate data race with the scrub";
#endif
  TestShard shard(1, std::chrono::milliseconds(10));
  shard.load_passages(100);
  ASSERT_TRUE(shard.wait_until_exact());
  const auto snapshot = shard.get_node().replica->acquire_snapshot(get_reference_space()).value().index;
  const_cast<char&>(snapshot->get_segments().at(0).segment->get_id(7).stem.front()) ^= 1;
  EXPECT_TRUE(wait_until([&] { return shard.get_node().is_source_damaged.load(); }));
}

TEST(VectorReplica, check_request_finds_only_a_damaged_vector) {
  TestShard shard;
  shard.load_passages(10);
  flip_stored_bit(*shard.get_node().store, 4);
  EXPECT_EQ(shard.request_check(3)->damaged_count(), 0);
  EXPECT_EQ(shard.request_check(999)->damaged_count(), 0);
  EXPECT_EQ(shard.request_check(4)->damaged_count(), 1);
  EXPECT_EQ(shard.wait_for_repair().detector(), "query_witness");
}

TEST(VectorReplica, wrong_logged_digest_is_corrected_through_the_log) {
  TestShard shard(2);
  proto::WriteBatch batch = shard.make_batch({{"a", "first text"}, {"b", "second text"}});
  batch.mutable_mutations(1)->set_code_digests(0, 1);
  shard.log_batch(batch);
  EXPECT_TRUE(shard.is_exact_or_excluded());
  shard.wait_for_repair(0, 0);
  shard.wait_for_repair(0, 1);
}

TEST(VectorReplica, stays_exact_through_random_writes_faults_and_restarts) {
  TestShard shard(2, std::chrono::milliseconds(10));
  shard.load_passages(3000);
  std::mt19937 random(1);
  for (int round = 0; round < 4; ++round) {
    const size_t victim = random() % 2;
    ASSERT_TRUE(shard.inject_fault(
        fmt::format(R"("kind": "weights", "stored_fraction": 0.5, "seed": {})", round), victim));
    if (round % 2 == 1) {
      shard.reopen_replica(victim);
    }
    ASSERT_TRUE(wait_until([&] {
      const std::string id = fmt::format("passage-{}", random() % 3000);
      shard.write({{id, random() % 3 == 0 ? std::nullopt : std::optional(fmt::format("edit {}", random()))}});
      return shard.get_node(victim).replica->acquire_snapshot(get_reference_space()).has_value();
    }));
    EXPECT_TRUE(shard.wait_until_exact(0));
    EXPECT_TRUE(shard.wait_until_exact(1));
  }
}

}  // namespace
}  // namespace driftless
