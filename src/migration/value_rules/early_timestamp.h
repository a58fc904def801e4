// The dates and times of versions 1 and 2 of the value rules, which read fewer spellings than later ones.
#pragma once

#include "migration/value_rules/timestamp.h"

namespace driftless::legacy {

// Returns the Unix time, rounded to a double as version 1 compares it.
std::optional<double> parse_version_1_seconds(std::string_view text);
// Sets only unix_seconds.
std::optional<Timestamp> parse_version_1_timestamp(std::string_view text);

// folded is a result of fold_text() under version 2.
std::optional<Timestamp> parse_version_2_timestamp(std::string_view folded);

}  // namespace driftless::legacy
