// Entries that are applied together must leave what they leave one by one.
#include "storage/shard/entry_group.h"

#include <random>

#include "common/passages/document_id.h"
#include "unit/storage/storage_fixture.h"

namespace driftless {
namespace {

size_t count_group_entries(const std::vector<proto::LogRecord>& records,
                           const proto::ShardState& state = {}) {
  std::vector<Result<DecodedEntry>> entries;
  entries.reserve(records.size());
  for (const proto::LogRecord& record : records) {
    entries.emplace_back(DecodedEntry{.record = record});
  }
  return count_independent_entries(entries, state);
}

// The rows of every table, apart from the IDs, which the snapshot's receiver derives.
std::vector<std::string> read_snapshot_rows(const ShardStore& store) {
  std::vector<std::string> rows;
  const std::unique_ptr<SnapshotReader> reader = store.create_snapshot_reader();
  for (proto::SnapshotChunk chunk; !chunk.has_end();) {
    chunk = reader->read_chunk(size_t{1} << 20).value();
    rows.insert(rows.end(), chunk.keys().begin(), chunk.keys().end());
    rows.insert(rows.end(), chunk.values().begin(), chunk.values().end());
  }
  return rows;
}

TEST(EntryGroup, ends_before_an_entry_that_reads_what_an_earlier_one_writes) {
  const proto::LogRecord first = make_write("r1", {{"lease#0", "text"}});
  const proto::LogRecord second = make_write("r2", {{"note", "text"}});
  EXPECT_EQ(count_group_entries({first, second, make_write("r3", {{"other", ""}})}), 3);
  EXPECT_EQ(count_group_entries({first, second, make_write("r3", {{"note", ""}})}), 2);
  proto::LogRecord same_document = make_write("r3", {{"lease#1", "text"}});
  EXPECT_EQ(count_group_entries({first, second, same_document}), 3);
  same_document.mutable_write()->mutable_wall_protection();
  EXPECT_EQ(count_group_entries({first, second, same_document}), 2);
  EXPECT_EQ(count_group_entries({first, second, make_write("r1", {{"other", "text"}})}), 2);
  EXPECT_EQ(count_group_entries({first, make_open_space(kSecondSpace), second}), 1);
  EXPECT_EQ(count_group_entries({make_open_space(kSecondSpace), first}), 1);
  proto::ShardState state;
  state.add_filter_changes();
  EXPECT_EQ(count_group_entries({first, second}, state), 1);
}

TEST(EntryGroup, stores_the_rows_and_returns_the_versions_of_single_entries) {
  TestStorage single;
  TestStorage grouped;
  single.commit(make_open_space(kFirstSpace));
  grouped.commit(make_open_space(kFirstSpace));
  std::mt19937 generator(1);
  for (int round = 0; round < 40; ++round) {
    std::vector<std::string> payloads(1 + generator() % 50);
    std::vector<CommittedEntry> entries;
    std::vector<AppliedEntry> expected;
    for (std::string& payload : payloads) {
      Edits edits(generator() % 3);
      for (auto& [id, text] : edits) {
        id = fmt::format("d{}{}{}", generator() % 20, generator() % 4 == 0 ? "-" : "#", generator() % 3);
        text = generator() % 4 == 0 ? "" : fmt::format("text {}", generator());
      }
      proto::LogRecord record = make_write(fmt::format("r{}-{}", round, generator() % 100), edits);
      for (proto::Mutation& mutation : *record.mutable_write()->mutable_mutations()) {
        // A plain passage with the field document is rejected.
        const char* field = parse_passage_id(mutation.id()) ? "document" : "matter";
        mutation.set_metadata(fmt::format(R"({{"client":"c{}","{}":"{}"}})", generator() % 2, field,
                                          get_routing_key(mutation.id())));
      }
      if (generator() % 8 == 0) {
        record.mutable_write()->mutable_wall_protection()->set_is_strict(true);
        record.mutable_write()->mutable_wall_protection()->set_covers_all_fields(true);
      }
      payload = record.SerializeAsString();
      expected.push_back(single.commit(record));
      entries.push_back({expected.back().position, Epoch{1}, payload});
    }
    const std::vector<AppliedEntry> actual = grouped.store->apply(entries).value();
    ASSERT_EQ(actual.size(), expected.size());
    for (size_t index = 0; index < actual.size(); ++index) {
      EXPECT_EQ(actual[index].versions.value(), expected[index].versions.value());
    }
    ASSERT_EQ(read_snapshot_rows(*grouped.store), read_snapshot_rows(*single.store));
  }
  EXPECT_EQ(read_all_texts(*grouped.store), read_all_texts(*single.store));
  EXPECT_EQ(grouped.failure_count, 0);
}

}  // namespace
}  // namespace driftless
