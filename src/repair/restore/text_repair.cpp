#include "repair/restore/text_repair.h"

#include <spdlog/spdlog.h>

#include "proto/search.pb.h"
#include "storage/changes/change_cache.h"

namespace driftless {
namespace {

// The first skips a paused peer quickly. The second lets a reply of 256 KiB pass at 20 kB/s.
constexpr Duration kFetchTimeout = std::chrono::seconds(1);
constexpr Duration kSlowFetchTimeout = std::chrono::seconds(15);
constexpr size_t kFetchTextCount = 256;
constexpr Duration kRetryDelay = std::chrono::seconds(1);

}  // namespace

bool TextRepair::run_step(bool is_scrubbed) {
  const MutexLock lock(mutex_, std::try_to_lock);
  if (!lock || (next_version_ == 0 && Clock::now() < next_pass_time_)) {
    return false;
  }
  if (next_version_ == 0) {
    is_pass_scrubbed_ = is_scrubbed;
    has_repaired_all_ = true;
  }
  const std::vector<Version> damaged_versions = replica_.store->list_damaged_texts(next_version_);
  if (damaged_versions.empty()) {
    next_version_ = 0;
    uses_slow_timeout_ &= !has_repaired_all_;
    replica_.has_intact_texts = is_pass_scrubbed_ && has_repaired_all_;
    replica_.has_unrepaired_texts = !has_repaired_all_;
    if (has_repaired_all_ && !replica_.store->get_state().has_text_digests() &&
        replica_.hooks.on_missing_digests) {
      replica_.hooks.on_missing_digests();
    }
    return false;
  }
  next_version_ = damaged_versions.back() + 1;
  const Result<std::vector<Version>> unrepaired = repair_texts(damaged_versions);
  if (!unrepaired) {
    replica_.report_source_damage(unrepaired.error());
  } else if (!unrepaired->empty() && !replica_.node.is_stopping &&
             logged_versions_.insert(unrepaired->front()).second) {
    spdlog::error(
        "shard {}: the text of version {} is damaged, and no other replica has supplied it; {} texts "
        "of its pack await a copy",
        to_underlying(replica_.shard), unrepaired->front(), unrepaired->size());
    count_damaged_texts("unrepaired", unrepaired->size());
  }
  if (!unrepaired || !unrepaired->empty()) {
    next_pass_time_ = Clock::now() + kRetryDelay;
    replica_.has_intact_texts = has_repaired_all_ = false;
    replica_.has_unrepaired_texts = true;
  }
  return true;
}

Result<std::vector<Version>> TextRepair::repair_texts(std::span<const Version> damaged_versions) {
  Result<TextReplacement> replacement = TextReplacement::create(*replica_.store, damaged_versions);
  DRIFTLESS_RETURN_IF_ERROR(replacement);
  bool has_timed_out = false;
  const std::vector<std::string> addresses = replica_.get_role().hosting_peer_addresses;
  size_t reply_count = 0;
  for (const std::string& address : addresses) {
    const Status status = fetch_copies(address, replacement->list_missing_versions(), *replacement);
    has_timed_out |= !status && status.error().code == ErrorCode::kTimeout;
    reply_count += status ? 1 : 0;
  }
  // A replica that is cut off from most others can commit no update anyway.
  if (2 * (reply_count + 1) > addresses.size() + 1 && !replica_.node.is_stopping) {
    replica_.store->get_change_cache().add_lost_texts(replacement->list_missing_versions());
  }
  uses_slow_timeout_ |= has_timed_out && !replacement->get_missing_records().empty();
  return replacement->write_copies().map([&] { return replacement->list_missing_versions(); });
}

Status TextRepair::fetch_copies(const std::string& address, std::span<const Version> versions,
                                TextReplacement& replacement) const {
  while (!versions.empty() && !replica_.node.is_stopping) {
    proto::FetchRequest request;
    for (const Version version : versions.first(std::min(versions.size(), kFetchTextCount))) {
      proto::PassageReference& reference = *request.add_passages();
      reference.set_shard(to_underlying(replica_.shard));
      reference.set_version(version);
    }
    // A large reply ends early.
    const auto reply = replica_.node.rpc.call_blocking<proto::FetchResponse>(
        address, request, uses_slow_timeout_ ? kSlowFetchTimeout : kFetchTimeout);
    DRIFTLESS_RETURN_IF_ERROR(reply);
    if (reply->passages().empty() || reply->passages_size() > request.passages_size()) {
      break;
    }
    for (const proto::StoredPassage& copy : reply->passages()) {
      replacement.add_copy(copy.version(), copy.text());
    }
    versions = versions.subspan(reply->passages_size());
  }
  return {};
}

}  // namespace driftless
