#include "storage/shard/entry_group.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "common/passages/document_id.h"

namespace driftless {
namespace {

// A larger write saves nothing more, and holds the tables' locks for longer.
constexpr size_t kMaxGroupKeyCount = 256;

}  // namespace

// A write of passages reads its request's record, its passages' records, and PendingDocumentRows. With a
// wall or a deletion, it also reads its documents' stored rows. While a change by filter or a migration runs,
// it reads more.
size_t count_independent_entries(std::span<const Result<DecodedEntry>> entries,
                                 const proto::ShardState& state) {
  if (entries.size() == 1 || !state.filter_changes().empty() || state.is_migrating()) {
    return 1;
  }
  absl::flat_hash_set<std::string_view> keys;
  absl::flat_hash_set<std::string_view> document_ids;
  const auto add_entry = [&](const Result<DecodedEntry>& entry) {
    if (!entry || !entry->record.has_write()) {
      return false;
    }
    const proto::WriteBatch& write = entry->record.write();
    const bool has_walls = write.has_wall_protection();
    return write.documents().empty() && !write.has_missing_restore() &&
           keys.size() + write.mutations_size() < kMaxGroupKeyCount &&
           keys.insert(write.request_id()).second &&
           std::ranges::all_of(write.mutations(), [&](const proto::Mutation& mutation) {
             const bool is_new_document = document_ids.insert(get_routing_key(mutation.id())).second;
             return keys.insert(mutation.id()).second &&
                    (is_new_document || (!has_walls && !mutation.is_delete()));
           });
  };
  return std::max<size_t>(1, std::ranges::find_if_not(entries, add_entry) - entries.begin());
}

}  // namespace driftless
