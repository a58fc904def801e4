#include "replica/vectors/digest_check.h"

#include <algorithm>

#include "common/hash.h"
#include "drift/write_parallelism.h"

namespace driftless {
namespace {

// One wrong code settles who drifted, and the remaining ones are then recomputed on the witness path.
constexpr size_t kMaxArbitratedTextCount = 64;

std::vector<size_t> find_mismatches(std::span<const EncodedVector> embedded,
                                    std::span<const uint64_t> digests) {
  std::vector<size_t> mismatches;
  for (size_t index = 0; index < embedded.size(); ++index) {
    if (compute_vector_digest(embedded[index]) != digests[index]) {
      mismatches.push_back(index);
    }
  }
  return mismatches;
}

tl::unexpected<Error> make_refusal(SpaceVectors& vectors, const Error& cause) {
  // A node unloads a retired model before its shards have logged the retirement.
  const bool has_model = vectors.get_replica().node.drift.is_ready(vectors.get_space());
  return make_error(has_model ? ErrorCode::kOverloaded : ErrorCode::kSpaceMismatch,
                    "cannot check the digests now: {}", cause.message);
}

// Succeeds if the arbiter confirms the digests of the first disputed texts.
Status arbitrate_mismatches(SpaceVectors& vectors, TextSpan texts, std::span<const uint64_t> digests,
                            std::span<const size_t> mismatches) {
  std::vector<std::string_view> disputed_texts;
  std::vector<uint64_t> disputed_digests;
  for (const size_t index : mismatches.first(std::min(mismatches.size(), kMaxArbitratedTextCount))) {
    disputed_texts.push_back(texts[index]);
    disputed_digests.push_back(digests[index]);
  }
  const auto embedded =
      vectors.get_replica().node.drift.arbitrate(vectors.get_space(), disputed_texts, TextRole::kPassage);
  if (!embedded) {
    return make_refusal(vectors, embedded.error());
  }
  if (const auto wrong = find_mismatches(*embedded, disputed_digests); !wrong.empty()) {
    return make_error(ErrorCode::kDrifted, "the digest of text {} differs from the arbiter's in space {}",
                      mismatches[wrong.front()], format_space_id(vectors.get_space()));
  }
  return {};
}

}  // namespace

Result<std::vector<EncodedVector>> verify_digests(SpaceVectors& vectors, TextSpan texts,
                                                  std::span<const uint64_t> digests) {
  NodeContext& node = vectors.get_replica().node;
  const DriftEvidence evidence{Detector::kWriteWitness, "a passage's code differs from the arbiter's"};
  if (const auto embedder = vectors.get_trusted_embedder()) {
    std::vector<EncodedVector> embedded =
        embed_in_parallel(*embedder, texts, choose_texts_per_task(texts.size()));
    std::vector<size_t> mismatches = find_mismatches(embedded, digests);
    if (!mismatches.empty() && !embedder->is_drifted()) {
      embedded = embedder->embed(texts, Precision::kExact);
      mismatches = find_mismatches(embedded, digests);
    }
    if (!embedder->is_drifted()) {
      if (mismatches.empty()) {
        return embedded;
      }
      DRIFTLESS_RETURN_IF_ERROR(arbitrate_mismatches(vectors, texts, digests, mismatches));
      embedder->mark_drifted(evidence);
    }
  }

  // Writes continue on a drifted replica: the node's witness stands in for the replica's embedder.
  auto embedded = node.drift.embed_verified(vectors.get_space(), texts);
  if (!embedded) {
    return make_refusal(vectors, embedded.error());
  }
  if (const auto mismatches = find_mismatches(*embedded, digests); !mismatches.empty()) {
    DRIFTLESS_RETURN_IF_ERROR(arbitrate_mismatches(vectors, texts, digests, mismatches));
    node.drift.report_drift(vectors.get_space(), evidence);
    return make_refusal(vectors, {ErrorCode::kDrifted, "the node's embedder is being reinstalled"});
  }
  return embedded;
}

Result<std::vector<EncodedVector>> arbitrate_logged_digests(SpaceVectors& vectors,
                                                            const PassageBatch& passages, bool may_forward) {
  ReplicaContext& replica = vectors.get_replica();
  auto embedded =
      replica.node.drift.arbitrate(vectors.get_space(), passages.view_texts(), TextRole::kPassage);
  DRIFTLESS_RETURN_IF_ERROR(embedded);
  proto::LogRecord correction;
  proto::DigestUpdate& update = *correction.mutable_digest_update();
  update.set_space(to_underlying(vectors.get_space()));
  for (size_t index = 0; index < embedded->size(); ++index) {
    const uint64_t digest = compute_vector_digest((*embedded)[index]);
    if (passages.records[index].find_digest(vectors.get_space()) != digest) {
      update.add_versions(passages.records[index].version);
      update.add_code_digests(digest);
    }
  }
  if (update.versions().empty()) {
    return embedded;
  }
  vectors.record_drift(
      {Detector::kWriteWitness, fmt::format("the logged digest of version {} is wrong", update.versions(0))});
  // A lost correction is sent again when the mismatch is next found.
  if (replica.is_primary()) {
    replica.hooks.propose(std::move(correction), [](const Status&) {});
  } else if (may_forward) {
    proto::VectorCheckRequest request;
    request.set_shard(to_underlying(replica.shard));
    request.set_space(update.space());
    *request.mutable_versions() = update.versions();
    request.set_is_forwarded(true);
    for (const std::string& address : replica.get_role().peer_addresses) {
      replica.node.rpc.send(address, request);
    }
  }
  return embedded;
}

Result<proto::VectorCheckResponse> check_suspect_vectors(SpaceVectors& vectors,
                                                         const proto::VectorCheckRequest& request) {
  std::vector<Version> versions(request.versions().begin(), request.versions().end());
  std::ranges::sort(versions);
  const auto damaged_count = vectors.check_versions(versions, Detector::kQueryWitness);
  DRIFTLESS_RETURN_IF_ERROR(damaged_count);
  proto::VectorCheckResponse response;
  response.set_damaged_count(*damaged_count);
  const auto view = vectors.create_view();
  if (!view || *damaged_count > 0) {
    return response;
  }

  const auto passages = read_passages(*view, versions);
  if (!passages) {
    vectors.get_replica().report_source_damage(passages.error());
    return tl::unexpected(passages.error());
  }
  const auto count_wrong_digests = [&](const std::vector<EncodedVector>& embedded) {
    uint32_t wrong_count = 0;
    for (size_t index = 0; index < embedded.size(); ++index) {
      const auto digest = passages->records[index].find_digest(vectors.get_space());
      wrong_count += digest && *digest != compute_vector_digest(embedded[index]) ? 1 : 0;
    }
    return wrong_count;
  };
  DriftService& drift = vectors.get_replica().node.drift;
  auto embedded = drift.embed_verified(vectors.get_space(), passages->view_texts(), TextRole::kPassage,
                                       Detector::kQueryWitness);
  if (embedded && count_wrong_digests(*embedded) > 0) {
    embedded = arbitrate_logged_digests(vectors, *passages, !request.is_forwarded());
  }
  DRIFTLESS_RETURN_IF_ERROR(embedded);
  response.set_damaged_count(count_wrong_digests(*embedded));
  return response;
}

}  // namespace driftless
