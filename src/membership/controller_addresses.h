// What a member knows about its --controllers addresses, in the file "controllers" of its data directory.
//
// Without a controller, a gateway serves by its stored routes, and a member sends its heartbeats through the
// nodes of its stored view. Both are wrong once the operator has pointed the member at another cluster,
// whether or not that cluster's controllers are running.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "common/concurrency/mutex.h"
#include "common/types.h"
#include "membership/state_file.h"

namespace driftless {

// Thread-safe. Until load() is called, it records nothing and check_cluster() succeeds.
class ControllerAddresses {
 public:
  // check_cluster() succeeds for grace_period after a record_success(), so a failover interrupts no request.
  ControllerAddresses(const std::filesystem::path& data_directory, std::vector<std::string> addresses,
                      Duration grace_period);

  // Fails if the file cannot be read. If there is none, is_confirmed_by_default applies to the addresses.
  [[nodiscard]] Status load(std::string_view cluster_id, bool is_confirmed_by_default);

  // Call it when a controller of the member's own cluster has answered at one of the addresses.
  void record_success(const std::string& advertised_address);
  // Blocks on the disk if error shows for the first time that address belongs to another cluster.
  void record_failure(const std::string& address, const Error& error);

  // Fails if one of the addresses belongs to another cluster, or if all of them are new.
  [[nodiscard]] Status check_cluster() const;
  // Returns the advertised_address of the last success, also before a restart, or an empty string.
  std::string get_last_controller_address() const;

  const std::vector<std::string>& get_listed_addresses() const { return addresses_; }
  // Returns those that ControllerDiscovery has added, also before a restart with the same listed addresses.
  std::vector<std::string> get_discovered_addresses() const;
  // Returns false if it is known already.
  bool add_discovered_address(const std::string& address);
  void retain_discovered_addresses(const std::set<std::string>& retained_addresses);

 private:
  std::string serialize_state() const;

  const std::vector<std::string> addresses_;
  const Duration grace_period_;
  mutable Mutex mutex_;
  bool is_loaded_ GUARDED_BY(mutex_) = false;
  // The addresses as of the last success, and those at which another cluster has answered since.
  std::vector<std::string> confirmed_addresses_ GUARDED_BY(mutex_);
  std::set<std::string> foreign_addresses_ GUARDED_BY(mutex_);
  std::vector<std::string> discovered_addresses_ GUARDED_BY(mutex_);
  std::string last_controller_address_ GUARDED_BY(mutex_);
  TimePoint grace_end_time_ GUARDED_BY(mutex_);
  StateFile file_;
};

}  // namespace driftless
