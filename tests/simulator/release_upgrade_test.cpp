// Rolls two releases through a cluster in both directions, and finalizes at random moments. The decisions are
// those of Coordinator, plan_upgrade_finalization and ClusterVersionState.
#include "controller/planning/release_upgrade.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "common/cluster_version.h"
#include "controller/coordinator/coordinator.h"
#include "controller/etcd/record_format.h"
#include "membership/cluster_view.h"
#include "simulator/network.h"

namespace driftless::simulator {
namespace {

using namespace std::chrono_literals;

constexpr ClusterVersion kOldVersion = ClusterVersion::kInitial;
constexpr ClusterVersion kNewVersion{2};
constexpr ReleaseInfo kOldRelease{"old", kOldVersion, kOldVersion};
constexpr ReleaseInfo kNewRelease{"new", kOldVersion, kNewVersion};
constexpr SimulatedTime kControllerTickInterval = 50ms;
constexpr SimulatedTime kHeartbeatInterval = 200ms;
constexpr SimulatedTime kCommandRetryTimeout = 15s;
constexpr SimulatedTime kMaxEtcdDelay = 30ms;
// On a reliable network, the active controller hears a running process within this time.
constexpr SimulatedTime kReportDelay = 2 * kHeartbeatInterval;

struct DataDirectory {
  ClusterVersion stored_version = kOldVersion;
  ClusterVersion data_version = kOldVersion;  // The newest format among its files.
};

struct ControllerTenure {
  uint64_t number = 0;
  Coordinator coordinator;
  bool is_committing = false;
};

// The memory of one run of a member.
struct MemberProcess {
  MemberProcess(const ReleaseInfo& own_release, uint64_t own_incarnation, SimulatedTime time)
      : release(own_release), incarnation(own_incarnation), start_time(time), version(own_release) {}

  ReleaseInfo release;
  uint64_t incarnation;
  SimulatedTime start_time;
  ClusterVersionState version;
  uint64_t sequence = 0;
  ClusterView view;
  std::shared_ptr<ControllerTenure> tenure;
};

struct Machine {
  std::string name;
  proto::MemberRole role{};
  DataDirectory directory;
  bool is_disk_full = false;
  std::shared_ptr<MemberProcess> process;  // Null while it is stopped.
};

struct UpgradeCoverage {
  size_t finalization_count = 0;
  size_t refused_finalization_count = 0;
  size_t refused_start_count = 0;
  size_t refused_frame_count = 0;
  size_t recovery_count = 0;
};

class UpgradeSimulation {
 public:
  UpgradeSimulation(uint64_t seed, UpgradeCoverage& coverage)
      : random_(seed), coverage_(coverage), is_network_reliable_(seed % 2 == 0) {
    proto::StoredRecord record;
    record.mutable_cluster()->set_cluster_id("simulated");
    record.mutable_cluster()->set_shard_count(1);
    record.mutable_cluster()->set_replica_count(3);
    records_[make_record_key(record)] = record;
    snapshot_ = records_;
    for (const char* name : {"node-0", "node-1", "node-2"}) {
      machines_.push_back({.name = name, .role = proto::ROLE_NODE});
    }
    machines_.push_back({.name = "gateway-0", .role = proto::ROLE_GATEWAY});
    for (const char* name : {"controller-0", "controller-1"}) {
      machines_.push_back({.name = name, .role = proto::ROLE_CONTROLLER});
    }
  }

  void run_simulation() {
    for (Machine& machine : machines_) {
      start_process(machine, kOldRelease);
    }
    schedule_tick();
    run_for(3s);
    snapshot_ = records_;
    if (!is_network_reliable_) {
      network_.set_conditions(
          {.max_delay = 20ms, .loss_percent = 5, .duplication_percent = 5, .long_delay_percent = 2});
    }
    for (int step = 0; step < 60; ++step) {
      inject_event();
      run_for(random_.draw_duration(600ms));
    }
    check_convergence();
  }

 private:
  void run_for(SimulatedTime duration) {
    const SimulatedTime end_time = scheduler_.get_time() + duration;
    while (scheduler_.run_next_task(end_time)) {
    }
  }

  Machine& draw_machine() { return machines_[random_.draw_below(machines_.size())]; }

