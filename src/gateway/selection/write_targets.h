// Defines the passages that a write by filter changes.
#pragma once

#include <span>

#include "gateway/gateway_context.h"

namespace driftless {

struct TargetFilter {
  std::string text;
  Filter parsed;
};

// A passage is a target if it matches the filter.
class WriteTargets {
 public:
  // The filters have the form of serialize_filter's. The context must have a topology, and outlive the
  // result.
  [[nodiscard]] static Result<WriteTargets> create(const GatewayContext& context,
                                                   const std::string& requested_filter,
                                                   const std::string& mandatory_filter);

  // The conjunction of both filters.
  const TargetFilter& get_filter() const { return filter_; }
  // The IDs that the filter requires `document` to equal, if any, in ascending order.
  std::span<const std::string> get_document_ids() const { return document_ids_; }
  // Whether the requested filter has no other condition than those IDs.
  bool selects_whole_documents() const { return selects_whole_documents_; }
  // Has the matches of get_filter(), but does not fail on an undecided value, which the change itself may
  // write.
  const std::string& get_listing_filter() const { return listing_filter_; }
  // Whether a stored value can make the filter invalid. count_targets() finds out before any change.
  bool can_be_undecided() const;
  Task<Result<uint64_t>> count_targets() const;

 private:
  explicit WriteTargets(const GatewayContext& context) : context_(context) {}

  const GatewayContext& context_;
  TargetFilter filter_;
  std::vector<std::string> document_ids_;
  bool selects_whole_documents_ = false;
  std::string listing_filter_;
};

}  // namespace driftless
