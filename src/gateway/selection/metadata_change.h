// The `set` and `remove` of POST /v1/update. Has no I/O.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <boost/json/value.hpp>

#include "gateway/write/write_batch.h"
#include "schema/schema.h"

namespace driftless {

class MetadataChange {
 public:
  // fields has the request's `set` and `remove`, if any. Fails with kForbidden if the change would move a
  // passage out of the caller's mandatory filter.
  [[nodiscard]] static Result<MetadataChange> parse(const boost::json::object& fields,
                                                    const WriteOrigin& origin, const Schema& schema);

  // Returns the passage's new metadata, in the form of Passage::metadata. Fails if it exceeds the limit.
  [[nodiscard]] Result<std::string> apply_to(const proto::StoredPassage& passage) const;

  // Each is from encode_field().
  const absl::flat_hash_set<std::string>& get_changed_fields() const { return changed_fields_; }
  bool can_grow_metadata() const { return !assignments_.empty(); }

 private:
  [[nodiscard]] Status add_field(std::string_view field);
  [[nodiscard]] Status check_stays_visible(const std::string& mandatory_filter) const;

  boost::json::object assignments_;
  absl::flat_hash_set<std::string> changed_fields_;  // From encode_field().
};

}  // namespace driftless
