// Simulates memory errors in an attribute index.
#pragma once

#include "index/attributes/attribute_index.h"

namespace driftless {

class AttributeTestPeer {
 public:
  static void flip_posting_bit(const AttributeTable& table) {
    const_cast<AttributeTable&>(table).postings_.at(0) ^= 1;
  }
  static std::vector<uint16_t>& get_postings(const AttributeTable& table) {
    return const_cast<AttributeTable&>(table).postings_;
  }
  static std::string& get_entries(const AttributeTable& table) {
    return const_cast<AttributeTable&>(table).dictionary_.entries_;
  }
  static void flip_buffered_attribute_bit(const AttributeIndex& index) {
    const auto attributes = std::make_shared<RowAttributes>(*index.buffer_->front());
    attributes->at(0).attributes.at(0).back() ^= 1;
    index.buffer_->front() = attributes;
  }
};

}  // namespace driftless
