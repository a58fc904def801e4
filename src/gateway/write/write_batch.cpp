#include "gateway/write/write_batch.h"

#include <absl/container/flat_hash_map.h>

#include "access/stored_wall_values.h"
#include "access/wall_guard.h"
#include "common/cluster_version.h"
#include "common/concurrency/parallel.h"
#include "common/json.h"
#include "drift/write_parallelism.h"
#include "replication/batch_compression.h"
#include "replication/batch_passages.h"
#include "replication/write_condition.h"
#include "rpc/stream.h"

namespace driftless {
namespace {

constexpr size_t kMaxIdempotencyKeyBytes = 512;

Result<std::vector<uint64_t>> compute_code_digests(DriftService& drift, SpaceId space, TextSpan texts) {
  const size_t texts_per_task = choose_texts_per_task(texts.size());
  // Also without texts, one call checks that the space is loaded.
  const size_t task_count = std::max<size_t>(1, (texts.size() + texts_per_task - 1) / texts_per_task);
  std::vector<Result<std::vector<EncodedVector>>> parts(task_count);
  run_in_parallel(task_count, 1, [&](size_t task, size_t /*count*/) {
    const TextSpan remaining = texts.subspan(task * texts_per_task);
    parts[task] = drift.embed_verified(space, remaining.first(std::min(texts_per_task, remaining.size())));
  });
  std::vector<uint64_t> digests;
  digests.reserve(texts.size());
  for (const Result<std::vector<EncodedVector>>& vectors : parts) {
    DRIFTLESS_RETURN_IF_ERROR(vectors);
    for (const EncodedVector& vector : *vectors) {
      digests.push_back(compute_vector_digest(vector));
    }
  }
  return digests;
}

}  // namespace

bool is_cancellation(const ApiRequest& request) {
  return find_header(request.http.headers, kCancellationHeader) == "true";
}

Status check_request_age(const ApiRequest& request) {
  if (const auto connection = request.http.connection.lock();
      connection && connection->get_receive_age() > kWriteTimeout) {
    return make_error(ErrorCode::kOverloaded, "the write waited for more than {} s in the gateway",
                      kWriteTimeout.count());
  }
  return {};
}

Result<WriteOrigin> parse_write_origin(const ApiRequest& request) {
  const std::string_view key = find_header(request.http.headers, kIdempotencyKeyHeader);
  if (key.size() > kMaxIdempotencyKeyBytes) {
    return make_error(ErrorCode::kInvalidArgument, "Idempotency-Key has {} bytes: the limit is {}",
                      key.size(), kMaxIdempotencyKeyBytes);
  }
  DRIFTLESS_RETURN_IF_ERROR(check_request_age(request));
  const std::string_view cancellation = find_header(request.http.headers, kCancellationHeader);
  if (!cancellation.empty() && (cancellation != "true" || key.empty())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "Cancel-Request must be true, and needs an Idempotency-Key; got \"{}\"",
                      make_printable(abbreviate_text(cancellation, 80)));
  }
  DRIFTLESS_RETURN_IF_ERROR(parse_wall_removal(find_header(request.http.headers, kWallRemovalHeader)));
  return parse_date_order(join_header_values(request.http.headers, kDateOrderHeader))
      .map([&](DateOrderRules date_order) {
        date_order.schema = request.date_order_schema;
        return WriteOrigin{request.caller, std::string(key), std::move(date_order), is_cancellation(request)};
      });
}

proto::Mutation& add_mutation(proto::WriteBatch& batch, PassageLine line) {
  proto::Mutation& mutation = *batch.add_mutations();
  mutation.set_id(std::move(line.passage.id));
  mutation.set_is_delete(line.is_delete);
  if (!line.is_delete) {
    mutation.set_text(std::move(line.passage.text));
    mutation.set_metadata(std::move(line.passage.metadata));
  }
  return mutation;
}

void protect_walls(proto::WriteBatch& batch, const WallGuard* guard) {
  if (guard == nullptr || (guard->get_wall_fields() && guard->get_wall_fields()->empty())) {
    return;
  }
  const bool tracks_deletions = has_cluster_version(ClusterVersion::kRelease040);
  const bool may_lift_wall =
      guard->get_removal() != WallRemoval::kAllow &&
      (!batch.documents().empty() || !std::ranges::all_of(batch.mutations(), &proto::Mutation::is_delete));
  if (!tracks_deletions &&
      (batch.mutations().empty() || (!may_lift_wall && !guard->is_caller_restricted()))) {
    return;
  }
  const WallFields& fields = guard->get_wall_fields();
  proto::WallProtection& protection = *batch.mutable_wall_protection();
  protection.set_tracks_deletions(tracks_deletions);
  // A shard of cluster version 1 has no other way to refuse a changed value.
  protection.set_is_strict(guard->get_removal() == WallRemoval::kStrict ||
                           (may_lift_wall && !tracks_deletions));
  protection.set_allows_removal(!may_lift_wall);
  protection.set_is_caller_restricted(guard->is_caller_restricted());
  protection.set_covers_all_fields(!fields);
  if (fields) {
    protection.mutable_folded_field_names()->Assign(fields->begin(), fields->end());
  }
}

