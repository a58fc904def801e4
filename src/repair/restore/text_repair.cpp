#include "repair/restore/text_repair.h"

#include <spdlog/spdlog.h>

#include "common/hash.h"
#include "common/metrics.h"
#include "proto/search.pb.h"

namespace driftless {
namespace {

constexpr Duration kFetchTimeout = std::chrono::seconds(1);
constexpr size_t kFetchTextCount = 256;
constexpr Duration kRetryDelay = std::chrono::seconds(1);

void count_damaged_texts(const std::string& outcome, size_t text_count) {
  get_counter("damaged_texts_total", "Damaged texts, by the outcome of their repair.", {{"outcome", outcome}})
      .Increment(static_cast<double>(text_count));
}

bool is_copy_of(const PassageRecord& record, const proto::StoredPassage& copy) {
  return copy.version() == record.version && copy.id() == record.id && copy.metadata() == record.metadata &&
         hash_bytes(copy.text()) == record.text_hash;
}

}  // namespace

bool TextRepair::run_step() {
  const MutexLock lock(mutex_, std::try_to_lock);
  if (!lock || (next_version_ == 0 && Clock::now() < next_pass_time_)) {
    return false;
  }
  const std::vector<Version> damaged_versions = replica_.store->list_damaged_texts(next_version_);
  if (damaged_versions.empty()) {
    next_version_ = 0;
    return false;
  }
  next_version_ = damaged_versions.back() + 1;
  const Result<std::vector<Version>> unrepaired = repair_texts(damaged_versions);
  if (!unrepaired) {
    replica_.report_source_damage(unrepaired.error());
  } else if (!unrepaired->empty() && logged_versions_.insert(unrepaired->front()).second) {
    spdlog::error(
        "shard {}: the text of version {} is damaged, and no other replica has supplied it; {} texts "
        "of its pack await a copy",
        to_underlying(replica_.shard), unrepaired->front(), unrepaired->size());
    count_damaged_texts("unrepaired", unrepaired->size());
  }
  if (!unrepaired || !unrepaired->empty()) {
    next_pass_time_ = Clock::now() + kRetryDelay;
  }
  return true;
}

Result<std::vector<Version>> TextRepair::repair_texts(std::span<const Version> damaged_versions) const {
  std::vector<PassageRecord> records;
  TextReplacements replacements;
  const std::shared_ptr<const ShardView> view = replica_.store->create_view();
  for (const Version version : damaged_versions) {
    Result<std::optional<PassageRecord>> record = view->find_record(version);
    DRIFTLESS_RETURN_IF_ERROR(record);
    if (*record) {
      records.push_back(std::move(**record));
    } else {
      replacements[version] = "";
    }
  }
  const size_t live_count = records.size();
  for (const std::string& address : replica_.get_role().peer_addresses) {
    fetch_copies(address, records, replacements);
    std::erase_if(records,
                  [&](const PassageRecord& record) { return replacements.contains(record.version); });
  }
  // Without any copy the file stays as it is, because it may be the best one left.
  if (const size_t repaired_count = live_count - records.size(); repaired_count > 0 || records.empty()) {
    DRIFTLESS_RETURN_IF_ERROR(replica_.store->replace_texts(replacements));
    spdlog::warn("shard {}: replaced {} of {} damaged texts, from version {}", to_underlying(replica_.shard),
                 repaired_count, live_count, damaged_versions.front());
    count_damaged_texts("repaired", repaired_count);
  }
  std::vector<Version> unrepaired_versions(records.size());
  std::ranges::transform(records, unrepaired_versions.begin(), &PassageRecord::version);
  return unrepaired_versions;
}

void TextRepair::fetch_copies(const std::string& address, std::span<const PassageRecord> records,
                              TextReplacements& replacements) const {
  while (!records.empty()) {
    proto::FetchRequest request;
    for (const PassageRecord& record : records.first(std::min(records.size(), kFetchTextCount))) {
      proto::PassageReference& reference = *request.add_passages();
      reference.set_shard(to_underlying(replica_.shard));
      reference.set_version(record.version);
    }
    // A large reply ends early.
    const auto reply = replica_.node.rpc.call_blocking<proto::FetchResponse>(address, request, kFetchTimeout);
    if (!reply || reply->passages().empty() || reply->passages_size() > request.passages_size()) {
      return;
    }
    for (const proto::StoredPassage& copy : reply->passages()) {
      if (is_copy_of(records.front(), copy)) {
        replacements[copy.version()] = copy.SerializeAsString();
      }
      records = records.subspan(1);
    }
  }
}

}  // namespace driftless
