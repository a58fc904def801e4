// Streams between two members, with the certificates of one authority.
#include <gtest/gtest.h>

#include <future>

#include "rpc/stream.h"
#include "security/certificates.h"
#include "support/temporary_directory.h"

namespace driftless {
namespace {

constexpr size_t kTlsRecordBytes = size_t{16} << 10;

// Both ends share one loop, so a read gets what the writer has sent in about one iteration.
class TlsStream : public testing::Test {
 protected:
  void SetUp() override {
    const std::filesystem::path member_directory = directory.get_path() / "member";
    ASSERT_TRUE(issue_certificate({directory.get_path() / "authority", member_directory}));
    const TlsContextPointer tls = load_tls_context(make_member_tls_options(member_directory)).value();
    listener = Listener::create("127.0.0.1:0", {&loop}, tls, [this](size_t, std::unique_ptr<Stream> stream) {
                 accepted.set_value(std::move(stream));
               }).value();
    loop.post([this, tls] {
      connect_stream(loop, listener->get_address(), tls, [this](Result<std::unique_ptr<Stream>> stream) {
        connected.set_value(std::move(stream).value());
      });
    });
    writer = connected.get_future().get();
    reader = accepted.get_future().get();
  }
  void TearDown() override { loop.stop(); }

  // Returns when the writer has closed its end, and the reader has noticed that.
  void transfer_bytes(std::string_view head, std::string_view body, size_t buffer_bytes) {
    buffer.resize(buffer_bytes);
    loop.post([=, this] {
      writer->write(head, body, [this](const Status& status) {
        EXPECT_TRUE(status);
        writer->close();
      });
      read_until_closed();
    });
    closed.get_future().get();
  }

  void read_until_closed() {
    reader->read_some(buffer, [this](Result<size_t> byte_count) {
      if (!byte_count) {
        closed.set_value();
        return;
      }
      received.append(buffer, 0, *byte_count);
      max_read_bytes = std::max(max_read_bytes, *byte_count);
      read_until_closed();
    });
  }

  TemporaryDirectory directory;
  EventLoop loop{"test"};
  std::unique_ptr<Listener> listener;
  std::promise<std::unique_ptr<Stream>> accepted;
  std::promise<std::unique_ptr<Stream>> connected;
  std::unique_ptr<Stream> writer;
  std::unique_ptr<Stream> reader;
  std::promise<void> closed;
  std::string buffer;
  std::string received;
  size_t max_read_bytes = 0;
};

TEST_F(TlsStream, moves_several_records_in_one_iteration_of_the_loop) {
  const std::string body = generate_random_bytes(size_t{4} << 20);
  transfer_bytes("head", body, size_t{1} << 20);
  EXPECT_TRUE(received == "head" + body);
  EXPECT_GT(max_read_bytes, 2 * kTlsRecordBytes);
}

TEST_F(TlsStream, delivers_all_bytes_to_a_small_buffer_before_the_end_of_the_stream) {
  const std::string head = generate_random_bytes(20 * kTlsRecordBytes + 1);
  transfer_bytes(head, "body", 1000);
  EXPECT_TRUE(received == head + "body");
}

}  // namespace
}  // namespace driftless
