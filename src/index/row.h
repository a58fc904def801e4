// One indexed passage.
#pragma once

#include <cstdint>
#include <string_view>

#include "common/types.h"
#include "common/value_digest.h"

namespace driftless {

// The values of a row that repair and scrub compare with the log.
struct RowValues {
  Version version = 0;
  ValueDigest text_digest = 0;  // Equal for equal texts.

  bool operator==(const RowValues&) const = default;
};

// A row to store. The index copies what it needs.
struct IndexRow {
  std::string_view id;
  RowValues values;
  std::string_view vector;    // A passage's EncodedVector.
  std::string_view metadata;  // As in Passage::metadata.
};

}  // namespace driftless
