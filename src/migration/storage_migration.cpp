#include "migration/storage_migration.h"

#include "migration/database/log_upgrade.h"
#include "migration/database/row_upgrade.h"
#include "migration/entries/legacy_write.h"
#include "migration/entries/migration_step.h"
#include "storage/database.h"
#include "storage/shard/decoded_entry.h"

namespace driftless {
namespace {

class ReleaseMigration final : public StorageMigration {
 public:
  Status apply_entry(const EntryContext& context) const override {
    return context.decoded.record.has_legacy_write() ? legacy::apply_legacy_write(context)
                                                     : apply_migration_entry(context);
  }

  Status upgrade_database(const Database& database, const Tables& tables,
                          proto::DatabaseIdentity& identity) const override {
    // Release 0.2.0 recorded its value rules itself, and has kept those of the release before it.
    const legacy::ValueRules rules{identity.format_version()};
    if (!is_earlier_version(rules)) {
      return {};
    }
    DRIFTLESS_RETURN_IF_ERROR(identity.format_version() == 1 ? legacy::add_row_summaries(tables) : Status());
    const Result<std::vector<ShardId>> shards = database.list_shards();
    DRIFTLESS_RETURN_IF_ERROR(shards);
    for (const ShardId shard : *shards) {
      DRIFTLESS_RETURN_IF_ERROR(
          legacy::add_value_rules_to_log(tables, *database.open_log(shard), shard, rules));
    }
    identity.set_previous_value_rules(to_underlying(rules));
    return {};
  }

  Status upgrade_store(const Tables& tables, const ShardStore& store, const VectorFiles& vector_files,
                       proto::ShardState& state) const override {
    return legacy::migrate_vectors(tables, store.get_shard(), *store.create_view(), vector_files)
        .and_then([&] { return legacy::add_text_digests(tables, store, state); });
  }
};

}  // namespace

const StorageMigration& get_storage_migration() {
  static const ReleaseMigration migration;
  return migration;
}

}  // namespace driftless
