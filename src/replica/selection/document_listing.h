// Lists the documents that selected rows belong to.
#pragma once

#include "index/attributes/row_bitmap.h"
#include "index/snapshot.h"
#include "proto/selection.pb.h"

namespace driftless {

// Sets response.document_ids. See SelectRequest.lists_documents.
void list_documents(const IndexSnapshot& snapshot, const SegmentRows& rows,
                    const proto::SelectRequest& request, proto::SelectResponse& response);

}  // namespace driftless
