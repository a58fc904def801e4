#include "migration/moves/orphaned_copies.h"

#include <map>
#include <vector>

#include "migration/moves/protocol.h"
#include "migration/moves/stored_state.h"
#include "proto/backup.pb.h"
#include "proto/document.pb.h"

namespace driftless {
namespace {

// A reply has the metadata of each passage.
constexpr size_t kMaxQueriedCopyCount = 128;
constexpr std::chrono::seconds kSourceTimeout{5};

Result<std::vector<PassageRecord>> select_orphaned_copies(ShardId source, std::vector<PassageRecord> copies,
                                                          const proto::MigrationCommand& command,
                                                          RpcClient& rpc) {
  const auto source_index = static_cast<int>(to_underlying(source));
  if (source_index >= command.primary_addresses_size() || command.primary_addresses(source_index).empty()) {
    return make_error(ErrorCode::kUnavailable, "shard {} has no primary", source_index);
  }
  const std::string& address = command.primary_addresses(source_index);
  proto::PassageMetadataRequest request;
  request.set_shard(source_index);
  for (const PassageRecord& copy : copies) {
    request.add_passage_ids(copy.id);
  }
  const auto response = rpc.call_blocking<proto::PassageMetadataResponse>(address, request, kSourceTimeout);
  DRIFTLESS_RETURN_IF_ERROR(response);
  std::vector<PassageRecord> orphans;
  for (size_t index = 0; index < copies.size() && std::cmp_less(index, response->metadata_size()); ++index) {
    // The source has no row of the document, whose metadata an absent passage would get.
    if (response->metadata(static_cast<int>(index)).empty()) {
      orphans.push_back(std::move(copies[index]));
    }
  }
  if (orphans.empty()) {
    return orphans;
  }
  proto::ShardStateRequest state_request;
  state_request.set_shard(source_index);
  const auto state = rpc.call_blocking<proto::ShardStateResponse>(address, state_request, kSourceTimeout);
  DRIFTLESS_RETURN_IF_ERROR(state);
  if (!may_remove_copy(parse_migration_state(state->state()))) {
    orphans.clear();
  }
  return orphans;
}

}  // namespace

Status visit_orphaned_copies(ShardId shard, const ShardView& view, const proto::MigrationCommand& command,
                             RpcClient& rpc, const std::atomic<bool>& is_cancelled,
                             absl::FunctionRef<Status(std::span<const PassageRecord>)> visit) {
  const proto::MigrationState state = parse_migration_state(view.get_state());
  const MoveRules rules(shard, state);
  std::map<ShardId, std::vector<PassageRecord>> pages;  // By source. Only the IDs and versions.
  const auto check_page = [&](ShardId source) -> Status {
    if (is_cancelled) {
      return make_error(ErrorCode::kUnavailable, "the node is stopping");
    }
    auto orphans = select_orphaned_copies(source, std::move(pages.extract(source).mapped()), command, rpc);
    DRIFTLESS_RETURN_IF_ERROR(orphans);
    return orphans->empty() ? Status() : visit(*orphans);
  };
  Status status;
  const VersionRange copy_versions{state.frozen_version() + 1, view.get_state().last_version() + 1};
  DRIFTLESS_RETURN_IF_ERROR(view.visit_records(copy_versions, [&](PassageRecord& record) {
    if (const std::optional<ShardId> source = rules.find_source(record.id, record.version)) {
      std::vector<PassageRecord>& page = pages[*source];
      page.emplace_back().id = std::move(record.id);
      page.back().version = record.version;
      status = page.size() < kMaxQueriedCopyCount ? Status() : check_page(*source);
    }
    return status.has_value();
  }));
  while (status && !pages.empty()) {
    status = check_page(pages.begin()->first);
  }
  return status;
}

}  // namespace driftless
