// The metadata that consecutive rows of a pack share, as those of a document do. Private to this module.
//
// The pack stores it once, and holds it in memory. Its rows lack the field, which a read appends.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/types.h"
#include "proto/storage.pb.h"

namespace driftless {

using MetadataRunList = google::protobuf::RepeatedPtrField<proto::MetadataRun>;

// Returns the end of a serialized StoredPassage that holds its metadata, which may be empty.
std::string_view find_metadata_field(std::string_view row);

class MetadataRuns {
 public:
  MetadataRuns() = default;
  explicit MetadataRuns(const MetadataRunList& runs);

  // For the versions in [begin, end), which follow those of the earlier runs.
  void add_run(Version begin, Version end, std::string_view field);
  void add_runs(const MetadataRuns& later);

  // Returns the field that the stored row of version lacks, or an empty one.
  std::string_view find_field(Version version) const;
  // Returns the form in which a whole row is stored.
  std::string_view remove_field(Version version, std::string_view row) const;

  MetadataRunList encode_runs() const;

 private:
  struct Run {
    Version begin = 0;
    uint32_t version_count = 0;
    uint32_t end_offset = 0;  // Of its field in fields_, which starts at the end of the previous one.
  };

  std::string_view get_field(size_t run_index) const;

  std::vector<Run> runs_;
  std::string fields_;
};

}  // namespace driftless