void complete_batch(proto::WriteBatch& batch, std::string request_id, const WriteOrigin& origin) {
  for (proto::Mutation& mutation : *batch.mutable_mutations()) {
    if (origin.is_cancellation || mutation.is_metadata_hidden()) {
      mutation.clear_text();
      mutation.clear_metadata();
      mutation.set_is_delete(true);
      mutation.mutable_condition()->mutable_if_match()->Clear();  // No passage satisfies an empty matcher.
    }
  }
  batch.set_request_id(std::move(request_id));
  // Also without an idempotency key, because the gateway repeats a batch whose reply is lost.
  batch.set_records_refusals(has_cluster_version(ClusterVersion::kRelease040));
  protect_walls(
      batch, origin.is_cancellation || batch.mutations().empty() ? nullptr : origin.caller.wall_guard.get());
}

Result<bool> check_line_walls(const WriteOrigin& origin, const PassageLine& line) {
  if (!origin.caller.wall_guard || line.is_delete || origin.is_cancellation) {
    return false;
  }
  const Status status = origin.caller.wall_guard->check_new_metadata(line.passage.id, line.passage.metadata);
  if (!status && (origin.idempotency_key.empty() || !has_cluster_version(ClusterVersion::kRelease040))) {
    return tl::unexpected(status.error());
  }
  return !status;
}

Status add_wall_verdicts(WallGuard& guard, const proto::WriteResponse& reply, proto::WriteBatch& batch) {
  DRIFTLESS_RETURN_IF_ERROR(expand_batch(batch));
  absl::flat_hash_map<int64_t, const proto::StoredWallValues*> values_by_index;
  for (const proto::MetadataRefusal& refusal : reply.refusals()) {
    if (refusal.has_unchecked_values()) {
      values_by_index[refusal.index()] = &refusal.unchecked_values();
    }
  }
  // The shard asks only about the first undecided mutation of each ID. So that the later ones do not take a
  // round each, they get verdicts for the stored values and for those of the preceding put.
  struct UndecidedId {
    const proto::StoredWallValues* stored_values = nullptr;
    const proto::Mutation* last_put = nullptr;
  };
  absl::flat_hash_map<std::string_view, UndecidedId> undecided_ids;
  const ShardWallRules rules(batch);
  for (int index = 0; index < batch.mutations_size(); ++index) {
    proto::Mutation& mutation = *batch.mutable_mutations(index);
    const auto add_verdict = [&](const proto::StoredWallValues& values) {
      *mutation.add_wall_verdicts() = guard.decide_mutation(
          mutation.id(), values,
          mutation.is_delete() ? std::nullopt : std::optional<std::string_view>(mutation.metadata()));
    };
    const proto::Mutation* put = mutation.is_delete() ? nullptr : &mutation;
    if (const auto values = values_by_index.find(index); values != values_by_index.end()) {
      add_verdict(*values->second);
      undecided_ids[mutation.id()] = {values->second, put};
    } else if (const auto id = undecided_ids.find(mutation.id()); id != undecided_ids.end()) {
      const proto::Mutation* last_put = std::exchange(id->second.last_put, put);
      if (mutation.wall_verdicts().empty()) {
        add_verdict(*id->second.stored_values);
        if (last_put != nullptr) {
          add_verdict(rules.predict_values(*id->second.stored_values, last_put->metadata()));
        }
      }
    }
  }
  compress_batch(batch);
  return {};
}

Status witness_batch(const GatewayContext& context, proto::WriteBatch& batch) {
  const Result<TopologyPointer> topology = context.topology_source.get_topology();
  DRIFTLESS_RETURN_IF_ERROR(topology);
  std::vector<proto::Mutation*> puts;
  std::vector<std::string_view> texts;
  for (proto::Mutation* passage : list_batch_passages(batch)) {
    passage->clear_code_digests();
    if (!passage->is_delete()) {
      puts.push_back(passage);
      texts.emplace_back(passage->text());
    }
  }
  batch.clear_spaces();
  for (const SpaceId space : (*topology)->write_spaces) {
    // A shard that has opened a skipped space refuses the batch, which is then witnessed again.
    if (space != (*topology)->search_space && !context.drift.is_ready(space)) {
      continue;
    }
    const Result<std::vector<uint64_t>> digests = compute_code_digests(context.drift, space, texts);
    DRIFTLESS_RETURN_IF_ERROR(digests);
    batch.add_spaces(to_underlying(space));
    for (size_t index = 0; index < puts.size(); ++index) {
      puts[index]->add_code_digests((*digests)[index]);
    }
  }
  return {};
}

Status check_mutation_applied(Version version) {
  if (version == kHiddenPassageVersion) {
    return make_error(ErrorCode::kForbidden, "the API key may not change the passage with this id");
  }
  if (version == kWallFieldOmittedVersion) {
    return tl::unexpected(make_wall_removal_error());
  }
  if (version == kRefusedVersion) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "metadata did not fit the schema at an earlier attempt of this request: send it with a new "
        "Idempotency-Key to have it checked again");
  }
  if (version == kHiddenMetadataVersion) {
    return make_error(ErrorCode::kForbidden,
                      "metadata does not match the API key's filter, or a wall hides it from the caller");
  }
  if (version == kConditionFailedVersion) {
    return make_error(ErrorCode::kPreconditionFailed,
                      "the stored passage does not satisfy If-Match or If-None-Match");
  }
  return {};
}

Status check_mutation_applied(const proto::WriteResponse& response, int index) {
  const auto& refusals = response.refusals();
  const auto refusal = std::ranges::find(refusals, index, &proto::MetadataRefusal::index);
  return refusal != refusals.end() ? make_error(ErrorCode::kInvalidArgument, "{}", refusal->message())
                                   : check_mutation_applied(response.versions(index));
}

}  // namespace driftless
