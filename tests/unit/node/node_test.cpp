#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "common/files/file.h"
#include "common/metrics.h"
#include "unit/node/test_cluster.h"

namespace driftless {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Every replica that misses a few writes then needs a snapshot.
constexpr ReplicaOptions kShortLog{.min_retained_bytes = 100, .max_retained_bytes = 200};

void write_numbered_passages(TestCluster& cluster, int count) {
  for (int index = 0; index < count; ++index) {
    ASSERT_TRUE(
        cluster.write(cluster.make_write(0, {{std::to_string(index), fmt::format("clause {}", index)}})));
  }
}

// Scans with the default objective. If the fence of a shard other than failed_shard is late, it repeats the
// scan once, with the rest of 800 ms as the fence timeout. A default search is refused after that time.
auto scan_shards(TestCluster& cluster, int node, proto::ScanRequest request,
                 std::optional<uint32_t> failed_shard = std::nullopt) {
  const TimePoint start_time = Clock::now();
  const auto send_scan = [&] { return cluster.call<proto::ScanResponse>(node, request).value().replies(0); };
  auto reply = send_scan();
  const bool is_delayed = std::ranges::any_of(reply.excluded(), [&](const auto& exclusion) {
    return exclusion.shard() != failed_shard && exclusion.reason() == proto::EXCLUSION_DELAYED;
  });
  const Duration remaining_time = start_time + std::chrono::milliseconds(800) - Clock::now();
  if (is_delayed && remaining_time > Duration::zero()) {
    // A node's fence timeout is twice the search's age.
    request.set_search_age_us(remaining_time / 2 / std::chrono::microseconds(1));
    reply = send_scan();
  }
  return reply;
}

// Returns the IDs of the hits, concatenated in their order.
std::string scan_ids(TestCluster& cluster, int node, std::string_view query,
                     const std::vector<uint32_t>& shards) {
  const auto response = scan_shards(cluster, node, cluster.make_scan(query, shards));
  EXPECT_THAT(response.excluded(), IsEmpty());
  std::string ids;
  for (const proto::ScanHit& hit : response.hits()) {
    EXPECT_GT(hit.text_bytes(), 0);
    ids += hit.id();
  }
  return ids;
}

TEST(NodeTest, serves_acknowledged_writes_from_every_replica) {
  TestCluster cluster(2, 3);
  for (int round = 0; round < 20; ++round) {
    const std::string text = fmt::format("governing law {}", round);
    ASSERT_TRUE(cluster.write(cluster.make_write(0, {{"c", text}})));
    ASSERT_TRUE(cluster.write(cluster.make_write(1, {{"b", round % 2 == 0 ? "termination" : ""}})));
    EXPECT_EQ(scan_ids(cluster, round % 3, text, {0, 1}), round % 2 == 0 ? "cb" : "c");
    EXPECT_EQ(cluster.get_text((round + 1) % 3, 0, "c").value(), text);
  }

  proto::FetchRequest fetch;
  for (const Version version : {19, 21}) {
    proto::PassageReference& reference = *fetch.add_passages();
    reference.set_version(version);
  }
  const auto fetched = cluster.call<proto::FetchResponse>(0, fetch).value();
  EXPECT_EQ(fetched.passages(0).text(), "governing law 18");
  EXPECT_EQ(fetched.passages(1).version(), 0);
}

TEST(NodeTest, ends_a_large_fetch_reply_early) {
  TestCluster cluster(1, 3);
  ASSERT_TRUE(cluster.write(cluster.make_write(0, {{"a", std::string(60'000, 'a')}})));
  proto::FetchRequest fetch;
  for (int index = 0; index < 1000; ++index) {
    fetch.add_passages()->set_version(1);
  }
  const auto fetched = cluster.call<proto::FetchResponse>(0, fetch).value();
  ASSERT_EQ(fetched.passages_size(), 5);  // The first count that reaches 256 KiB.
  EXPECT_EQ(fetched.passages(4).text().size(), 60'000);
}

TEST(NodeTest, refuses_invalid_requests_without_applying_them) {
  TestCluster cluster(1, 3);
  proto::WriteRequest request = cluster.make_write(0, {{"a", "indemnity"}});
  EXPECT_EQ(cluster.attempt_write(1, request).error().code, ErrorCode::kNotPrimary);
  request.set_timeout_ms(0);
  EXPECT_EQ(cluster.attempt_write(0, request).error().code, ErrorCode::kOverloaded);
  request.set_timeout_ms(20'000);
  request.mutable_batch()->mutable_mutations(0)->set_code_digests(0, 1);
  EXPECT_EQ(cluster.attempt_write(0, request).error().code, ErrorCode::kDrifted);
  EXPECT_EQ(cluster.get_text(0, 0, "a").value(), "");

  proto::ScanRequest scan = cluster.make_scan("indemnity", {0, 7});
  const auto response = scan_shards(cluster, 0, scan);
  ASSERT_EQ(response.excluded_size(), 1);
  EXPECT_EQ(response.excluded(0).shard(), 7);
  scan.mutable_queries(0)->set_filter_number(1);
  EXPECT_EQ(cluster.call<proto::ScanResponse>(0, scan).error().code, ErrorCode::kInvalidArgument);
}

TEST(NodeTest, refuses_an_id_of_another_shard) {
  TestCluster cluster(2, 3);
  const uint32_t wrong_shard = 1 - to_underlying(compute_shard("a", 2));
  EXPECT_THAT(cluster.attempt_write(0, cluster.make_write(wrong_shard, {{"a", "venue"}})).error().message,
              HasSubstr("wrong shard"));
  EXPECT_THAT(cluster.get_text(0, wrong_shard, "a").error().message, HasSubstr("wrong shard"));
  EXPECT_EQ(scan_ids(cluster, 0, "venue", {0, 1}), "");
}

TEST(NodeTest, refuses_a_delayed_put_after_a_later_delete) {
  TestCluster cluster(1, 3);
  const auto delayed_put = cluster.add_ticket(0, cluster.make_write(0, {{"a", "draft"}})).value();
  ASSERT_TRUE(cluster.write(cluster.make_write(0, {{"a", ""}})));
  EXPECT_EQ(cluster.call<proto::WriteResponse>(0, delayed_put).error().code, ErrorCode::kConflict);
  EXPECT_EQ(cluster.get_text(0, 0, "a").value(), "");
}

TEST(NodeTest, refuses_a_delayed_put_after_a_delete_on_another_primary) {
  TestCluster cluster(1, 3);
  const auto delayed_put = cluster.add_ticket(0, cluster.make_write(0, {{"a", "draft"}})).value();
  cluster.set_placement(0, {1, 0, 2});
  ASSERT_TRUE(wait_until([&] {
    return cluster.attempt_write(1, cluster.make_write(0, {{"a", ""}})).has_value();
  }));
  cluster.set_placement(0, {0, 1, 2});
  ASSERT_TRUE(wait_until([&] { return cluster.is_settled(); }));
  EXPECT_THAT(cluster.call<proto::WriteResponse>(0, delayed_put).error().message,
              HasSubstr("epoch mismatch"));
  EXPECT_EQ(cluster.get_text(0, 0, "a").value(), "");
}

TEST(NodeTest, applies_a_write_once_across_failover_and_a_full_restart) {
  TestCluster cluster(1, 3);
  const proto::WriteRequest first = cluster.make_write(0, {{"a", "old"}});
  EXPECT_THAT(cluster.write(first).value().versions(), ElementsAre(1));
  cluster.stop_node(0);
  ASSERT_TRUE(cluster.write(cluster.make_write(0, {{"a", "new"}})));
  cluster.stop_node(1);
  cluster.stop_node(2);
  for (const int node : {0, 1, 2}) {
    cluster.start_node(node);
  }
  EXPECT_THAT(cluster.write(first).value().versions(), ElementsAre(1));
  ASSERT_TRUE(wait_until([&] { return cluster.is_settled(); }));
  EXPECT_EQ(cluster.get_text(0, 0, "a").value(), "new");
}

TEST(NodeTest, serves_healthy_shards_while_another_has_no_majority) {
  TestCluster cluster(2, 4);
  cluster.set_placement(1, {0, 2, 3});
  ASSERT_TRUE(wait_until([&] { return cluster.is_settled() && !cluster.is_reporting(1, 1); }));
  ASSERT_TRUE(cluster.write(cluster.make_write(0, {{"c", "audit rights"}})));
  ASSERT_TRUE(cluster.write(cluster.make_write(1, {{"b", "audit rights"}})));
  EXPECT_EQ(scan_ids(cluster, 0, "audit", {0, 1}), "bc");
  cluster.stop_node(2);
  cluster.stop_node(3);
  const auto response = scan_shards(cluster, 0, cluster.make_scan("audit", {0, 1}), /*failed_shard=*/1);
  ASSERT_EQ(response.hits_size(), 1);
  EXPECT_EQ(response.hits(0).id(), "c");
  ASSERT_EQ(response.excluded_size(), 1);
  EXPECT_EQ(response.excluded(0).shard(), 1);
  EXPECT_EQ(cluster.get_text(0, 1, "b").error().code, ErrorCode::kUnavailable);

  proto::WriteRequest large_write = cluster.make_write(1, {{"b", ""}});
  large_write.mutable_batch()->mutable_mutations(0)->set_text(std::string(size_t{12} << 20, 'x'));
  for (int count = 0; count < 3; ++count) {
    cluster.send(0, large_write);
  }
  EXPECT_THAT(cluster.attempt_write(0, large_write).error().message, HasSubstr("too many pending writes"));
  EXPECT_TRUE(cluster.write(cluster.make_write(0, {{"d", "assignment"}})));
}

TEST(NodeTest, rebuilds_empty_and_outdated_disks_from_snapshots) {
  TestCluster cluster(1, 3, kShortLog);
  ASSERT_TRUE(cluster.write(cluster.make_write(0, {{"deleted", "exclusivity"}})));
  cluster.stop_node(0);
  ASSERT_TRUE(cluster.write(cluster.make_write(0, {{"deleted", ""}})));
  write_numbered_passages(cluster, 20);
  cluster.start_node(0);
  ASSERT_TRUE(wait_until([&] { return cluster.is_settled(); }));
  cluster.stop_node(1);
  std::filesystem::remove_all(cluster.get_database_path(1).parent_path());
  cluster.start_node(1);
  ASSERT_TRUE(wait_until([&] { return cluster.is_settled(); }));
  for (const int node : {0, 1}) {
    EXPECT_EQ(cluster.get_text(node, 0, "deleted").value(), "");
    EXPECT_EQ(cluster.get_text(node, 0, "7").value(), "clause 7");
    EXPECT_EQ(scan_ids(cluster, node, "exclusivity", {0}), scan_ids(cluster, 2, "exclusivity", {0}));
  }
}

TEST(NodeTest, quarantines_a_corrupt_database_and_catches_up) {
  TestCluster cluster(1, 3);
  write_numbered_passages(cluster, 5);
  cluster.stop_node(2);
  std::ofstream(cluster.get_database_path(2) / "CURRENT") << "damaged";
  cluster.start_node(2);
  ASSERT_TRUE(wait_until([&] { return cluster.is_settled(); }));
  EXPECT_EQ(cluster.get_text(2, 0, "3").value(), "clause 3");
  EXPECT_TRUE(std::filesystem::exists(cluster.get_database_path(2).string() + ".corrupt"));
}

TEST(NodeTest, keeps_corrupt_databases_while_no_other_node_has_their_data) {
  TestCluster cluster(1, 3);
  write_numbered_passages(cluster, 5);
  std::vector<std::string> intact_contents;
  for (const int node : {0, 1, 2}) {
    cluster.stop_node(node);
    intact_contents.push_back(read_file(cluster.get_database_path(node) / "CURRENT").value());
    std::ofstream(cluster.get_database_path(node) / "CURRENT") << "damaged";
  }
  const prometheus::Counter& failures = get_counter("node_storage_failures_total", "");
  const double earlier_failure_count = failures.Value();
  for (const int node : {1, 2}) {
    cluster.start_node(node);
  }
  ASSERT_TRUE(wait_until([&] { return failures.Value() >= earlier_failure_count + 4; }));
  for (const int node : {1, 2}) {
    EXPECT_FALSE(std::filesystem::exists(cluster.get_database_path(node).string() + ".corrupt"));
    ASSERT_TRUE(write_file_atomically(cluster.get_database_path(node) / "CURRENT", intact_contents[node]));
  }
  EXPECT_TRUE(wait_until([&] { return cluster.get_text(2, 0, "3").value_or("") == "clause 3"; }));
}

}  // namespace
}  // namespace driftless
