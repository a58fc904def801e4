// Decides from a document's stored passages whether an update or a delete by filter has changed only a part
// of its targets. The mark of such a change can outlast it, so later writes must not look like its remains.
#pragma once

#include <absl/functional/function_ref.h>

#include <set>

#include "gateway/documents/change_state.h"

namespace driftless {

// The stored passages of some documents.
class StoredDocuments {
 public:
  // document_ids are distinct. The context must have a topology.
  static Task<Result<StoredDocuments>> read(const GatewayContext& context,
                                            std::span<const std::string> document_ids);

  // In these functions, id is one of document_ids.
  bool has_passages(const std::string& id) const { return !documents_.at(id).empty(); }
  // Whether some of the targets are absent, and others are still the passages that the delete has listed.
  bool is_partly_deleted(const std::string& id, const proto::FilterMark& mark) const;
  // Whether some of the targets were written since, others were not, and they differ in the updated fields.
  bool is_partly_updated(const std::string& id, const proto::FilterMark& mark) const;
  std::set<uint64_t> list_matching_indexes(const std::string& id, const Filter& filter) const;
  // Returns the distinct metadata of the marked passages that are not selected, or none if no marked passage
  // is selected.
  std::set<std::string> list_unselected_metadata(
      const std::string& id, const proto::FilterMark& mark,
      absl::FunctionRef<bool(uint64_t passage_index)> is_selected) const;

 private:
  struct Passage {
    ShardId shard{};
    Version version = 0;
    std::shared_ptr<const std::string> metadata;
  };

  bool has_later_single_delete(const std::string& passage_id, const proto::FilterMark& mark) const;

  std::map<std::string, std::map<uint64_t, Passage>> documents_;  // By ID and passage index.
  std::vector<proto::ChangeState> shards_;
};

// Adds a passage that a change is about to update or delete.
void add_mark_target(proto::FilterMark& mark, uint64_t passage_index, ShardId shard, Version version);

// The size of mark stays bounded, whatever that of fields is.
void add_mark_fields(proto::FilterMark& mark, const proto::ReplacedFields& fields);

}  // namespace driftless
