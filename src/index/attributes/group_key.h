// The key by which rows collapse on a field.
#pragma once

#include <absl/container/inlined_vector.h>

#include <string_view>

#include "common/value_digest.h"
#include "schema/value_key.h"

namespace driftless {

// Returns the digest of the attribute's make_value_key(), or zero if it has none.
ValueDigest compute_attribute_digest(const Grouping& grouping, std::string_view attribute);

using AttributeDigests = absl::InlinedVector<ValueDigest, 8>;

// digests are those of one row's attributes in one field. Equal results mean equal sets of values, and zero
// means no value.
ValueDigest combine_attribute_digests(AttributeDigests digests);

}  // namespace driftless
