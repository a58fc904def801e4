#include "gateway/access/key_cache.h"

#include "common/metrics.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRenewalInterval = 250ms;
// The nodes are polled when the controller has not renewed the lease for this long.
constexpr Duration kNodePollDelay = 750ms;
constexpr Duration kChangeTimeout = 10s;

}  // namespace

KeyCache::KeyCache(std::string own_name, EventLoop& loop, ControlClient& control_client,
                   RpcCredentials credentials)
    : own_name_(std::move(own_name)),
      loop_(loop),
      control_client_(control_client),
      keys_(control_client.get_keys()),
      poller_(own_name_, loop, std::move(credentials)) {}

void KeyCache::register_methods(RpcServer& server) {
  server.register_method<proto::KeyRefreshRequest, proto::KeyTableSummary>(
      [this](auto /*request*/, auto respond) {
        fetch_changes([this, respond = std::move(respond)](const Status& status) mutable {
          respond(status.map([this] { return keys_.get_summary(); }));
        });
      });
  loop_.post_periodically(kRenewalInterval, [this] { renew_lease(); });
}

Status KeyCache::check_lease() const {
  if (Clock::now() - keys_.get_verification_time() < kKeyLeaseDuration) {
    return {};
  }
  const MutexLock lock(mutex_);
  return make_error(ErrorCode::kUnavailable, "{} cannot verify that its API keys are current: {}", own_name_,
                    poll_failure_.empty() ? "it has not reached the other processes" : poll_failure_);
}

bool KeyCache::has_keys() const {
  return keys_.read_table([](const KeyTable& table) { return !table.get_keys().empty(); });
}

bool KeyCache::is_unverified_table_empty() const {
  const MutexLock lock(mutex_);
  return Clock::now() - std::min(fetch_time_, agreement_time_) < kKeyLeaseDuration && !has_keys();
}

void KeyCache::renew_lease() {
  loop_.dispatch([this] {
    static prometheus::Gauge& lease_gauge = get_gauge(
        "gateway_keys_verified", "0 while the gateway refuses requests because its API keys may be stale");
    lease_gauge.Set(check_lease() ? 1 : 0);
    const ClusterViewPointer view = control_client_.get_view();
    if (!view) {
      return;
    }
    fetch_changes([](const Status& /*status*/) {});
    if (Clock::now() - keys_.get_verification_time() > kNodePollDelay) {
      verify_with_nodes(view);
    }
  });
}

void KeyCache::fetch_changes(Callback<void(Status)> on_done) {
  control_client_.synchronize_keys(
      [this, start_time = Clock::now(), on_done = std::move(on_done)](Status status) mutable {
        if (status) {
          const MutexLock lock(mutex_);
          fetch_time_ = start_time;
        }
        loop_.post(std::bind_front(std::move(on_done), std::move(status)));
      });
}

void KeyCache::verify_with_nodes(const ClusterViewPointer& view) {
  const auto evaluate_poll = [this, view, start_time = Clock::now(),
                              start_digest = keys_.get_summary().digest()](const KeyPoll& poll) {
    const proto::KeyTableSummary own_summary = keys_.get_summary();
    std::string failure;
    for (const auto& [name, summary] : poll.summaries) {
      if (summary.digest() == own_summary.digest() || summary.digest() == start_digest) {
        continue;
      }
      // One node suffices, because those that agree may all have old disks.
      failure = fmt::format("{} has other keys, and no controller has merged them yet", name);
      if (summary.revision() < own_summary.revision()) {
        poller_.update_node(*view, name,
                            keys_.read_table([](const KeyTable& table) { return table.collect_update(0); }));
      }
    }
    const MutexLock lock(mutex_);
    if (failure.empty()) {
      agreement_time_ = std::max(agreement_time_, start_time);
      const NodeQuorum quorum(*view, poll);
      failure = quorum.allows_read()
                    ? ""
                    : quorum.describe_failure() +
                          "; start them, with empty data directories if their disks are gone";
    }
    if (failure.empty()) {
      keys_.record_verification(start_time);
    }
    poll_failure_ = std::move(failure);
  };
  poller_.poll_nodes(*view, nullptr, evaluate_poll);
}

