// Deletes the documents that a sync no longer needs.
#pragma once

#include <functional>
#include <set>
#include <span>

#include "cli/loading/load_state.h"
#include "cli/passages/bulk_sender.h"

namespace driftless {

// Adds a random value to kLoadField. A restore of missing passages withholds those that were deleted with
// other metadata than its backup has. Otherwise it would revive the old ID of a renamed file, beside the new
// one and outside its later walls. After a failure, unmarked_ids has the documents that must not be deleted.
[[nodiscard]] Status mark_documents(GatewayClient& client, std::span<const ListedDocument* const> documents,
                                    std::set<std::string>& unmarked_ids);

// Deletes each of the documents that is as it was listed. Returns their number.
[[nodiscard]] Result<uint64_t> delete_documents(
    GatewayClient& client, const HttpHeaders& headers, size_t concurrency,
    std::span<const ListedDocument* const> documents,
    const std::function<void(std::string_view id, std::string_view message)>& on_rejected);

}  // namespace driftless
