// The in-memory vectors of one replica in one embedding space.
#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "index/attributes/attribute_index.h"
#include "index/maintenance_scope.h"
#include "index/row.h"
#include "index/shard_index_options.h"
#include "index/snapshot.h"

namespace driftless {

// An IndexRow whose attributes have been extracted.
struct PreparedRow {
  std::string_view id;
  RowValues values;
  std::string_view vector;
  RowAttributesPointer attributes;
};

// Holds at most one row per ID. Its layouts are shared with the node's other indexes. All methods are
// thread-safe, but changes must come from one writer at a time, because publish() exposes every change made
// so far. Nothing is stored on disk.
class ShardIndex {
 public:
  explicit ShardIndex(SpaceId space, const ShardIndexOptions& options = {});
  ~ShardIndex();

  SpaceId get_space() const;
  // Selects the retriever, which is that of formats 1 and 2 until then. Requires that no row has been put.
  void set_scorer(SpaceScorerPointer scorer);

  // Makes the next inserts faster, up to row_count rows in all.
  void reserve(size_t row_count);

  // Tells the index how many rows a restore has yet to put. A restore is followed by a warm-up, which builds
  // the missing layouts without waiting for a search.
  void set_missing_row_count(size_t row_count);
  // Returns the completed share of the warm-up, which is 1 if none is due.
  double get_warm_up_progress() const;

  // Inserts row, or replaces the row with the same ID. Versions are not compared.
  void put(const IndexRow& row);
  // The same for many rows. Releasing the lock after each would wake the waiting threads every time. With the
  // batch of exactly these rows, no attribute table is built under the lock.
  void put_rows(std::span<const PreparedRow> rows, const AttributeBatch* attributes = nullptr);
  // Returns false if id is unknown.
  bool erase(std::string_view id) { return erase_rows({&id, 1}) > 0; }
  // Returns how many of the IDs were known.
  size_t erase_rows(std::span<const std::string_view> ids);
  // Makes all changes so far visible to get_snapshot(), atomically. Costs about a microsecond.
  void publish();

  // These three include unpublished changes.
  std::optional<RowValues> find(std::string_view id) const;
  // True if the index holds exactly this row, with the attributes of its metadata. Of the postings of format
  // 3, each call checks another sample; find_damaged_rows() covers them all.
  bool holds_row(const IndexRow& row) const;
  size_t get_row_count() const;

  // Verifies the checksums of the next segment's attribute tables, and of the next partition of a format 3
  // layout. Returns the ID and the version of each published row in any that has failed. Until those rows are
  // erased, filters reject the rows of a table, and searches fail on a partition.
  std::vector<std::pair<std::string, Version>> find_damaged_rows();
  // Counts the rows whose layouts are due or being built. Searches reach their full speed when it is zero.
  size_t count_rows_awaiting_layout() const;

  // Returns the state at the last publish(). Never waits for a writer, and never returns null.
  IndexSnapshotPointer get_snapshot() const;
  // The same, without counting as a search, which would end the deferral of layouts during a load.
  IndexSnapshotPointer peek_snapshot() const;

  // Does one step of compaction, attribute table merging or layout building, which never changes a search
  // result. Layouts take published rows, also those of the indexes that share them. Returns false if there is
  // nothing to do for now; call it again some 100 ms later. Memory use and search speed depend on these
  // calls. Several threads may call it at once, beside the writer.
  bool run_maintenance_step(MaintenanceScope scope = MaintenanceScope::kAll);
  // As of the last step. It takes no lock, so a thread that may be starved can call it often.
  bool has_heavy_job() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace driftless
