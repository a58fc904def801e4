// Finds the passages that a write by filter changes.
#pragma once

#include <functional>
#include <span>

#include "gateway/gateway_context.h"
#include "proto/selection.pb.h"
#include "proto/write.pb.h"

namespace driftless {

// A passage is a target if it matches the filter. Where the filter requires `document` to equal an ID, a
// passage ID#N counts as meeting that condition, since a put may have replaced its metadata.
class WriteTargets {
 public:
  // A target that is edited after it was found remains one as long as it matches condition_filter.
  using Visitor = std::function<Task<Status>(std::span<const proto::SelectedPassage> targets,
                                             const std::string& condition_filter)>;

  // The filters have the form of serialize_filter's. The context must have a topology, and outlive the
  // result.
  [[nodiscard]] static Result<WriteTargets> create(const GatewayContext& context,
                                                   const std::string& requested_filter,
                                                   const std::string& mandatory_filter);

  // Visits the targets in one shard, a batch at a time. Each is visited once, unless it is edited meanwhile.
  Task<Status> visit_shard_targets(ShardId shard, const Visitor& visit_targets) const;
  // The IDs that the filter requires `document` to equal, if any.
  std::span<const std::string> get_document_ids() const { return document_ids_; }
  // How many shards to change at a time.
  size_t get_write_concurrency() const;
  // Whether a stored value can make the filter invalid. count_targets() finds out before any change.
  bool can_be_undecided() const;
  Task<Result<uint64_t>> count_targets() const;

 private:
  explicit WriteTargets(const GatewayContext& context) : context_(context) {}

  std::vector<proto::SelectedPassage> select_document_targets(const proto::DocumentResponse& page) const;

  const GatewayContext& context_;
  std::string filter_text_;  // The conjunction of both filters.
  Filter filter_;
  // The IDs in the condition on `document`, if there is one, and filter_ without that condition.
  std::vector<std::string> document_ids_;
  std::string remaining_filter_text_;
  Filter remaining_filter_;
};

}  // namespace driftless
