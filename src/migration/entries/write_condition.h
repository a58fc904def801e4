// Decides whether a mutation that a release before 0.3.0 has logged is applied, as that release did.
#pragma once

#include <optional>

#include "migration/value_rules/early_filter.h"
#include "migration/value_rules/filter.h"
#include "proto/legacy_write.pb.h"
#include "storage/passage_record.h"

namespace driftless::legacy {

// The parsed filters of a WriteBatch. Those that are not for its value_rules are empty.
struct BatchFilters {
  Filter access_filter;
  Filter wall_filter;
  EarlyFilter early_access_filter;
  EarlyFilter early_wall_filter;
  bool protects_all_fields = false;
};

[[nodiscard]] Result<BatchFilters> parse_batch_filters(const proto::legacy::WriteBatch& batch);

// Returns what the request's record holds instead of a version, if the mutation has to be skipped. metadata
// is the mutation's, and current is the live passage with its ID.
std::optional<Version> find_skip_reason(const proto::legacy::Mutation& mutation, std::string_view metadata,
                                        const BatchFilters& filters,
                                        const std::optional<PassageRecord>& current);

}  // namespace driftless::legacy
