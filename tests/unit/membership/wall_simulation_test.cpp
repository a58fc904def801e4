// Drives the tables of etcd, five nodes and three gateways through lost, late and repeated pages, restarts
// from old disks and restores of etcd. A gateway's lease is a flag here: key-lease.md describes the timing
// that it stands for.
#include <gtest/gtest.h>

#include <random>

#include "access/wall_reference.h"
#include "security/key_table.h"

namespace driftless {
namespace {

constexpr size_t kEtcd = 0;
constexpr size_t kFirstNode = 1;
constexpr size_t kFirstGateway = 6;
constexpr size_t kProcessCount = 9;
constexpr size_t kQuorumSize = 3;

using Revisions = std::map<std::string, uint64_t>;

class WallSimulation {
 public:
  explicit WallSimulation(uint32_t seed) : random_(seed) {}

  size_t get_answer_count() const { return answer_count_; }
  size_t get_refusal_count() const { return refusal_count_; }

  void run_step() {
    const auto choice = random_() % 100;
    if (choice < 8) {
      change_wall();
    } else if (choice < 30) {
      const size_t receiver = random_() % kProcessCount;
      pages_.emplace_back(
          receiver, tables_[random_() % kProcessCount].collect_page(tables_[receiver].get_revision(), false));
    } else if (choice < 55 && !pages_.empty()) {
      const auto page = pages_.begin() + static_cast<ptrdiff_t>(random_() % pages_.size());
      tables_[page->first].merge_update(page->second);
      if (random_() % 4 != 0) {
        pages_.erase(page);
      }
    } else if (choice < 65) {
      renew_lease(draw_gateway());
    } else if (choice < 67) {
      restart_process();
    } else if (choice < 83) {
      start_search();
    } else if (!searches_.empty()) {
      deliver_search();
    }
  }

  // Every node must then answer every gateway.
  void heal_and_check() {
    for (size_t step = 0; step < 2 * kProcessCount; ++step) {
      exchange_tables(kEtcd, step % kProcessCount);
    }
    for (size_t process = 0; process < kProcessCount; ++process) {
      expect_includes(*tables_[process].get_wall_table().get_index(), acknowledged_);
      EXPECT_EQ(tables_[process].get_digest(), tables_[kEtcd].get_digest());
      EXPECT_TRUE(tables_[process].get_wall_table().includes_state(get_walls(kFirstGateway).get_digest()));
    }
  }

 private:
  struct Search {
    std::string reference;
    Revisions acknowledged;  // At its start.
  };

  size_t draw_gateway() { return kFirstGateway + random_() % (kProcessCount - kFirstGateway); }
  const WallIndex& get_walls(size_t process) const { return *tables_[process].get_wall_table().get_index(); }

  static void expect_includes(const WallIndex& walls, const Revisions& revisions) {
    for (const auto& [name, revision] : revisions) {
      const NamedWall* wall = walls.find_record(name);
      ASSERT_TRUE(wall != nullptr && wall->get_record().revision() >= revision) << name << " " << revision;
    }
  }

  void exchange_tables(size_t first, size_t second) {
    tables_[first].merge_update(tables_[second].to_update());
    tables_[second].merge_update(tables_[first].to_update());
  }

  std::vector<size_t> draw_nodes(size_t count) {
    std::vector<size_t> nodes(kFirstGateway - kFirstNode);
    std::iota(nodes.begin(), nodes.end(), kFirstNode);
    std::ranges::shuffle(nodes, random_);
    nodes.resize(count);
    return nodes;
  }

  // A node that has restarted from an old disk counts only after a quorum of the others has verified it.
  bool renew_lease(size_t gateway) {
    const std::vector<size_t> nodes = draw_nodes(kQuorumSize);
    if (std::ranges::count(nodes, outdated_node_) != 0) {
      return false;
    }
    for (const size_t node : nodes) {
      exchange_tables(gateway, node);
    }
    if (outdated_node_ != kEtcd && random_() % 2 == 0) {
      exchange_tables(gateway, std::exchange(outdated_node_, kEtcd));
    }
    return has_lease_[gateway] = true;
  }

