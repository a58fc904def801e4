#include <gtest/gtest.h>

#include <latch>

#include "common/limits.h"
#include "http/client.h"
#include "http/parser.h"
#include "http/server.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;

class HttpTest : public testing::Test {
 protected:
  void SetUp() override {
    client_ = HttpClient::create(client_loop_, "http://" + server_.listen("127.0.0.1:0").value(), nullptr,
                                 {{"X-Default", "1"}})
                  .value();
  }
  void TearDown() override {
    client_loop_.stop();
    server_loop_.stop();
  }

  static Task<HttpResponse> echo_request(HttpRequest request) {
    if (request.target == "/overloaded") {
      co_return make_error_response({ErrorCode::kOverloaded, "queue \"a\" is full"});
    }
    if (request.target == "/throws") {
      co_return HttpResponse{.body = request.body.substr(1)};
    }
    co_return HttpResponse{.body = request.method + request.target +
                                   std::string(find_header(request.headers, "x-default")) + request.body};
  }

  EventLoop server_loop_{"server"};
  EventLoop client_loop_{"client"};
  HttpServer server_{{&server_loop_}, echo_request};
  std::unique_ptr<HttpClient> client_;
};

TEST_F(HttpTest, echoes_bodies_up_to_the_limit) {
  for (const size_t body_bytes : {size_t{0}, size_t{100}, kMaxRequestBodyBytes, size_t{1}}) {
    const std::string body(body_bytes, 'x');
    EXPECT_TRUE(client_->send_blocking({"PUT", "/a", body}, 60s).value().body == "PUT/a1" + body);
  }
}

TEST_F(HttpTest, refuses_a_body_above_the_limit) {
  const auto response =
      client_->send_blocking({"PUT", "/a", std::string(kMaxRequestBodyBytes + 1, 'x')}, 60s);
  EXPECT_EQ(response.value().status, 413);
  EXPECT_EQ(client_->send_blocking({.target = "/a"}, 60s).value().status, 200);
}

TEST_F(HttpTest, refuses_a_partial_body) {
  const HttpRequest request{
      .method = "PUT", .target = "/a", .body = "ab", .headers = {{"Content-Range", "bytes 0-1/4"}}};
  EXPECT_EQ(client_->send_blocking(request, 60s).value().status, 400);
}

TEST_F(HttpTest, carries_errors_to_the_client) {
  const HttpResponse response = client_->send_blocking({.target = "/overloaded"}, 60s).value();
  EXPECT_EQ(response.status, 429);
  EXPECT_EQ(find_header(response.headers, "retry-after"), "1");
  EXPECT_EQ(parse_error_response(response).code, ErrorCode::kOverloaded);
  EXPECT_EQ(parse_error_response(response).message, "queue \"a\" is full");
}

TEST_F(HttpTest, answers_an_exception_with_500_and_goes_on) {
  EXPECT_EQ(client_->send_blocking({.target = "/throws"}, 60s).value().status, 500);
  EXPECT_EQ(client_->send_blocking({.target = "/a"}, 60s).value().status, 200);
}

TEST_F(HttpTest, opens_a_spare_connection_when_a_request_takes_the_last_idle_one) {
  EventLoop loop("counting-server");
  std::latch opening_requests(2);
  HttpServer server({&loop}, [&](HttpRequest request) {
    if (request.target == "/open") {
      opening_requests.count_down();
    }
    return echo_request(std::move(request));
  });
  const auto client =
      HttpClient::create(client_loop_, "http://" + server.listen("127.0.0.1:0").value()).value();
  client->open_connections({.target = "/open"}, 1, 60s);
  EXPECT_EQ(client->send_blocking({.target = "/a"}, 60s).value().status, 200);
  opening_requests.wait();
  loop.stop();
}

TEST_F(HttpTest, times_out_when_the_server_stalls) {
  server_loop_.stop();
  EXPECT_EQ(client_->send_blocking({.target = "/a"}, 20ms).error().code, ErrorCode::kTimeout);
}

TEST_F(HttpTest, shows_the_head_check_only_a_small_complete_and_plain_body) {
  EventLoop loop("checked-server");
  HttpServer server({&loop}, echo_request, nullptr, [](const HttpRequest& head) {
    return head.target == "/limit" ? tl::expected<size_t, HttpResponse>(1)
                                   : tl::unexpected(HttpResponse{.status = 403, .body = head.body});
  });
  const auto client =
      HttpClient::create(client_loop_, "http://" + server.listen("127.0.0.1:0").value()).value();
  const auto send_request = [&](const HttpRequest& request) {
    return client->send_blocking(request, 60s).value();
  };
  EXPECT_EQ(send_request({"PUT", "/a", "ab"}).body, "ab");
  EXPECT_EQ(send_request({"PUT", "/a", "ab", {{"Content-Encoding", "gzip"}}}).body, "");
  EXPECT_EQ(send_request({"PUT", "/a", "\x1F\x8B\x08"}).body, "");
  EXPECT_EQ(send_request({"PUT", "/a", std::string(size_t{65} << 10, 'x')}).body, "");
  EXPECT_EQ(send_request({"PUT", "/limit", "ab"}).status, 413);
  EXPECT_EQ(send_request({"PUT", "/limit", "a"}).body, "PUT/limita");
  client_loop_.stop();
  loop.stop();
}

TEST(HttpParserTest, discards_trailers) {
  const std::string_view input =
      "PUT /a HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n1\r\nc\r\n0\r\n"
      "Authorization: Bearer key\r\nIf-Match: *\r\nContent-Encoding: gzip\r\nConnection: close\r\n\r\n";
  for (const size_t read_bytes : {size_t{1}, input.size()}) {
    HttpParser<HttpRequest> parser(100);
    ReceiveBuffer buffer;
    for (size_t offset = 0; offset < input.size(); offset += read_bytes) {
      buffer.commit_read(input.copy(buffer.prepare_read().data(), read_bytes, offset));
      ASSERT_TRUE(parser.consume(buffer));
    }
    ASSERT_TRUE(parser.is_done());
    EXPECT_EQ(parser.get_message().body, "abc");
    EXPECT_EQ(parser.get_message().headers, (HttpHeaders{{"Transfer-Encoding", "chunked"}}));
    EXPECT_TRUE(parser.is_persistent());
  }
}

TEST(HttpParserTest, refuses_a_transfer_coding_other_than_chunked) {
  for (const char* coding : {"identity", "gzip", "chunked, gzip", "gzip, chunked", ""}) {
    const std::string input =
        fmt::format("POST /a HTTP/1.1\r\nTransfer-Encoding: {}\r\n\r\nDELETE /b HTTP/1.1\r\n\r\n", coding);
    HttpParser<HttpRequest> parser(100);
    ReceiveBuffer buffer;
    buffer.commit_read(input.copy(buffer.prepare_read().data(), input.size()));
    EXPECT_FALSE(parser.consume_head(buffer)) << coding;
    EXPECT_FALSE(parser.is_done()) << coding;
  }
}

TEST(PercentEncodingTest, round_trips_every_byte_and_keeps_plus_signs) {
  std::string bytes;
  for (int byte = 0; byte < 256; ++byte) {
    bytes += static_cast<char>(byte);
  }
  EXPECT_EQ(decode_percent(encode_percent(bytes)).value(), bytes);
  EXPECT_EQ(decode_percent("a+b%2Fc").value(), "a+b/c");
  for (const char* invalid : {"%", "a%4", "%zz", "abc%"}) {
    EXPECT_FALSE(decode_percent(invalid)) << invalid;
  }
}

}  // namespace
}  // namespace driftless
