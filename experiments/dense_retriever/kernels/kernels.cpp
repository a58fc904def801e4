#include "index/dense/kernels/kernels.h"

namespace driftless {

const Kernels& get_kernels([[maybe_unused]] InstructionSet instruction_set) {
#ifdef __x86_64__
  if (instruction_set == InstructionSet::kAvx512Vnni) {
    return kAvx512Kernels;
  }
  if (instruction_set == InstructionSet::kAvx2) {
    return kAvx2Kernels;
  }
#endif
  return kPortableKernels;
}

}  // namespace driftless
