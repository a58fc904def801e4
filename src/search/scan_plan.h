// Decides how many hits and texts each peer is asked for.
//
// Documents are hashed to shards, so the number of documents that some shards hold among those of a search's
// top k is at most binomial. All guesses here follow from that. They count documents and not hits, because
// one document can have all k hits. A plain passage counts as a document.
#pragma once

#include "search/merge.h"

namespace driftless {

// Returns the limits of the whole scan.
ScanLimits plan_scan(const SearchJob& job);

// Returns the limits that follow a merge that may lack a hit. `hits` is its result. Fails beyond
// kMaxCollapsedHitCount.
[[nodiscard]] Result<ScanLimits> plan_repeated_scan(const SearchJob& job, const ScanLimits& previous,
                                                    std::span<const SearchHit> hits);

// Returns the rank, among the documents of a sample with sample_share of all, whose distance is a safe
// SearchJob::guessed_max_distance.
uint32_t choose_sample_rank(uint32_t k, double sample_share, const RouteTable& routes);

// Reduces the limits of one call's plans to what a peer with `share` of the searched passages has to return.
// A search that would get more than max_spare_text_count spare texts from all such peers gets none.
void plan_call(std::span<ScanPlan> plans, double share, size_t max_spare_text_count = SIZE_MAX);

// Returns the number of hits that precede the first hit of document number document_count + 1.
size_t count_leading_hits(std::span<const SearchHit> hits, uint32_t document_count);

// Returns ScanLimits::text_count without the documents that the sampled ones displace.
uint32_t count_documents_with_text(std::span<const SearchHit> hits, const ScanLimits& limits);

// Returns the number of leading hits that come with their texts under ScanLimits::text_count.
size_t count_hits_with_text(std::span<const SearchHit> hits, uint32_t text_count);

// Applies ScanLimits::max_document_count to a node's reply, and sets its threshold if it may then lack hits.
void limit_reply_documents(QueryReply& reply, uint32_t max_document_count);

}  // namespace driftless
