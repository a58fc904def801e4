#include "gateway/key_cache.h"

#include <mutex>

namespace driftless {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 250ms;
constexpr size_t kPolledPeerCount = 3;
constexpr Duration kCallTimeout = 2s;
constexpr Duration kChangeTimeout = 10s;
// These two keep the delay of a revocation under five seconds, also on a gateway that was paused.
constexpr Duration kMaxStaleTime = 1s;
constexpr Duration kMaxUnconfirmedTime = 3s;

}  // namespace

KeyCache::KeyCache(std::string own_name, EventLoop& loop, ControlClient& control_client,
                   TlsContextPointer tls)
    : own_name_(std::move(own_name)),
      loop_(loop),
      control_client_(control_client),
      rpc_(loop, std::move(tls)) {}

void KeyCache::register_methods(RpcServer& server) {
  server.register_method<proto::KeyRefreshRequest, proto::KeyRevision>(
      [this](auto /*request*/, auto respond) {
        refresh([this, respond = std::move(respond)](const Status& status) mutable {
          proto::KeyRevision reply;
          reply.set_revision(table_.get_revision());
          respond(status.map([&] { return reply; }));
        });
      });
  loop_.post_periodically(kPollInterval, [this] { poll_members(); });
}

Status KeyCache::check_freshness() const {
  const TimePoint now = Clock::now();
  if (!is_loaded_ || (stale_since_ && now - *stale_since_ > kMaxStaleTime) ||
      (table_.get_revision() != 0 && now - confirmation_time_ > kMaxUnconfirmedTime)) {
    return make_error(ErrorCode::kUnavailable, "{} has not reached a controller to get the current API keys",
                      own_name_);
  }
  return {};
}

void KeyCache::refresh(Callback<void(Status)> on_done) {
  loop_.dispatch([this, on_done = std::move(on_done)]() mutable {
    refresh_waiters_.push_back(std::move(on_done));
    start_fetch();
  });
}

void KeyCache::start_fetch() {
  if (std::exchange(is_fetching_, true)) {
    return;
  }
  // Another term may follow a restore of etcd, after which revisions are not comparable.
  const ClusterViewPointer view = control_client_.get_view();
  const uint64_t term = view ? view->term : 0;
  proto::KeyTableRequest request;
  request.set_base_revision(term == fetched_term_ ? table_.get_revision() : 0);
  auto apply_reply = [this, term, start_time = Clock::now(), waiters = std::exchange(refresh_waiters_, {})](
                         const Result<proto::KeyTableUpdate>& update) mutable {
    if (update) {
      const std::unique_lock lock(mutex_);
      table_.apply_update(*update);
      is_loaded_ = true;
      confirmation_time_ = std::max(confirmation_time_, start_time);
      stale_since_ = stale_since_ < start_time ? std::nullopt : stale_since_;
      fetched_term_ = term;
    }
    is_fetching_ = false;
    for (auto& waiter : waiters) {
      if (waiter) {
        waiter(update.map([](const proto::KeyTableUpdate&) {}));
      }
    }
    if (!refresh_waiters_.empty()) {
      start_fetch();
    }
  };
  control_client_.call_controller<proto::KeyTableUpdate>(
      request, kCallTimeout,
      [this, apply_reply = std::move(apply_reply)](Result<proto::KeyTableUpdate> update) mutable {
        loop_.post([apply_reply = std::move(apply_reply), update = std::move(update)]() mutable {
          apply_reply(update);
        });
      });
}

void KeyCache::poll_members() {
  const ClusterViewPointer view = control_client_.get_view();
  if (!view) {
    return;
  }
  start_fetch();
  const std::vector<std::string> addresses = view->list_peer_addresses(own_name_);
  for (size_t count = std::min(kPolledPeerCount, addresses.size()); count > 0; --count) {
    exchange_revision(addresses[next_peer_index_++ % addresses.size()]);
  }
}

void KeyCache::exchange_revision(const std::string& address) {
  proto::KeyRevision request;
  request.set_revision(table_.get_revision());
  rpc_.call<proto::KeyRevision>(address, request, kCallTimeout,
                                [this, start_time = Clock::now()](Result<proto::KeyRevision> reply) {
                                  if (!reply) {
                                    return;
                                  }
                                  const std::unique_lock lock(mutex_);
                                  if (reply->revision() <= table_.get_revision()) {
                                    confirmation_time_ = std::max(confirmation_time_, start_time);
                                  } else if (!stale_since_) {
                                    stale_since_ = Clock::now();
                                  }
                                });
}

void KeyCache::commit_change(proto::KeyTableRequest change,
                             Callback<void(Result<std::vector<std::string>>)> on_done) {
  change.set_base_revision(
      read_table([](const KeyTable& table) { return table.get_revision(); }).value_or(0));
  control_client_.call_controller<proto::KeyTableUpdate>(
      change, kChangeTimeout,
      [this, on_done = std::move(on_done)](Result<proto::KeyTableUpdate> update) mutable {
        loop_.post([this, update = std::move(update), on_done = std::move(on_done)]() mutable {
          if (update) {
            announce_change(update->revision(), std::move(on_done));
          } else {
            on_done(tl::unexpected(update.error()));
          }
        });
      });
}

void KeyCache::announce_change(uint64_t revision, Callback<void(Result<std::vector<std::string>>)> on_done) {
  struct Announcement {
    Callback<void(Result<std::vector<std::string>>)> on_done;
    std::vector<std::string> unconfirmed_names;
    size_t pending_count = 0;
  };
  const auto announcement = std::make_shared<Announcement>(std::move(on_done));
  const auto expect_confirmation = [&](const std::string& name) {
    ++announcement->pending_count;
    return [announcement, name](const auto& reply) {
      if (!reply) {
        announcement->unconfirmed_names.push_back(name);
      }
      if (--announcement->pending_count == 0) {
        announcement->on_done(std::move(announcement->unconfirmed_names));
      }
    };
  };
  proto::KeyRevision notice;
  notice.set_revision(revision);
  const ClusterViewPointer view = control_client_.get_view();
  for (const auto& [name, member] : view->members) {
    rpc_.send(member.address(), notice);
    if (member.role() == proto::ROLE_GATEWAY && name != own_name_) {
      rpc_.call<proto::KeyRevision>(member.address(), proto::KeyRefreshRequest(), kCallTimeout,
                                    expect_confirmation(name));
    }
  }
  refresh(expect_confirmation(own_name_));
}

}  // namespace driftless
