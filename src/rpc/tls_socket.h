// TLS that moves many records in each iteration of its event loop.
#pragma once

#include <openssl/ssl.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>
#include <memory>
#include <span>
#include <string>

#include "common/types.h"

namespace driftless {

// OpenSSL reads and writes this class's buffers directly. Asio's TLS stream would move one record of 16 KiB
// in each iteration, and copy it twice more. The rules of Stream apply. An error of TLS itself has the
// category boost::asio::error::get_ssl_category().
class TlsSocket {
 public:
  using Socket = boost::asio::ip::tcp::socket;
  using SystemError = boost::system::error_code;

  TlsSocket(Socket socket, SSL_CTX& context);
  TlsSocket(TlsSocket&&) noexcept;
  ~TlsSocket();

  SSL& get_connection() { return *connection_; }
  // The name is that of Asio's sockets.
  Socket& lowest_layer() { return socket_; }

  // Call SSL_set_accept_state or SSL_set_connect_state first.
  void run_handshake(Callback<void(SystemError)> on_finished);
  void read_some(std::span<char> buffer, Callback<void(SystemError, size_t)> on_read);
  void write(std::string_view head, std::string_view body, Callback<void(SystemError)> on_written);

  // Whether a close_notify or a fatal alert has arrived, also behind input that no read has returned yet.
  // Any thread may call it after the handshake. The caller keeps descriptor, which is the socket's, open, and
  // excludes concurrent uses of get_connection().
  bool has_input_ended(int descriptor) const;

 private:
  struct Records;

  // result is that of a failed call of OpenSSL. Returns would_block if the call needs more input.
  SystemError convert_error(int result) const;
  // Returns the decrypted byte count. The caller holds the mutex of records_.
  size_t decrypt_records(std::span<char> buffer) const;
  // Returns the decrypted byte count. Sets error only if that is zero.
  size_t decrypt_input(std::span<char> buffer, SystemError& error);
  // Moves the bytes that have arrived, if any, from the kernel to records_.
  SystemError read_socket();
  void receive_and_decrypt(std::span<char> buffer, Callback<void(SystemError, size_t)> on_read);
  // Encrypts the next part of head and body, and removes it from them.
  SystemError encrypt_output(std::string_view& head, std::string_view& body);
  template <typename Handler>
  void receive_records(Handler on_received);
  template <typename Handler>
  void send_records(Handler on_sent);

  Socket socket_;
  std::unique_ptr<Records> records_;
  std::unique_ptr<SSL, decltype(&SSL_free)> connection_;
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
