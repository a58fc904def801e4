#include <gtest/gtest.h>

#include <latch>

#include "proto/control.pb.h"
#include "proto/write.pb.h"
#include "rpc/broadcast_call.h"
#include "rpc/client.h"
#include "rpc/frame.h"
#include "rpc/server.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;
using proto::StoredPassage;

StoredPassage make_request(std::string id, std::string text = "") {
  StoredPassage request;
  request.set_id(std::move(id));
  request.set_text(std::move(text));
  return request;
}

class RpcTest : public testing::Test {
 protected:
  void SetUp() override { start_server("127.0.0.1:0"); }
  void TearDown() override {
    client_loop_.stop();
    stop_server();
  }

  void start_server(const std::string& address) {
    server_loop_ = std::make_unique<EventLoop>("server");
    server_ = std::make_unique<RpcServer>(*server_loop_, server_credentials_, "node-1");
    server_->allow_without_membership<proto::GetResponse>();
    server_->register_method<proto::GetResponse, StoredPassage>(
        [](const proto::GetResponse&, Responder<StoredPassage> respond) { respond(StoredPassage()); });
    server_->register_method<StoredPassage, StoredPassage>(
        [count = uint64_t{0}](StoredPassage request, Responder<StoredPassage> respond) mutable {
          request.set_version(++count);
          if (request.id() == "fail") {
            respond(make_error(ErrorCode::kNotPrimary, "expected failure"));
          } else if (request.id() != "ignore") {
            respond(request);
          }
        });
    address_ = server_->listen(address).value();
  }

  void stop_server() {
    server_loop_->stop();
    server_.reset();
    server_loop_.reset();
  }

  Result<StoredPassage> call(const StoredPassage& request, Duration timeout = 30s) {
    return client_.call_blocking<StoredPassage>(address_, request, timeout);
  }

  EventLoop client_loop_{"client"};
  RpcCredentials client_credentials_;
  RpcCredentials server_credentials_;
  RpcClient client_{client_loop_, client_credentials_};
  std::unique_ptr<EventLoop> server_loop_;
  std::unique_ptr<RpcServer> server_;
  std::string address_;
};

