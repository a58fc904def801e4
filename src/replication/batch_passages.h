// Lists the passages of a write in one order, whether they are single or belong to documents.
#pragma once

#include <string>
#include <vector>

#include "proto/write.pb.h"

namespace driftless {

// The batch's mutations, and then the passages of its documents, which have no ID and no metadata.
std::vector<const proto::Mutation*> list_batch_passages(const proto::WriteBatch& batch);
std::vector<proto::Mutation*> list_batch_passages(proto::WriteBatch& batch);

// Gives each passage of a document its ID and its metadata, as in a put.
void complete_document_passages(proto::WriteBatch& batch);

std::vector<std::string> list_deleted_ids(const proto::DocumentMutation& document);

}  // namespace driftless
