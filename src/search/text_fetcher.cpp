#include "search/text_fetcher.h"

#include <algorithm>
#include <bit>

namespace driftless {
namespace {

constexpr size_t kMaxCallsPerPeer = 8;
constexpr size_t kMaxTextsPerCall = 256;

}  // namespace

std::vector<TextFetcher::TextKey> TextFetcher::add_texts(SearchId id, const SearchJobPointer& job,
                                                         std::span<const SearchHit> hits) {
  std::vector<TextKey> keys;
  for (const SearchHit& hit : hits) {
    if (!hit.text.empty()) {
      continue;
    }
    const auto [entry, is_new] = searches_.try_emplace(id);
    if (is_new) {
      entry->second.job = job;
      budget_.record_search();
    }
    const TextReference reference{job->routes->find_shard(hit.id), hit.version};
    if (entry->second.texts.try_emplace(reference, Text{.scanning_replica_index = hit.replica_index})
            .second) {
      keys.push_back({id, reference});
    }
  }
  return keys;
}

TextFetcher::Text* TextFetcher::find_missing_text(const TextKey& key) {
  const auto search = searches_.find(key.search);
  if (search == searches_.end()) {
    return nullptr;
  }
  Text& text = search->second.texts.at(key.reference);
  return text.has_arrived ? nullptr : &text;
}

void TextFetcher::request_texts(SearchId id, const SearchJobPointer& job, std::span<const SearchHit> hits) {
  for (const TextKey& key : add_texts(id, job, hits)) {
    enqueue_on_next_replica(key, *find_missing_text(key));
  }
}

void TextFetcher::remove_search(SearchId id) {
  searches_.erase(id);
}

void TextFetcher::enqueue_on_next_replica(const TextKey& key, Text& text) {
  const RouteTable& routes = *searches_.at(key.search).job->routes;
  const ShardRoute& route = routes.get_route(key.reference.shard);
  const ReplicaMask candidates = route.get_candidates(text.tried_replicas);
  if (candidates == 0) {
    return;
  }
  // The index may come from an aggregator with another route table.
  size_t index = text.scanning_replica_index % route.replica_nodes.size();
  while (text.tried_replicas != 0 && (candidates >> index & 1) == 0) {
    index = (index + 1) % route.replica_nodes.size();
  }
  text.tried_replicas |= 1U << index;
  ++text.request_count;
  enqueue_text(routes.nodes[route.replica_nodes[index]].address, key);
}

void TextFetcher::enqueue_text(const std::string& address, const TextKey& key) {
  peers_[address].queue[{searches_.at(key.search).job->get_text_count(), key.search}].keys.push_back(key);
}

void TextFetcher::end_request(const TextKey& key, PassageText content) {
  Text* text = find_missing_text(key);
  if (text == nullptr) {
    return;
  }
  --text->request_count;
  if (content.text.empty()) {
    enqueue_on_next_replica(key, *text);
    return;
  }
  Search& search = searches_.at(key.search);
  search.memory_status = search.memory_status.and_then(
      [&] { return search.job->request->reserve_memory(content.text.size() + content.metadata.size()); });
  text->has_arrived = true;
  if (search.memory_status) {
    text->content = std::move(content);
  }
}

std::vector<SearchId> TextFetcher::receive_texts(TimePoint now, CallId call,
                                                 Result<std::vector<PassageText>> texts) {
  const Call ended_call = std::move(calls_.extract(call).mapped());
  Peer& peer = peers_.at(ended_call.address);
  --peer.call_count;
  peer.last_progress_time = now;
  const size_t received_count = texts ? texts->size() : 0;
  std::vector<SearchId> searches;
  for (size_t index = 0; const TextKey& key : ended_call.transfer.keys) {
    if (find_missing_text(key) != nullptr) {
      if (searches.empty() || searches.back() != key.search) {
        searches.push_back(key.search);  // The keys of a search are adjacent.
      }
      if (index < received_count || received_count == 0) {
        end_request(key, received_count == 0 ? PassageText() : std::move((*texts)[index]));
      } else {
        enqueue_text(ended_call.address, key);
      }
    }
    ++index;
  }
  return searches;
}

Result<bool> TextFetcher::fill_texts(SearchId id, std::span<SearchHit> hits) {
  for (SearchHit& hit : hits) {
    if (!hit.text.empty()) {
      continue;
    }
    Search& search = searches_.at(id);
    DRIFTLESS_RETURN_IF_ERROR(search.memory_status);
    Text& text = search.texts.at({search.job->routes->find_shard(hit.id), hit.version});
    if (!text.has_arrived && text.request_count == 0) {
      return make_error(ErrorCode::kUnavailable, "no replica returned the text of a scanned version");
    }
    if (!text.has_arrived) {
      return false;
    }
    hit.text = SharedText(std::move(text.content.text));
    hit.metadata = SharedText(std::move(text.content.metadata));
  }
  return true;
}

void TextFetcher::check_timers(TimePoint now) {
  for (auto& [id, call] : calls_) {
    hedge_transfer(call.transfer, now - call.transfer.start_time);
  }
  for (auto& [address, peer] : peers_) {
    for (auto& [priority, transfer] : peer.queue) {
      hedge_transfer(transfer,
                     peer.call_count < kMaxCallsPerPeer ? Duration::zero() : now - peer.last_progress_time);
    }
  }
}

void TextFetcher::hedge_transfer(Transfer& transfer, Duration age) {
  if (age < budget_.get_hedge_delay()) {
    return;
  }
  for (; transfer.hedged_count < transfer.keys.size(); ++transfer.hedged_count) {
    const TextKey key = transfer.keys[transfer.hedged_count];
    Text* text = find_missing_text(key);
    if (text == nullptr) {
      continue;
    }
    const double cost = 1.0 / searches_.at(key.search).job->get_text_count();
    if (age < objective_.get_stall_timeout() &&
        !(age < objective_.get_silence_timeout() ? budget_.try_spend_on_hedge(cost)
                                                 : budget_.try_spend_on_failover(cost))) {
      return;
    }
    enqueue_on_next_replica(key, *text);
  }
}

void TextFetcher::send_requests(TimePoint now) {
  for (auto entry = peers_.begin(); entry != peers_.end();) {
    auto& [address, peer] = *entry;
    while (!peer.queue.empty() && peer.call_count < kMaxCallsPerPeer) {
      send_request(now, address, peer);
    }
    entry = peer.call_count == 0 ? peers_.erase(entry) : std::next(entry);
  }
}

void TextFetcher::send_request(TimePoint now, const std::string& address, Peer& peer) {
  SendFetch request{.address = address, .timeout = objective_.get_recovery_interval()};
  Transfer transfer{now};
  while (!peer.queue.empty() && transfer.keys.size() < kMaxTextsPerCall) {
    Transfer& queued = peer.queue.begin()->second;
    const TextKey key = queued.keys.back();
    queued.keys.pop_back();
    queued.hedged_count = std::min(queued.hedged_count, queued.keys.size());
    if (queued.keys.empty()) {
      peer.queue.erase(peer.queue.begin());
    }
    if (find_missing_text(key) != nullptr) {
      transfer.keys.push_back(key);
      request.references.push_back(key.reference);
      request.timeout = std::max(request.timeout, searches_.at(key.search).job->deadline - now);
    }
  }
  if (transfer.keys.empty()) {
    return;
  }
  if (peer.call_count++ == 0) {
    peer.last_progress_time = now;
  }
  request.call = outbox_.allocate_call_id();
  calls_.emplace(request.call, Call{address, std::move(transfer)});
  outbox_.actions.emplace_back(std::move(request));
}

}  // namespace driftless
