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

#include "membership/etcd_client.h"
#include "rpc/server.h"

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
    // Another process may take a port between its selection and etcd's start.
    for (int attempt = 0; attempt < 3 && pid_ == 0; ++attempt) {
      std::filesystem::remove_all(directory_ / "etcd");
      select_ports();
      start();
    }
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
  void select_ports() {
    EventLoop loop("ports");
    RpcServer client_listener(loop);
    RpcServer peer_listener(loop);
    url_ = "http://" + client_listener.listen("127.0.0.1:0").value();
    peer_url_ = "http://" + peer_listener.listen("127.0.0.1:0").value();
    loop.stop();
  }

  EventLoop loop_{"etcd-test"};
  std::filesystem::path directory_;
  std::string url_;
  std::string peer_url_;
  pid_t pid_ = 0;
};

}  // namespace driftless
