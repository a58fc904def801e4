#include "gateway/backup/missing_passages.h"

#include <set>

#include "common/passages/document_hash.h"
#include "common/passages/document_id.h"
#include "common/passages/stored_text.h"
#include "gateway/documents/document_states.h"
#include "gateway/routing/replica_call.h"
#include "gateway/selection/shard_selection.h"
#include "replication/write_condition.h"

namespace driftless {
namespace {

bool has_passage(const proto::DocumentState& state, uint64_t index) {
  return (std::ranges::upper_bound(state.index_bounds(), index) - state.index_bounds().begin()) % 2 == 1;
}

// The indexes of a RestoreBatch's mutations.
struct BatchContents {
  std::map<std::string, std::vector<int>> documents;  // By ID.
  std::vector<int> plain_passages;
};

BatchContents group_passages(const proto::WriteBatch& batch) {
  BatchContents contents;
  for (int index = 0; index < batch.mutations_size(); ++index) {
    const std::optional<PassageLocation> location = parse_passage_id(batch.mutations(index).id());
    (location ? contents.documents[std::string(location->document_id)] : contents.plain_passages)
        .push_back(index);
  }
  return contents;
}

// Whether each stored passage of the document equals the backup's.
bool is_document_unchanged(const proto::WriteBatch& backup, const std::vector<int>& indexes,
                           const proto::DocumentState& state) {
  uint64_t text_hash = 0;
  std::set<std::string_view> metadata;
  for (const int index : indexes) {
    const proto::Mutation& put = backup.mutations(index);
    if (const uint64_t passage_index = parse_passage_id(put.id())->index; has_passage(state, passage_index)) {
      text_hash += hash_passage_value(passage_index, compute_value_digest(remove_margins(put.text())));
      metadata.insert(put.metadata());
    }
  }
  return text_hash == state.text_hash() && !state.has_more_metadata() &&
         metadata == std::set<std::string_view>(state.metadata().begin(), state.metadata().end());
}

void move_put(proto::RestoreBatch& restore, int index, proto::WriteBatch& batch) {
  proto::Mutation& put = *batch.add_mutations() =
      std::move(*restore.mutable_batch()->mutable_mutations(index));
  put.mutable_condition()->mutable_if_none_match()->set_matches_any(true);
}

// Returns how many missing passages it leaves out.
uint64_t add_missing_documents(proto::RestoreBatch& restore, const BatchContents& contents,
                               const DocumentStates& states, proto::WriteBatch& batch) {
  uint64_t changed_count = 0;
  for (const auto& [id, indexes] : contents.documents) {
    const proto::DocumentState& state = states.documents.at(id);
    std::vector<int> missing_indexes;
    std::ranges::copy_if(indexes, std::back_inserter(missing_indexes), [&](int index) {
      return restore.matches_filter(index) &&
             !has_passage(state, parse_passage_id(restore.batch().mutations(index).id())->index);
    });
    if (missing_indexes.empty() || !is_document_unchanged(restore.batch(), indexes, state)) {
      changed_count += missing_indexes.size();
      continue;
    }
    proto::MissingRestore::Document& expected = *batch.mutable_missing_restore()->add_documents();
    expected.set_id(id);
    expected.set_metadata_digest(state.metadata_digest());
    expected.set_text_hash(state.text_hash());
    for (const int index : missing_indexes) {
      move_put(restore, index, batch);
    }
  }
  return changed_count;
}

// The read only keeps present passages out of the log.
Task<Status> add_missing_plain_passages(const GatewayContext& context, proto::RestoreBatch& restore,
                                        const std::vector<int>& indexes, proto::WriteBatch& batch) {
  if (indexes.empty()) {
    co_return Status();
  }
  proto::PassageMetadataRequest request;
  request.set_shard(restore.shard());
  for (const int index : indexes) {
    request.add_passage_ids(restore.batch().mutations(index).id());
  }
  const auto reply = co_await call_any_replica<proto::PassageMetadataResponse>(
      context, ShardId{restore.shard()}, request, Clock::now() + kShardReadTimeout, kShardReadHedgeDelay);
  co_return reply.map([&](const proto::PassageMetadataResponse& response) {
    for (int position = 0; position < response.metadata_size(); ++position) {
      if (response.metadata(position).empty()) {
        move_put(restore, indexes.at(position), batch);
      }
    }
  });
}

}  // namespace

RestoreCounts& RestoreCounts::operator+=(const RestoreCounts& other) {
  matched += other.matched;
  restored += other.restored;
  changed += other.changed;
  withheld += other.withheld;
  refused += other.refused;
  return *this;
}

Task<Result<RestoreCounts>> restore_missing_passages(const GatewayContext& context,
                                                     proto::RestoreBatch& restore,
                                                     const proto::MissingRestore& conditions,
                                                     ClientConnection connection) {
  const BatchContents contents = group_passages(restore.batch());
  std::vector<std::string> document_ids;
  document_ids.reserve(contents.documents.size());
  for (const auto& [id, indexes] : contents.documents) {
    document_ids.push_back(id);
  }
  const std::string request_id = generate_random_bytes(kRequestIdBytes);
  const DocumentStates states = co_await read_document_states(context, std::move(document_ids), request_id);
  if (!states.status) {
    co_return tl::unexpected(states.status.error());
  }
  proto::WriteBatch batch;
  batch.set_request_id(request_id);
  *batch.mutable_missing_restore() = conditions;
  const Status status = co_await add_missing_plain_passages(context, restore, contents.plain_passages, batch);
  if (!status) {
    co_return tl::unexpected(status.error());
  }
  RestoreCounts counts = co_await run_work(&context.workers, [&] {
    const uint64_t changed_count = add_missing_documents(restore, contents, states, batch);
    prepare_batch(context, batch);
    return RestoreCounts{.changed = changed_count};
  });
  if (batch.mutations().empty()) {
    co_return counts;
  }
  const auto reply =
      co_await commit_to_shard(context, ShardId{restore.shard()}, std::move(batch), std::move(connection));
  co_return reply.map([&](const proto::WriteResponse& response) {
    for (const Version version : response.versions()) {
      ++(version == kConditionFailedVersion    ? counts.changed
         : version == kWallFieldOmittedVersion ? counts.withheld
         : version == kRefusedVersion          ? counts.refused
                                               : counts.restored);
    }
    return counts;
  });
}

}  // namespace driftless
