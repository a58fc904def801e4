// The values that a shard stores for each passage, and the changes that applying the log makes to them.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/types.h"
#include "common/value_digest.h"
#include "proto/storage.pb.h"
#include "replication/log_position.h"

namespace driftless {

struct LoggedDigest {
  SpaceId space{};
  uint64_t code_digest = 0;
  bool operator==(const LoggedDigest&) const = default;
};

// Everything about one live passage except its text and vectors. Equal on all replicas.
struct PassageRecord {
  Version version = 0;
  std::string id;
  std::string metadata;
  uint64_t text_hash = 0;                        // hash_bytes(text).
  absl::InlinedVector<LoggedDigest, 2> digests;  // May still name retired spaces.
  // compute_value_digest(text), which identifies the text, whereas text_hash only detects damage. Zero while
  // ShardState.has_text_digests is false, if this replica could not read the text.
  ValueDigest text_digest = 0;
  // In a record that was read from the store: the key of the RecordRun that has its ID and metadata, or zero.
  Version run_version = 0;

  ValueDigest get_indexed_text_digest() const { return text_digest != 0 ? text_digest : text_hash; }
  std::optional<uint64_t> find_digest(SpaceId space) const {
    for (const LoggedDigest& digest : digests) {
      if (digest.space == space) {
        return digest.code_digest;
      }
    }
    return std::nullopt;
  }
  bool operator==(const PassageRecord& other) const {
    return version == other.version && id == other.id && metadata == other.metadata &&
           text_hash == other.text_hash && digests == other.digests && text_digest == other.text_digest;
  }
};

// Local to one replica, and always recomputable from the text.
struct StoredVector {
  Version version = 0;
  SpaceId measured_space{};  // The space that the embedder was measured to be in.
  EncodedVector vector;
  bool operator==(const StoredVector&) const = default;
};

// Takes the index of a requested passage, and its serialized proto::StoredPassage.
using PassageRowVisitor = absl::FunctionRef<void(size_t index, std::string_view row)>;

// Serialized proto::StoredPassage rows by version. An empty row erases the text of a superseded version.
using TextReplacements = std::map<Version, std::string>;

// An insert has only `current`, a delete only `previous`, and an edit both. A digest update has both,
// with equal versions and no text. A delete of an unknown ID makes no change.
struct PassageChange {
  std::optional<PassageRecord> previous;
  std::optional<PassageRecord> current;
  std::string text;  // Of `current`.
};

// The effect of one log entry.
struct AppliedEntry {
  LogPosition position{};
  std::string request_id;  // Of a write, also if it was rejected or was a duplicate.
  // A write's versions, one per mutation or document. Duplicates get those of the first attempt and make no
  // changes.
  Result<std::vector<Version>> versions;
  std::vector<proto::MetadataRefusal> refusals;
  std::vector<PassageChange> changes;  // In order. One ID may occur several times.
  std::optional<proto::SpaceState> opened_space;
  std::optional<SpaceId> retired_space;
};

}  // namespace driftless
