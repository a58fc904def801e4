#include "storage/shard/passage_writer.h"

#include <algorithm>

#include "storage/shard/deleted_metadata.h"
#include "storage/shard/record_runs.h"
#include "storage/texts/text_block.h"

namespace driftless {

Status PassageWriter::write_changes(std::span<const PassageChange> changes, bool separates_plain_passages,
                                    const DocumentMarks& marks, PendingDocumentRows* pending_rows) {
  write_passage_rows(changes);
  // A migration deletes the passages that it has moved.
  DRIFTLESS_RETURN_IF_ERROR(
      state_.is_migrating()
          ? Status()
          : record_deleted_metadata(tables_, shard_, changes, separates_plain_passages, batch_));
  return update_document_rows(tables_, shard_, changes, marks, batch_, pending_rows);
}

void PassageWriter::write_passage_rows(std::span<const PassageChange> changes) {
  // Each loop writes neighboring keys, which RocksDB inserts without a search. An entry may supersede a
  // version that it has written, so the removals come last.
  const std::vector<Version> run_versions = insert_record_runs(shard_, changes, batch_);
  std::vector<std::pair<Version, Version>> new_run_versions;  // By the ascending version of the record.
  for (size_t index = 0; index < changes.size(); ++index) {
    const auto& [previous, current, text] = changes[index];
    const Key id_key = std::move(Key(shard_).append(current ? current->id : previous->id));
    if (previous && current) {
      batch_.replace(Table::kIds, id_key, Key().append(previous->version).view(),
                     Key().append(current->version).view());
    } else if (previous) {
      batch_.remove(Table::kIds, id_key,
                    summarize_row(id_key.view(), Key().append(previous->version).view()));
    } else {
      batch_.insert(Table::kIds, id_key, Key().append(current->version).view());
    }
    if (current) {
      state_.set_passage_count(state_.passage_count() + 1);
      batch_.insert(Table::kRecords, make_version_key(shard_, current->version),
                    encode_record(*current, run_versions[index]));
      new_run_versions.emplace_back(current->version, run_versions[index]);
    }
  }
  proto::SupersededVersions superseded;
  for (const PassageChange& change : changes) {
    if (const std::optional<PassageRecord>& record = change.previous) {
      state_.set_passage_count(state_.passage_count() - 1);
      superseded.add_versions(record->version);
      const Key key = make_version_key(shard_, record->version);
      const auto written = std::ranges::lower_bound(new_run_versions, std::pair(record->version, Version{0}));
      const Version run_version = written != new_run_versions.end() && written->first == record->version
                                      ? written->second
                                      : record->run_version;
      batch_.remove(Table::kRecords, key, summarize_row(key.view(), encode_record(*record, run_version)));
      if (run_version != 0 &&
          (superseded.run_versions().empty() || *superseded.run_versions().rbegin() != run_version)) {
        superseded.add_run_versions(run_version);
      }
    }
  }
  if (!superseded.versions().empty()) {
    batch_.put(Table::kState, Key(shard_, StateRow::kSuperseded).append(state_.applied_position() + 1),
               superseded.SerializeAsString());
  }
}

void PassageWriter::write_text_rows(std::span<const PassageChange> changes) {
  for (const auto& [previous, record, text] : changes) {
    if (record) {
      batch_.insert(Table::kTexts, make_version_key(shard_, record->version), encode_text_row(*record, text));
    }
  }
}

}  // namespace driftless