  void inject_event() {
    Machine& machine = draw_machine();
    const uint64_t kind = random_.draw_below(100);
    if (kind < 50) {
      start_process(machine, kNewRelease);
    } else if (kind < 55) {
      start_process(machine, kOldRelease);
    } else if (kind < 60) {
      roll_back_without_controller(machine);
    } else if (kind < 65) {
      machine.process.reset();
    } else if (kind < 68) {
      machine.directory = {};
      start_process(machine, random_.draw_percent(50) ? kOldRelease : kNewRelease);
    } else if (kind < 72) {
      machine.is_disk_full = !machine.is_disk_full;
    } else if (kind < 78) {
      snapshot_ = records_;
    } else if (kind < 82) {
      records_ = snapshot_;
      end_tenure();
    } else if (kind < 87) {
      end_tenure();
    } else if (kind < 90) {
      network_.restore_links();
    } else if (kind < 95 && !is_network_reliable_) {
      network_.cut_link(machine.name, draw_machine().name);
    } else {
      request_finalization();
    }
  }

  // The next controller finds the newer release in the member's record, and a command that is waiting.
  void roll_back_without_controller(Machine& machine) {
    end_tenure();
    election_time_ = scheduler_.get_time() + random_.draw_duration(1s);
    start_process(machine, kOldRelease);
    request_finalization();
  }

  void request_finalization() { finalization_deadline_ = scheduler_.get_time() + kCommandRetryTimeout; }

  void start_process(Machine& machine, const ReleaseInfo& release) {
    machine.process.reset();
    if (!check_cluster_version(machine.directory.stored_version, machine.name, release)) {
      ++coverage_.refused_start_count;
      return;
    }
    EXPECT_LE(machine.directory.data_version, release.max_version)
        << machine.name << " opens data that its release cannot read";
    machine.process = std::make_shared<MemberProcess>(release, ++incarnation_count_, scheduler_.get_time());
    const auto store_version = [&machine](ClusterVersion version) -> Status {
      if (machine.is_disk_full) {
        return make_error(ErrorCode::kUnavailable, "the disk is full");
      }
      machine.directory.stored_version = version;
      return {};
    };
    EXPECT_TRUE(machine.process->version.set_store(machine.directory.stored_version, store_version));
    schedule_messages(machine, random_.draw_duration(kHeartbeatInterval));
  }

  // Runs the task after the delay, unless the machine's present process has ended by then.
  void schedule_in_process(Machine& machine, SimulatedTime delay, std::function<void()> task) {
    scheduler_.schedule_task(delay, [&machine, process = machine.process, task = std::move(task)] {
      if (machine.process == process) {
        task();
      }
    });
  }

  // Like an RPC connection, it ends with either process's restart, and its frames have the sender's version.
  void send_frame(const Machine& sender, Machine& receiver, std::function<void()> handle) {
    network_.send_packet(sender.name, receiver.name,
                         [this, &receiver, process = receiver.process, handle = std::move(handle),
                          version = sender.process->version.get_version()] {
                           if (!process || receiver.process != process) {
                             return;
                           }
                           if (process->version.raise_version(version)) {
                             handle();
                           } else {
                             ++coverage_.refused_frame_count;
                           }
                         });
  }

  void schedule_messages(Machine& machine, SimulatedTime delay) {
    schedule_in_process(machine, delay, [this, &machine] {
      send_heartbeat(machine);
      const ClusterVersion format = machine.process->version.get_version();
      store_data(machine, format);
      Machine& peer = draw_machine();
      send_frame(machine, peer, [this, &peer, format] { store_data(peer, format); });
      schedule_messages(machine, kHeartbeatInterval);
    });
  }

  void store_data(Machine& machine, ClusterVersion format) const {
    EXPECT_LE(format, finalized_version_) << "a format is used before its finalization";
    EXPECT_LE(format, machine.process->release.max_version) << machine.name << " gets an unknown format";
    EXPECT_LE(format, machine.directory.stored_version) << machine.name << " stores data before its version";
    machine.directory.data_version = std::max(machine.directory.data_version, format);
  }

  void send_heartbeat(Machine& machine) {
    const std::shared_ptr<MemberProcess> process = machine.process;
    proto::HeartbeatRequest request;
    proto::Member& member = *request.mutable_member();
    member.set_name(machine.name);
    member.set_address(machine.name);
    member.set_role(machine.role);
    member.set_is_alive(true);
    member.mutable_release()->set_name(std::string(process->release.name));
    member.mutable_release()->set_min_cluster_version(to_underlying(process->release.min_version));
    member.mutable_release()->set_max_cluster_version(to_underlying(process->release.max_version));
    request.set_incarnation(process->incarnation);
    request.set_sequence(++process->sequence);
    request.set_known_cluster_version(to_underlying(process->version.get_version()));
    process->view.describe_in(request);
    for (Machine& controller : machines_) {
      if (controller.process && controller.process->tenure) {
        send_frame(machine, controller, [=, this, &machine, &controller] {
          answer_heartbeat(controller, machine, process, request);
        });
      }
    }
  }

