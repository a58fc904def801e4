// The encoding of a posting list: the offsets of the passages that have a term, within their segment.
//
// It is binary interpolative coding (Moffat and Stuiver, 2000), which gains from the clustering of a word in
// the successive passages of a document, or else a Golomb code of the gaps, which is better without clusters.
// A list that these would hardly compress is a plain bitmap.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "index/attributes/row_bitmap.h"

namespace driftless {

// offsets ascend, and are below offset_limit.
std::string encode_postings(std::span<const uint16_t> offsets, size_t offset_limit);

// Inserts the offsets into output, which has offset_limit rows. posting_count is at most offset_limit.
void decode_postings(std::string_view bytes, size_t posting_count, size_t offset_limit, RowBitmap& output);

}  // namespace driftless
