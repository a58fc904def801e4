#include "rpc/tls_socket.h"

#include <boost/asio/post.hpp>

namespace driftless {
namespace {

namespace asio = boost::asio;

// Encrypting this much delays the loop's other work by about 0.1 ms.
constexpr size_t kMaxWriteBytes = size_t{256} << 10;

}  // namespace

size_t TlsSocket::Transport::read_some(asio::mutable_buffer buffer, SystemError& error) {
  const size_t byte_count = input.get_data().copy(static_cast<char*>(buffer.data()), buffer.size());
  input.consume(byte_count);
  error = byte_count == 0 ? asio::error::would_block : SystemError();
  return byte_count;
}

size_t TlsSocket::Transport::write_some(asio::const_buffer buffer, SystemError& error) {
  output.append(static_cast<const char*>(buffer.data()), buffer.size());
  error = {};
  return buffer.size();
}

size_t TlsSocket::decrypt_input(std::span<char> buffer, SystemError& error) {
  size_t byte_count = 0;
  while (byte_count < buffer.size() && !read_error_) {
    byte_count +=
        stream_.read_some(asio::buffer(buffer.data() + byte_count, buffer.size() - byte_count), read_error_);
  }
  error = byte_count == 0 ? read_error_ : SystemError();
  if (read_error_ == asio::error::would_block) {
    read_error_ = {};
  }
  return byte_count;
}

void TlsSocket::read_some(std::span<char> buffer, Callback<void(SystemError, size_t)> on_read) {
  SystemError error = asio::error::operation_aborted;
  const size_t byte_count = lowest_layer().is_open() ? decrypt_input(buffer, error) : 0;
  if (error == asio::error::would_block) {
    receive_input(buffer, std::move(on_read));
  } else {
    asio::post(stream_.get_executor(), std::bind_front(std::move(on_read), error, byte_count));
  }
}

void TlsSocket::receive_input(std::span<char> buffer, Callback<void(SystemError, size_t)> on_read) {
  const std::span<char> space = stream_.next_layer().input.prepare_read();
  auto on_received = [this, buffer, on_read = std::move(on_read)](SystemError error,
                                                                  size_t received_bytes) mutable {
    stream_.next_layer().input.commit_read(received_bytes);
    const size_t byte_count = error ? 0 : decrypt_input(buffer, error);
    if (error == asio::error::would_block) {
      receive_input(buffer, std::move(on_read));
    } else {
      on_read(error, byte_count);
    }
  };
  stream_.next_layer().socket.async_read_some(asio::buffer(space.data(), space.size()),
                                              std::move(on_received));
}

void TlsSocket::write(std::string_view head, std::string_view body, Callback<void(SystemError)> on_written) {
  Transport& transport = stream_.next_layer();
  SystemError error;
  while (!error && head.size() + body.size() != 0 && transport.output.size() < kMaxWriteBytes) {
    const size_t byte_count = stream_.write_some(std::array{asio::buffer(head), asio::buffer(body)}, error);
    const size_t head_bytes = std::min(byte_count, head.size());
    head.remove_prefix(head_bytes);
    body.remove_prefix(byte_count - head_bytes);
  }
  if (error) {
    asio::post(stream_.get_executor(), std::bind_front(std::move(on_written), error));
    return;
  }
  // A read may add a protocol message to transport.output meanwhile, which the next write sends.
  auto records = std::make_unique<std::string>(std::exchange(transport.output, {}));
  const asio::const_buffer buffer = asio::buffer(*records);
  write_buffers(transport.socket, buffer,
                [this, head, body, records = std::move(records), on_written = std::move(on_written)](
                    SystemError write_error, size_t) mutable {
                  if (write_error || head.size() + body.size() == 0) {
                    on_written(write_error);
                  } else {
                    write(head, body, std::move(on_written));
                  }
                });
}

}  // namespace driftless
