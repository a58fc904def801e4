#include "replication/batch_passages.h"

#include "common/passages/document_id.h"

namespace driftless {

std::vector<const proto::Mutation*> list_batch_passages(const proto::WriteBatch& batch) {
  std::vector<const proto::Mutation*> passages(batch.mutations().pointer_begin(),
                                               batch.mutations().pointer_end());
  for (const proto::DocumentMutation& document : batch.documents()) {
    const auto& own_passages = document.replacement().passages();
    passages.insert(passages.end(), own_passages.pointer_begin(), own_passages.pointer_end());
  }
  return passages;
}

std::vector<proto::Mutation*> list_batch_passages(proto::WriteBatch& batch) {
  std::vector<proto::Mutation*> passages(batch.mutable_mutations()->pointer_begin(),
                                         batch.mutable_mutations()->pointer_end());
  for (proto::DocumentMutation& document : *batch.mutable_documents()) {
    if (document.has_replacement()) {
      auto& own_passages = *document.mutable_replacement()->mutable_passages();
      passages.insert(passages.end(), own_passages.pointer_begin(), own_passages.pointer_end());
    }
  }
  return passages;
}

void complete_document_passages(proto::WriteBatch& batch) {
  for (proto::DocumentMutation& document : *batch.mutable_documents()) {
    for (int index = 0; index < document.replacement().passages_size(); ++index) {
      proto::Mutation& passage = *document.mutable_replacement()->mutable_passages(index);
      passage.set_id(format_passage_id({document.id(), static_cast<uint64_t>(index)}));
      passage.set_metadata(document.replacement().metadata());
    }
  }
}

std::vector<std::string> list_deleted_ids(const proto::DocumentMutation& document) {
  std::vector<std::string> ids;
  const auto& bounds = document.deleted_index_bounds();
  for (int bound = 0; bound + 1 < bounds.size(); bound += 2) {
    for (uint32_t index = bounds[bound]; index < bounds[bound + 1]; ++index) {
      ids.push_back(format_passage_id({document.id(), index}));
    }
  }
  return ids;
}

}  // namespace driftless
