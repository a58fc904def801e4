// A database in a temporary directory, and builders of log records.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>
#include <map>

#include "common/files/file.h"
#include "common/hash.h"
#include "common/passages/stored_text.h"
#include "storage/database.h"
#include "storage/tables/tables.h"
#include "support/temporary_directory.h"

namespace driftless {

inline constexpr SpaceId kFirstSpace{0x11};
// Its last byte tests the end of a key prefix.
inline constexpr SpaceId kSecondSpace{0x22ff};
inline constexpr ShardId kShard{255};

// The text "" stands for a delete.
using Edits = std::vector<std::pair<std::string, std::string>>;

inline proto::LogRecord make_write(const std::string& request_id, const Edits& edits,
                                   const std::vector<SpaceId>& spaces = {kFirstSpace}) {
  proto::LogRecord record;
  proto::WriteBatch& batch = *record.mutable_write();
  batch.set_request_id(request_id);
  for (const SpaceId space : spaces) {
    batch.add_spaces(to_underlying(space));
  }
  for (const auto& [id, text] : edits) {
    proto::Mutation& mutation = *batch.add_mutations();
    mutation.set_id(id);
    mutation.set_is_delete(text.empty());
    mutation.set_text(text);
    for (const SpaceId space : spaces) {
      mutation.add_code_digests(hash_bytes(text, to_underlying(space)));
    }
  }
  return record;
}

inline proto::LogRecord make_open_space(SpaceId space) {
  proto::LogRecord record;
  record.mutable_open_space()->set_space(to_underlying(space));
  return record;
}

inline std::map<std::string, std::string> read_all_texts(const ShardStore& store) {
  std::map<std::string, std::string> texts;
  EXPECT_TRUE(store.create_view()->visit_texts({}, [&](const PassageRecord& record, std::string_view text) {
    EXPECT_EQ(record.text_hash, hash_bytes(text));
    EXPECT_TRUE(record.text_digest == compute_value_digest(remove_margins(text)));
    return texts.emplace(record.id, text).second;
  }));
  return texts;
}

inline void flip_bit(const std::filesystem::path& path, uint64_t offset) {
  std::fstream file(path);
  const int byte = file.seekg(static_cast<std::streamoff>(offset)).get();
  file.seekp(static_cast<std::streamoff>(offset)).put(static_cast<char>(byte ^ 1));
}

// Cuts each write-ahead log to the size in its sync marker, as a power loss may.
inline void drop_unsynced_log_records(const std::filesystem::path& directory) {
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.path().extension() == ".log") {
      const std::string marker =
          read_file((directory / "synced" / entry.path().filename()).concat(".prefix")).value_or("");
      resize_file(entry.path(), decode_trailing_number(marker.substr(0, sizeof(uint64_t))));
    }
  }
}

// One replica's files.
class TestStorage {
 public:
  explicit TestStorage(const StorageMigration* storage_migration = nullptr) : migration(storage_migration) {
    reopen();
  }

  void close() {
    store.reset();
    log.reset();
    database.reset();
  }

  void reopen() {
    close();
    database = Database::open(get_path(), {.on_failure = [this](const Error&) { ++failure_count; },
                                           .migration = migration})
                   .value();
    reopen_shard();
  }

  void reopen_shard() {
    store = database->open_shard(kShard).value();
    log = database->open_log(kShard);
    stored_state = log->load_state().value();
  }

  // Logs and applies the record, as a replica does.
  AppliedEntry commit(const proto::LogRecord& record) {
    auto entry = std::make_shared<proto::LogEntry>();
    entry->set_epoch(1);
    entry->set_payload(record.SerializeAsString());
    const LogPosition position{store->get_state().applied_position() + 1};
    EXPECT_TRUE(log->write_entries({position, {entry}}));
    return store->apply({{{position, Epoch{1}, entry->payload()}}}).value().front();
  }

  std::filesystem::path get_path() const { return directory.get_path() / "database"; }

  const StorageMigration* migration;
  TemporaryDirectory directory;
  std::atomic<int> failure_count = 0;
  std::unique_ptr<Database> database;
  std::shared_ptr<ShardStore> store;
  std::unique_ptr<ShardLog> log;
  StoredReplicaState stored_state;
};

}  // namespace driftless
