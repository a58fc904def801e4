// The applied state of one shard replica: passages, logged digests, open spaces and stored vectors.
//
// Rows are keyed by version. Versions are equal on all replicas and never reused, so a version range is
// cheap to read and names the same passages everywhere, and a late vector write cannot damage an edit.
#pragma once

#include <limits>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "common/types.h"
#include "proto/document.pb.h"
#include "proto/storage.pb.h"
#include "storage/changes/change_source.h"
#include "storage/passage_record.h"

namespace driftless {

struct Filter;

class ChangeCache;

class ShardCopier;
struct ShardCopyOptions;

class WordSegment;

// The half-open interval [begin, end).
struct VersionRange {
  Version begin = 0;
  Version end = std::numeric_limits<Version>::max();
};

// An immutable view at one log position, except for the vectors. Thread-safe and cheap to create. It keeps
// deleted rows on disk, and an erasure waits for it, so release it soon. Visitors get ascending versions of
// live passages, may move from the record, and return false to stop. Reads block on the disk. A visit that
// succeeds has skipped no passage, and each text has matched its record's hash.
class ShardView : public ChangeSource {
 public:
  virtual const proto::ShardState& get_state() const = 0;

  [[nodiscard]] virtual Result<std::optional<PassageRecord>> find_record(std::string_view id) const = 0;
  // Returns nothing unless the version is live.
  [[nodiscard]] virtual Result<std::optional<PassageRecord>> find_record(Version version) const = 0;
  [[nodiscard]] virtual Result<std::optional<StoredVector>> find_vector(SpaceId space,
                                                                        Version version) const = 0;

  // Returns an empty row for an absent document.
  [[nodiscard]] virtual Result<proto::DocumentRow> find_document_row(std::string_view document_id) const = 0;
  // Returns the serialized proto::legacy::UnfinishedDocument rows, which the end of a migration deletes.
  [[nodiscard]] virtual Result<std::vector<std::string>> read_unfinished_documents() const = 0;

  [[nodiscard]] virtual Status visit_records(VersionRange range,
                                             Callback<bool(PassageRecord&)> visitor) const = 0;
  // The vector is null if none is stored. Reads no text.
  [[nodiscard]] virtual Status visit_vectors(
      SpaceId space, VersionRange range,
      Callback<bool(PassageRecord&, const StoredVector*)> visitor) const = 0;
  // Reads no records, so it may visit the vectors of superseded versions. range must be short.
  [[nodiscard]] virtual Status visit_stored_vectors(
      SpaceId space, VersionRange range, Callback<void(const StoredVector&) const> visitor) const = 0;
  // records must come from this view, and ascend.
  [[nodiscard]] virtual Result<std::vector<std::string>> read_texts(
      std::span<const PassageRecord> records) const = 0;
  // The text is valid during the visitor's call.
  [[nodiscard]] virtual Status visit_texts(
      VersionRange range, Callback<bool(PassageRecord&, std::string_view)> visitor) const = 0;
};

// Exports the applied state at one log position, for Database::install_snapshot. Not thread-safe.
class SnapshotReader {
 public:
  virtual ~SnapshotReader() = default;

  // Returns the next rows, up to about max_bytes.
  [[nodiscard]] virtual Result<proto::SnapshotChunk> read_chunk(size_t max_bytes) = 0;
};

// A committed log entry. The payload is a serialized proto::LogRecord.
struct CommittedEntry {
  LogPosition position{};
  Epoch epoch{};
  std::string_view payload;
};

// Thread-safe. Writes are atomic but not synced: a power loss rolls them back to an earlier log position,
// from which the log replays them. Vectors may then be missing. Get one from Database::open_shard.
//
// A read of a damaged text, here or in a view, fails with kUnavailable, and the store stays usable.
class ShardStore {
 public:
  virtual ~ShardStore() = default;

  virtual ShardId get_shard() const = 0;
  // Copies nothing, unlike get_state(). A search calls it for each shard.
  virtual std::shared_ptr<const proto::ShardState> share_state() const = 0;
  proto::ShardState get_state() const { return *share_state(); }
  virtual std::shared_ptr<const ShardView> create_view() const = 0;
  virtual std::unique_ptr<SnapshotReader> create_snapshot_reader() const = 0;
  // child must be of the same database.
  virtual std::unique_ptr<ShardCopier> create_copier(const ShardStore& child, ShardCopyOptions options) = 0;
  virtual ChangeCache& get_change_cache() = 0;

