// Sends one request to several peers, and collects all replies.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "rpc/client.h"
#include "rpc/peer_address.h"

namespace driftless {

// The values have the form HOST:PORT.
using AddressesByName = std::map<std::string, std::string>;

template <typename Response>
using RepliesByName = std::map<std::string, Result<Response>>;

// Thread-safe. on_replies runs on the client's loop once every peer has replied or failed. Without peers, it
// runs in this call.
template <typename Response, typename Request>
void call_peers(RpcClient& client, const AddressesByName& peers, const Request& request, Duration timeout,
                Callback<void(RepliesByName<Response>)> on_replies) {
  if (peers.empty()) {
    on_replies({});
    return;
  }
  struct Broadcast {
    Callback<void(RepliesByName<Response>)> on_replies;
    size_t peer_count = 0;
    RepliesByName<Response> replies;
  };
  const auto broadcast = std::make_shared<Broadcast>(Broadcast{std::move(on_replies), peers.size()});
  for (const auto& peer : peers) {
    client.call<Response>(format_peer_address(peer.first, peer.second), request, timeout,
                          [broadcast, name = peer.first](Result<Response> reply) {
                            broadcast->replies.emplace(name, std::move(reply));
                            if (broadcast->replies.size() == broadcast->peer_count) {
                              broadcast->on_replies(std::move(broadcast->replies));
                            }
                          });
  }
}

}  // namespace driftless
