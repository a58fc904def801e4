#include "storage/shard/changed_documents.h"

#include <algorithm>

#include "replication/deduplication.h"

namespace driftless {
namespace {

constexpr int kMaxChangeCount = 8;

}  // namespace

void add_document_change(proto::ChangedDocuments& row, std::string_view id_digest, LogPosition position,
                         uint64_t request_hash) {
  if (row.changes_size() == kMaxChangeCount) {
    if (row.changes(0).request_hash() != row.last_evicted().request_hash()) {
      row.set_other_evicted_position(row.last_evicted().position());
    }
    *row.mutable_last_evicted() = row.changes(0);
    row.mutable_last_evicted()->clear_id_hash();
    row.mutable_changes()->DeleteSubrange(0, 1);
  }
  proto::ChangedDocuments::Change& change = *row.add_changes();
  change.set_id_hash(static_cast<uint32_t>(hash_identifier(id_digest)));
  change.set_position(to_underlying(position));
  change.set_request_hash(request_hash);
}

bool is_possibly_changed(const proto::ChangedDocuments& row, std::string_view id_digest,
                         LogPosition start_position, uint64_t ignored_request_hash) {
  const auto is_later_change = [&](const proto::ChangedDocuments::Change& change) {
    return change.position() > to_underlying(start_position) &&
           (ignored_request_hash == 0 || change.request_hash() != ignored_request_hash);
  };
  const auto id_hash = static_cast<uint32_t>(hash_identifier(id_digest));
  return row.other_evicted_position() > to_underlying(start_position) ||
         is_later_change(row.last_evicted()) ||
         std::ranges::any_of(row.changes(), [&](const proto::ChangedDocuments::Change& change) {
           return change.id_hash() == id_hash && is_later_change(change);
         });
}

}  // namespace driftless
