// The versions of the rules by which releases before 0.3.0 compared metadata values. Their log entries and
// API keys name a version, so nothing in this directory may change the result of a filter.
#pragma once

#include <cstdint>

namespace driftless::legacy {

// Each number is also the format version of the node database that the release wrote.
enum class ValueRules : uint32_t {
  kVersion1 = 1,  // Release 0.1.0.
  kVersion2,      // Release 0.1.1.
  kVersion3,      // Release 0.1.2.
  kVersion4,      // Release 0.2.0.
};

// False for version 4, and for the zero of an unset field.
inline bool is_earlier_version(ValueRules rules) {
  return rules >= ValueRules::kVersion1 && rules < ValueRules::kVersion4;
}

}  // namespace driftless::legacy
