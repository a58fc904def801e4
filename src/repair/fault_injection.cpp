#include "repair/fault_injection.h"

#include <algorithm>
#include <cmath>

#include "common/hash.h"
#include "common/json.h"
#include "replica/vectors/passage_batch.h"

namespace driftless {
namespace {

constexpr size_t kProjectionSampleCount = 2000;

bool is_selected(Version version, const ReplicaFault& fault) {
  const uint64_t hash = hash_bytes(std::to_string(version), fault.embedder_fault->seed);
  return std::ldexp(static_cast<double>(hash >> 11), -53) < fault.stored_fraction;
}

// The two arrays are parallel.
struct RewrittenVectors {
  std::vector<PassageRecord> records;
  std::vector<EncodedVector> vectors;
};

Result<RewrittenVectors> reembed_vectors(const ShardView& view, std::span<const Version> versions,
                                         const Embedder& embedder) {
  RewrittenVectors rewritten;
  for (const std::span<const Version> unit : split_into_work_units(versions)) {
    auto passages = read_passages(view, unit);
    DRIFTLESS_RETURN_IF_ERROR(passages);
    std::ranges::move(embedder.embed_passages(passages->view_texts()), std::back_inserter(rewritten.vectors));
    std::ranges::move(passages->records, std::back_inserter(rewritten.records));
  }
  return rewritten;
}

Result<RewrittenVectors> perturb_vectors(const ShardView& view, std::span<const Version> versions,
                                         SpaceId space) {
  constexpr size_t kCoordinateOffset = 1;  // In every model format.
  RewrittenVectors rewritten;
  rewritten.records.reserve(versions.size());
  DRIFTLESS_RETURN_IF_ERROR(view.visit_vectors(
      space, {versions.front(), versions.back() + 1}, [&](PassageRecord& record, const StoredVector* stored) {
        if (stored != nullptr && stored->vector.size() > kCoordinateOffset &&
            std::ranges::binary_search(versions, record.version)) {
          ++rewritten.vectors.emplace_back(stored->vector)[kCoordinateOffset];
          rewritten.records.push_back(std::move(record));
        }
        return true;
      }));
  return rewritten;
}

}  // namespace

Result<ReplicaFault> parse_replica_fault(std::string_view body) {
  const auto json = parse_json(body);
  DRIFTLESS_RETURN_IF_ERROR(json);
  ReplicaFault fault;
  boost::json::error_code error;
  if (const auto* value = json->find_pointer("/hold_repair_seconds", error)) {
    fault.repair_hold = std::chrono::seconds(value->to_number<uint32_t>(error));
    if (!json->as_object().contains("kind")) {
      return fault;
    }
  }
  const auto embedder_fault = parse_embedder_fault(*json);
  DRIFTLESS_RETURN_IF_ERROR(embedder_fault);
  fault.embedder_fault = *embedder_fault;
  if (const auto* value = json->as_object().if_contains("stored_fraction"); value && !value->is_null()) {
    fault.stored_fraction = value->to_number<double>(error);
    if (error || fault.stored_fraction < 0 || fault.stored_fraction > 1) {
      return make_error(ErrorCode::kInvalidArgument,
                        "stored_fraction must be a number from 0 to 1, but is {}",
                        boost::json::serialize(*value));
    }
  }
  const auto* perturb_field = json->as_object().if_contains("perturb_stored");
  fault.perturbs_stored_vectors = perturb_field != nullptr && *perturb_field == true;
  return fault;
}

Result<std::shared_ptr<MonitoredEmbedder>> inject_embedder_fault(SpaceVectors& vectors,
                                                                 const EmbedderFault& fault) {
  PassageBatch sample;
  if (fault.kind == FaultKind::kProjection) {
    const auto view = vectors.get_replica().store->create_view();
    DRIFTLESS_RETURN_IF_ERROR(view->visit_texts({}, [&](const PassageRecord&, std::string_view text) {
      sample.texts.emplace_back(text);
      return sample.texts.size() < kProjectionSampleCount;
    }));
  }
  auto embedder = vectors.transform_embedder(
      [&](const Embedder& current) { return apply_fault(current, fault, sample.view_texts()); });
  if (!embedder) {
    return make_error(ErrorCode::kUnavailable, "the model of space {} is not loaded",
                      format_space_id(vectors.get_space()));
  }
  return embedder;
}

VectorRewrite::VectorRewrite(std::shared_ptr<MonitoredEmbedder> embedder, const ReplicaFault& fault,
                             Version last_version, Callback<void(Result<uint64_t>)> on_done)
    : embedder_(std::move(embedder)),
      fault_(fault),
      last_version_(last_version),
      on_done_(std::move(on_done)) {}

VectorRewrite::~VectorRewrite() {
  if (status_ && next_version_ <= last_version_) {
    status_ = make_error(ErrorCode::kUnavailable, "the replica closed after {} vectors were re-embedded",
                         rewritten_count_.load());
  }
  on_done_(status_.map([&] { return rewritten_count_.load(); }));
}

bool VectorRewrite::run_step(SpaceVectors& vectors) {
  const Version first_version = next_version_.fetch_add(VersionSet::kChunkSize);
  if (first_version > last_version_) {
    return false;
  }
  const Version end = std::min(first_version + VersionSet::kChunkSize, last_version_ + 1);
  if (Status status = rewrite_range(vectors, {first_version, end}); !status) {
    const MutexLock lock(mutex_);
    status_ = std::move(status);
  }
  return true;
}

Status VectorRewrite::rewrite_range(SpaceVectors& vectors, VersionRange range) {
  std::vector<Version> versions;
  for (Version version = range.begin; version < range.end; ++version) {
    if (is_selected(version, fault_)) {
      versions.push_back(version);
    }
  }
  if (versions.empty()) {
    return {};
  }
  const SpaceId space = vectors.get_space();
  const auto view = vectors.create_view();
  if (!view) {
    return make_error(ErrorCode::kUnavailable, "space {} was closed", format_space_id(space));
  }
  // Not MonitoredEmbedder::embed: a local refit runs no sentinel, so only the store path can notice it.
  Result<RewrittenVectors> rewritten = fault_.perturbs_stored_vectors
                                           ? perturb_vectors(*view, versions, space)
                                           : reembed_vectors(*view, versions, embedder_->get_embedder());
  DRIFTLESS_RETURN_IF_ERROR(rewritten);
  std::vector<VectorRow> rows;
  for (size_t index = 0; index < rewritten->records.size(); ++index) {
    const PassageRecord& record = rewritten->records[index];
    if (const auto digest = record.find_digest(space)) {
      EncodedVector& vector = rewritten->vectors[index];
      const bool matches = compute_vector_digest(vector) == *digest;
      rows.push_back({&record, std::move(vector), matches ? space : embedder_->measure_space()});
    }
  }
  vectors.store_rows(rows, VectorSource::kRewrite);
  rewritten_count_ += rows.size();
  return {};
}

}  // namespace driftless
