// The memory that one scan thread reuses from task to task.
#pragma once

#include "index/dense/scan/dense_workspace.h"

namespace driftless {

struct ScanWorkspace {
  explicit ScanWorkspace(InstructionSet instruction_set) : dense(get_kernels(instruction_set)) {}

  DenseWorkspace dense;
};

}  // namespace driftless
