#include "index/instruction_set.h"

#include <string>

namespace driftless {

std::vector<InstructionSet> get_supported_instruction_sets() {
  std::vector<InstructionSet> supported = {InstructionSet::kPortable};
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma") && __builtin_cpu_supports("bmi2")) {
    supported.push_back(InstructionSet::kAvx2);
  }
  if (__builtin_cpu_supports("avx512vnni") && __builtin_cpu_supports("avx512bw") &&
      __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512dq")) {
    supported.push_back(InstructionSet::kAvx512Vnni);
  }
#endif
  return supported;
}

std::string_view get_instruction_set_name(InstructionSet instruction_set) {
  switch (instruction_set) {
    case InstructionSet::kAvx512Vnni:
      return "avx512-vnni";
    case InstructionSet::kAvx2:
      return "avx2";
    default:
      return "portable";
  }
}

Result<InstructionSet> parse_instruction_set(std::string_view name) {
  const std::vector<InstructionSet> supported = get_supported_instruction_sets();
  std::string supported_names = "auto";
  if (name == supported_names) {
    return supported.back();
  }
  for (const InstructionSet instruction_set : supported) {
    if (name == get_instruction_set_name(instruction_set)) {
      return instruction_set;
    }
    supported_names += fmt::format(", {}", get_instruction_set_name(instruction_set));
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "scan kernel \"{}\" is not supported here; expected one of: {}", name, supported_names);
}

}  // namespace driftless