  void answer_heartbeat(Machine& controller, Machine& sender, const std::shared_ptr<MemberProcess>& process,
                        const proto::HeartbeatRequest& request) {
    if (!controller.process->tenure) {
      return;
    }
    Coordinator& coordinator = controller.process->tenure->coordinator;
    const Result<proto::HeartbeatResponse> response = coordinator.handle_heartbeat(request);
    if (!response) {
      return;
    }
    const uint32_t version = get_recorded_version(coordinator.get_model().cluster);
    EXPECT_LE(ClusterVersion{version}, process->release.max_version) << sender.name << " is admitted";
    EXPECT_TRUE(response->is_view_withheld() || version >= request.known_cluster_version())
        << sender.name << " gets a view with a lower version than its own";
    if (response->has_update() && sender.process == process) {
      send_frame(controller, sender, [process, update = response->update()] {
        if (process->version.raise_version(ClusterVersion{update.settings().cluster_version()})) {
          process->view.apply_update(update);
        }
      });
    }
  }

  // The previous controller keeps its tenure until a transaction fails.
  void end_tenure() { ++leader_tenure_; }

  Machine* find_active_controller() {
    const auto found = std::ranges::find_if(machines_, [this](const Machine& machine) {
      return machine.process && machine.process->tenure && machine.process->tenure->number == leader_tenure_;
    });
    return found == machines_.end() ? nullptr : &*found;
  }

  ClusterVersion get_etcd_version() const {
    return ClusterVersion{get_recorded_version(records_.begin()->second.cluster())};
  }

  void start_tenure(Machine& machine) {
    if (machine.role != proto::ROLE_CONTROLLER || !machine.process ||
        !machine.process->version.raise_version(get_etcd_version())) {
      return;
    }
    std::vector<proto::StoredRecord> records;
    records.reserve(records_.size());
    for (const auto& [key, record] : records_) {
      records.push_back(record);
    }
    ++leader_tenure_;
    // No shard is placed, because too few nodes register.
    machine.process->tenure = std::make_shared<ControllerTenure>(ControllerTenure{
        leader_tenure_, Coordinator({.initial_node_count = SIZE_MAX}, leader_tenure_, records)});
  }

  void schedule_tick() {
    scheduler_.schedule_task(kControllerTickInterval, [this] {
      if (find_active_controller() == nullptr && scheduler_.get_time() >= election_time_) {
        start_tenure(draw_machine());
      }
      for (Machine& machine : machines_) {
        if (machine.process && machine.process->tenure) {
          run_controller(machine);
        }
      }
      schedule_tick();
    });
  }

  void run_controller(Machine& machine) {
    ControllerTenure& tenure = *machine.process->tenure;
    if (tenure.number != leader_tenure_ && random_.draw_percent(10)) {
      machine.process->tenure.reset();
      return;
    }
    tenure.coordinator.advance_time(kControllerTickInterval, scheduler_.get_time() / 1ms);
    if (tenure.is_committing) {
      return;
    }
    Decision decision = tenure.coordinator.plan_decision();
    if (decision.get_record_count() == 0 && tenure.coordinator.is_accepting_commands() &&
        scheduler_.get_time() < finalization_deadline_) {
      decision = run_finalization(tenure);
    }
    if (decision.get_record_count() > 0) {
      commit_decision(machine, std::move(decision));
    }
  }

  Decision run_finalization(const ControllerTenure& tenure) {
    const Result<Decision> decision = plan_upgrade_finalization(tenure.coordinator.get_model());
    if (decision || decision.error().code != ErrorCode::kUnavailable) {
      finalization_deadline_ = {};
    }
    coverage_.refused_finalization_count += decision ? 0 : 1;
    if (!decision || decision->get_record_count() == 0) {
      return {};
    }
    // After a restore of etcd, the command can repeat a finalization that has already excluded a process.
    if (is_network_reliable_ && tenure.number == leader_tenure_ && finalized_version_ == kOldVersion) {
      for (const Machine& machine : machines_) {
        EXPECT_FALSE(machine.process && machine.process->release.max_version < kNewVersion &&
                     machine.process->start_time + kReportDelay < scheduler_.get_time())
            << "the finalization excludes " << machine.name << ", which is running";
      }
    }
    if (is_network_reliable_ && tenure.number == leader_tenure_) {
      EXPECT_EQ(find_active_controller()->process->release.max_version, kNewVersion)
          << "a controller finalizes a version that it does not support";
    }
    return *decision;
  }

