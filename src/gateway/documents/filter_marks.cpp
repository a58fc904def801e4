#include "gateway/documents/filter_marks.h"

#include "common/json.h"
#include "common/passages/document_attributes.h"
#include "common/passages/document_id.h"
#include "gateway/selection/document_selection.h"
#include "gateway/selection/shard_selection.h"
#include "replication/number_ranges.h"
#include "replication/recent_deletes.h"

namespace driftless {
namespace {

// Each of the up to 500 marks of one log entry has its own list.
constexpr int kMaxMarkFieldCount = 128;

int find_shard_index(const proto::FilterMark& mark, ShardId shard) {
  return static_cast<int>(std::find(mark.shards().begin(), mark.shards().end(), to_underlying(shard)) -
                          mark.shards().begin());
}

Version get_listed_version(const proto::FilterMark& mark, ShardId shard) {
  const int index = find_shard_index(mark, shard);
  return index < mark.last_versions_size() ? mark.last_versions(index) : 0;
}

using FieldValues = std::map<uint64_t, std::string>;  // By the hash of the field's name.

FieldValues select_updated_values(const proto::FilterMark& mark, std::string_view metadata) {
  FieldValues values;
  for (const auto& [field, value] : parse_metadata(metadata)) {
    const uint64_t hash = hash_field_name(field);
    if (!value.is_null() &&
        (mark.covers_all_fields() || std::ranges::count(mark.field_hashes(), hash) != 0)) {
      values.emplace(hash, format_json(value));
    }
  }
  return values;
}

}  // namespace

Task<Result<StoredDocuments>> StoredDocuments::read(const GatewayContext& context,
                                                    std::span<const std::string> document_ids) {
  StoredDocuments stored;
  if (document_ids.empty()) {
    co_return stored;
  }
  for (const std::string& id : document_ids) {
    stored.documents_.try_emplace(id);
  }
  const auto add_page = [&](ShardId shard, const proto::DocumentResponse& page) {
    std::vector<std::shared_ptr<const std::string>> metadata;
    for (const std::string& text : page.metadata()) {
      metadata.push_back(std::make_shared<const std::string>(text));
    }
    for (const proto::DocumentPassage& passage : page.passages()) {
      stored.documents_.at(document_ids[passage.document_index()])[passage.passage_index()] = {
          shard, passage.version(), metadata[passage.metadata_index()]};
    }
    return make_ready_task(Status());
  };
  const ShardVisitor read_shard = [&](ShardId shard) -> Task<Status> {
    const DocumentPageVisitor visit_page = std::bind_front(add_page, shard);
    co_return co_await visit_document_passages(context, shard, document_ids, visit_page);
  };
  if (const Status status = co_await visit_shards(context, kMaxConcurrentReadCount, read_shard); !status) {
    co_return tl::unexpected(status.error());
  }
  const std::string no_change_id;
  auto shards = co_await read_progress(context, no_change_id);
  co_return shards.map([&](std::vector<proto::ChangeState>& states) {
    stored.shards_ = std::move(states);
    return std::move(stored);
  });
}

bool StoredDocuments::is_partly_deleted(const std::string& id, const proto::FilterMark& mark) const {
  const std::map<uint64_t, Passage>& passages = documents_.at(id);
  bool has_deleted_target = false;
  bool has_remaining_target = false;
  for (const uint64_t index : list_numbers(mark.indexes())) {
    if (const auto found = passages.find(index); found != passages.end()) {
      has_remaining_target |=
          mark.ignores_versions() || found->second.version <= get_listed_version(mark, found->second.shard);
    } else if (!has_deleted_target) {
      has_deleted_target = !has_later_single_delete(format_passage_id({id, index}), mark);
    }
  }
  return has_deleted_target && has_remaining_target;
}

bool StoredDocuments::is_partly_updated(const std::string& id, const proto::FilterMark& mark) const {
  const std::map<uint64_t, Passage>& passages = documents_.at(id);
  bool has_written_target = false;
  bool has_remaining_target = false;
  std::set<const std::string*> parsed_metadata;
  std::set<FieldValues> distinct_values;
  for (const uint64_t index : list_numbers(mark.indexes())) {
    if (const auto found = passages.find(index); found != passages.end()) {
      const Passage& passage = found->second;
      (passage.version > get_listed_version(mark, passage.shard) ? has_written_target
                                                                 : has_remaining_target) = true;
      if (distinct_values.size() < 2 && parsed_metadata.insert(passage.metadata.get()).second) {
        distinct_values.insert(select_updated_values(mark, *passage.metadata));
      }
    }
  }
  return distinct_values.size() > 1 &&
         (mark.ignores_versions() || (has_written_target && has_remaining_target));
}

std::set<uint64_t> StoredDocuments::list_matching_indexes(const std::string& id, const Filter& filter) const {
  std::set<uint64_t> indexes;
  for (const auto& [index, passage] : documents_.at(id)) {
    if (filter.matches(extract_passage_attributes(format_passage_id({id, index}), *passage.metadata))) {
      indexes.insert(index);
    }
  }
  return indexes;
}

std::set<std::string> StoredDocuments::list_unselected_metadata(
    const std::string& id, const proto::FilterMark& mark,
    absl::FunctionRef<bool(uint64_t passage_index)> is_selected) const {
  const std::map<uint64_t, Passage>& passages = documents_.at(id);
  const std::vector<uint64_t> indexes = list_numbers(mark.indexes());
  std::set<std::string> metadata;
  if (std::ranges::any_of(indexes, is_selected)) {
    for (const uint64_t index : indexes) {
      if (const auto found = passages.find(index); found != passages.end() && !is_selected(index)) {
        metadata.insert(*found->second.metadata);
      }
    }
  }
  return metadata;
}

// Such a passage would be absent whether or not the delete by filter had reached it.
bool StoredDocuments::has_later_single_delete(const std::string& passage_id,
                                              const proto::FilterMark& mark) const {
  const ShardId shard = compute_shard(passage_id, shards_.size());
  return find_listed_version(shards_[to_underlying(shard)].lock_table().recent_deletes(), passage_id) >
         get_listed_version(mark, shard);
}

void add_mark_target(proto::FilterMark& mark, uint64_t passage_index, ShardId shard, Version version) {
  add_number(*mark.mutable_indexes(), passage_index);
  if (const int index = find_shard_index(mark, shard); index < mark.last_versions_size()) {
    mark.set_last_versions(index, std::max(mark.last_versions(index), version));
  } else {
    mark.add_shards(to_underlying(shard));
    mark.add_last_versions(version);
  }
}

void add_mark_fields(proto::FilterMark& mark, const proto::ReplacedFields& fields) {
  for (int index = 0; !mark.covers_all_fields() && index < fields.hashes_size(); ++index) {
    if (std::ranges::count(mark.field_hashes(), fields.hashes(index)) == 0) {
      mark.add_field_hashes(fields.hashes(index));
    }
    if (mark.field_hashes_size() > kMaxMarkFieldCount) {
      mark.clear_field_hashes();
      mark.set_covers_all_fields(true);
    }
  }
}

}  // namespace driftless
