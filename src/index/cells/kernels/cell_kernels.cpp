#include "index/cells/kernels/cell_kernels.h"

namespace driftless {

const CellKernels& get_cell_kernels([[maybe_unused]] InstructionSet instruction_set) {
#ifdef __x86_64__
  if (instruction_set == InstructionSet::kAvx512Vnni) {
    return kAvx512CellKernels;
  }
  if (instruction_set == InstructionSet::kAvx2) {
    return kAvx2CellKernels;
  }
#endif
  return kPortableCellKernels;
}

}  // namespace driftless
