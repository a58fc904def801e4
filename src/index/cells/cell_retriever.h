// The retriever of model format 3.
//
// New rows keep their encoded vectors only until a flush has put them in a layout. Layouts are then merged,
// as the tables of a log-structured merge tree are. A flush never waits for a merge, because comparing an
// encoded vector costs thousands of times more than a row in a layout does.
#pragma once

#include "index/retriever.h"
#include "index/shard_index_options.h"
#include "scoring/space_scorer.h"

namespace driftless {

// rows and options must outlive the result. scorer has cell axes.
std::unique_ptr<Retriever> create_cell_retriever(RowStore& rows, const ShardIndexOptions& options,
                                                 SpaceScorerPointer scorer);

}  // namespace driftless
