// The part of applying a log entry that can run in parallel with that of other entries. Private to this
// module.
#pragma once

#include <vector>

#include "common/value_digest.h"
#include "proto/storage.pb.h"
#include "storage/tables/tables.h"

namespace driftless {

struct DecodedEntry {
  // Empty unless the record is a write of this or an earlier release.
  const proto::WriteBatch& get_write() const {
    return record.has_legacy_write() ? record.legacy_write() : record.write();
  }

  // A write is expanded, and has passed complete_document_passages().
  proto::LogRecord record;
  // One for each element of list_batch_passages().
  std::vector<uint64_t> text_hashes;
  std::vector<ValueDigest> text_digests;
  // One for each mutation. The caller of decode_entry sets it, to 0 for an ID that is not live.
  std::vector<Version> stored_versions;
};

[[nodiscard]] Result<DecodedEntry> decode_entry(const Tables& tables, std::string_view payload);

}  // namespace driftless
