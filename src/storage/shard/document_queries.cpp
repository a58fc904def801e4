#include "storage/shard/document_queries.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "common/cluster_version.h"
#include "common/concurrency/mutex.h"
#include "common/passages/document_hash.h"
#include "common/passages/document_id.h"
#include "query/filter.h"
#include "schema/document_attributes.h"
#include "storage/shard/deleted_metadata.h"
#include "storage/shard/deleted_wall_rows.h"
#include "storage/shard/document_rows.h"
#include "storage/shard/write_applier.h"

namespace driftless {
namespace {

// Each reply ends with the element that reaches this size.
constexpr size_t kFullStateReplyBytes = size_t{1} << 20;
constexpr size_t kFullPageBytes = size_t{4} << 20;
constexpr size_t kMaxDistinctMetadataBytes = size_t{64} << 20;

Result<proto::DocumentState> read_document_state(const StoreReader& reader, std::string_view document_id,
                                                 const proto::DocumentRow& row) {
  proto::DocumentState state;
  state.set_metadata_digest(compute_metadata_digest(row));
  *state.mutable_index_bounds() = row.index_bounds();
  state.set_text_hash(row.text_hash());
  absl::flat_hash_set<std::string> seen;
  size_t size_bytes = 0;
  DRIFTLESS_RETURN_IF_ERROR(
      visit_document_metadata(reader, document_id, row, [&](const std::string& metadata) {
        if (seen.insert(metadata).second) {
          size_bytes += metadata.size();
          state.add_metadata(metadata);
        }
        state.set_has_more_metadata(size_bytes > kMaxDistinctMetadataBytes);
        return !state.has_more_metadata();
      }));
  return state;
}

// The passages of a document that a filter shows. The hashes are sums as in a proto::DocumentRow.
struct VisiblePassages {
  bool has_passage = false;
  std::vector<uint32_t> indexes;  // From the start of the page, and one more than its limit.
  uint64_t text_hash = 0;
  uint64_t metadata_hash = 0;
  uint64_t stored_text_hash = 0;  // Unlike text_hash, it covers the pages and the clauses.
};

// The row lacks this sum. It is cached, because each page of a read would otherwise read all of the
// document's records. Every write of the document changes the row, and so the cache's key.
Result<uint64_t> sum_stored_text_hashes(const StoreReader& reader, const std::string& document_id,
                                        const proto::DocumentRow& row) {
  constexpr size_t kMaxCachedSumCount = 4096;
  static Mutex mutex;
  static absl::flat_hash_map<ValueDigest, uint64_t> sums;
  const ValueDigest key = compute_value_digest(
      fmt::format("{} {} {} {}", row.last_version(), row.text_hash(), row.metadata_hash(), document_id));
  if (const MutexLock lock(mutex); sums.contains(key)) {
    return sums.at(key);
  }
  uint64_t sum = 0;
  DRIFTLESS_RETURN_IF_ERROR(visit_document_records(reader, document_id, list_passage_indexes(row),
                                                   [&](uint32_t index, const PassageRecord& record) {
                                                     sum += hash_passage_value(index, record.text_hash);
                                                     return true;
                                                   }));
  const MutexLock lock(mutex);
  if (sums.size() == kMaxCachedSumCount) {
    sums.clear();
  }
  return sums[key] = sum;
}

Result<VisiblePassages> select_visible_passages(const StoreReader& reader, const proto::DocumentRow& row,
                                                const proto::DocumentPageRequest& request,
                                                const Filter& filter) {
  const auto is_visible = [&](const std::string& metadata) {
    return filter.matches(extract_passage_attributes(format_passage_id({request.document_id()}), metadata));
  };
  const size_t max_count = size_t{request.limit()} + 1;
  const auto visible_group_count =
      filter.conditions.empty()
          ? row.groups_size()
          : std::ranges::count_if(row.groups(), is_visible, &proto::DocumentRow::MetadataGroup::metadata);
  if (visible_group_count == row.groups_size() && (filter.conditions.empty() || !row.groups().empty())) {
    return sum_stored_text_hashes(reader, request.document_id(), row).map([&](uint64_t stored_text_hash) {
      return VisiblePassages{!row.index_bounds().empty(),
                             list_passage_indexes(row, request.start_index(), max_count), row.text_hash(),
                             row.metadata_hash(), stored_text_hash};
    });
  }
  VisiblePassages visible;
  if (visible_group_count == 0 && !row.groups().empty()) {
    return visible;
  }
  std::optional<std::string> metadata;
  ValueDigest metadata_digest = 0;  // Zero if metadata is hidden.
  DRIFTLESS_RETURN_IF_ERROR(visit_document_records(
      reader, request.document_id(), list_passage_indexes(row), [&](uint32_t index, PassageRecord& record) {
        if (metadata != record.metadata) {
          metadata_digest = is_visible(record.metadata) ? compute_value_digest(record.metadata) : 0;
          metadata = std::move(record.metadata);
        }
        if (metadata_digest != 0) {
          visible.has_passage = true;
          visible.text_hash += hash_passage_value(index, record.text_digest);
          visible.stored_text_hash += hash_passage_value(index, record.text_hash);
          visible.metadata_hash += hash_passage_value(index, metadata_digest);
          if (index >= request.start_index() && visible.indexes.size() < max_count) {
            visible.indexes.push_back(index);
          }
        }
        return true;
      }));
  return visible;
}

}  // namespace

Result<proto::DocumentStateResponse> read_document_states(const Tables& tables, ShardId shard,
                                                          const proto::DocumentStateRequest& request,
                                                          LogPosition applied_position) {
  const PinnedSnapshot snapshot(tables, get_stripe(Table::kIds, Key(shard).view()));
  const StoreReader reader(tables, shard, snapshot.get());
  proto::DocumentStateResponse response;
  size_t size_bytes = 0;
  for (int index = 0; index < request.document_ids_size() && size_bytes < kFullStateReplyBytes; ++index) {
    const std::string& id = request.document_ids(index);
    const Result<proto::DocumentRow> row = read_document_row(tables, shard, id, snapshot.get());
    DRIFTLESS_RETURN_IF_ERROR(row);
    Result<proto::DocumentState> state = read_document_state(reader, id, *row);
    DRIFTLESS_RETURN_IF_ERROR(state);
    Result<std::string> record = read_deleted_wall_values(tables, shard, id, *row, snapshot.get());
    DRIFTLESS_RETURN_IF_ERROR(record);
    state->set_deleted_wall_values(std::move(*record));
    if (request.reports_updates() && state->metadata().empty()) {
      const Result<bool> had_other_metadata = has_had_different_metadata(tables, shard, id);
      DRIFTLESS_RETURN_IF_ERROR(had_other_metadata);
      state->set_had_other_metadata(*had_other_metadata);
    }
    size_bytes += state->ByteSizeLong();
    *response.add_documents() = std::move(*state);
  }
  auto outcomes = read_line_outcomes(tables, shard, request.request_id(), applied_position + 1);
  DRIFTLESS_RETURN_IF_ERROR(outcomes);
  *response.mutable_outcomes() = std::move(*outcomes);
  return response;
}

Result<proto::DocumentPageResponse> read_document_page(const Tables& tables, const ShardStore& store,
                                                       const proto::DocumentPageRequest& request,
                                                       const Filter& access_filter) {
  const ShardId shard = store.get_shard();
  const PinnedSnapshot snapshot(tables, get_stripe(Table::kIds, Key(shard).view()));
  const StoreReader reader(tables, shard, snapshot.get());
  const Result<proto::DocumentRow> row =
      read_document_row(tables, shard, request.document_id(), snapshot.get());
  DRIFTLESS_RETURN_IF_ERROR(row);
  const Result<VisiblePassages> visible = select_visible_passages(reader, *row, request, access_filter);
  DRIFTLESS_RETURN_IF_ERROR(visible);
  proto::DocumentPageResponse response;
  if (!visible->has_passage || row->is_incomplete()) {
    response.set_is_incomplete(visible->has_passage);
    return response;
  }
  // Until the upgrade is finalized, a replica of release 0.3.0 may serve the next page.
  const uint64_t text_hash =
      visible->text_hash + (has_cluster_version(ClusterVersion::kRelease040) ? visible->stored_text_hash : 0);
  response.set_digest(encode_value_digest(
      compute_value_digest(Key().append(text_hash).append(visible->metadata_hash).view())));
  const std::span indexes =
      std::span(visible->indexes).first(std::min<size_t>(visible->indexes.size(), request.limit()));
  Status status;
  size_t size_bytes = 0;
  const auto add_passage = [&](Version version, std::optional<proto::StoredPassage> passage) -> Status {
    if (!passage) {
      return make_error(ErrorCode::kUnavailable, "version {} was purged during the read", version);
    }
    size_bytes += passage->ByteSizeLong();
    *response.add_passages() = std::move(*passage);
    return {};
  };
  DRIFTLESS_RETURN_IF_ERROR(visit_document_records(
      reader, request.document_id(), indexes, [&](uint32_t /*index*/, const PassageRecord& record) {
        status = store.fetch_passage(record.version).and_then(std::bind_front(add_passage, record.version));
        return status && size_bytes < kFullPageBytes;
      }));
  DRIFTLESS_RETURN_IF_ERROR(status);
  response.set_has_more(std::cmp_less(response.passages_size(), visible->indexes.size()));
  return response;
}

Result<proto::PassageMetadataResponse> read_passage_metadata(const Tables& tables, ShardId shard,
                                                             const proto::PassageMetadataRequest& request) {
  const PinnedSnapshot snapshot(tables, get_stripe(Table::kIds, Key(shard).view()));
  const StoreReader reader(tables, shard, snapshot.get());
  proto::PassageMetadataResponse response;
  for (const std::string& id : request.passage_ids()) {
    const Result<std::optional<PassageRecord>> found = reader.find_record(id);
    DRIFTLESS_RETURN_IF_ERROR(found);
    Result<std::string> metadata;
    if (const std::optional<PassageRecord>& record = *found) {
      metadata = record->metadata.empty() ? "{}" : record->metadata;
    } else if (const std::optional<PassageLocation> location = parse_passage_id(id)) {
      metadata = read_document_row(tables, shard, location->document_id, snapshot.get())
                     .and_then([&](const proto::DocumentRow& row) {
                       return find_document_metadata(reader, location->document_id, row);
                     });
    }
    DRIFTLESS_RETURN_IF_ERROR(metadata);
    response.add_metadata(std::move(*metadata));
  }
  return response;
}

}  // namespace driftless
