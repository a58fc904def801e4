#include "cli/local_cluster/process.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <fstream>
#include <thread>

namespace driftless {
namespace {

using namespace std::chrono_literals;

void send_signal(const ProcessIdentity& process, int signal_number) {
  // The descriptor refers to one process, so the PID cannot be reused between the check and the signal.
  const auto descriptor = static_cast<int>(syscall(SYS_pidfd_open, process.pid, 0));
  if (descriptor < 0) {
    return;
  }
  if (is_running(process)) {
    syscall(SYS_pidfd_send_signal, descriptor, signal_number, nullptr, 0);
  }
  close(descriptor);
}

}  // namespace

Result<ProcessIdentity> spawn_detached(const std::vector<std::string>& argv,
                                       const std::filesystem::path& log_file) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_file.c_str(), O_WRONLY | O_CREAT | O_APPEND,
                                   0600);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  std::vector<char*> arguments(argv.size() + 1);
  std::ranges::transform(argv, arguments.begin(),
                         [](const auto& text) { return const_cast<char*>(text.c_str()); });
  pid_t pid = 0;
  const int error = posix_spawn(&pid, arguments.front(), &actions, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    return make_error(ErrorCode::kIoError, "cannot run {} with log file {}: {}", argv.front(),
                      log_file.string(), std::strerror(error));
  }
  return identify_process(pid);
}

std::map<std::vector<std::string>, ProcessIdentity> list_processes_by_argv() {
  std::map<std::vector<std::string>, ProcessIdentity> processes;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    pid_t pid = 0;
    if (!absl::SimpleAtoi(entry.path().filename().string(), &pid)) {
      continue;
    }
    if (ProcessIdentity process = identify_process(pid); !process.start_token.empty()) {
      std::string command_line;
      std::getline(std::ifstream(entry.path() / "cmdline"), command_line);
      std::vector<std::string> argv = absl::StrSplit(command_line, '\0');
      argv.pop_back();  // Every argument has a terminator.
      processes.emplace(std::move(argv), std::move(process));
    }
  }
  return processes;
}

bool wait_for_exit(std::span<const ProcessIdentity> processes, Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  while (std::ranges::any_of(processes, is_running)) {
    if (Clock::now() >= deadline) {
      return false;
    }
    std::this_thread::sleep_for(10ms);
  }
  return true;
}

Status terminate_processes(std::span<const ProcessIdentity> processes, Duration grace_period) {
  for (const ProcessIdentity& process : processes) {
    send_signal(process, SIGTERM);
    send_signal(process, SIGCONT);
  }
  if (wait_for_exit(processes, grace_period)) {
    return {};
  }
  for (const ProcessIdentity& process : processes) {
    send_signal(process, SIGKILL);
  }
  wait_for_exit(processes, 30s);
  if (const auto running = std::ranges::find_if(processes, is_running); running != processes.end()) {
    return make_error(ErrorCode::kIoError, "cannot stop process {}", running->pid);
  }
  return {};
}

std::filesystem::path get_own_executable() {
  return std::filesystem::read_symlink("/proc/self/exe");
}

Result<std::filesystem::path> find_etcd_executable() {
  const char* search_path = std::getenv("PATH");
  std::vector<std::string> directories = absl::StrSplit(search_path == nullptr ? "" : search_path, ':');
  directories.insert(directories.begin(), get_own_executable().parent_path());
  for (const std::filesystem::path directory : directories) {
    if (directory.is_absolute() && access((directory / "etcd").c_str(), X_OK) == 0) {
      return directory / "etcd";
    }
  }
  return make_error(ErrorCode::kNotFound, "etcd is not in PATH: install the Debian package etcd-server");
}

Status check_port_is_free(uint16_t port) {
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const int is_enabled = 1;
  setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  Status status;
  if (bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    status = make_error(ErrorCode::kConflict, "cannot use port {}: {}", port, std::strerror(errno));
  }
  close(descriptor);
  return status;
}

}  // namespace driftless
