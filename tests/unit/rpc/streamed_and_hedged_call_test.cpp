#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "proto/write.pb.h"
#include "rpc/hedged_call.h"
#include "rpc/server.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class StreamedAndHedgedCallTest : public testing::Test {
 protected:
  void TearDown() override { loop.stop(); }

  std::string start_server(void (*send_reply)(const ReplyStream&)) {
    RpcServer& server = *servers.emplace_back(std::make_unique<RpcServer>(loop));
    server.register_streamed<proto::GetRequest>(
        [send_reply](const proto::GetRequest&, const ReplyStream& stream) { send_reply(stream); });
    return server.listen("127.0.0.1:0").value();
  }

  Result<std::string> find_answering_peer(const std::vector<std::string>& addresses) {
    return wait_for_result<std::string>(30s, [&](Callback<void(Result<std::string>)> on_done) {
      call_hedged(loop, client, {addresses, get_method_id<proto::GetRequest>(), "", Clock::now() + 30s, 5ms},
                  [on_done = std::move(on_done)](const Result<HedgedReply>& reply) mutable {
                    on_done(reply.map([](const HedgedReply& view) { return std::string(view.address); }));
                  });
    });
  }

  EventLoop loop{"test"};
  RpcClient client{loop};
  std::vector<std::unique_ptr<RpcServer>> servers;
};

TEST_F(StreamedAndHedgedCallTest, delivers_the_parts_of_a_reply_before_its_end) {
  const std::string address = start_server([](const ReplyStream& stream) {
    stream.send_part("a");
    stream.send_part("b");
    stream.finish(make_error(ErrorCode::kOverloaded, "expected failure"));
  });
  std::vector<std::string> parts;
  const Result<size_t> result = wait_for_result<size_t>(30s, [&](Callback<void(Result<size_t>)> on_done) {
    client.call_serialized(
        address, get_method_id<proto::GetRequest>(), "", 30s,
        [on_done = std::move(on_done)](Result<std::string_view> reply) mutable {
          on_done(reply.map(&std::string_view::size));
        },
        [&](std::string_view part) { parts.emplace_back(part); });
  });
  EXPECT_THAT(parts, ElementsAre("a", "b"));
  EXPECT_EQ(result.error().code, ErrorCode::kOverloaded);
}

TEST_F(StreamedAndHedgedCallTest, passes_over_silent_and_failing_peers) {
  const std::string silent = start_server([](const ReplyStream&) {});
  const std::string failing = start_server(
      [](const ReplyStream& stream) { stream.finish(make_error(ErrorCode::kDrifted, "expected failure")); });
  const std::string healthy = start_server([](const ReplyStream& stream) { stream.finish(""); });
  EXPECT_EQ(find_answering_peer({silent, failing, healthy}).value(), healthy);
  EXPECT_EQ(find_answering_peer({failing}).error().code, ErrorCode::kDrifted);
}

}  // namespace
}  // namespace driftless
