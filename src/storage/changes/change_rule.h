// What one update or delete by filter does to one passage.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <boost/json/object.hpp>
#include <memory>

#include "access/wall_fields.h"
#include "proto/filter_change.pb.h"
#include "query/filter.h"
#include "schema/schema_state.h"

namespace driftless {

// Whether it is the update with which a sync marks documents before it deletes them. A full disk accepts
// that.
bool is_delete_mark_update(const proto::FilterChangeDefinition& definition);

// A parsed FilterChangeDefinition. Immutable.
class ChangeRule {
 public:
  [[nodiscard]] static Result<std::shared_ptr<const ChangeRule>> parse(
      const proto::FilterChangeDefinition& definition);

  bool matches_passage(std::string_view id, std::string_view metadata) const;
  // Fails if a match rests on a value that the filter cannot decide, which was written after the survey.
  [[nodiscard]] Status check_match_is_decided(std::string_view id, std::string_view metadata) const;
  // Returns the new metadata of an update's match, in the form of Passage::metadata. Fails if that exceeds
  // kMaxMetadataBytes, or does not pass check, and with kConflict if it would lift a wall.
  [[nodiscard]] Result<std::string> update_metadata(std::string_view id, std::string_view metadata,
                                                    const MetadataCheck& check) const;

  const Filter& get_filter() const { return *filter_; }
  // Those whose values a delete records.
  const WallFields& get_wall_fields() const { return wall_fields_; }
  // See FilterChangeDefinition for these four.
  const std::string& get_document_id() const { return document_id_; }
  bool is_update() const { return is_update_; }
  bool reports_ids() const { return reports_ids_; }
  bool awaits_declarations() const { return awaits_declarations_; }
  // See is_delete_mark_update().
  bool marks_deletes() const { return marks_deletes_; }

 private:
  std::shared_ptr<const Filter> filter_;
  std::vector<const Condition*> guessing_conditions_;  // Those of filter_ that accept an undecided value.
  std::shared_ptr<const Filter> wall_filter_;
  WallFields wall_fields_;
  std::string document_id_;
  bool is_update_ = false;
  bool reports_ids_ = false;
  bool awaits_declarations_ = false;
  bool marks_deletes_ = false;
  boost::json::object assignments_;
  absl::flat_hash_set<std::string> changed_fields_;  // From encode_field().
};
using ChangeRulePointer = std::shared_ptr<const ChangeRule>;

}  // namespace driftless
