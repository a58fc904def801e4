// The terms of the sums that identify a document's content. Shards store the sums, so these never change.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "common/value_digest.h"

namespace driftless {

// digest is that of the text or of the metadata of the passage ID#index.
uint64_t hash_passage_value(uint64_t index, ValueDigest digest);

// Returns the sum for a document with these stored texts.
uint64_t hash_document_texts(std::span<const std::string> texts);

// Whether metadata has the field that a write of the document gives each passage.
bool has_document_field(std::string_view document_id, std::string_view metadata);

}  // namespace driftless