void KeyCache::commit_change(proto::KeyTableRequest change, ChangeCallback on_done) {
  change.set_base_revision(keys_.get_summary().revision());
  loop_.post([this, change = std::move(change), on_done = std::move(on_done)]() mutable {
    const ClusterViewPointer view = control_client_.get_view();
    if (!view) {
      on_done(make_error(ErrorCode::kUnavailable, "{} has not reached a controller yet", own_name_));
      return;
    }
    if (!change.has_created_key() ||
        (has_keys() && list_wall_exclusions(build_mandatory_filter(change.created_key())).empty())) {
      send_change(change, /*is_restriction=*/!change.has_created_key(), std::move(on_done));
      return;
    }
    // The first key restricts access too, and a wall restricts the puts of all keys. The quorum is checked
    // beforehand, because an error after the commit would lose the secret.
    poller_.poll_nodes(
        *view, nullptr, [this, view, change, on_done = std::move(on_done)](const KeyPoll& poll) mutable {
          if (const NodeQuorum quorum(*view, poll); quorum.allows_write()) {
            send_change(change, /*is_restriction=*/true, std::move(on_done));
          } else {
            on_done(make_error(ErrorCode::kUnavailable,
                               "the first API key, or one with a wall, needs a majority of the nodes, but {}",
                               quorum.describe_failure()));
          }
        });
  });
}

void KeyCache::send_change(const proto::KeyTableRequest& change, bool is_restriction,
                           ChangeCallback on_done) {
  auto announce_update = [this, is_restriction, is_repeatable = !change.has_created_key(),
                          on_done = std::move(on_done)](const Result<proto::KeyTableUpdate>& update) mutable {
    if (!update) {
      on_done(tl::unexpected(update.error()));
    } else if (is_restriction) {
      announce_restriction(*update, is_repeatable, std::move(on_done));
    } else {
      poller_.poll_nodes(*control_client_.get_view(), &*update, [](const KeyPoll& /*poll*/) {});
      refresh_gateways({}, std::move(on_done));
    }
  };
  control_client_.call_controller<proto::KeyTableUpdate>(
      change, kChangeTimeout,
      [this, announce_update = std::move(announce_update)](Result<proto::KeyTableUpdate> update) mutable {
        loop_.post(std::bind_front(std::move(announce_update), std::move(update)));
      });
}

void KeyCache::announce_restriction(const proto::KeyTableUpdate& update, bool is_repeatable,
                                    ChangeCallback on_done) {
  auto end_leases = [this, is_repeatable, on_done = std::move(on_done)](const KeyPoll& poll) mutable {
    Status outcome;
    if (const NodeQuorum quorum(*control_client_.get_view(), poll); is_repeatable && !quorum.allows_write()) {
      outcome =
          make_error(ErrorCode::kUnavailable,
                     "the change is stored, but {}, and a gateway that reaches only them still uses the "
                     "old API keys: repeat the request when they are back",
                     quorum.describe_failure());
    }
    AddressesByName lease_holders;
    for (const auto& [name, summary] : poll.summaries) {
      lease_holders.insert(summary.lease_holders().begin(), summary.lease_holders().end());
    }
    refresh_gateways(
        std::move(lease_holders), [this, outcome, expiry_time = Clock::now() + kKeyLeaseDuration,
                                   on_done = std::move(on_done)](std::vector<std::string> names) mutable {
          loop_.post_after(names.empty() ? Duration::zero() : expiry_time - Clock::now(),
                           std::bind_front(std::move(on_done), outcome.map([&] { return names; })));
        });
  };
  poller_.poll_nodes(*control_client_.get_view(), &update, std::move(end_leases));
}

void KeyCache::refresh_gateways(AddressesByName gateways, Callback<void(std::vector<std::string>)> on_done) {
  gateways.merge(control_client_.get_view()->list_member_addresses(proto::ROLE_GATEWAY));
  poller_.refresh_gateways(gateways, [on_done = std::move(on_done)](KeyPoll poll) mutable {
    on_done(std::move(poll.failed_names));
  });
}

}  // namespace driftless