  void change_wall() {
    const size_t gateway = draw_gateway();
    if (!renew_lease(gateway)) {
      return;
    }
    exchange_tables(gateway, kEtcd);
    proto::KeyTableUpdate update;
    proto::WallRecord& wall = *update.add_walls();
    wall.set_name(fmt::format("w{}", random_() % 4));
    wall.set_filter(fmt::format(R"({{"matter":{}}})", random_() % 5));
    wall.set_is_allow_only(true);
    wall.set_is_deleted(random_() % 5 == 0);
    // After a restore of etcd, a clock that was set back may repeat the revisions of unacknowledged changes.
    wall.set_revision(tables_[kEtcd].get_revision() + 1 + random_() % 3);
    update.set_revision(wall.revision());
    tables_[kEtcd].merge_update(update);
    exchange_tables(gateway, kEtcd);
    const std::vector<size_t> nodes = draw_nodes(random_() % 6);
    for (const size_t node : nodes) {
      exchange_tables(gateway, node);
    }
    if (nodes.size() < kQuorumSize) {
      return;
    }
    for (size_t holder = kFirstGateway; holder < kProcessCount; ++holder) {
      has_lease_[holder] = has_lease_[holder] && random_() % 4 != 0;
      if (has_lease_[holder]) {
        exchange_tables(gateway, holder);
      }
    }
    acknowledged_[wall.name()] = wall.revision();
  }

  void restart_process() {
    const size_t process = random_() % kProcessCount;
    const bool is_node = process >= kFirstNode && process < kFirstGateway;
    if (random_() % 2 == 0 || (is_node && outdated_node_ != kEtcd)) {
      disks_[process] = tables_[process].to_update();
    } else if (is_node) {
      outdated_node_ = process;
    }
    tables_[process] = {};
    tables_[process].merge_update(disks_[process]);
    has_lease_[process] = false;
  }

  void start_search() {
    const size_t gateway = draw_gateway();
    if (has_lease_[gateway]) {
      expect_includes(get_walls(gateway), acknowledged_);
      searches_.push_back({format_wall_reference({{"key:ann"}}, get_walls(gateway)), acknowledged_});
    }
  }

  void deliver_search() {
    std::swap(searches_[random_() % searches_.size()], searches_.back());
    const Search search = std::move(searches_.back());
    searches_.pop_back();
    if (search.reference.empty()) {
      return;
    }
    const Result<ResolvedReference> resolved =
        resolve_wall_reference(search.reference, tables_[draw_nodes(1)[0]].get_wall_table());
    ++(resolved ? answer_count_ : refusal_count_);
    if (resolved) {
      expect_includes(*resolved->walls, search.acknowledged);
    }
  }

  std::mt19937 random_;
  std::array<KeyTable, kProcessCount> tables_;
  std::array<proto::KeyTableUpdate, kProcessCount> disks_;
  std::array<bool, kProcessCount> has_lease_{};
  size_t outdated_node_ = kEtcd;
  std::vector<std::pair<size_t, proto::KeyTableUpdate>> pages_;
  std::vector<Search> searches_;
  Revisions acknowledged_;
  size_t answer_count_ = 0;
  size_t refusal_count_ = 0;
};

TEST(WallSimulationTest, no_node_answers_without_the_walls_that_were_acknowledged_before_the_search) {
  size_t answer_count = 0;
  size_t refusal_count = 0;
  for (uint32_t seed = 0; seed < 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    WallSimulation simulation(seed);
    for (int step = 0; step < 600; ++step) {
      simulation.run_step();
    }
    simulation.heal_and_check();
    answer_count += simulation.get_answer_count();
    refusal_count += simulation.get_refusal_count();
  }
  EXPECT_GT(answer_count, refusal_count);
  EXPECT_GT(refusal_count, 100);
}

TEST(WallSimulationTest, a_node_that_skipped_a_state_answers_the_gateway_that_has_it) {
  KeyTable etcd;
  std::vector<uint64_t> digests;
  for (const uint64_t revision : {1, 2}) {
    proto::KeyTableUpdate update;
    update.set_revision(revision);
    update.add_walls()->set_revision(revision);
    etcd.merge_update(update);
    digests.push_back(etcd.get_wall_table().get_index()->get_digest());
  }
  KeyTable node;
  EXPECT_FALSE(node.get_wall_table().includes_state(digests[0]));
  node.merge_update(etcd.collect_page(0, false));
  EXPECT_TRUE(node.get_wall_table().includes_state(digests[0]));
}

}  // namespace
}  // namespace driftless
