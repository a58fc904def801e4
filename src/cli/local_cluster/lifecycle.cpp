#include "cli/local_cluster/lifecycle.h"

#include <absl/functional/function_ref.h>
#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <fstream>
#include <set>
#include <thread>

#include "cli/local_cluster/etcd_peers.h"
#include "cli/local_cluster/layout.h"
#include "cli/local_cluster/readiness.h"
#include "cli/servers/directory_lock.h"
#include "cli/standard_streams.h"
#include "common/files/file.h"
#include "drift/model_store.h"
#include "embedding/model/model_builder.h"
#include "security/certificates.h"

namespace driftless {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration kPollInterval = 25ms;
constexpr Duration kProgressInterval = 5s;
constexpr Duration kShutdownGracePeriod = 30s;
// etcd has synced all that it has acknowledged, and after SIGTERM it waits in vain to hand over leadership.
constexpr Duration kEtcdShutdownGracePeriod = 0s;
// A process that was just killed may take this long to release its memory.
constexpr Duration kExitTimeout = 3s;
// `cluster start` returns after this long even if the process is still loading, or waiting for its peers.
constexpr Duration kProcessStartTimeout = 3s;

// Holds the directory's lock, so that two commands never start the same process.
struct ClusterDirectory {
  DirectoryLock lock;
  fs::path path;
  std::optional<Manifest> manifest;
};

// Sets the identities in the manifest of directory to those of its own running processes.
void identify_processes(Manifest& manifest, const fs::path& directory) {
  // Running processes create their old directories again after a move, but not the manifest.
  const fs::path original_directory = manifest.options.directory;
  const bool is_copy = original_directory != directory && fs::exists(original_directory / kManifestFileName);
  const auto running_processes = list_processes_by_argv();
  for (ProcessEntry& process : manifest.processes) {
    const auto found = running_processes.find(process.argv);
    if (is_copy) {
      process.start_token.clear();
    } else if (found != running_processes.end() && !is_running(process.get_identity())) {
      // The command that started it was interrupted before it wrote the manifest.
      process.pid = found->second.pid;
      process.start_token = found->second.start_token;
    }
  }
}

Result<ClusterDirectory> open_directory(const fs::path& directory) {
  // Commands that overlap briefly, such as several `cluster start`, run sequentially.
  auto lock = DirectoryLock::acquire(directory, 30s);
  DRIFTLESS_RETURN_IF_ERROR(lock);
  const fs::path path = fs::canonical(directory);
  auto manifest = read_manifest(path);
  DRIFTLESS_RETURN_IF_ERROR(manifest);
  if (*manifest) {
    identify_processes(**manifest, path);
  }
  return ClusterDirectory{std::move(*lock), path, std::move(*manifest)};
}

Result<ClusterDirectory> open_existing_directory(const fs::path& directory) {
  std::error_code error;
  if (!fs::exists(directory / kManifestFileName, error)) {
    return make_error(ErrorCode::kNotFound, "--directory {} has no readable {}", directory.string(),
                      kManifestFileName);
  }
  return open_directory(directory);
}

std::string read_log_tail(const ProcessEntry& process) {
  constexpr size_t kLineCount = 8;
  std::ifstream log(process.log_file);
  std::deque<std::string> lines;
  for (std::string line; std::getline(log, line);) {
    lines.push_back("\n  " + line.substr(0, 400));
    if (lines.size() > kLineCount) {
      lines.pop_front();
    }
  }
  return fmt::format("{}", fmt::join(lines, ""));
}

tl::unexpected<Error> make_exit_error(const ProcessEntry& process) {
  return make_error(ErrorCode::kUnavailable, "{} has exited. The end of {}:{}", process.name,
                    process.log_file, read_log_tail(process));
}

Status check_ports(const ProcessEntry& process) {
  for (const uint16_t port : process.ports) {
    if (const Status status = check_port_is_free(port); !status) {
      return make_error(status.error().code,
                        "{} {}. Stop what uses it, or create the cluster with another --base-port",
                        process.name, status.error().message);
    }
  }
  return {};
}

Status start_process(ProcessEntry& process) {
  if (process.argv.empty()) {
    return make_error(ErrorCode::kCorruption, "{} has an empty argv in {}", process.name, kManifestFileName);
  }
  std::error_code error;  // spawn_detached reports a missing directory.
  fs::create_directories(fs::path(process.log_file).parent_path(), error);
  return spawn_detached(process.argv, process.log_file).map([&](const ProcessIdentity& identity) {
    process.pid = identity.pid;
    process.start_token = identity.start_token;
  });
}

Status stop_processes(const Manifest& manifest) {
  Status result;
  // Controllers stop before nodes, so that the shutdown causes no failover.
  for (const std::set<std::string_view>& roles :
       {std::set<std::string_view>{"gateway", "controller"}, {"node"}, {"etcd"}}) {
    std::vector<ProcessIdentity> processes;
    for (const ProcessEntry& process : manifest.processes) {
      if (roles.contains(process.role)) {
        processes.push_back(process.get_identity());
      }
    }
    const Status status = terminate_processes(
        processes, roles.contains("etcd") ? kEtcdShutdownGracePeriod : kShutdownGracePeriod);
    result = result ? status : result;
  }
  return result;
}

// Copies the model of a new cluster. For an existing one, checks that --model is one that it has used.
Status prepare_model(const fs::path& model_path, const Manifest& manifest, bool is_new) {
  const fs::path copy_path = get_model_path(manifest.options);
  if (!is_new && model_path.empty()) {
    return {};
  }
  const auto model = load_model_or_default(model_path);
  DRIFTLESS_RETURN_IF_ERROR(model);
  if (is_new) {
    return write_file_atomically(copy_path, (*model)->get_bytes());
  }
  const auto has_model = [&](const ProcessEntry& process) {
    return ModelStore(fs::path(process.data_directory) / "models").has_stored((*model)->get_digest());
  };
  if (std::ranges::none_of(manifest.processes, has_model) &&
      read_file(copy_path).value_or("") != (*model)->get_bytes()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "--model {} is not the model of the cluster in {}. Resume it without --model, and then run "
        "`driftless space upgrade`",
        model_path.string(), manifest.options.directory);
  }
  return {};
}

