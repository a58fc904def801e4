// The run-time choice among the scan kernels, which all give identical results.
#pragma once

#include <string_view>
#include <vector>

#include "common/result.h"

namespace driftless {

enum class InstructionSet { kPortable, kAvx2, kAvx512Vnni };

// Returns those that this processor supports, the fastest last.
std::vector<InstructionSet> get_supported_instruction_sets();

// Returns "portable", "avx2" or "avx512-vnni".
std::string_view get_instruction_set_name(InstructionSet instruction_set);

// Accepts the name of a supported instruction set, or "auto" for the fastest.
[[nodiscard]] Result<InstructionSet> parse_instruction_set(std::string_view name);

}  // namespace driftless
