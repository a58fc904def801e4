#include "backup/restore_batches.h"

#include <algorithm>
#include <map>

#include "backup/packs/pack_reader.h"
#include "common/json.h"
#include "common/limits.h"
#include "common/passages/document_id.h"
#include "placement/shard_map.h"
#include "query/filter.h"
#include "replication/batch_compression.h"
#include "schema/document_attributes.h"

namespace driftless {
namespace {

// A read waits until the log entries before it are applied, but nobody reads during a full restore.
constexpr int kFullBatchPassageCount = 4096;
constexpr int kFullLiveBatchPassageCount = 1024;
constexpr size_t kFullBatchBytesPerPassage = 512;

class BatchBuilder {
 public:
  BatchBuilder(proto::BackupPackRequest::Purpose purpose, Filter filter, ShardMap shard_map)
      : purpose_(purpose), filter_(std::move(filter)), shard_map_(std::move(shard_map)) {
    for (const Condition& condition : filter_.conditions) {
      if (!condition.undecided_intervals.empty()) {
        undecided_filters_.push_back(select_undecided_passages(filter_, condition));
      }
    }
  }

  Status add_block(proto::BackupBlock& block, SpaceId space) {
    DRIFTLESS_RETURN_IF_ERROR(inspect_passages(block));
    for (int begin = 0, end = 0; begin < block.ids_size(); begin = end) {
      end = begin + 1;
      while (end < block.ids_size() && have_same_routing_key(block.ids(begin), block.ids(end))) {
        ++end;
      }
      const auto match_count = std::count(matches_.begin() + begin, matches_.begin() + end, true);
      response_.set_matched_count(response_.matched_count() + match_count);
      if (purpose_ == proto::BackupPackRequest::RESTORE_MISSING && block.is_fragment()) {
        response_.set_oversized_count(response_.oversized_count() + match_count);
      } else if (purpose_ != proto::BackupPackRequest::VERIFY && match_count != 0) {
        add_document(block, begin, end, space);
      }
    }
    response_.set_passage_count(response_.passage_count() + block.ids_size());
    return {};
  }

  proto::BackupPackResponse finish_response() {
    for (proto::RestoreBatch& restore : *response_.mutable_batches()) {
      // The gateway embeds the passages of a batch without spaces.
      auto& mutations = *restore.mutable_batch()->mutable_mutations();
      if (std::ranges::any_of(mutations,
                              [](const proto::Mutation& put) { return put.code_digests().empty(); })) {
        restore.mutable_batch()->clear_spaces();
      }
      if (purpose_ == proto::BackupPackRequest::RESTORE_ALL) {
        compress_batch(*restore.mutable_batch());
      }
    }
    return std::move(response_);
  }

 private:
  struct OpenBatch {
    proto::RestoreBatch* restore = nullptr;
    size_t size_bytes = 0;
  };

  static bool have_same_routing_key(std::string_view first_id, std::string_view second_id) {
    const std::optional<PassageLocation> first = parse_passage_id(first_id);
    const std::optional<PassageLocation> second = parse_passage_id(second_id);
    return first && second && first->document_id == second->document_id;
  }

  // Sets metadata_ and matches_. The shards trust what they get, and anyone with access may have made the
  // pack.
  Status inspect_passages(const proto::BackupBlock& block) {
    metadata_.clear();
    matches_.clear();
    for (int run = 0; run < block.metadata_size(); ++run) {
      const std::string& metadata = block.metadata(run);
      if (!metadata.empty() && !is_json_object(parse_json(metadata).value_or(nullptr))) {
        return make_error(ErrorCode::kCorruption, "a pack has metadata that is no JSON object");
      }
      for (uint32_t offset = 0; offset < block.metadata_run_lengths(run); ++offset) {
        const int index = static_cast<int>(metadata_.size());
        const std::string& id = block.ids(index);
        if (id.empty() || id.size() > kMaxIdBytes || block.texts(index).size() > kMaxTextBytes) {
          return make_error(ErrorCode::kCorruption,
                            "a pack has an invalid passage: id_bytes={}, text_bytes={}", id.size(),
                            block.texts(index).size());
        }
        const Result<bool> is_match = offset != 0 && have_same_document(block.ids(index - 1), id)
                                          ? Result<bool>(matches_.back())
                                          : match_passage(id, metadata);
        DRIFTLESS_RETURN_IF_ERROR(is_match);
        matches_.push_back(*is_match);
        metadata_.push_back(&metadata);
      }
    }
    return {};
  }

