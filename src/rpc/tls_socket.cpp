#include "rpc/tls_socket.h"

#include <openssl/err.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <boost/asio/post.hpp>
#include <boost/asio/ssl/error.hpp>
#include <cstring>
#include <utility>

#include "common/concurrency/mutex.h"
#include "common/result.h"
#include "rpc/receive_buffer.h"

namespace driftless {
namespace {

namespace asio = boost::asio;

// Encrypting this much delays the loop's other work by about 0.1 ms.
constexpr size_t kMaxWriteBytes = size_t{256} << 10;
// Enough for the headers and tags of that many bytes.
constexpr size_t kWriteOverheadBytes = 1024;

// SSL_get_error needs an empty queue. Clearing one that is empty still frees each of its 16 slots.
void clear_error_queue() {
  if (ERR_peek_error() != 0) {
    ERR_clear_error();
  }
}

}  // namespace

// The encrypted bytes, and the BIO through which OpenSSL reaches them.
struct TlsSocket::Records {
  BIO* create_bio() {
    static const BIO_METHOD* const kMethod = [] {
      BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "driftless records");
      BIO_meth_set_read_ex(method, read_input);
      BIO_meth_set_write_ex(method, append_output);
      BIO_meth_set_ctrl(method,
                        [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
      return method;
    }();
    BIO* bio = BIO_new(kMethod);
    DRIFTLESS_CHECK(bio != nullptr);
    BIO_set_data(bio, this);
    BIO_set_init(bio, 1);
    return bio;
  }

  static int read_input(BIO* bio, char* data, size_t size, size_t* read_bytes) {
    ReceiveBuffer& buffer = static_cast<Records*>(BIO_get_data(bio))->input;
    *read_bytes = buffer.get_data().copy(data, size);
    buffer.consume(*read_bytes);
    BIO_clear_retry_flags(bio);
    if (*read_bytes == 0) {
      BIO_set_retry_read(bio);
    }
    return *read_bytes == 0 ? 0 : 1;
  }

  static int append_output(BIO* bio, const char* data, size_t size, size_t* written_bytes) {
    static_cast<Records*>(BIO_get_data(bio))->output.append(data, size);
    *written_bytes = size;
    return 1;
  }

  // Guards the members below and OpenSSL's connection. Bytes leave the kernel only under it, so that
  // has_input_ended() finds each byte in one of the two.
  Mutex mutex;
  ReceiveBuffer input;
  std::string output;
  // Met after some bytes, which are delivered first.
  SystemError read_error;
  // What has_input_ended() has decrypted, for the next reads.
  ReceiveBuffer read_ahead;
  // The bytes at the front of the kernel's queue that it has copied to input. They stay there to wake a
  // waiting read, and so that the kernel's receive buffer limits read_ahead.
  size_t peeked_bytes = 0;
};

TlsSocket::TlsSocket(Socket socket, SSL_CTX& context)
    : socket_(std::move(socket)),
      records_(std::make_unique<Records>()),
      connection_(SSL_new(&context), SSL_free) {
  DRIFTLESS_CHECK(connection_ != nullptr);
  SystemError ignored;
  std::ignore = socket_.non_blocking(true, ignored);
  // A gateway has thousands of idle connections.
  SSL_set_mode(connection_.get(), SSL_MODE_RELEASE_BUFFERS);
  BIO* bio = records_->create_bio();
  SSL_set_bio(connection_.get(), bio, bio);
}

TlsSocket::TlsSocket(TlsSocket&&) noexcept = default;
TlsSocket::~TlsSocket() = default;

TlsSocket::SystemError TlsSocket::convert_error(int result) const {
  switch (SSL_get_error(connection_.get(), result)) {
    case SSL_ERROR_WANT_READ:
      return asio::error::would_block;
    case SSL_ERROR_ZERO_RETURN:
      return asio::error::eof;
    default:
      const auto code = static_cast<int>(ERR_get_error());
      return code != 0 ? SystemError(code, asio::error::get_ssl_category())
                       : SystemError(asio::ssl::error::unspecified_system_error);
  }
}

TlsSocket::SystemError TlsSocket::read_socket() {
  const MutexLock lock(records_->mutex);
  const std::span<char> space = records_->input.prepare_read();
  SystemError error;
  size_t byte_count = socket_.read_some(asio::buffer(space.data(), space.size()), error);
  if (const size_t repeated_bytes = std::min(byte_count, records_->peeked_bytes); repeated_bytes != 0) {
    records_->peeked_bytes -= repeated_bytes;
    byte_count -= repeated_bytes;
    std::memmove(space.data(), space.data() + repeated_bytes, byte_count);
  }
  records_->input.commit_read(byte_count);
  return error == asio::error::would_block ? SystemError() : error;
}

template <typename Handler>
void TlsSocket::receive_records(Handler on_received) {
  socket_.async_wait(Socket::wait_read,
                     [this, on_received = std::move(on_received)](SystemError error) mutable {
                       on_received(error ? error : read_socket());
                     });
}

template <typename Handler>
void TlsSocket::send_records(Handler on_sent) {
  // A read may add a protocol message to the output meanwhile, which the next write sends.
  auto output = std::make_unique<std::string>();
  {
    const MutexLock lock(records_->mutex);
    output->swap(records_->output);
  }
  const asio::const_buffer buffer = asio::buffer(*output);
  write_buffers(socket_, buffer,
                [output = std::move(output), on_sent = std::move(on_sent)](
                    SystemError error, size_t) mutable { on_sent(error); });
}

void TlsSocket::run_handshake(Callback<void(SystemError)> on_finished) {
  clear_error_queue();
  const int result = SSL_do_handshake(connection_.get());
  const SystemError error = result == 1 ? SystemError() : convert_error(result);
  // After a failure, the output is the alert that tells the peer why.
  send_records([this, error, on_finished = std::move(on_finished)](SystemError write_error) mutable {
    if (error != asio::error::would_block) {
      on_finished(error ? error : write_error);
    } else if (write_error) {
      on_finished(write_error);
    } else {
      receive_records([this, on_finished = std::move(on_finished)](SystemError read_error) mutable {
        read_error ? on_finished(read_error) : run_handshake(std::move(on_finished));
      });
    }
  });
}

size_t TlsSocket::decrypt_records(std::span<char> buffer) const {
  SystemError& read_error = records_->read_error;
  size_t byte_count = 0;
  while (byte_count < buffer.size() && !read_error &&
         (!records_->input.get_data().empty() || SSL_pending(connection_.get()) != 0)) {
    size_t record_bytes = 0;
    clear_error_queue();
    const int result =
        SSL_read_ex(connection_.get(), buffer.data() + byte_count, buffer.size() - byte_count, &record_bytes);
    read_error = result == 1 ? SystemError() : convert_error(result);
    byte_count += result == 1 ? record_bytes : 0;
  }
  if (read_error == asio::error::would_block) {
    read_error = {};
  }
  return byte_count;
}

size_t TlsSocket::decrypt_input(std::span<char> buffer, SystemError& error) {
  const MutexLock lock(records_->mutex);
  size_t byte_count = records_->read_ahead.get_data().copy(buffer.data(), buffer.size());
  records_->read_ahead.consume(byte_count);
  if (byte_count != 0 && records_->read_ahead.get_data().empty()) {
    records_->read_ahead = {};
  }
  byte_count += decrypt_records(buffer.subspan(byte_count));
  const SystemError& read_error = records_->read_error;
  error = byte_count != 0 ? SystemError() : read_error ? read_error : asio::error::would_block;
  return byte_count;
}

bool TlsSocket::has_input_ended(int descriptor) const {
  const MutexLock lock(records_->mutex);
  Records& records = *records_;
  if (int queued_bytes = 0; ioctl(descriptor, FIONREAD, &queued_bytes) == 0 &&
                            std::cmp_greater(queued_bytes, records.peeked_bytes)) {
    std::string queue(queued_bytes, '\0');
    queue.resize(std::max<ssize_t>(recv(descriptor, queue.data(), queue.size(), MSG_PEEK | MSG_DONTWAIT), 0));
    while (records.peeked_bytes < queue.size()) {
      const std::span<char> space = records.input.prepare_read();
      const size_t byte_count = queue.copy(space.data(), space.size(), records.peeked_bytes);
      records.input.commit_read(byte_count);
      records.peeked_bytes += byte_count;
    }
  }
  while (!records.read_error && !records.input.get_data().empty()) {
    records.read_ahead.commit_read(decrypt_records(records.read_ahead.prepare_read()));
  }
  return records.read_error.failed();
}

void TlsSocket::read_some(std::span<char> buffer, Callback<void(SystemError, size_t)> on_read) {
  SystemError error = asio::error::operation_aborted;
  const size_t byte_count = socket_.is_open() ? decrypt_input(buffer, error) : 0;
  if (error == asio::error::would_block) {
    receive_and_decrypt(buffer, std::move(on_read));
  } else {
    asio::post(socket_.get_executor(), std::bind_front(std::move(on_read), error, byte_count));
  }
}

void TlsSocket::receive_and_decrypt(std::span<char> buffer, Callback<void(SystemError, size_t)> on_read) {
  receive_records([this, buffer, on_read = std::move(on_read)](SystemError error) mutable {
    const size_t byte_count = error ? 0 : decrypt_input(buffer, error);
    if (error == asio::error::would_block) {
      receive_and_decrypt(buffer, std::move(on_read));
    } else {
      on_read(error, byte_count);
    }
  });
}

TlsSocket::SystemError TlsSocket::encrypt_output(std::string_view& head, std::string_view& body) {
  const MutexLock lock(records_->mutex);
  size_t free_bytes = std::min(head.size() + body.size(), kMaxWriteBytes);
  records_->output.reserve(free_bytes + kWriteOverheadBytes);
  clear_error_queue();
  for (std::string_view* part : {&head, &body}) {
    const size_t byte_count = std::min(part->size(), free_bytes);
    if (byte_count == 0) {
      continue;
    }
    if (const int result = SSL_write(connection_.get(), part->data(), static_cast<int>(byte_count));
        result <= 0) {
      return convert_error(result);
    }
    part->remove_prefix(byte_count);
    free_bytes -= byte_count;
  }
  return {};
}

void TlsSocket::write(std::string_view head, std::string_view body, Callback<void(SystemError)> on_written) {
  if (const SystemError error = encrypt_output(head, body)) {
    asio::post(socket_.get_executor(), std::bind_front(std::move(on_written), error));
    return;
  }
  send_records([this, head, body, on_written = std::move(on_written)](SystemError error) mutable {
    if (error || head.size() + body.size() == 0) {
      on_written(error);
    } else {
      write(head, body, std::move(on_written));
    }
  });
}

}  // namespace driftless
