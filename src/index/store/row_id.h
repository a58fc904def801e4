// A passage ID in the form that a segment stores.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/passages/document_id.h"

namespace driftless {

// An ID X#N of a document's passage is the stem X and the index N. Any other ID is its own stem. It refers to
// the stem's bytes, and is ordered as the whole IDs are.
struct RowId {
  static constexpr uint32_t kNoIndex = UINT32_MAX;

  static RowId parse(std::string_view id);
  std::string format() const;

  bool has_index() const { return index != kNoIndex; }
  std::optional<PassageLocation> find_location() const {
    return has_index() ? std::optional(PassageLocation{stem, index}) : std::nullopt;
  }

  bool operator==(const RowId& other) const { return index == other.index && stem == other.stem; }
  std::strong_ordering operator<=>(const RowId& other) const;

  std::string_view stem;
  uint32_t index = kNoIndex;
};

}  // namespace driftless
