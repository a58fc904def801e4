#include "gateway/access/key_cache.h"

#include "common/metrics.h"
#include "gateway/access/key_quorum.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRenewalInterval = 250ms;
// The nodes are polled when the controller has not renewed the lease for this long.
constexpr Duration kNodePollDelay = 750ms;

prometheus::Gauge& get_lease_gauge() {
  static prometheus::Gauge& gauge = get_gauge(
      "gateway_keys_verified", "0 while the gateway refuses requests because its API keys may be stale");
  return gauge;
}

}  // namespace

Duration KeyCache::Timestamp::get_age() const {
  return std::max<Duration>(Clock::now() - monotonic_time, std::chrono::system_clock::now() - wall_time);
}

KeyCache::KeyCache(std::string own_name, EventLoop& loop, ControlClient& control_client,
                   RpcCredentials credentials)
    : own_name_(std::move(own_name)),
      control_client_(control_client),
      membership_(credentials.membership),
      loop_(loop),
      keys_(control_client.get_keys()),
      poller_(own_name_, loop, control_client, std::move(credentials)) {
  get_lease_gauge().Set(0);
}

void KeyCache::apply_view(ClusterViewPointer view) {
  loop_.post([this, view = std::move(view)] {
    voter_updater_.apply_view(view);
    if (!std::exchange(has_view_, true)) {
      loop_.post_periodically(kRenewalInterval, [this] { start_renewal(); });
      start_renewal();
    }
    spawn_task(loop_, update_voters());
  });
}

KeyCache::Timestamp KeyCache::make_timestamp() const {
  return {.observed_key_revision = membership_.get_observed_key_revision()};
}

// Stopped clocks understate the age, so a revision that this table lacks overrules them. A renewal that began
// after its announcement is current even without it, because its change may never have been acknowledged.
Duration KeyCache::get_lease_age() const {
  const uint64_t observed_revision = membership_.get_observed_key_revision();
  MutexLock lock(mutex_);
  const std::optional<Timestamp> renewal_time = renewal_time_;
  lock.unlock();
  const bool is_outdated = !renewal_time || (observed_revision > renewal_time->observed_key_revision &&
                                             observed_revision > keys_.get_revision());
  return is_outdated ? Duration::max() : renewal_time->get_age();
}

void KeyCache::record_renewal(const Timestamp& start_time) {
  const MutexLock lock(mutex_);
  if (!renewal_time_ || renewal_time_->monotonic_time <= start_time.monotonic_time) {
    renewal_time_ = start_time;
  }
}

Status KeyCache::check_cluster() const {
  return control_client_.check_cluster();
}

Status KeyCache::check_lease() const {
  // The nodes of the stored routes may still renew the lease, but for the keys and passages of another
  // cluster.
  DRIFTLESS_RETURN_IF_ERROR(check_cluster());
  return get_lease_age() < kKeyLeaseDuration ? Status() : tl::unexpected(make_lease_error());
}

Error KeyCache::make_lease_error() const {
  const MutexLock lock(mutex_);
  return {ErrorCode::kUnavailable,
          fmt::format("{} cannot verify that its API keys are current: {}", own_name_,
                      poll_failure_.empty() ? "it has not reached the other processes" : poll_failure_)};
}

AllWalls KeyCache::get_walls() const {
  return {keys_.read_table(std::mem_fn(&KeyTable::get_walls)).get(), get_named_walls()};
}

WallIndexPointer KeyCache::get_named_walls() const {
  return keys_.read_table([](const KeyTable& table) { return table.get_wall_table().get_index(); });
}

bool KeyCache::is_unverified_table_empty() const {
  const MutexLock lock(mutex_);
  return Clock::now() - std::min(fetch_time_, agreement_time_) < kKeyLeaseDuration &&
         keys_.read_table([](const KeyTable& table) { return table.get_keys().empty(); });
}

void KeyCache::start_renewal() {
  get_lease_gauge().Set(check_lease() ? 1 : 0);
  if (!std::exchange(is_calling_controller_, true)) {
    spawn_task(loop_, renew_with_controller());
  }
  if (get_lease_age() > kNodePollDelay) {
    spawn_task(loop_, renew_with_nodes());
  } else if (keys_.read_table(std::mem_fn(&KeyTable::has_walls))) {
    spawn_task(loop_, poller_.update_next_node());
  }
}

Task<> KeyCache::renew_with_controller() {
  std::ignore = co_await verify_with_controller(/*lists_holders=*/false);
  is_calling_controller_ = false;
  co_await update_voters();
}

Task<> KeyCache::update_voters() {
  const bool has_changed = co_await voter_updater_.update_voters();
  if (has_changed) {
    co_await renew_with_nodes();  // It also gives them the new voters.
  }
}

Task<Result<proto::KeyLeasePeriod>> KeyCache::verify_with_controller(bool lists_holders) {
  if (!has_view_) {
    co_return make_error(ErrorCode::kUnavailable, "{} has not reached a controller yet", own_name_);
  }
  const Timestamp start_time = make_timestamp();
  const Result<proto::KeyTableUpdate> reply = co_await poller_.poll_controller(lists_holders);
  if (!reply) {
    co_return make_error(ErrorCode::kUnavailable, "{}", reply.error().message);
  }
  {
    const MutexLock lock(mutex_);
    fetch_time_ = std::max(fetch_time_, start_time.monotonic_time);
  }
  // This table has every change that was acknowledged within kKeyLeaseRetention of the last renewal, and the
  // controller's has every change that was acknowledged in its period. If the two overlap, none is missing.
  const proto::KeyLeasePeriod& period = reply->period();
  if (!period.is_verified() &&
      get_lease_age() >= kKeyLeaseRetention + std::chrono::milliseconds(period.age_ms())) {
    co_return tl::unexpected(make_lease_error());
  }
  poller_.mark_controller_verified(period.id());
  record_renewal(start_time);
  co_return period;
}

Task<> KeyCache::renew_with_nodes() {
  const Timestamp start_time = make_timestamp();
  const proto::KeyVoters voters = keys_.get_voters();
  const KeyPoll poll = co_await poller_.poll_nodes(KeyPollPurpose::kRenewLease);
  if (keys_.get_voters().revision() != voters.revision()) {
    spawn_task(loop_, renew_with_nodes());
    co_return;
  }
  // One node with other records suffices, because those that agree may all have old disks.
  const auto differing = std::ranges::find_if(poll, [](const auto& entry) {
    return !entry.second && entry.second.error().code == ErrorCode::kConflict;
  });
  const Status status = differing == poll.end()
                            ? check_read_quorum(voters, poll)
                            : make_error(ErrorCode::kUnavailable, "{} has other keys: {}", differing->first,
                                         differing->second.error().message);
  if (status) {
    record_renewal(start_time);
    for (const auto& [name, reply] : poll) {
      // A change that counts a reply of the node's previous process was on its other nodes before this poll.
      if (reply &&
          std::chrono::milliseconds(reply->period().age_ms()) > start_time.get_age() + kKeyLeaseRetention &&
          reply->digest() == keys_.read_table(std::mem_fn(&KeyTable::get_digest))) {
        poller_.mark_node_verified(name, reply->period().id());
      }
    }
  }
  const MutexLock lock(mutex_);
  if (differing == poll.end()) {
    agreement_time_ = std::max(agreement_time_, start_time.monotonic_time);
  }
  poll_failure_ = status ? "" : status.error().message;
}

}  // namespace driftless
