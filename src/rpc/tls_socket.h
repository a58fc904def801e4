// TLS that moves many records in each iteration of its event loop.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/write.hpp>
#include <span>
#include <string>

#include "common/types.h"
#include "rpc/receive_buffer.h"

namespace driftless {

// Asio's asynchronous TLS operations move one record of 16 KiB in each iteration, which is less than a busy
// node's iteration sends to a peer. So only the handshake uses them. Afterwards, its synchronous operations
// encrypt and decrypt in memory. The rules of Stream apply.
class TlsSocket {
 public:
  using Socket = boost::asio::ip::tcp::socket;
  using SystemError = boost::system::error_code;

  // The names of these members are those of Asio's stream concepts.
  struct Transport {
    using lowest_layer_type = Socket::lowest_layer_type;
    using executor_type = Socket::executor_type;

    explicit Transport(Socket connected_socket) : socket(std::move(connected_socket)) {}
    lowest_layer_type& lowest_layer() { return socket.lowest_layer(); }
    executor_type get_executor() { return socket.get_executor(); }

    void async_read_some(const auto& buffers, auto&& handler) {
      socket.async_read_some(buffers, std::forward<decltype(handler)>(handler));
    }
    void async_write_some(const auto& buffers, auto&& handler) {
      socket.async_write_some(buffers, std::forward<decltype(handler)>(handler));
    }
    // Fails with would_block if input is empty.
    size_t read_some(boost::asio::mutable_buffer buffer, SystemError& error);
    size_t write_some(boost::asio::const_buffer buffer, SystemError& error);

    Socket socket;
    ReceiveBuffer input;
    std::string output;
  };

  TlsSocket(Socket socket, boost::asio::ssl::context& context) : stream_(std::move(socket), context) {}

  // For the handshake and the certificates.
  boost::asio::ssl::stream<Transport>& get_tls_stream() { return stream_; }
  Socket::lowest_layer_type& lowest_layer() { return stream_.lowest_layer(); }

  void read_some(std::span<char> buffer, Callback<void(SystemError, size_t)> on_read);
  void write(std::string_view head, std::string_view body, Callback<void(SystemError)> on_written);

 private:
  // Returns the decrypted byte count. Sets error only if that is zero.
  size_t decrypt_input(std::span<char> buffer, SystemError& error);
  void receive_input(std::span<char> buffer, Callback<void(SystemError, size_t)> on_read);

  boost::asio::ssl::stream<Transport> stream_;
  // Met after some bytes, which are delivered first.
  SystemError read_error_;
};

// Writes buffers completely. Asio's default completion condition would limit each system call to 64 KiB.
template <typename Buffers, typename Handler>
void write_buffers(boost::asio::ip::tcp::socket& socket, const Buffers& buffers, Handler handler) {
  const auto get_next_size = [](boost::system::error_code error, size_t) -> size_t {
    return error ? 0 : SIZE_MAX;
  };
  boost::asio::async_write(socket, buffers, get_next_size, std::move(handler));
}

}  // namespace driftless
