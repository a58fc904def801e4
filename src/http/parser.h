// Incremental parsing of one HTTP message, on Boost.Beast. Private to this module.
#pragma once

#include <boost/beast/core/string.hpp>
#include <boost/beast/http/basic_parser.hpp>
#include <string>

#include "http/message.h"
#include "rpc/receive_buffer.h"

namespace driftless {

// Writes straight into an HttpRequest or an HttpResponse.
template <typename Message>
class HttpParser final : public boost::beast::http::basic_parser<std::is_same_v<Message, HttpRequest>> {
 public:
  static constexpr uint32_t kMaxHeaderBytes = 32 << 10;
  static constexpr size_t kMaxFieldCount = 256;

  explicit HttpParser(size_t max_body_bytes) : max_body_bytes_(max_body_bytes) {
    this->header_limit(kMaxHeaderBytes);
    this->body_limit(max_body_bytes);
  }

  // Consumes what it can of buffer, and stops at the end of the message.
  [[nodiscard]] Status consume(ReceiveBuffer& buffer) { return consume_until(buffer, &HttpParser::is_done); }
  // Stops at the end of the head.
  [[nodiscard]] Status consume_head(ReceiveBuffer& buffer) {
    return consume_until(buffer, &HttpParser::is_header_done);
  }

  // Lowers the limit, between the head and the body. Fails if Content-Length exceeds it.
  [[nodiscard]] Status limit_body(size_t max_body_bytes) {
    max_body_bytes_ = std::min(max_body_bytes_, max_body_bytes);
    return this->content_length().value_or(0) > max_body_bytes_ ? make_body_limit_error() : Status();
  }

  size_t get_max_body_bytes() const { return max_body_bytes_; }
  // Whether the head allows another message on the connection. keep_alive() would obey a trailer too.
  bool is_persistent() const { return is_persistent_; }
  // Counts the bytes so far, also those that the caller has taken out of the message.
  size_t get_body_bytes() const { return body_bytes_; }
  Message& get_message() { return message_; }

 private:
  using SystemError = boost::system::error_code;
  using Text = boost::beast::string_view;

  Status consume_until(ReceiveBuffer& buffer, bool (HttpParser::*is_finished)() const) {
    namespace http = boost::beast::http;
    while (!(this->*is_finished)() && !buffer.get_data().empty()) {
      SystemError error;
      const std::string_view data = buffer.get_data();
      buffer.consume(this->put(boost::asio::const_buffer(data.data(), data.size()), error));
      // Beast buffers an incomplete chunk header or trailer without a limit of its own.
      if (error == http::error::need_more && buffer.get_data().size() <= kMaxHeaderBytes) {
        break;
      }
      if (error == http::error::body_limit) {
        return make_body_limit_error();
      }
      if (error == http::error::header_limit || error == http::error::need_more) {
        return make_error(ErrorCode::kTooLarge,
                          "the header is larger than the limit of {} bytes or {} fields", kMaxHeaderBytes,
                          kMaxFieldCount);
      }
      if (error) {
        return make_error(ErrorCode::kInvalidArgument, "invalid HTTP message: {}", error.message());
      }
    }
    return {};
  }

  Status make_body_limit_error() const {
    return make_error(ErrorCode::kTooLarge, "the body is larger than the limit of {} bytes ({} MiB)",
                      max_body_bytes_, max_body_bytes_ >> 20);
  }

  void on_request_impl(boost::beast::http::verb, Text method, Text target, int, SystemError&) override {
    if constexpr (std::is_same_v<Message, HttpRequest>) {
      message_.method = method;
      message_.target = target;
    }
  }
  void on_response_impl(int status, Text, int, SystemError&) override {
    if constexpr (std::is_same_v<Message, HttpResponse>) {
      message_.status = status;
    }
  }
  void on_field_impl(boost::beast::http::field field, Text name, Text value, SystemError& error) override {
    // Trailers are discarded (RFC 9110, section 6.5.1): neither a proxy nor the head's check has seen them.
    if (this->is_header_done()) {
      return;
    }
    if (message_.headers.size() == kMaxFieldCount) {
      error = boost::beast::http::error::header_limit;
      return;
    }
    // Beast ignores other codings, so it would parse such a body as the next message (RFC 9112, section 6.3).
    if (field == boost::beast::http::field::transfer_encoding && !boost::beast::iequals(value, "chunked")) {
      error = boost::beast::http::error::bad_transfer_encoding;
      return;
    }
    message_.headers.emplace_back(name, value);
  }
  void on_header_impl(SystemError&) override { is_persistent_ = this->keep_alive(); }
  void on_body_init_impl(const boost::optional<uint64_t>&, SystemError&) override {}
  size_t on_body_impl(Text body, SystemError& error) override {
    if (body_bytes_ + body.size() > max_body_bytes_) {
      error = boost::beast::http::error::body_limit;
      return 0;
    }
    body_bytes_ += body.size();
    message_.body.append(body);
    return body.size();
  }
  void on_chunk_header_impl(uint64_t, Text, SystemError&) override {}
  size_t on_chunk_body_impl(uint64_t, Text body, SystemError& error) override {
    return on_body_impl(body, error);
  }
  void on_finish_impl(SystemError&) override {}

  size_t max_body_bytes_;
  size_t body_bytes_ = 0;
  bool is_persistent_ = false;
  Message message_;
};

// Appends the header lines, Content-Length and the blank line that ends the head.
inline void append_header_lines(std::string& head, const HttpHeaders& headers, size_t body_bytes) {
  for (const auto& [name, value] : headers) {
    head.append(name).append(": ");
    // A line break in a value would start another header.
    head.append(value, 0, value.find_first_of("\r\n")).append("\r\n");
  }
  head.append("Content-Length: ").append(std::to_string(body_bytes)).append("\r\n\r\n");
}

}  // namespace driftless