  void commit_decision(Machine& machine, Decision decision) {
    const std::shared_ptr<ControllerTenure> tenure = machine.process->tenure;
    tenure->is_committing = true;
    const SimulatedTime execution_delay = random_.draw_duration(kMaxEtcdDelay);
    const auto is_committed = std::make_shared<bool>(false);
    scheduler_.schedule_task(execution_delay, [=, this] {
      *is_committed = tenure->number == leader_tenure_;
      if (*is_committed) {
        execute_decision(decision);
      }
    });
    const SimulatedTime reply_delay = execution_delay + random_.draw_duration(kMaxEtcdDelay);
    schedule_in_process(machine, reply_delay, [=, &machine, decision = std::move(decision)] {
      const auto store_version = [&](const proto::StoredRecord& record) {
        return machine.process->version.raise_version(ClusterVersion{record.cluster().cluster_version()})
            .has_value();
      };
      if (*is_committed && std::ranges::all_of(decision.written, store_version)) {
        tenure->coordinator.apply_decision(decision);
        tenure->is_committing = false;
      } else if (machine.process->tenure == tenure) {
        machine.process->tenure.reset();
      }
    });
  }

  void execute_decision(const Decision& decision) {
    const ClusterVersion previous_version = get_etcd_version();
    for (const proto::StoredRecord& record : decision.written) {
      records_[make_record_key(record)] = record;
    }
    EXPECT_GE(get_etcd_version(), previous_version);
    if (get_etcd_version() == previous_version) {
      return;
    }
    if (decision.is_recovery) {
      ++coverage_.recovery_count;
      EXPECT_LE(get_etcd_version(), finalized_version_) << "a recovery finalizes the upgrade";
    } else {
      ++coverage_.finalization_count;
      finalized_version_ = get_etcd_version();
    }
  }

  // Without a further command, all agree on the highest version that any has stored.
  void check_convergence() {
    finalization_deadline_ = {};
    network_.set_conditions({});
    network_.restore_links();
    run_for(1s);
    ClusterVersion expected_version = get_etcd_version();
    for (Machine& machine : machines_) {
      machine.is_disk_full = false;
      start_process(machine, kNewRelease);
      expected_version = std::max(expected_version, machine.directory.stored_version);
    }
    run_for(10s);
    EXPECT_EQ(get_etcd_version(), expected_version);
    for (const Machine& machine : machines_) {
      EXPECT_EQ(machine.directory.stored_version, expected_version) << machine.name;
    }
    request_finalization();
    run_for(2s);
    for (const Machine& machine : machines_) {
      EXPECT_EQ(machine.directory.stored_version, kNewVersion) << machine.name;
    }
  }

  Scheduler scheduler_{false};
  Random random_;
  Network network_{scheduler_, random_};
  UpgradeCoverage& coverage_;
  const bool is_network_reliable_;
  std::vector<Machine> machines_;
  uint64_t incarnation_count_ = 0;
  SimulatedTime finalization_deadline_{};  // Of the operator's command.
  ClusterVersion finalized_version_ = kOldVersion;

  // The state of etcd. The cluster's record is the first.
  std::map<std::string, proto::StoredRecord> records_;
  std::map<std::string, proto::StoredRecord> snapshot_;
  uint64_t leader_tenure_ = 0;
  SimulatedTime election_time_{};  // No controller becomes active before it.
};

TEST(ReleaseUpgradeSimulation, no_process_meets_a_format_that_its_release_or_directory_lacks) {
  spdlog::set_level(spdlog::level::off);
  UpgradeCoverage coverage;
  for (uint64_t seed = 0; seed < 600 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    UpgradeSimulation(seed, coverage).run_simulation();
  }
  for (const size_t count :
       {coverage.finalization_count, coverage.refused_finalization_count, coverage.refused_start_count,
        coverage.refused_frame_count, coverage.recovery_count}) {
    EXPECT_GT(count, 50);
  }
}

}  // namespace
}  // namespace driftless::simulator
