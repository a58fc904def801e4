// A real single-member etcd for tests.
#pragma once

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <thread>
#include <utility>
// Boost 1.81 uses <utility> without including it.
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "membership/etcd_client.h"

namespace driftless {

template <typename Predicate>
bool wait_until(Predicate predicate, Duration timeout = std::chrono::seconds(30)) {
  for (const TimePoint deadline = Clock::now() + timeout; !predicate();) {
    if (Clock::now() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return true;
}

// Starts on free loopback ports, in a temporary directory that the test may use too.
class EtcdServer {
 public:
  EtcdServer() {
    std::string path = testing::TempDir() + "driftless-etcd-XXXXXX";
    DRIFTLESS_CHECK(mkdtemp(path.data()) != nullptr);
    directory_ = path;
    start();
    DRIFTLESS_CHECK(pid_ != 0);
  }

  ~EtcdServer() {
    kill_process();
    loop_.stop();
    std::filesystem::remove_all(directory_);
  }

  void start() {
    const std::string command = fmt::format(
        "exec etcd --data-dir={0}/etcd --listen-client-urls={1} --advertise-client-urls={1} "
        "--listen-peer-urls={2} --initial-advertise-peer-urls={2} --initial-cluster=default={2} "
        "--heartbeat-interval=20 --election-timeout=100 >>{0}/etcd.log 2>&1",
        directory_.string(), url_, peer_url_);
    pid_ = fork();
    if (pid_ == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      execl("/bin/sh", "sh", "-c", command.c_str(), nullptr);
      _exit(127);
    }
    const auto client = create_client();
    DRIFTLESS_CHECK(wait_until([&] {
      pid_ = waitpid(pid_, nullptr, WNOHANG) == 0 ? pid_ : 0;
      return pid_ == 0 || client->get_entry("probe").has_value();
    }));
  }

  void kill_process() {
    if (pid_ != 0) {
      kill(pid_, SIGKILL);
      waitpid(std::exchange(pid_, 0), nullptr, 0);
    }
  }

  std::unique_ptr<EtcdClient> create_client() { return EtcdClient::create(loop_, {url_}).value(); }
  EventLoop& get_loop() { return loop_; }
  const std::string& get_url() const { return url_; }
  const std::filesystem::path& get_directory() const { return directory_; }

 private:
  // A bound socket that does not listen keeps other processes from being assigned its port, also while etcd
  // is stopped. etcd can still listen there, because both set SO_REUSEADDR.
  std::string reserve_url() {
    using boost::asio::ip::tcp;
    tcp::socket& socket = reserved_ports_.emplace_back(loop_.get_context(), tcp::v4());
    socket.set_option(tcp::socket::reuse_address(true));
    socket.bind({boost::asio::ip::address_v4::loopback(), 0});
    return fmt::format("http://127.0.0.1:{}", socket.local_endpoint().port());
  }

  EventLoop loop_{"etcd-test"};
  std::vector<boost::asio::ip::tcp::socket> reserved_ports_;
  std::filesystem::path directory_;
  const std::string url_ = reserve_url();
  const std::string peer_url_ = reserve_url();
  pid_t pid_ = 0;
};

}  // namespace driftless