  Result<bool> match_passage(const std::string& id, const std::string& metadata) const {
    if (filter_.conditions.empty()) {
      return true;
    }
    const std::vector<FieldAttributes> fields = extract_passage_attributes(id, metadata);
    if (std::ranges::any_of(undecided_filters_,
                            [&](const Filter& filter) { return filter.matches(fields); })) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "the filter cannot compare a value of the passage \"{}\": declare the field, or leave out "
          "such passages with skip_unreadable",
          make_printable(id));
    }
    return filter_.matches(fields);
  }

  void add_document(proto::BackupBlock& block, int begin, int end, SpaceId space) {
    const bool is_live = purpose_ == proto::BackupPackRequest::RESTORE_MISSING;
    const int full_count = is_live ? kFullLiveBatchPassageCount : kFullBatchPassageCount;
    const ShardId shard = shard_map_.find_passage_shard(block.ids(begin));
    const bool is_incomplete =
        parse_passage_id(block.ids(begin)) &&
        std::ranges::count(block.incomplete_document_ids(), get_routing_key(block.ids(begin))) != 0;
    OpenBatch& open = open_batches_[shard];
    for (int index = begin; index < end; ++index) {
      if (!is_live && !matches_[index]) {
        continue;
      }
      if (open.restore == nullptr ||
          ((!is_live || index == begin) && (open.restore->batch().mutations_size() >= full_count ||
                                            open.size_bytes >= full_count * kFullBatchBytesPerPassage))) {
        open = {response_.add_batches()};
        open.restore->set_shard(to_underlying(shard));
        open.restore->mutable_batch()->add_spaces(to_underlying(space));
      }
      proto::Mutation& put = *open.restore->mutable_batch()->add_mutations();
      put.set_id(std::move(*block.mutable_ids(index)));
      put.set_text(std::move(*block.mutable_texts(index)));
      put.set_metadata(*metadata_[index]);
      put.set_is_document_incomplete(is_incomplete);
      if (!block.code_digests().empty()) {
        put.add_code_digests(block.code_digests(index));
      }
      if (is_live) {
        open.restore->add_matches_filter(matches_[index]);
      }
      open.size_bytes += put.id().size() + put.text().size() + put.metadata().size();
    }
  }

  const proto::BackupPackRequest::Purpose purpose_;
  const Filter filter_;
  const ShardMap shard_map_;
  std::vector<Filter> undecided_filters_;
  proto::BackupPackResponse response_;
  std::map<ShardId, OpenBatch> open_batches_;
  // For each passage of the current block.
  std::vector<const std::string*> metadata_;
  std::vector<bool> matches_;
};

}  // namespace

Result<proto::BackupPackResponse> read_restore_batches(ObjectStore& store,
                                                       const proto::BackupPackRequest& request) {
  Result<Filter> filter = parse_filter_text(request.filter());
  DRIFTLESS_RETURN_IF_ERROR(filter);
  Result<ShardMap> shard_map = request.purpose() == proto::BackupPackRequest::VERIFY
                                   ? ShardMap()
                                   : ShardMap::decode(request.shard_map());
  DRIFTLESS_RETURN_IF_ERROR(shard_map);
  const Result<proto::BackupShardIndex> index = read_shard_index(store, request.index_name());
  DRIFTLESS_RETURN_IF_ERROR(index);
  if (std::cmp_greater_equal(request.pack_index(), index->packs_size())) {
    return make_error(ErrorCode::kCorruption, "the object {} lacks a pack: pack_index={}, pack_count={}",
                      request.index_name(), request.pack_index(), index->packs_size());
  }
  BatchBuilder builder(request.purpose(), std::move(*filter), std::move(*shard_map));
  return visit_pack_blocks(
             store, index->packs(static_cast<int>(request.pack_index())),
             [&](proto::BackupBlock& block, SpaceId space) { return builder.add_block(block, space); })
      .map([&] {
        proto::BackupPackResponse response = builder.finish_response();
        response.set_last_version(index->last_version());
        return response;
      });
}

std::vector<PackPosition> list_pack_positions(const proto::BackupManifestObject& manifest) {
  std::vector<PackPosition> positions;
  for (const proto::BackupManifestObject::Shard& shard : manifest.shards()) {
    for (uint32_t pack_index = 0; pack_index < shard.pack_count(); ++pack_index) {
      positions.push_back({&shard, pack_index});
    }
  }
  std::ranges::stable_sort(positions, {}, &PackPosition::pack_index);
  return positions;
}

}  // namespace driftless