TEST_F(RpcTest, returns_small_and_large_replies) {
  for (const size_t text_bytes : {0, 10, 70'000, 40'000'000, 10}) {
    const std::string text(text_bytes, 'x');
    EXPECT_TRUE(call(make_request("a", text)).value().text() == text);
  }
}

TEST_F(RpcTest, returns_the_handler_error) {
  const Error error = call(make_request("fail")).error();
  EXPECT_EQ(error.code, ErrorCode::kNotPrimary);
  EXPECT_EQ(error.message, "expected failure");
}

TEST_F(RpcTest, delivers_requests_in_call_order) {
  constexpr uint64_t kCallCount = 20000;
  std::latch done(kCallCount);
  for (uint64_t number = 1; number <= kCallCount; ++number) {
    client_.call<StoredPassage>(address_, make_request("a"), 30s, [&, number](Result<StoredPassage> reply) {
      EXPECT_EQ(reply.value().version(), number);
      done.count_down();
    });
  }
  done.wait();
}

TEST_F(RpcTest, times_out_and_keeps_the_connection) {
  EXPECT_EQ(call(make_request("ignore"), 20ms).error().code, ErrorCode::kTimeout);
  EXPECT_EQ(call(make_request("a")).value().version(), 2);
}

TEST_F(RpcTest, reconnects_after_a_server_restart) {
  ASSERT_TRUE(call(make_request("a")));
  stop_server();
  EXPECT_EQ(call(make_request("a")).error().code, ErrorCode::kUnavailable);
  start_server(address_);
  EXPECT_TRUE(call(make_request("a")));
}

TEST_F(RpcTest, refuses_an_unknown_method_and_a_port_in_use) {
  EXPECT_FALSE(client_.call_blocking<StoredPassage>(address_, proto::GetRequest(), 30s));
  EXPECT_EQ(RpcServer(client_loop_).listen(address_).error().code, ErrorCode::kIoError);
}

TEST_F(RpcTest, refuses_a_peer_of_another_cluster) {
  server_credentials_.membership.set_cluster_id("new");
  client_credentials_.membership.set_cluster_id("old");
  EXPECT_EQ(call(make_request("a")).error().code, ErrorCode::kClusterMismatch);
  EXPECT_FALSE(client_.call_blocking<StoredPassage>(address_, proto::GetResponse(), 30s));
  client_credentials_.membership.set_cluster_id("new");
  EXPECT_EQ(call(make_request("a")).value().version(), 1);
}

TEST_F(RpcTest, runs_no_request_that_is_addressed_to_another_process) {
  const auto call_process = [&](std::string_view name) {
    return client_.call_blocking<StoredPassage>(format_peer_address(name, address_), make_request("a"), 30s);
  };
  client_.send(format_peer_address("node-2", address_), make_request("a"));
  EXPECT_EQ(call_process("node-2").error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(call_process("other@node-1").error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(call_process("node-1").value().version(), 1);
}

TEST_F(RpcTest, counts_one_reply_of_a_process_that_two_names_list) {
  using Replies = RepliesByName<StoredPassage>;
  const Result<Replies> replies =
      wait_for_result<Replies>(30s, [&](Callback<void(Result<Replies>)> on_replies) {
        call_peers<StoredPassage>(client_, {{"node-1", address_}, {"node-2", address_}}, make_request("a"),
                                  30s, std::move(on_replies));
      });
  EXPECT_TRUE(replies.value().at("node-1"));
  EXPECT_FALSE(replies.value().at("node-2"));
}

TEST_F(RpcTest, checks_the_cluster_of_a_peer_that_joins_on_an_open_connection) {
  client_credentials_.membership.set_cluster_id("old");
  EXPECT_TRUE(client_.call_blocking<StoredPassage>(address_, proto::GetResponse(), 30s));
  EXPECT_EQ(call(make_request("a")).error().message, "the peer has not joined the cluster yet");
  server_credentials_.membership.set_cluster_id("new");
  EXPECT_FALSE(call(make_request("a")));
}

TEST_F(RpcTest, serves_only_designated_methods_to_a_caller_without_a_cluster) {
  server_credentials_.membership.set_cluster_id("new");
  EXPECT_EQ(call(make_request("a")).error().message, "the caller has not joined the cluster yet");
  EXPECT_TRUE(client_.call_blocking<StoredPassage>(address_, proto::GetResponse(), 30s));
}

TEST_F(RpcTest, refuses_request_with_unknown_field_before_its_handler_runs) {
  StoredPassage request = make_request("a");
  ASSERT_TRUE(request.MergeFromString("\xC0\x3E\x01"));
  EXPECT_TRUE(call(request).error().message.starts_with(
      "driftless.proto.StoredPassage has field 1000, which release"));
  EXPECT_EQ(call(make_request("a")).value().version(), 1);
}

TEST(MessageTest, refuses_unknown_fields_and_enum_values_at_any_depth) {
  const auto is_accepted = [](const proto::HeartbeatRequest& request) {
    return parse_message<proto::HeartbeatRequest>(request.SerializeAsString()).has_value();
  };
  proto::HeartbeatRequest known;
  known.mutable_report()->add_replicas()->mutable_log()->set_shard(1);
  (*known.mutable_known_commits())[1].set_epoch(1);
  EXPECT_TRUE(is_accepted(known));

  proto::HeartbeatRequest request = known;
  ASSERT_TRUE(request.mutable_report()->mutable_replicas(0)->mutable_log()->MergeFromString("\xC0\x3E\x01"));
  EXPECT_FALSE(is_accepted(request));
  request = known;
  ASSERT_TRUE(request.mutable_known_commits()->at(1).MergeFromString("\xC0\x3E\x01"));
  EXPECT_FALSE(is_accepted(request));
  request = known;
  request.add_known_members()->set_role(static_cast<proto::MemberRole>(3));
  EXPECT_FALSE(is_accepted(request));
}

TEST(FrameTest, refuses_a_cluster_version_above_the_supported_ones) {
  std::string bytes;
  append_frame(bytes, {.cluster_version = ClusterVersion{to_underlying(get_release().max_version) + 1}});
  std::string_view input = bytes;
  EXPECT_TRUE(consume_frame(input).error().message.starts_with("the peer has cluster version"));
}

TEST(FrameTest, names_both_versions_from_the_first_three_bytes) {
  std::string_view input = "DL\x01";
  EXPECT_TRUE(consume_frame(input).error().message.starts_with("RPC version mismatch: expected=6, actual=1"));
}

TEST(FrameTest, waits_for_the_whole_frame_and_rejects_other_protocols) {
  std::string bytes;
  append_frame(bytes, {.method = MethodId{7}, .call_id = 9, .payload = "payload"});
  for (size_t length = 0; length < bytes.size(); ++length) {
    std::string_view prefix(bytes.data(), length);
    EXPECT_FALSE(consume_frame(prefix).value());
  }
  std::string_view input = bytes;
  EXPECT_EQ(consume_frame(input).value()->payload, "payload");
  EXPECT_TRUE(input.empty());
  input = "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n";
  EXPECT_FALSE(consume_frame(input));
}

}  // namespace
}  // namespace driftless
