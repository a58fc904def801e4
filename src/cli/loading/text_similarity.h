// Measures how much of their wording two documents share.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace driftless {

// The sorted, distinct hashes of each three successive words.
using WordTrigrams = std::vector<uint64_t>;

WordTrigrams hash_word_trigrams(std::span<const std::string> stored_texts);

// Returns the Jaccard index, from 0 to 1.
double compute_similarity(const WordTrigrams& left, const WordTrigrams& right);

// Returns the fraction of part that is in whole, or 0 if part is empty.
double compute_containment(const WordTrigrams& part, const WordTrigrams& whole);

}  // namespace driftless
