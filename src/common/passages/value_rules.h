// The versions of the rules by which metadata values are compared. Log entries and API keys store a version,
// so the rules of a version never change: a change that can alter the result of a filter needs a new one.
#pragma once

#include <cstdint>

namespace driftless {

// Each number is also the format version of the node database that the release wrote.
enum class ValueRules : uint32_t {
  kVersion1 = 1,  // Release 41f7d39.
  kVersion2,      // Release 5c69bda.
  kVersion3,      // Release 183e2a3.
  kCurrent,
};

// False for the current version, and for the zero of an unset field.
inline bool is_earlier_version(ValueRules rules) {
  return rules >= ValueRules::kVersion1 && rules < ValueRules::kCurrent;
}

}  // namespace driftless
