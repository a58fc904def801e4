// What consecutive rows of a pack share, as those of a document do. Private to this module.
//
// The pack stores it once, and holds it in memory. A row's stored form lacks it.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/types.h"
#include "proto/text_pack.pb.h"

namespace driftless {

using PassageRunList = google::protobuf::RepeatedPtrField<proto::PassageRun>;
// By ascending version. Each has a serialized StoredPassage, its stored form, or the compression of that.
using TextRows = std::vector<std::pair<Version, std::string>>;

// Returns the ID in a serialized StoredPassage.
std::string_view find_row_id(std::string_view row);

class PassageRuns {
 public:
  PassageRuns() = default;
  explicit PassageRuns(const PassageRunList& runs);

  static PassageRuns find_runs(const TextRows& rows);
  // Finds the runs of rows, and converts each row into its stored form.
  static PassageRuns extract_runs(TextRows& rows);
  // The versions of later follow those of the earlier runs.
  void add_runs(const PassageRuns& later);

  // Returns the stored form of a whole row, which is a part of it.
  std::string_view strip_row(Version version, std::string_view row) const;
  // Sets row to the whole row of a stored form.
  void restore_row(Version version, std::string_view stored_form, std::string& row) const;

  // Each starts to load a part of what restore_row() reads. The second reads the first one's part.
  void prefetch_run(Version version) const { __builtin_prefetch(runs_.data() + estimate_run_index(version)); }
  void prefetch_fields(Version version) const;

  // Omits the runs that have none of the ascending versions.
  PassageRunList encode_runs(const std::vector<Version>& versions) const;

 private:
  struct Run {
    Version begin = 0;
    uint32_t version_count = 0;
    uint32_t first_passage_index = 0;
    uint32_t document_id_bytes = 0;
    // In bytes_. The document's ID starts at the end of the previous run, and the metadata follows it.
    uint32_t end_offset = 0;
  };
  struct RunFields {
    std::string_view document_id;  // Empty unless the rows are successive passages of a document.
    std::string_view metadata;
    uint64_t passage_index = 0;  // Of the row that was asked for.

    bool operator==(const RunFields&) const = default;
  };

  void add_run(Version begin, uint32_t version_count, const RunFields& fields);
  // Is exact if all runs have one length.
  size_t estimate_run_index(Version version) const;
  // Returns how many runs begin at or before version.
  size_t count_started_runs(Version version) const;
  RunFields get_fields(size_t run_index, Version version) const;
  std::optional<RunFields> find_fields(Version version) const;

  Version begin_ = 0;  // Of the first run.
  Version end_ = 0;    // Of the last run.
  std::vector<Run> runs_;
  std::string bytes_;
};

}  // namespace driftless
