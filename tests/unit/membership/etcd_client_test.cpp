// Checks the client, and what the controller assumes about etcd, against a real server.
#include "membership/etcd_client.h"

#include <gmock/gmock.h>

#include "http/server.h"
#include "unit/membership/etcd_server.h"

namespace driftless {
namespace {

using testing::HasSubstr;

EtcdTransaction make_writes(const std::string& prefix, size_t count, size_t value_size_bytes) {
  EtcdTransaction transaction;
  for (size_t index = 0; index < count; ++index) {
    const std::string key = fmt::format("{}{:04}", prefix, index);
    transaction.conditions.push_back({key, 0});
    transaction.writes.push_back({key, std::string(value_size_bytes, 'x')});
  }
  return transaction;
}

class EtcdClientTest : public testing::Test {
 protected:
  EtcdServer server;
  std::unique_ptr<EtcdClient> etcd = server.create_client();
};

TEST_F(EtcdClientTest, applies_transaction_only_at_expected_revisions) {
  const std::string binary_value("\0\xff\n", 3);
  const EtcdRevision revision = etcd->commit({{{"a", 0}}, {{"a", binary_value}, {"b", "1"}}}).value();
  EXPECT_EQ(etcd->get_entry("a").value()->value, binary_value);
  EXPECT_EQ(etcd->get_entry("a").value()->revision, revision);

  EXPECT_EQ(etcd->commit({{{"a", revision}, {"b", 0}}, {{"a", "lost"}}}).error().code, ErrorCode::kConflict);
  EXPECT_EQ(etcd->get_entry("a").value()->value, binary_value);

  ASSERT_TRUE(etcd->commit({{{"a", revision}}, {{"a", std::nullopt}}}));
  EXPECT_FALSE(etcd->get_entry("a").value());
}

TEST_F(EtcdClientTest, accepts_transaction_at_operation_limit_and_refuses_larger) {
  EXPECT_TRUE(etcd->commit(make_writes("fits/", kMaxEtcdOperationCount, 10 << 10)));
  EXPECT_THAT(etcd->commit(make_writes("many/", kMaxEtcdOperationCount + 1, 1)).error().message,
              HasSubstr("too many operations"));
  EXPECT_THAT(etcd->commit(make_writes("large/", kMaxEtcdOperationCount, 13 << 10)).error().message,
              HasSubstr("too large"));
}

TEST_F(EtcdClientTest, lists_prefix_larger_than_one_reply) {
  for (int batch = 0; batch < 5; ++batch) {
    ASSERT_TRUE(etcd->commit(make_writes(fmt::format("p/{}/", batch), 100, 10 << 10)));
  }
  ASSERT_TRUE(etcd->commit({{}, {{"p", "before"}, {"p0", "after"}}}));
  const auto entries = etcd->list_entries("p/").value();
  ASSERT_EQ(entries.size(), 500);
  EXPECT_EQ(entries.front().key, "p/0/0000");
  EXPECT_EQ(entries.back().key, "p/4/0099");
  EXPECT_TRUE(etcd->list_entries("missing/").value().empty());
}

TEST_F(EtcdClientTest, deletes_key_when_its_lease_ends) {
  const EtcdLease lease = etcd->grant_lease(std::chrono::seconds(60)).value();
  ASSERT_TRUE(etcd->commit({{}, {{"revoked", "1", lease}}}));
  EXPECT_TRUE(etcd->renew_lease(lease));
  ASSERT_TRUE(etcd->revoke_lease(lease));
  EXPECT_FALSE(etcd->get_entry("revoked").value());
  EXPECT_EQ(etcd->renew_lease(lease).error().code, ErrorCode::kNotFound);

  ASSERT_TRUE(etcd->commit({{}, {{"expired", "1", etcd->grant_lease(std::chrono::seconds(2)).value()}}}));
  EXPECT_TRUE(wait_until([&] { return !etcd->get_entry("expired").value(); }));
}

TEST_F(EtcdClientTest, lists_page_of_largest_api_keys_beyond_four_mebibytes) {
  const std::string value(size_t{256} << 10, 'x');
  for (int index = 0; index < 18; ++index) {
    ASSERT_TRUE(etcd->commit({{}, {{fmt::format("large/{}", index), value}}}));
  }
  const auto entries = etcd->list_entries("large/");
  ASSERT_TRUE(entries) << entries.error().message;
  EXPECT_EQ(entries->size(), 18);
}

TEST_F(EtcdClientTest, repeats_failed_page_with_fewer_entries) {
  ASSERT_TRUE(etcd->commit(make_writes("p/", 100, 10)));
  EventLoop loop("failing-member");
  std::atomic<int> failure_count = 0;
  HttpServer failing_member({&loop}, [&](const HttpRequest&) {
    ++failure_count;
    return make_ready_task(HttpResponse{.status = 429, .body = R"({"error":"message larger than max"})"});
  });
  const std::string failing_url = "http://" + failing_member.listen("127.0.0.1:0").value();
  const auto client = EtcdClient::create(server.get_loop(), {failing_url, server.get_url()}).value();
  EXPECT_EQ(client->list_entries("p/").value().size(), 100);
  EXPECT_FALSE(EtcdClient::create(server.get_loop(), {failing_url}).value()->list_entries("p/"));
  EXPECT_EQ(failure_count, 3);
  loop.stop();
}

TEST_F(EtcdClientTest, keeps_revisions_through_compaction_and_restart) {
  const EtcdRevision old_revision = etcd->commit({{}, {{"old", "1"}}}).value();
  const EtcdRevision new_revision = etcd->commit({{}, {{"new", "1"}}}).value();
  EXPECT_TRUE(etcd->compact_history(new_revision));
  EXPECT_TRUE(etcd->compact_history(old_revision));
  server.kill_process();
  server.start();
  EXPECT_TRUE(server.create_client()->commit({{{"old", old_revision}}, {{"old", "2"}}}));
}

TEST_F(EtcdClientTest, moves_to_next_endpoint_after_failure) {
  EventLoop loop("failing-member");
  HttpServer failing_member({&loop}, [](const HttpRequest&) {
    return make_ready_task(HttpResponse{.status = 503, .body = R"({"error":"etcdserver: no leader"})"});
  });
  const std::string failing_url = "http://" + failing_member.listen("127.0.0.1:0").value();
  const auto client = EtcdClient::create(server.get_loop(), {failing_url, server.get_url()}).value();
  EXPECT_THAT(client->get_entry("a").error().message, HasSubstr("no leader"));
  EXPECT_TRUE(client->get_entry("a"));
  EXPECT_TRUE(client->get_entry("a"));
  loop.stop();
}

}  // namespace
}  // namespace driftless
