#include "common/process_identity.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <cerrno>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <optional>
#include <vector>

namespace driftless {
namespace {

struct ProcessStatus {
  std::string start_token;
  bool has_exited = false;
};

std::string read_first_line(const std::string& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

std::string read_boot_id() {
  return read_first_line("/proc/sys/kernel/random/boot_id");
}

std::optional<ProcessStatus> read_process_status(pid_t pid) {
  // proc(5) numbers the fields from 1. The second is the command in parentheses, which may hold spaces.
  constexpr size_t kStateField = 3;
  constexpr size_t kThreadCountField = 20;
  constexpr size_t kStartTimeField = 22;
  const std::string line = read_first_line(fmt::format("/proc/{}/stat", pid));
  const std::vector<std::string> fields = absl::StrSplit(line.substr(line.rfind(')') + 1), ' ');
  if (fields.size() < kStartTimeField) {
    return std::nullopt;
  }
  const auto get_field = [&](size_t number) { return fields[number - 2]; };
  const std::string boot_id = read_boot_id();
  if (boot_id.empty()) {
    return std::nullopt;
  }
  // The main thread is a zombie while the other threads still hold the process's ports and locks.
  return ProcessStatus{fmt::format("{}:{}", boot_id, get_field(kStartTimeField)),
                       get_field(kStateField) == "Z" && get_field(kThreadCountField) == "1"};
}

}  // namespace

ProcessIdentity identify_process(pid_t pid) {
  return {pid, read_process_status(pid).value_or(ProcessStatus()).start_token};
}

bool is_running(const ProcessIdentity& process) {
  const auto status = read_process_status(process.pid);
  return status && !status->has_exited && status->start_token == process.start_token;
}

bool has_exited(const ProcessIdentity& process) {
  if (const auto status = read_process_status(process.pid)) {
    return status->has_exited || (!process.start_token.empty() && status->start_token != process.start_token);
  }
  return kill(process.pid, 0) != 0 && errno == ESRCH;
}

std::string identify_pid_namespace() {
  std::error_code error;
  const std::filesystem::path name = std::filesystem::read_symlink("/proc/self/ns/pid", error);
  const std::string boot_id = read_boot_id();
  return error || boot_id.empty() ? std::string() : fmt::format("{}:{}", boot_id, name.string());
}

}  // namespace driftless
