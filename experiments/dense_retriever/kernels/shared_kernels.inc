// The kernels that are written once for all instruction sets. See vectors.inc.
#include "index/dense/kernels/products.inc"
#include "index/dense/kernels/sketching.inc"
#include "index/dense/kernels/row_packing.inc"
#include "index/dense/kernels/block_scores.inc"
#include DRIFTLESS_TILE_SCORES
#include "index/dense/kernels/cluster_filter.inc"

constexpr Kernels kKernels = {scan_rows,   compute_distances,  multiply_rows, find_nearest_rows,
                              sketch_rows, sketch_first_stages, filter_chunk,  estimate_row_scores};
