#include "gateway/access/key_cache.h"

#include <mutex>

namespace driftless {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 250ms;
constexpr size_t kPolledPeerCount = 3;
// The table on disk is used once this many nodes, or a majority, know of no newer one.
constexpr size_t kMaxConfirmingNodeCount = 8;
constexpr Duration kCallTimeout = 2s;
constexpr Duration kChangeTimeout = 10s;
// These two keep the delay of a revocation under five seconds, also on a gateway that was paused.
constexpr Duration kMaxStaleTime = 1s;
constexpr Duration kMaxUnconfirmedTime = 3s;

}  // namespace

KeyCache::KeyCache(std::string own_name, EventLoop& loop, ControlClient& control_client,
                   RpcCredentials credentials)
    : own_name_(std::move(own_name)),
      loop_(loop),
      control_client_(control_client),
      keys_(control_client.get_keys()),
      rpc_(loop, std::move(credentials)) {}

void KeyCache::register_methods(RpcServer& server) {
  server.register_method<proto::KeyRefreshRequest, proto::KeyRevision>(
      [this](auto /*request*/, auto respond) {
        refresh([this, respond = std::move(respond)](const Status& status) mutable {
          proto::KeyRevision reply;
          reply.set_revision(keys_.get_revision());
          respond(status.map([&] { return reply; }));
        });
      });
  loop_.post_periodically(kPollInterval, [this] { poll_members(); });
}

Status KeyCache::check_freshness() const {
  const TimePoint now = Clock::now();
  if (!is_loaded_ || (stale_since_ && now - *stale_since_ > kMaxStaleTime) ||
      (keys_.get_revision() != 0 && now - confirmation_time_ > kMaxUnconfirmedTime)) {
    return make_error(ErrorCode::kUnavailable, "{} has not reached a controller to get the current API keys",
                      own_name_);
  }
  return {};
}

void KeyCache::refresh(Callback<void(Status)> on_done) {
  control_client_.synchronize_keys(
      [this, start_time = Clock::now(), on_done = std::move(on_done)](Status status) mutable {
        loop_.post([this, start_time, status = std::move(status), on_done = std::move(on_done)]() mutable {
          if (status) {
            record_fetch(start_time);
          }
          if (on_done) {
            on_done(std::move(status));
          }
        });
      });
}

void KeyCache::record_fetch(TimePoint start_time) {
  const std::unique_lock lock(mutex_);
  // After a restore of etcd, the controller's table is incomplete until a member has sent its copy back.
  is_loaded_ |= keys_.get_revision() >= control_client_.get_reported_key_revision();
  confirmation_time_ = std::max(confirmation_time_, start_time);
  stale_since_ = stale_since_ < start_time ? std::nullopt : stale_since_;
}

void KeyCache::poll_members() {
  const ClusterViewPointer view = control_client_.get_view();
  if (!view) {
    return;
  }
  refresh();
  const std::vector<std::string> addresses = view->list_peer_addresses(own_name_);
  for (size_t count = std::min(kPolledPeerCount, addresses.size()); count > 0; --count) {
    exchange_revision(addresses[next_peer_index_++ % addresses.size()]);
  }
}

void KeyCache::exchange_revision(const std::string& address) {
  proto::KeyRevision request;
  request.set_revision(keys_.get_revision());
  rpc_.call<proto::KeyRevision>(address, request, kCallTimeout,
                                [this, address, start_time = Clock::now()](Result<proto::KeyRevision> reply) {
                                  if (!reply) {
                                    return;
                                  }
                                  const std::unique_lock lock(mutex_);
                                  if (reply->revision() <= keys_.get_revision()) {
                                    confirmation_time_ = std::max(confirmation_time_, start_time);
                                    record_stored_table_confirmation(address);
                                  } else if (!stale_since_) {
                                    stale_since_ = Clock::now();
                                  }
                                });
}

void KeyCache::record_stored_table_confirmation(const std::string& address) {
  const ClusterViewPointer view = control_client_.get_view();
  if (is_loaded_ || stale_since_ || view->term != 0) {
    return;
  }
  confirming_addresses_.insert(address);
  size_t node_count = 0;
  size_t confirming_count = 0;
  for (const auto& [name, member] : view->members) {
    if (member.role() == proto::ROLE_NODE) {
      ++node_count;
      confirming_count += confirming_addresses_.count(member.address());
    }
  }
  is_loaded_ = confirming_count >= std::min(node_count / 2 + 1, kMaxConfirmingNodeCount);
}

void KeyCache::commit_change(proto::KeyTableRequest change,
                             Callback<void(Result<std::vector<std::string>>)> on_done) {
  change.set_base_revision(keys_.get_revision());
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
