#include "membership/wall_source.h"

#include <thread>

#include "access/wall_reference.h"
#include "membership/key_replica.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCatchUpTimeout = 500ms;
constexpr Duration kCatchUpInterval = 2s;
constexpr Duration kPollInterval = 500us;

Result<ResolvedReference> resolve_reference(const KeyReplica& keys, std::string_view line) {
  return keys.read_table(
      [&](const KeyTable& table) { return resolve_wall_reference(line, table.get_wall_table()); });
}

}  // namespace

bool WallSource::is_ready(std::string_view line) const {
  return keys_.read_table(
      [&](const KeyTable& table) { return is_reference_compiled(line, table.get_wall_table()); });
}

TimePoint WallSource::start_catching_up() const {
  const uint64_t digest = keys_.read_table(std::mem_fn(&KeyTable::get_digest));
  const MutexLock lock(mutex_);
  if (std::exchange(catch_up_digest_, digest) != digest || Clock::now() > catch_up_time_ + kCatchUpInterval) {
    catch_up_time_ = Clock::now();
    keys_.mark_stale();
    request_heartbeat_();
  }
  return catch_up_time_ + kCatchUpTimeout;
}

Status WallSource::add_restriction(std::string_view line, Filter& filter) const {
  Result<ResolvedReference> reference = resolve_reference(keys_, line);
  if (!reference && reference.error().code == ErrorCode::kUnavailable) {
    for (const TimePoint deadline = start_catching_up(); !reference && Clock::now() < deadline;) {
      std::this_thread::sleep_for(kPollInterval);
      reference = resolve_reference(keys_, line);
    }
  }
  DRIFTLESS_RETURN_IF_ERROR(reference);
  std::make_shared<const Visibility>(std::move(reference->viewer), std::move(reference->walls))
      ->restrict_filter(filter);
  return {};
}

}  // namespace driftless
