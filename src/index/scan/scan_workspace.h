// The memory that one scan thread reuses from task to task.
#pragma once

#include "index/cells/kernels/cell_kernels.h"
#include "index/scan_engine.h"

namespace driftless {

struct ScanWorkspace {
  explicit ScanWorkspace(InstructionSet instruction_set) : cells(instruction_set) {}

  ScanStatistics statistics;  // Since the engine last took them.
  CellWorkspace cells;
};

}  // namespace driftless