// Controllers restart for new arguments, since no client notices. Other processes are left to the operator.
Status apply_changed_arguments(const Manifest& previous, const Manifest& manifest) {
  std::vector<ProcessIdentity> controllers;
  for (size_t index = 0; index < previous.processes.size(); ++index) {
    const ProcessEntry& process = manifest.processes[index];
    if (process.argv == previous.processes[index].argv || !is_running(process.get_identity())) {
      continue;
    }
    if (process.role == "controller") {
      controllers.push_back(process.get_identity());
    } else {
      print_diagnostic("{} is running, and gets its new arguments at its next start\n", process.name);
    }
  }
  return terminate_processes(controllers, kShutdownGracePeriod);
}

// Runs before anything is stopped or stored, so that a refused command changes nothing.
Status check_can_start(const Manifest& manifest, const std::optional<Manifest>& previous) {
  for (const ProcessEntry& process : manifest.processes) {
    if (!is_running(process.get_identity())) {
      DRIFTLESS_RETURN_IF_ERROR(check_ports(process));
    } else if (previous && previous->options.directory != manifest.options.directory) {
      return make_error(ErrorCode::kConflict,
                        "{} still runs with the former directory {}: run `cluster down` first", process.name,
                        previous->options.directory);
    }
  }
  return {};
}

// Starts the stopped processes. One that is in started_names already has failed.
Status start_stopped_processes(Manifest& manifest, std::set<std::string>& started_names) {
  std::vector<ProcessEntry*> stopped;
  for (ProcessEntry& process : manifest.processes) {
    if (!is_running(process.get_identity())) {
      if (started_names.contains(process.name)) {
        return make_exit_error(process);
      }
      DRIFTLESS_RETURN_IF_ERROR(check_ports(process));
      stopped.push_back(&process);
    }
  }
  // In reverse, because etcd is last in the manifest and everything waits for it.
  Status status;
  for (auto process = stopped.rbegin(); status && process != stopped.rend(); ++process) {
    status = start_process(**process);
    started_names.insert((*process)->name);
  }
  if (!stopped.empty()) {
    DRIFTLESS_RETURN_IF_ERROR(write_manifest(manifest));
  }
  return status;
}

