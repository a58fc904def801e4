#include "gateway/write/batch_division.h"

#include <algorithm>

#include "common/hash.h"
#include "replication/batch_compression.h"
#include "replication/line_outcomes.h"

namespace driftless {

Result<std::vector<BatchPart>> divide_batch(const ShardMap& shard_map, ShardId parent,
                                            proto::WriteBatch batch) {
  DRIFTLESS_RETURN_IF_ERROR(expand_batch(batch));
  proto::WriteBatch elements;
  elements.mutable_mutations()->Swap(batch.mutable_mutations());
  elements.mutable_line_indexes()->Swap(batch.mutable_line_indexes());
  elements.mutable_documents()->Swap(batch.mutable_documents());
  const auto [lower_child, upper_child] = shard_map.get_children(parent);
  std::vector<BatchPart> parts{{lower_child, batch}, {upper_child, batch}};
  int element_count = 0;
  for (proto::Mutation& mutation : *elements.mutable_mutations()) {
    BatchPart& part = parts[shard_map.covers_passage(lower_child, mutation.id()) ? 0 : 1];
    part.batch.add_line_indexes(get_line_index(elements, element_count));
    *part.batch.add_mutations() = std::move(mutation);
    part.element_indexes.push_back(element_count++);
  }
  for (proto::DocumentMutation& document : *elements.mutable_documents()) {
    BatchPart& part = parts[shard_map.covers_hash(lower_child, hash_bytes(document.id())) ? 0 : 1];
    *part.batch.add_documents() = std::move(document);
    part.element_indexes.push_back(element_count++);
  }
  std::erase_if(parts,
                [&](const BatchPart& part) { return element_count != 0 && part.element_indexes.empty(); });
  return parts;
}

void merge_part_response(const BatchPart& part, const proto::WriteResponse& part_response,
                         proto::WriteResponse& response) {
  for (int index = 0; index < part_response.versions_size(); ++index) {
    response.set_versions(part.element_indexes[index], part_response.versions(index));
  }
  for (const proto::MetadataRefusal& refusal : part_response.refusals()) {
    (*response.add_refusals() = refusal).set_index(part.element_indexes.at(refusal.index()));
  }
  std::ranges::sort(*response.mutable_refusals(), {}, &proto::MetadataRefusal::index);
}

}  // namespace driftless
