// Decides what the lines of a request do to the stored documents. Has no I/O.
//
// The decision for a document is one proto::DocumentMutation, which holds only for the state from which it
// was made. If its shard skips it, the caller reads the state again and decides those lines again.
#pragma once

#include <absl/container/node_hash_map.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "gateway/documents/line_amendment.h"
#include "proto/document.pb.h"
#include "query/filter.h"
#include "schema/passage.h"

namespace driftless {

class Schema;
class WallGuard;

struct DocumentLine {
  uint32_t line_index = 0;  // Under its request ID.
  bool has_id_list = false;
  std::vector<std::string> ids;           // See find_target_index().
  std::optional<size_t> chosen_id_index;  // Replaces find_target_index().
  std::string metadata;                   // As the line gives it.
  std::vector<std::string> texts;         // Of the passages, as stored. Empty for a delete.
  Status shard_refusal;                   // Of an earlier round. The line is then decided only to record it.
  LineAmendment amendment;
};

// Each passage is indexed with its document's metadata. So that a small request cannot exhaust a node, the
// passages of a document may be this many times as large as its text and metadata.
inline constexpr size_t kMaxExpansionFactor = 40;
// What the documents of one request may have beyond that, together.
inline constexpr size_t kMaxExcessBytes = size_t{16} << 20;

// What the lines of one request are checked against.
struct DocumentRules {
  DateOrderRules date_order;
  WallGuard* wall_guard = nullptr;    // Null without access control.
  bool allows_source_change = false;  // See kSourceChangeHeader.
  bool keeps_later_walls = false;     // See kLaterWallsHeader.
  bool is_cancellation = false;
  bool records_refusals = false;  // For a retry, which only a request with an idempotency key can have.
  size_t remaining_excess_bytes = kMaxExcessBytes;
  std::shared_ptr<const Schema> schema;  // For the lines of files. May be null.

  bool is_caller_restricted() const;
};

struct LineDecision {
  Status status;
  size_t excess_bytes = 0;  // Its share of kMaxExcessBytes.
};

class DocumentDecider {
 public:
  // rules must outlive it.
  explicit DocumentDecider(const DocumentRules& rules) : rules_(rules) {}

  // Call it for each ID of a line before that line is decided.
  void add_stored_document(std::string id, proto::DocumentState state);

  // Returns the index in line.ids of the document that decide_line would change now.
  size_t choose_id_index(const DocumentLine& line) const;

  // Call it for the lines in their order. Each sees the effects of those before it.
  //
  // The new passages keep each stored metadata field that the line does not name, because any field may place
  // the document behind a wall. The line is refused with kConflict if the stored passages differ in such a
  // field, and with kForbidden if one of them, or the new metadata, fails the mandatory filter.
  LineDecision decide_line(DocumentLine line);

  // Returns the refusal that decide_line would give now, apart from that by kMaxExcessBytes.
  [[nodiscard]] Status check_line(const DocumentLine& line) const;

  // Whether the metadata that the lines so far leave in the document passes schema. A null schema is unknown.
  bool is_document_valid(const std::string& id, const Schema* schema) const;

  // One for each document, with the combined effect of its lines.
  std::vector<proto::DocumentMutation> take_mutations() { return std::move(mutations_); }

 private:
  struct Document {
    proto::DocumentState stored;
    // Distinct, after the lines so far. Empty for an absent document.
    std::vector<std::string> metadata;
    std::vector<std::string> deleted_metadata;  // What one of those lines has deleted since the last write.
    std::optional<size_t> mutation_index;
    bool is_changed = false;  // By one of those lines.
    bool is_written = false;  // One of those lines had passages, and has replaced the deleted ones too.
  };

  // Returns the metadata of the new passages, or an empty string for a delete.
  [[nodiscard]] Result<std::string> validate_line(const DocumentLine& line, const std::string& id) const;
  [[nodiscard]] Status check_hashes(const DocumentLine& line, const std::string& id) const;
  // Returns the metadata that the line amends.
  std::span<const std::string> get_base_metadata(const DocumentLine& line, const std::string& id) const;
  [[nodiscard]] Status check_replacement(const DocumentLine& line, const std::string& id,
                                         std::string_view metadata) const;
  // Returns the line's metadata with the stored value of each wall field that it declares as the last load
  // did. Fails if that leaves a wall which declared_metadata, the result without this, is behind.
  [[nodiscard]] Result<std::string> keep_later_walls(const DocumentLine& line, const std::string& id,
                                                     std::string_view declared_metadata) const;
  // Fails if metadata lifts a wall that the document was behind when it was deleted.
  [[nodiscard]] Status check_deleted_walls(const std::string& id, std::string_view metadata) const;
  bool compares_text(const DocumentLine& line, const std::string& id) const;
  [[nodiscard]] Status check_file(const DocumentLine& line, const std::string& id) const;
  [[nodiscard]] Result<size_t> reserve_excess(const DocumentLine& line, size_t repeated_bytes,
                                              size_t metadata_bytes);
  // Makes the document's mutation conditional on what the decision of line has read.
  proto::DocumentMutation& prepare_mutation(const DocumentLine& line, const std::string& id);

  const DocumentRules& rules_;
  size_t remaining_excess_bytes_ = rules_.remaining_excess_bytes;
  absl::node_hash_map<std::string, Document> documents_;
  std::vector<proto::DocumentMutation> mutations_;
};

}  // namespace driftless
