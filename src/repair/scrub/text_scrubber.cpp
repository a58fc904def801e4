#include "repair/scrub/text_scrubber.h"

#include <spdlog/spdlog.h>

#include "common/hash.h"
#include "common/metrics.h"

namespace driftless {
namespace {

constexpr Duration kCopyTimeout = std::chrono::milliseconds(500);
constexpr Duration kRetryDelay = std::chrono::seconds(10);

prometheus::Counter& get_damage_counter(const std::string& outcome) {
  return get_counter("damaged_texts_total", "Damaged texts that the scrub has found.",
                     {{"outcome", outcome}});
}

}  // namespace

bool TextScrubber::run_step() {
  const MutexLock lock(mutex_, std::try_to_lock);
  if (!lock || (next_version_ == 0 && Clock::now() < next_pass_time_)) {
    return false;
  }
  if (next_version_ == 0) {
    next_pass_time_ = Clock::now() + kPeriodFactor * replica_.node.scrub_period;
  }
  const Result<TextCheck> check = replica_.store->check_texts(next_version_, kStepTextCount);
  const Result<bool> is_intact =
      check.and_then([this](const TextCheck& checked) EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
        next_version_ = checked.next_version;
        return checked.damaged_versions.empty() ? true : repair_texts(checked.damaged_versions);
      });
  if (!is_intact) {
    replica_.report_source_damage(is_intact.error());
  } else if (!*is_intact) {
    next_pass_time_ = std::min(next_pass_time_, Clock::now() + kRetryDelay);
  }
  return true;
}

Result<bool> TextScrubber::repair_texts(std::span<const Version> damaged_versions) {
  const std::shared_ptr<const ShardView> view = replica_.store->create_view();
  TextReplacements replacements;
  for (const Version version : damaged_versions) {
    const auto record = view->find_record(version);
    DRIFTLESS_RETURN_IF_ERROR(record);
    const std::optional<proto::StoredPassage> copy = *record ? fetch_copy(**record) : std::nullopt;
    if (*record && !copy) {
      spdlog::error("shard {}: the text of version {} is damaged, and no other replica has supplied it",
                    to_underlying(replica_.shard), version);
      get_damage_counter("unrepaired").Increment(static_cast<double>(damaged_versions.size()));
      return false;
    }
    replacements[version] = copy ? copy->SerializeAsString() : std::string();
  }
  DRIFTLESS_RETURN_IF_ERROR(replica_.store->replace_texts(replacements));
  spdlog::warn("shard {}: replaced {} damaged texts, from version {}", to_underlying(replica_.shard),
               damaged_versions.size(), damaged_versions.front());
  get_damage_counter("repaired").Increment(static_cast<double>(damaged_versions.size()));
  return true;
}

std::optional<proto::StoredPassage> TextScrubber::fetch_copy(const PassageRecord& record) const {
  proto::TextCopyRequest request;
  request.set_shard(to_underlying(replica_.shard));
  request.set_version(record.version);
  for (const std::string& address : replica_.get_role().peer_addresses) {
    auto copy = replica_.node.rpc.call_blocking<proto::StoredPassage>(address, request, kCopyTimeout);
    if (copy && copy->version() == record.version && copy->id() == record.id &&
        copy->metadata() == record.metadata && hash_bytes(copy->text()) == record.text_hash) {
      return std::move(*copy);
    }
  }
  return std::nullopt;
}

}  // namespace driftless
