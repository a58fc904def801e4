#include "membership/key_replica.h"

#include <gtest/gtest.h>

#include "common/files/file.h"
#include "common/hash.h"
#include "support/temporary_directory.h"

namespace driftless {
namespace {

class KeyReplicaTest : public testing::Test {
 protected:
  void store_key(proto::ApiKey key) {
    key.set_revision(++last_revision);
    proto::KeyTableUpdate update;
    update.set_revision(key.revision());
    *update.add_keys() = std::move(key);
    controller_table.merge_update(update);
  }

  void commit_key(const std::string& name, const std::string& secret, bool is_revoked = false) {
    proto::ApiKey key;
    key.set_name(name);
    key.set_secret_sha256(compute_sha256(secret));
    key.set_is_revoked(is_revoked);
    store_key(key);
  }

  void restart_replica(std::string_view cluster_id = "cluster") {
    replica.emplace(directory.get_path(), [this](const proto::KeyTableRequest& request, auto on_reply) {
      if (request.has_known_records()) {
        controller_table.merge_update(request.known_records());
      }
      const proto::KeyTableUpdate reply =
          controller_table.collect_page(request.base_revision(), request.is_large_transfer());
      max_message_bytes = std::max({max_message_bytes, request.ByteSizeLong(), reply.ByteSizeLong()});
      on_reply(reply);
    });
    ASSERT_TRUE(replica->load(cluster_id));
  }

  void synchronize_replica() {
    replica->mark_stale();
    replica->synchronize_if_stale();
    ASSERT_EQ(replica->read_table(std::mem_fn(&KeyTable::get_digest)), controller_table.get_digest());
    ASSERT_EQ(replica->get_revision(), controller_table.get_revision());
  }

  bool is_accepted(std::string_view secret) const {
    return replica->read_table([&](const KeyTable& table) { return table.find_grant(secret) != nullptr; });
  }

  TemporaryDirectory directory;
  KeyTable controller_table;
  uint64_t last_revision = 0;
  size_t max_message_bytes = 0;
  std::optional<KeyReplica> replica;
};

TEST_F(KeyReplicaTest, restores_lost_changes_after_controller_has_made_later_ones) {
  restart_replica();
  commit_key("ann", "a");
  const KeyTable snapshot = controller_table;
  commit_key("ann", "a", true);
  commit_key("bob", "b");
  commit_key("eve", "first");
  synchronize_replica();

  controller_table = snapshot;
  commit_key("eve", "second");
  restart_replica();
  synchronize_replica();
  for (const auto& [secret, expected] :
       {std::pair("a", false), {"b", true}, {"first", false}, {"second", true}}) {
    EXPECT_EQ(is_accepted(secret), expected) << secret;
    EXPECT_EQ(controller_table.find_grant(secret) != nullptr, expected) << secret;
  }
}

TEST_F(KeyReplicaTest, answers_no_poll_between_a_damaged_file_and_the_next_synchronization) {
  const auto is_poll_answered = [&] {
    bool is_answered = false;
    replica->handle_poll({}, [&](const auto& summary) { is_answered = summary.has_value(); });
    return is_answered;
  };
  ASSERT_TRUE(write_file_atomically(directory.get_path() / "keys", "damaged"));
  restart_replica();
  restart_replica();
  EXPECT_FALSE(is_poll_answered());
  synchronize_replica();
  EXPECT_TRUE(is_poll_answered());
  restart_replica();
  EXPECT_TRUE(is_poll_answered());
}

TEST_F(KeyReplicaTest, transfers_a_large_table_in_pages_in_both_directions) {
  restart_replica();
  for (int index = 0; index < 40; ++index) {
    proto::ApiKey key;
    key.set_name(std::to_string(index));
    key.set_is_revoked(true);
    key.set_allow_filter(std::string(200'000, 'x'));
    store_key(key);
  }
  synchronize_replica();
  controller_table = {};
  synchronize_replica();
  EXPECT_EQ(controller_table.get_keys().size(), 40U);
  EXPECT_LT(max_message_bytes, size_t{1} << 20);
}

TEST_F(KeyReplicaTest, ignores_file_of_another_cluster) {
  restart_replica();
  commit_key("ann", "a");
  synchronize_replica();
  restart_replica();
  EXPECT_TRUE(is_accepted("a"));
  restart_replica("other");
  EXPECT_FALSE(is_accepted("a"));
}

}  // namespace
}  // namespace driftless
