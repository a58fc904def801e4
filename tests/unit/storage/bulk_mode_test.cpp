#include <csignal>
#include <random>

#include "storage/shard/table_shard_store.h"
#include "unit/storage/storage_fixture.h"

namespace driftless {
namespace {

constexpr int kEditsPerEntry = 500;

Edits make_edits(uint64_t position) {
  std::mt19937 random(position);
  Edits edits;
  for (int index = 0; index < kEditsPerEntry; ++index) {
    edits.emplace_back(std::to_string(random() % 20'000), index % 9 == 0 ? "" : std::to_string(position));
  }
  return edits;
}

// A replica on bare tables, whose mode the test controls. Opening applies the rest of the log.
struct BareReplica {
  explicit BareReplica(const std::filesystem::path& path) : tables(Tables::open(path, {}).value()) {
    const StoredReplicaState state = log.load_state().value();
    last_position = to_underlying(state.trimmed.position + state.entries.size());
    apply_entries();
  }

  void apply_entries() {
    for (uint64_t position = store->get_state().applied_position() + 1; position <= last_position;
         ++position) {
      const LogSlice slice = log.read_entries({LogPosition{position}, LogPosition{position}}).value();
      DRIFTLESS_CHECK(store->apply({{{LogPosition{position}, Epoch{1}, slice.entries[0]->payload()}}}));
    }
  }

  void append_entry() {
    auto entry = std::make_shared<proto::LogEntry>();
    ++last_position;
    entry->set_payload(
        (last_position == 1 ? make_open_space(kFirstSpace) : make_write("", make_edits(last_position)))
            .SerializeAsString());
    DRIFTLESS_CHECK(log.write_entries({LogPosition{last_position}, {entry}}) && tables->sync_log());
  }

  std::shared_ptr<Tables> tables;
  ShardLog log{*tables, kShard};
  std::shared_ptr<ShardStore> store = open_table_shard_store(*tables, kShard).value();
  uint64_t last_position = 0;
};

// Takes random steps until the log ends at end_position, and kills the process, possibly during a flush.
void write_and_crash(const std::filesystem::path& path, uint64_t end_position) {
  BareReplica replica(path);
  std::mt19937 random(end_position);
  DRIFTLESS_CHECK(replica.tables->get_database()
                      .SetOptions(replica.tables->get_family(Table::kRecords),
                                  {{"write_buffer_size", "300000"}, {"arena_block_size", "8192"}})
                      .ok());
  while (replica.last_position < end_position) {
    replica.append_entry();
    replica.apply_entries();
    if (random() % 3 == 0) {
      replica.tables->start_bulk_mode();
    }
    DRIFTLESS_CHECK(random() % 8 != 0 || replica.tables->end_bulk_mode());
    DRIFTLESS_CHECK(random() % 2 != 0 ||
                    replica.log.trim_entries({Epoch{1}, LogPosition{replica.last_position}}));
    DRIFTLESS_CHECK(random() % 2 != 0 || replica.store->purge_superseded_versions());
    DRIFTLESS_CHECK(replica.store->write_next_pack());
  }
  raise(SIGKILL);
}

TEST(BulkModeTest, recovers_every_synced_entry_after_crashes) {
  // The child runs this test from its start, and so gets the directory through the environment.
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  constexpr const char* kPathVariable = "BULK_MODE_TEST_DIRECTORY";
  std::optional<TemporaryDirectory> directory;
  if (getenv(kPathVariable) == nullptr) {
    setenv(kPathVariable, directory.emplace().get_path().c_str(), 0);
  }
  const std::filesystem::path path = getenv(kPathVariable);
  constexpr uint64_t kLastPosition = 130;
  for (uint64_t end_position = 13; end_position <= kLastPosition; end_position += 13) {
    ASSERT_EXIT(write_and_crash(path, end_position), testing::KilledBySignal(SIGKILL), "");
  }
  unsetenv(kPathVariable);

  std::map<std::string, std::string> expected;
  for (uint64_t position = 2; position <= kLastPosition; ++position) {
    for (const auto& [id, text] : make_edits(position)) {
      expected[id] = text;
    }
  }
  std::erase_if(expected, [](const auto& entry) { return entry.second.empty(); });
  EXPECT_TRUE(read_all_texts(*BareReplica(path).store) == expected);
}

}  // namespace
}  // namespace driftless
