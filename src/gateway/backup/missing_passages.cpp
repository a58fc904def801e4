#include "gateway/backup/missing_passages.h"

#include <set>

#include "common/passages/document_hash.h"
#include "common/passages/document_id.h"
#include "common/passages/stored_text.h"
#include "gateway/backup/attachment_walls.h"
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

struct MissingDocument {
  std::string id;
  std::vector<int> indexes;            // Of the mutations that it lacks, and that match the filter.
  std::vector<std::string> email_ids;  // See list_email_ids.
  bool lacks_end = false;  // Whether it has passages, and one of those mutations follows them all.
};

// Returns the documents that this pass may complete, and counts the missing passages of the others.
std::vector<MissingDocument> list_missing_documents(const proto::RestoreBatch& restore,
                                                    const BatchContents& contents,
                                                    const DocumentStates& states, AttachmentRules attachments,
                                                    RestoreCounts& counts) {
  std::vector<MissingDocument> documents;
  for (const auto& [id, indexes] : contents.documents) {
    const proto::DocumentState& state = states.documents.at(id);
    MissingDocument document{id};
    for (const int index : indexes) {
      const uint64_t passage_index = parse_passage_id(restore.batch().mutations(index).id())->index;
      if (restore.matches_filter(index) && !has_passage(state, passage_index)) {
        document.indexes.push_back(index);
        document.lacks_end |=
            !state.index_bounds().empty() && passage_index >= *state.index_bounds().rbegin();
      }
    }
    if (document.indexes.empty()) {
      continue;
    }
    document.email_ids = list_email_ids(id, restore.batch().mutations(indexes.front()).metadata());
    if (document.email_ids.size() < attachments.pass_index) {
      continue;
    }
    if (document.email_ids.size() > attachments.pass_index && attachments.wall_guard != nullptr) {
      counts.deferred += document.indexes.size();
    } else if (is_document_unchanged(restore.batch(), indexes, state)) {
      documents.push_back(std::move(document));
    } else {
      counts.changed += document.indexes.size();
    }
  }
  return documents;
}

// An amendment that only removes the last passages leaves the texts and the metadata of the others, but gives
// them new versions. The versions in another cluster's backup prove nothing.
Task<Result<bool>> may_be_amended(const GatewayContext& context, ShardId shard,
                                  const MissingDocument& document, const proto::DocumentState& state,
                                  const proto::MissingRestore& conditions) {
  if (!document.lacks_end || !conditions.has_backup_version()) {
    co_return document.lacks_end;
  }
  proto::GetRequest request;
  request.set_shard(to_underlying(shard));
  request.set_id(format_passage_id({document.id, state.index_bounds(0)}));
  request.set_timeout_ms(std::chrono::duration_cast<std::chrono::milliseconds>(kShardReadTimeout).count());
  const auto reply = co_await call_any_replica<proto::GetResponse>(
      context, shard, request, Clock::now() + kShardReadTimeout, kShardReadHedgeDelay);
  co_return reply.map([&](const proto::GetResponse& response) {
    return !response.has_passage() || response.passage().version() > conditions.backup_version();
  });
}

// Also makes batch conditional on those states.
Task<DocumentStates> read_document_emails(const GatewayContext& context, const WallGuard& guard,
                                          const std::vector<MissingDocument>& documents,
                                          proto::WriteBatch& batch) {
  std::set<std::string> ids;
  for (const MissingDocument& document : documents) {
    ids.insert(document.email_ids.begin(), document.email_ids.end());
  }
  ids.erase("");
  if (ids.empty()) {
    co_return DocumentStates();
  }
  std::vector<std::string> attachment_ids(1, documents.front().id);
  std::vector<std::string> email_ids(ids.begin(), ids.end());
  Result<EmailStates> states =
      co_await read_email_states(context, guard, std::move(attachment_ids), std::move(email_ids));
  if (!states) {
    co_return DocumentStates{.status = tl::unexpected(states.error())};
  }
  states->add_update_condition(documents.front().id, batch);
  co_return std::move(states->emails);
}

// A missing e-mail may have been deleted behind a wall.
bool may_leave_email_walls(const proto::WriteBatch& backup, const MissingDocument& document,
                           const std::string& email_id, const DocumentStates& emails, WallGuard& guard) {
  const auto email = emails.documents.find(email_id);
  if (email == emails.documents.end() || email->second.metadata().empty()) {
    return true;
  }
  return std::ranges::any_of(document.indexes, [&](int index) {
    return may_lift_email_wall(backup.mutations(index), email_id, email->second, guard, /*is_strict=*/true);
  });
}

void add_missing_document(proto::RestoreBatch& restore, const MissingDocument& document,
                          const proto::DocumentState& state, proto::WriteBatch& batch) {
  proto::MissingRestore::Document& expected = *batch.mutable_missing_restore()->add_documents();
  expected.set_id(document.id);
  expected.set_metadata_digest(state.metadata_digest());
  expected.set_text_hash(state.text_hash());
  for (const int index : document.indexes) {
    move_put(restore, index, batch);
  }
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
  deferred += other.deferred;
  return *this;
}

Task<Result<RestoreCounts>> restore_missing_passages(const GatewayContext& context,
                                                     proto::RestoreBatch& restore,
                                                     const proto::MissingRestore& conditions,
                                                     AttachmentRules attachments,
                                                     ClientConnection connection) {
  BatchContents contents = group_passages(restore.batch());
  if (attachments.pass_index != 0) {
    contents.plain_passages.clear();
  }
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
  RestoreCounts counts;
  std::vector<MissingDocument> documents = co_await run_work(&context.workers, [&] {
    return list_missing_documents(restore, contents, states, attachments, counts);
  });
  for (MissingDocument& document : documents) {
    const Result<bool> is_amended = co_await may_be_amended(context, ShardId{restore.shard()}, document,
                                                            states.documents.at(document.id), conditions);
    if (!is_amended) {
      co_return tl::unexpected(is_amended.error());
    }
    if (*is_amended) {
      counts.changed += std::exchange(document.indexes, {}).size();
    }
  }
  std::erase_if(documents, [](const MissingDocument& document) { return document.indexes.empty(); });
  DocumentStates emails;
  if (attachments.wall_guard != nullptr) {
    emails = co_await read_document_emails(context, *attachments.wall_guard, documents, batch);
  }
  if (!emails.status) {
    co_return tl::unexpected(emails.status.error());
  }
  counts.withheld = co_await run_work(&context.workers, [&] {
    uint64_t withheld_count = 0;
    for (const MissingDocument& document : documents) {
      const auto may_leave_walls = [&](const std::string& email_id) {
        return may_leave_email_walls(restore.batch(), document, email_id, emails, *attachments.wall_guard);
      };
      if (attachments.wall_guard != nullptr && std::ranges::any_of(document.email_ids, may_leave_walls)) {
        withheld_count += document.indexes.size();
      } else {
        add_missing_document(restore, document, states.documents.at(document.id), batch);
      }
    }
    prepare_batch(context, batch);
    return withheld_count;
  });
  if (batch.mutations().empty()) {
    co_return counts;
  }
  auto reply =
      co_await commit_to_shard(context, ShardId{restore.shard()}, std::move(batch), std::move(connection));
  if (!reply) {
    describe_update_rejection(reply.error());
  }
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