// check_condition returns what is still awaited, or an empty string.
Status run_until(Manifest& manifest, Duration timeout, absl::FunctionRef<std::string()> check_condition) {
  TimePoint start_time = Clock::now();
  TimePoint progress_time = start_time;
  std::set<std::string> migration_states;
  std::set<std::string> started_names;
  while (true) {
    // In every iteration, because a process that was killed just before this command looks alive at first.
    DRIFTLESS_RETURN_IF_ERROR(start_stopped_processes(manifest, started_names));
    const std::string condition = check_condition();
    if (condition.empty()) {
      return {};
    }
    // A migration takes as long as the data requires, so each stage and percentage restarts the timeout.
    if (condition.starts_with("the migration") &&
        migration_states.insert(condition.substr(0, condition.find(':'))).second) {
      start_time = Clock::now();
    }
    if (Clock::now() - start_time > timeout) {
      return make_error(ErrorCode::kTimeout,
                        "the cluster is not ready after {} s: {}. The logs are in {}/logs", timeout / 1s,
                        condition, manifest.options.directory);
    }
    if (Clock::now() - progress_time > kProgressInterval) {
      print_diagnostic("waiting: {}\n", condition);
      progress_time = Clock::now();
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

// One member after another, so that etcd keeps its quorum. An interrupted migration continues at the next
// start.
Status secure_etcd_peers(Manifest& manifest, Duration timeout) {
  for (ProcessEntry& member : manifest.processes) {
    if (manifest.needs_tls_migration() && manifest.plain_etcd_peers.contains(member.name)) {
      DRIFTLESS_RETURN_IF_ERROR(run_until(manifest, timeout, [&] {
        const Status status = register_tls_peer_url(manifest, member);
        return status ? "" : fmt::format("{} cannot change to TLS: {}", member.name, status.error().message);
      }));
      const ProcessIdentity identity = member.get_identity();
      DRIFTLESS_RETURN_IF_ERROR(terminate_processes({&identity, 1}, kShutdownGracePeriod));
      secure_etcd_peer(manifest, member);
      DRIFTLESS_RETURN_IF_ERROR(write_manifest(manifest));
    }
  }
  return {};
}

}  // namespace

Result<RunningCluster> start_cluster(const ClusterUpRequest& request) {
  const auto etcd = find_etcd_executable();
  DRIFTLESS_RETURN_IF_ERROR(etcd);
  const auto directory = open_directory(request.directory);
  DRIFTLESS_RETURN_IF_ERROR(directory);
  const bool is_new = !directory->manifest;
  LocalClusterOptions options = is_new ? LocalClusterOptions() : directory->manifest->options;
  options.directory = directory->path;
  request.apply_flags(options, is_new);

  auto manifest = plan_layout(options, directory->manifest, {get_own_executable(), *etcd});
  DRIFTLESS_RETURN_IF_ERROR(manifest);
  DRIFTLESS_RETURN_IF_ERROR(check_can_start(*manifest, directory->manifest));
  DRIFTLESS_RETURN_IF_ERROR(prepare_model(request.model_path, *manifest, is_new));
  // Without --tls, only the cluster's own processes know its certificates.
  const fs::path tls_directory = options.get_tls_directory();
  const bool needs_renewal =
      !options.uses_tls && has_certificate_expired(tls_directory / kMemberCertificateFile);
  if (needs_renewal || manifest->needs_tls_migration() ||
      (!is_new &&
       (directory->manifest->is_of_earlier_release() || directory->manifest->needs_tls_migration()))) {
    DRIFTLESS_RETURN_IF_ERROR(stop_processes(*manifest));
  } else if (!is_new) {
    DRIFTLESS_RETURN_IF_ERROR(apply_changed_arguments(*directory->manifest, *manifest));
  }
  DRIFTLESS_RETURN_IF_ERROR(write_manifest(*manifest));
  if (!options.is_insecure && (needs_renewal || !fs::exists(tls_directory / kMemberCertificateFile))) {
    CertificateRequest certificate{tls_directory, tls_directory};
    certificate.validity_days = options.uses_tls ? certificate.validity_days : kAuthorityValidityDays;
    DRIFTLESS_RETURN_IF_ERROR(issue_certificate(certificate));
  }
  DRIFTLESS_RETURN_IF_ERROR(secure_etcd_peers(*manifest, request.timeout));
  ReadinessProbe probe(*manifest);
  if (const Status status = run_until(*manifest, request.timeout, [&] { return probe.check_cluster(); });
      !status) {
    if (is_new) {
      std::ignore = stop_processes(*manifest);
    }
    return tl::unexpected(status.error());
  }
  return RunningCluster{*manifest, probe.get_shard_count()};
}

Result<ProcessEntry> start_named_process(const fs::path& directory_path, std::string_view name) {
  auto directory = open_existing_directory(directory_path);
  DRIFTLESS_RETURN_IF_ERROR(directory);
  Manifest& manifest = *directory->manifest;
  if (manifest.options.directory != directory->path) {
    return make_error(ErrorCode::kConflict, "the cluster has moved from {}: run `cluster up`",
                      manifest.options.directory);
  }
  const auto process = std::ranges::find(manifest.processes, name, &ProcessEntry::name);
  if (process == manifest.processes.end()) {
    return make_error(ErrorCode::kNotFound, "{}/{} has no process named \"{}\"", manifest.options.directory,
                      kManifestFileName, name);
  }
  if (const ProcessIdentity identity = process->get_identity();
      !wait_for_exit({&identity, 1}, kExitTimeout)) {
    return make_error(ErrorCode::kConflict, "{} is already running, with PID {}", name, identity.pid);
  }
  DRIFTLESS_RETURN_IF_ERROR(check_ports(*process));
  DRIFTLESS_RETURN_IF_ERROR(start_process(*process));
  DRIFTLESS_RETURN_IF_ERROR(write_manifest(manifest));

  ReadinessProbe probe(manifest);
  const TimePoint deadline = Clock::now() + kProcessStartTimeout;
  while (!probe.check_process(*process).empty() && Clock::now() < deadline) {
    if (!is_running(process->get_identity())) {
      return make_exit_error(*process);
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return *process;
}

Status stop_cluster(const fs::path& directory_path) {
  return open_existing_directory(directory_path).and_then([](const ClusterDirectory& directory) {
    return stop_processes(*directory.manifest);
  });
}

}  // namespace driftless
