// The retriever of model format 3. A segment keeps its encoded vectors only until layouts hold them all.
#pragma once

#include "index/layout/shared_layouts.h"
#include "index/retriever.h"
#include "scoring/space_scorer.h"

namespace driftless {

// The references must outlive the result. scorer has cell axes.
std::unique_ptr<Retriever> create_cell_retriever(RowStore& rows, SharedLayouts& layouts,
                                                 const LayoutMember& member, const ShardIndexOptions& options,
                                                 SpaceScorerPointer scorer);

}  // namespace driftless
