#include "security/key_table.h"

#include <gtest/gtest.h>

namespace driftless {
namespace {

KeyTable make_released_table(size_t key_count) {
  proto::KeyTableUpdate update;
  for (size_t index = 0; index < key_count; ++index) {
    proto::ApiKey& key = *update.add_keys();
    key.set_name(std::to_string(index));
    key.set_secret_sha256(key.name());
    key.set_allow_filter(R"({"client":"acme"})");
  }
  KeyTable table;
  table.merge_update(update);
  return table;
}

TEST(KeyTable, interrupted_migration_continues_with_its_value_rules) {
  KeyTable table = make_released_table(kMaxImportedKeyCount + 1);
  EXPECT_TRUE(table.plan_value_rules(0).empty());
  const std::vector<proto::ApiKey> first_keys = table.plan_value_rules(3);
  ASSERT_EQ(first_keys.size(), kMaxImportedKeyCount);
  proto::KeyTableUpdate update;
  update.mutable_keys()->Add(first_keys.begin(), first_keys.end());
  table.merge_update(update);

  const std::vector<proto::ApiKey> last_keys = table.plan_value_rules(2);
  ASSERT_EQ(last_keys.size(), 1);
  EXPECT_EQ(last_keys.front().value_rules(), 3);
}

}  // namespace
}  // namespace driftless
