#include "index/cells/eager_signatures.h"

#include <algorithm>

#include "index/cells/cell_column.h"
#include "index/layout/shared_layouts.h"

namespace driftless {
namespace {

// A search decodes this many rows in about 2 ms.
constexpr size_t kMinEagerRowCount = 2048;

}  // namespace

void build_eager_signatures(const IndexSnapshot& snapshot, size_t row_count) {
  const CellAxes* axes = snapshot.get_scorer()->find_cell_axes();
  if (row_count < kMinEagerRowCount || axes == nullptr || snapshot.get_shared_layouts().is_loading()) {
    return;
  }
  const std::vector<SegmentView>& views = snapshot.get_segments();
  for (auto view = views.rbegin(); view != views.rend() && view->vectors && row_count > 0; ++view) {
    const size_t new_row_count = std::min<size_t>(row_count, view->row_count);
    row_count -= new_row_count;
    const CellColumn& column = get_cell_column(*view);
    for (size_t block_index = (view->row_count - new_row_count) / SignatureBlock::kRowCount;
         block_index * SignatureBlock::kRowCount < view->row_count; ++block_index) {
      column.get_signatures().extend_block(block_index, column, view->row_count, *axes);
    }
  }
}

}  // namespace driftless