  // Reads a live version, or a superseded one at least until it is purged.
  [[nodiscard]] virtual Result<std::optional<proto::StoredPassage>> fetch_passage(Version version) const = 0;
  // The same without parsing or allocation: replaces the content of row, which is empty for no passage.
  [[nodiscard]] virtual Status fetch_serialized_passage(Version version, std::string& row) const = 0;
  // The same, but a damaged text counts as no passage. It fails only if the disk fails the read, which leaves
  // open whether the text is intact.
  [[nodiscard]] virtual Status fetch_intact_passage(Version version, std::string& row) const = 0;
  // Visits the passages that are in memory or in the page cache, without blocking. versions must not descend,
  // and visitor must not read passages.
  virtual void visit_cached_passages(std::span<const Version> versions, PassageRowVisitor visitor) const = 0;
  // Starts the passage's disk read, and does not wait for it.
  virtual void prefetch_passage(Version version) const = 0;
  [[nodiscard]] virtual Result<std::optional<proto::StoredPassage>> find_passage(
      std::string_view id) const = 0;
  [[nodiscard]] virtual Result<proto::DocumentStateResponse> find_document_states(
      const proto::DocumentStateRequest& request) const = 0;
  [[nodiscard]] virtual Result<proto::DocumentPageResponse> find_document_page(
      const proto::DocumentPageRequest& request, const Filter& access_filter) const = 0;
  [[nodiscard]] virtual Result<proto::PassageMetadataResponse> find_passage_metadata(
      const proto::PassageMetadataRequest& request) const = 0;
  // The lines of the request that the next entry would find decided.
  [[nodiscard]] virtual Result<proto::LineOutcomes> find_line_outcomes(std::string_view request_id) const = 0;

  // Stores or replaces vectors under the open space that they are meant for. Those of superseded
  // versions and of retired spaces are deleted automatically.
  [[nodiscard]] virtual Status write_vectors(SpaceId space, std::span<const StoredVector> vectors) = 0;

  // Applies the entries that follow the applied position. One caller at a time.
  [[nodiscard]] virtual Result<std::vector<AppliedEntry>> apply(std::span<const CommittedEntry> entries) = 0;

  // Deletes the texts and vectors that were already superseded at the previous call.
  [[nodiscard]] virtual Status purge_superseded_versions() = 0;

  // Packs are files of texts, which are faster to read than rows. Writing one takes some 50 ms.
  virtual bool has_pack_to_write() const = 0;
  [[nodiscard]] virtual Status write_next_pack() = 0;
  // Speeds up visit_cached_passages for the texts that are in no pack yet. Call it every few seconds. Returns
  // whether it had work.
  [[nodiscard]] virtual Result<bool> update_tail_pack() = 0;
  // The same during a load, for a shard that has no pack yet. The first does not block.
  virtual bool is_load_tail_pack_due() const = 0;
  [[nodiscard]] virtual Result<bool> update_load_tail_pack() = 0;

  // The word index, by ascending versions. It may lack any version. This counts as a request, which makes the
  // index follow new writes closely.
  virtual std::shared_ptr<const std::vector<std::shared_ptr<const WordSegment>>> acquire_word_segments()
      const = 0;
  // Call it several times a second. When it returns true, call build_word_segment until that returns false.
  // While is_node_loading, a pause in the writes of this shard is not the end of a load.
  virtual bool poll_word_index(bool is_node_loading) = 0;
  // Builds one missing, outdated or damaged segment, which takes up to a second or two.
  [[nodiscard]] virtual Result<bool> build_word_segment() = 0;

  // Returns false until the log is trimmed up to position. Then it purges the versions that were superseded
  // up to there. It selects the packs that hold any part of a purged text for write_next_pack, and such word
  // segments for build_word_segment. has_pack_to_rewrite is true until both are done.
  [[nodiscard]] virtual Result<bool> schedule_pack_erasure(LogPosition position) = 0;
  virtual bool has_pack_to_rewrite() const = 0;

  // Reads about text_count versions from begin, to find damaged texts. Returns where the next check begins,
  // or zero after the last text.
  [[nodiscard]] virtual Result<Version> check_texts(Version begin, size_t text_count) const = 0;
  // Reads the texts that are rows of the database. Damage there is a failure of the database.
  [[nodiscard]] virtual Status check_text_rows() const = 0;
  // Finds the first pack that starts at or after begin and in which a read or a check has met damage. Returns
  // all its damaged versions, ascending.
  virtual std::vector<Version> list_damaged_texts(Version begin) const = 0;
  // Rewrites one pack durably. replacements has some of the versions of one list_damaged_texts. Fails
  // with kUnavailable, and changes nothing, while the disk fails the read of another live text of the pack.
  [[nodiscard]] virtual Status replace_texts(const TextReplacements& replacements) = 0;
};

}  // namespace driftless
