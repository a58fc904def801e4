// Simulates memory errors in a term index.
#pragma once

#include "index/terms/term_index.h"

namespace driftless {

class TermTestPeer {
 public:
  static void flip_posting_bit(const TermTable& table) { const_cast<TermTable&>(table).postings_.at(0) ^= 1; }
  static void flip_buffered_term_bit(const TermIndex& index) {
    const auto terms = std::make_shared<RowTerms>(*index.buffer_->front());
    terms->at(0).terms.at(0).back() ^= 1;
    index.buffer_->front() = terms;
  }
};

}  // namespace driftless
