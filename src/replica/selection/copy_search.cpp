#include "replica/selection/copy_search.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "common/json.h"
#include "common/passages/document_id.h"
#include "common/passages/document_source.h"
#include "index/selection.h"
#include "index/store/segment.h"

namespace driftless {
namespace {

Status visit_matching_rows(const IndexSnapshot& index, const Filter& filter, TimePoint deadline,
                           absl::FunctionRef<void(std::string_view id, ValueDigest text_digest)> visitor) {
  const Result<SegmentRows> rows = select_rows(index, filter, deadline);
  DRIFTLESS_RETURN_IF_ERROR(rows);
  for (size_t segment_index = 0; const SegmentView& view : index.get_segments()) {
    (*rows)[segment_index++].visit_rows([&](uint32_t row) {
      if (is_row_visible(view, row)) {
        visitor(view.segment->get_verified_id(row), view.segment->get_text_digest(row));
      }
    });
  }
  return {};
}

class CandidateCollector {
 public:
  CandidateCollector(const proto::CopySearch& search, Filter mandatory_filter)
      : mandatory_filter_(std::move(mandatory_filter)),
        max_document_count_(search.max_document_count()),
        sources_(search.sources().begin(), search.sources().end()) {
    for (const std::string& text_digest : search.text_digests()) {
      candidates_by_text_digest_[decode_value_digest(text_digest)];
    }
  }

  Status scan_records(const ShardView& view, TimePoint deadline) {
    Status status;
    DRIFTLESS_RETURN_IF_ERROR(view.visit_records({}, [&](PassageRecord& record) {
      if (mandatory_filter_.conditions.empty() ||
          mandatory_filter_.matches(extract_attributes(record.metadata))) {
        add_text(record.id, record.text_digest);
        add_source(record);
      }
      if (Clock::now() > deadline) {
        status = make_error(ErrorCode::kTimeout, "the deadline passed during a search for copies");
      }
      return status.has_value();
    }));
    return status;
  }

  Status scan_index(const IndexSnapshot& index, const ShardView& view, TimePoint deadline) {
    DRIFTLESS_RETURN_IF_ERROR(visit_matching_rows(
        index, mandatory_filter_, deadline,
        [this](std::string_view id, ValueDigest text_digest) { add_text(id, text_digest); }));
    boost::json::object conditions;
    conditions[kSourceField] = boost::json::array(sources_.begin(), sources_.end());
    Result<Filter> source_filter = parse_filter(conditions);
    DRIFTLESS_RETURN_IF_ERROR(source_filter);
    std::ranges::copy(mandatory_filter_.conditions, std::back_inserter(source_filter->conditions));
    absl::flat_hash_map<std::string_view, std::string_view> passage_ids_by_document;
    DRIFTLESS_RETURN_IF_ERROR(
        visit_matching_rows(index, *source_filter, deadline, [&](std::string_view id, ValueDigest) {
          if (const auto location = parse_passage_id(id)) {
            passage_ids_by_document.emplace(location->document_id, id);
          }
        }));
    for (const auto& [document_id, passage_id] : passage_ids_by_document) {
      const Result<std::optional<PassageRecord>> result = view.find_record(passage_id);
      DRIFTLESS_RETURN_IF_ERROR(result);
      if (const std::optional<PassageRecord>& record = *result) {
        add_source(*record);
      }
    }
    return verify_selection(index, /*uses_attributes=*/true);
  }

  proto::SelectResponse take_response() { return std::move(response_); }

 private:
  proto::CopyCandidate* get_candidate(std::string_view document_id) {
    const auto [entry, is_new] = candidates_by_id_.try_emplace(std::string(document_id));
    if (is_new) {
      entry->second = response_.add_copy_candidates();
      entry->second->set_document_id(entry->first);
    }
    return entry->second;
  }

  void add_text(std::string_view passage_id, ValueDigest text_digest) {
    const auto entry = candidates_by_text_digest_.find(text_digest);
    if (entry == candidates_by_text_digest_.end() || entry->second.size() == max_document_count_) {
      return;
    }
    if (const std::optional<PassageLocation> location = parse_passage_id(passage_id)) {
      proto::CopyCandidate* candidate = get_candidate(location->document_id);
      if (std::ranges::count(entry->second, candidate) == 0) {
        entry->second.push_back(candidate);
        candidate->add_text_digests(encode_value_digest(text_digest));
      }
    }
  }

  void add_source(const PassageRecord& record) {
    // Consecutive passages of a document have equal metadata, which is parsed once.
    if (record.metadata != last_metadata_) {
      last_metadata_ = record.metadata;
      last_source_ = find_document_source(record.metadata);
    }
    if (!sources_.contains(last_source_)) {
      return;
    }
    if (const std::optional<PassageLocation> location = parse_passage_id(record.id)) {
      get_candidate(location->document_id)->set_source(last_source_);
    }
  }

  const Filter mandatory_filter_;
  const size_t max_document_count_;
  const absl::flat_hash_set<std::string> sources_;
  proto::SelectResponse response_;  // Owns the candidates.
  absl::flat_hash_map<std::string, proto::CopyCandidate*> candidates_by_id_;
  absl::flat_hash_map<ValueDigest, std::vector<proto::CopyCandidate*>> candidates_by_text_digest_;
  std::string last_metadata_;
  std::string last_source_;
};

}  // namespace

Result<proto::SelectResponse> search_copies(const ReplicaData& data, const proto::SelectRequest& request,
                                            TimePoint deadline) {
  // Read before the check, so that it names no restore which begins later.
  const uint64_t restore_id = data.store->get_state().restore().restore_id();
  DRIFTLESS_RETURN_IF_ERROR(data.check_restore_finished());
  // A hidden passage must count toward no limit, or the outcome of a load would confirm a guess of its text.
  Result<Filter> mandatory_filter = parse_filter_text(request.filter());
  DRIFTLESS_RETURN_IF_ERROR(mandatory_filter);
  CandidateCollector collector(request.copy_search(), std::move(*mandatory_filter));
  const auto snapshot = data.vectors->acquire_snapshot(SpaceId{request.space()});
  const std::shared_ptr<const ShardView> view = data.store->create_view();
  DRIFTLESS_RETURN_IF_ERROR(snapshot ? collector.scan_index(*snapshot->index, *view, deadline)
                                     : collector.scan_records(*view, deadline));
  if ((snapshot && !snapshot->is_still_verified()) || data.is_discarded) {
    return make_error(ErrorCode::kUnavailable,
                      "the replica of shard {} drifted or was discarded during a search for copies",
                      request.shard());
  }
  proto::SelectResponse response = collector.take_response();
  response.set_restore_id(restore_id);
  return response;
}

}  // namespace driftless
