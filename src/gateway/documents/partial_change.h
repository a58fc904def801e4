// In a partly updated document, the matches of a filter can depend on where that update stopped. A change of
// only those would be neither before nor after it, so it is refused.
//
// metadata_change is that of an update, and null for a delete.
#pragma once

#include <set>

#include "gateway/selection/metadata_change.h"
#include "gateway/selection/write_targets.h"

namespace driftless {

// Fails with kConflict if the change would alter any of unselected_metadata, a result of
// StoredDocuments::list_unselected_metadata.
[[nodiscard]] Status check_unselected_metadata(const std::string& document_id,
                                               const std::set<std::string>& unselected_metadata,
                                               const Caller& caller, const MetadataChange* metadata_change);

// For a dry run: returns the message with which the change would be refused at present, if any. The context
// must have a topology.
Task<Result<std::optional<std::string>>> find_partial_change(const GatewayContext& context,
                                                             const ApiRequest& request,
                                                             const WriteTargets& targets,
                                                             const MetadataChange* metadata_change);

}  // namespace driftless
