// The reads that changes by filter need from a shard's applied state.
#pragma once

#include <string_view>
#include <vector>

#include "common/result.h"
#include "storage/passage_record.h"

namespace driftless {

namespace proto {
class SchemaState;
}

class ChangeSource {
 public:
  virtual ~ChangeSource() = default;

  // Returns all passages of the document that has or would have passage_id, by index. A plain passage is a
  // document of its own.
  [[nodiscard]] virtual Result<std::vector<PassageRecord>> read_document_records(
      std::string_view passage_id) const = 0;
  // Returns a version that a passage of that document has had, which may be zero. It reads no record.
  [[nodiscard]] virtual Result<Version> read_document_version(std::string_view passage_id) const = 0;
  // Returns what was stored when the change started or ended. Its stage is UNKNOWN if nothing was.
  [[nodiscard]] virtual Result<proto::FilterChangeOutcome> read_change_outcome(
      std::string_view change_id) const = 0;
  // The change must be running.
  [[nodiscard]] virtual Result<proto::FilterChangeDefinition> read_change_definition(
      std::string_view change_id) const = 0;
  [[nodiscard]] virtual Result<proto::SchemaState> read_schema() const = 0;
};

}  // namespace driftless
