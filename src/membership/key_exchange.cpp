#include "membership/key_exchange.h"

#include <optional>

#include "membership/key_replica.h"

namespace driftless {
namespace {

constexpr Duration kPageTimeout = std::chrono::seconds(10);
// A pass ends with unequal tables only if one of them has changed meanwhile, or lacks an old record.
constexpr int kMaxPassCount = 8;

// Revisions only select the records to try first. The digests decide whether the tables are equal.
struct KeyExchange : std::enable_shared_from_this<KeyExchange> {
  KeyExchange(KeyReplica& own_keys, KeyPeerCall peer_call, proto::KeyTableRequest fields,
              KeyReplyCallback callback)
      : keys(own_keys),
        call_peer(std::move(peer_call)),
        request(std::move(fields)),
        on_done(std::move(callback)) {}

  // Sends the page of records after push_revision, if that is set.
  void send_request(uint64_t pull_revision, std::optional<uint64_t> push_revision) {
    request.set_base_revision(pull_revision);
    request.clear_known_records();
    keys.read_table([&](const KeyTable& table) {
      sent_digest = table.get_digest();
      if (push_revision) {
        *request.mutable_known_records() = table.collect_page(*push_revision, request.is_large_transfer());
      }
    });
    call_peer(request, std::bind_front(&KeyExchange::handle_reply, shared_from_this()));
  }

  void handle_reply(Result<proto::KeyTableUpdate> reply) {
    if (!reply) {
      on_done(has_reply ? make_error(ErrorCode::kConflict, "{}", reply.error().message)
                        : tl::unexpected(reply.error()));
      return;
    }
    has_reply = true;
    if (keys.merge_update(*reply) || reply->digest() == sent_digest) {
      on_done(std::move(reply));
      return;
    }
    const proto::KeyTableUpdate& pushed = request.known_records();
    if (reply->has_more() || pushed.has_more()) {
      request.set_is_large_transfer(true);
      send_request(reply->revision(), pushed.has_more() ? std::optional(pushed.revision()) : std::nullopt);
    } else if (++pass_count == kMaxPassCount) {
      on_done(make_error(ErrorCode::kConflict, "the API keys differ after {} passes", kMaxPassCount));
    } else if (keys.get_revision() > reply->revision() && pushed_revision != reply->revision()) {
      pushed_revision = reply->revision();
      send_request(reply->revision(), pushed_revision);
    } else {
      send_request(0, 0);
    }
  }

  KeyReplica& keys;
  KeyPeerCall call_peer;
  proto::KeyTableRequest request;
  KeyReplyCallback on_done;
  uint64_t sent_digest = 0;
  std::optional<uint64_t> pushed_revision;  // After which the last pass has pushed the records.
  bool has_reply = false;
  int pass_count = 0;
};

}  // namespace

Duration get_key_call_timeout(const proto::KeyTableRequest& request, Duration small_call_timeout) {
  return request.is_large_transfer() ? kPageTimeout : small_call_timeout;
}

void exchange_key_tables(KeyReplica& keys, KeyPeerCall call_peer, proto::KeyTableRequest request,
                         KeyReplyCallback on_done) {
  std::make_shared<KeyExchange>(keys, std::move(call_peer), std::move(request), std::move(on_done))
      ->send_request(keys.get_revision(), std::nullopt);
}

}  // namespace driftless
