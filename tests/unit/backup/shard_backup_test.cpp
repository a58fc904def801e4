#include <gmock/gmock.h>

#include "backup/packs/key_tree.h"
#include "unit/backup/memory_repository.h"

namespace driftless {
namespace {

constexpr const char* kBackupId = "00000001-00000000";

TEST(KeyTree, restricted_cover_yields_exactly_the_kept_keys) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const size_t block_count = seed == 0 ? kMaxPackBlockCount : 1 + random() % 300;
    proto::KeyCover cover = generate_key_cover();
    std::vector<std::string> expected = derive_block_keys(cover, block_count).value();
    ASSERT_EQ(std::set(expected.begin(), expected.end()).size(), block_count);
    std::vector<bool> is_kept(block_count, true);
    for (int round = 1; round < 20; ++round) {
      const size_t block = random() % block_count;
      is_kept[block] = false;
      expected[block].clear();
      cover = restrict_key_cover(cover, is_kept);
      ASSERT_EQ(derive_block_keys(cover, block_count).value(), expected);
      ASSERT_LE(cover.nodes_size(), 14 * round);
    }
  }
}

TEST(KeyTree, block_opens_only_intact_and_with_its_key) {
  const std::vector<std::string> keys = derive_block_keys(generate_key_cover(), 2).value();
  std::string encrypted = encrypt_block(keys[0], "merger terms");
  EXPECT_THAT(encrypted, testing::Not(testing::HasSubstr("merger")));
  EXPECT_FALSE(decrypt_block(keys[1], encrypted));
  EXPECT_FALSE(decrypt_block(keys[0], encrypted.substr(0, 5)));
  EXPECT_EQ(decrypt_block(keys[0], encrypted).value(), "merger terms");
  encrypted[3] ^= 1;
  EXPECT_FALSE(decrypt_block(keys[0], encrypted));
}

TEST(ShardBackup, each_backup_of_a_chain_reveals_exactly_the_live_passages) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    MemoryStore store;
    ModelShard shard;
    std::string index_name;
    for (int round = 0; round < 40; ++round) {
      const uint64_t change_count = round == 0 ? 400 : random() % 30;
      for (uint64_t change = 0; change < change_count; ++change) {
        shard.apply_random_change(random, 150);
      }
      const proto::BackupShardIndex index = shard.upload_packs(store, kBackupId, index_name).value();
      index_name = write_shard_index(store, kBackupId, ShardId{0}, index).value();
      ASSERT_EQ(read_index_contents(store, index_name).value(), shard.get_contents());
      ASSERT_EQ(index.totals().passage_count(), shard.get_contents().size());
    }
  }
}

TEST(ShardBackup, unchanged_shard_uploads_no_pack) {
  MemoryStore store;
  ModelShard shard;
  std::string index_name;
  for (int round = 0; round < 4; ++round) {
    for (int index = 0; index < (round == 3 ? 0 : 1000); index += 1 + 97 * round) {
      shard.put_passage(std::to_string(index));
    }
    const size_t object_count = store.objects.size();
    const proto::BackupShardIndex index = shard.upload_packs(store, kBackupId, index_name).value();
    EXPECT_EQ(store.objects.size() - object_count, round == 3 ? 0 : 1);
    index_name = write_shard_index(store, kBackupId, ShardId{0}, index).value();
  }
}

// A cluster that has lost a majority of a shard's disks assigns the lost versions again.
TEST(ShardBackup, reuses_no_block_whose_versions_now_name_other_passages) {
  MemoryStore store;
  ModelShard lost;
  ModelShard recovered;
  for (int index = 0; index < 50; ++index) {
    lost.put_passage(std::to_string(index));
    recovered.put_passage(std::to_string(index < 20 ? index : index + 100), index == 3 ? R"({"a":1})" : "");
  }
  const auto write_index = [&](const ModelShard& shard, const std::string& base) {
    return write_shard_index(store, kBackupId, ShardId{0}, shard.upload_packs(store, kBackupId, base).value())
        .value();
  };
  EXPECT_EQ(read_index_contents(store, write_index(recovered, write_index(lost, ""))).value(),
            recovered.get_contents());
}

}  // namespace
}  // namespace driftless
