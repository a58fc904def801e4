#include "benchmark/request_sender.h"

#include <gtest/gtest.h>

#include <future>

#include "http/server.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;

std::string format_answer(bool is_partial) {
  return fmt::format(R"({{"hits":[{{"id":"a","distance":1,"text":"],\"space\":\"","metadata":{{"a":[],)"
                     R"("space":"b"}}}}],"space":"{}","partial":{},"took_ms":2.5,"shards":{{"total":4,)"
                     R"("searched":3,"excluded":[{{"shard":2,"reason":"drifted"}}]}},"next_cursor":null}})",
                     format_space_id(SpaceId{7}), is_partial);
}

TEST(ParseAnswer, skips_hits_whose_text_and_metadata_resemble_the_following_members) {
  const Answer answer = parse_answer_without_hits(format_answer(true)).value();
  EXPECT_EQ(answer.space, SpaceId{7});
  EXPECT_TRUE(answer.is_partial);
  EXPECT_EQ(answer.excluded_shards, std::vector<uint32_t>{2});
  EXPECT_EQ(answer.took_ms, 2.5);
  EXPECT_FALSE(parse_answer_without_hits(R"({"hits":[)"));
}

// The first request goes to gateway 0, which answers only once are_resumed_[0] is set.
class RequestSenderTest : public testing::Test {
 protected:
  void TearDown() override {
    client_loop_.stop();
    server_loop_.stop();
  }

  std::future<int> send_search(int first_status, HttpResponse hedge_response) {
    responses_ = {HttpResponse{.status = first_status, .body = format_answer(false)},
                  std::move(hedge_response)};
    std::vector<std::unique_ptr<HttpClient>> clients;
    for (size_t index = 0; index < 2; ++index) {
      HttpServer& server = servers_.emplace_back(
          std::vector{&server_loop_}, std::bind_front(&RequestSenderTest::handle_request, this, index));
      clients.push_back(
          HttpClient::create(client_loop_, "http://" + server.listen("127.0.0.1:0").value()).value());
    }
    sender_.emplace(client_loop_, std::move(clients), chooser_, &policy_);
    client_loop_.post([this] {
      sender_->send_request(
          record_, {"POST", "/v1/search", "{}"}, 60s,
          [this](const Result<HttpResponse>& response) { status_.set_value(response.value().status); });
    });
    return status_.get_future();
  }

  Task<HttpResponse> handle_request(size_t index, HttpRequest /*request*/) {
    if (index == 1) {
      hedge_arrival_.set_value();
    }
    while (!are_resumed_[index]) {
      co_await sleep_for(1ms);
    }
    co_return responses_[index];
  }

  EventLoop server_loop_{"server"};
  EventLoop client_loop_{"client"};
  std::array<HttpResponse, 2> responses_;
  std::array<std::atomic<bool>, 2> are_resumed_{false, true};
  std::promise<void> hedge_arrival_;
  std::promise<int> status_;
  std::deque<HttpServer> servers_;
  GatewayChooser chooser_{2, /*is_round_robin=*/false};
  HedgePolicy policy_{2};
  RequestRecord record_;
  std::optional<RequestSender> sender_;
};

TEST_F(RequestSenderTest, takes_the_full_answer_of_a_hedge) {
  EXPECT_EQ(send_search(200, {.body = format_answer(false)}).get(), 200);
  EXPECT_TRUE(record_.is_hedged);
  EXPECT_EQ(record_.gateway_index, 1);
}

TEST_F(RequestSenderTest, waits_for_the_first_request_after_a_partial_answer) {
  std::future<int> status = send_search(200, {.body = format_answer(true)});
  hedge_arrival_.get_future().wait();
  EXPECT_EQ(status.wait_for(50ms), std::future_status::timeout);
  are_resumed_[0] = true;
  EXPECT_EQ(status.get(), 200);
  EXPECT_EQ(record_.gateway_index, 0);
}

TEST_F(RequestSenderTest, reports_the_failure_of_the_first_request_only_if_the_hedge_fails_too) {
  are_resumed_[1] = false;
  std::future<int> status = send_search(503, {.status = 429});
  hedge_arrival_.get_future().wait();
  are_resumed_[0] = true;
  EXPECT_EQ(status.wait_for(50ms), std::future_status::timeout);
  are_resumed_[1] = true;
  EXPECT_EQ(status.get(), 503);
}

}  // namespace
}  // namespace driftless
