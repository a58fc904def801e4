#include "gateway/documents/incomplete_documents.h"

#include <absl/container/flat_hash_set.h>

#include "common/passages/document_id.h"
#include "gateway/documents/filter_marks.h"
#include "replication/deduplication.h"
#include "replication/number_ranges.h"

namespace driftless {
namespace {

using DocumentRow = UnfinishedDocuments::value_type;

// Whether is_applied holds for some of the indexes, and not for others.
bool is_partly_applied(const NumberRanges& ranges, absl::FunctionRef<bool(uint64_t index)> is_applied) {
  const std::vector<uint64_t> indexes = list_numbers(ranges);
  return std::ranges::any_of(indexes, is_applied) && !std::ranges::all_of(indexes, is_applied);
}

// Adds to `incomplete` those of rows that their write has left so. They have the same change ID.
void add_partly_written(std::span<const DocumentRow* const> rows, std::span<const proto::ChangeState> shards,
                        UnfinishedDocuments& incomplete) {
  absl::flat_hash_set<uint64_t> applied_id_hashes;
  for (const proto::ChangeState& shard : shards) {
    applied_id_hashes.insert(shard.progress().id_hashes().begin(), shard.progress().id_hashes().end());
  }
  for (const DocumentRow* row : rows) {
    const auto is_applied = [&](uint64_t index) {
      return applied_id_hashes.contains(hash_identifier(format_passage_id({row->first, index})));
    };
    const proto::UnfinishedDocument& document = row->second;
    // A progress record expires, and a later attempt would create it again without the earlier mutations.
    const bool has_progress = std::ranges::all_of(shards, [&](const proto::ChangeState& shard) {
      return document.lock_owner() != 0 && shard.progress().lock_owner() == document.lock_owner();
    });
    if (!has_progress || is_partly_applied(document.written_indexes(), is_applied) ||
        (document.was_incomplete() &&
         !std::ranges::all_of(list_numbers(document.written_indexes()), is_applied))) {
      incomplete.insert(*row);
    }
  }
}

}  // namespace

Task<Result<UnfinishedDocuments>> select_incomplete_documents(const GatewayContext& context,
                                                              UnfinishedDocuments documents) {
  std::map<std::string, std::vector<const DocumentRow*>> rows_by_change_id;
  std::vector<std::string> marked_ids;
  for (const DocumentRow& row : documents) {
    if (!row.second.change_id().empty()) {
      rows_by_change_id[row.second.change_id()].push_back(&row);
    }
    if (row.second.has_delete_mark() || row.second.has_update_mark()) {
      marked_ids.push_back(row.first);
    }
  }
  UnfinishedDocuments incomplete;
  for (const auto& change : rows_by_change_id) {
    const auto shards = co_await read_progress(context, change.first);
    if (!shards) {
      co_return tl::unexpected(shards.error());
    }
    std::ignore = co_await run_work(&context.workers, [&] {
      add_partly_written(change.second, *shards, incomplete);
      return Status();
    });
  }
  const Result<StoredDocuments> stored = co_await StoredDocuments::read(context, marked_ids);
  co_return stored.map([&](const StoredDocuments& passages) {
    for (const std::string& id : marked_ids) {
      const proto::UnfinishedDocument& document = documents.at(id);
      if (passages.is_partly_deleted(id, document.delete_mark()) ||
          passages.is_partly_updated(id, document.update_mark())) {
        incomplete.emplace(id, document);
      }
    }
    return std::move(incomplete);
  });
}

Task<Result<UnfinishedDocuments>> read_incomplete_documents(const GatewayContext& context,
                                                            std::span<const std::string> document_ids) {
  std::string no_change_id;
  Result<LockShardState> state = co_await read_lock_shard(context, document_ids, std::move(no_change_id));
  if (!state) {
    co_return tl::unexpected(state.error());
  }
  co_return co_await select_incomplete_documents(context, std::move(state->unfinished_documents));
}

}  // namespace driftless
