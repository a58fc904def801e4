// Reads the texts of hits at their scanned versions, from the replica that scanned them or else another.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "search/retry_budget.h"
#include "search/search_messages.h"

namespace driftless {

// A node's replies have a limited size, and it has a limited number of open calls, which bounds the bytes in
// transit. The searches that need the fewest texts are served first.
class TextFetcher {
 public:
  TextFetcher(const SearchOptions& options, SearchOutbox& outbox)
      : objective_(options.objective), outbox_(outbox), budget_(options) {}

  // Queues the hits that have no text, and that the search has not requested or expected yet.
  void request_texts(SearchId id, const SearchJobPointer& job, std::span<const SearchHit> hits);
  // Returns the searches that the call was for.
  std::vector<SearchId> receive_texts(TimePoint now, CallId call, Result<std::vector<PassageText>> texts);

  // Moves the texts that have arrived into the hits, which must have been requested, and returns whether all
  // have one. Fails if no replica has a text, or if the search's memory reservation cannot hold them.
  [[nodiscard]] Result<bool> fill_texts(SearchId id, std::span<SearchHit> hits);
  void remove_search(SearchId id);

  void check_timers(TimePoint now);
  void send_requests(TimePoint now);

 private:
  struct Text {
    PassageText content;
    uint32_t scanning_replica_index = 0;
    ReplicaMask tried_replicas = 0;
    uint32_t request_count = 0;  // The queues and calls that it is in.
    bool has_arrived = false;
  };
  struct Search {
    SearchJobPointer job;
    std::map<TextReference, Text> texts;
    Status memory_status;
  };
  struct TextKey {
    SearchId search{};
    TextReference reference;
  };
  struct Transfer {
    TimePoint start_time;
    std::vector<TextKey> keys;
    size_t hedged_count = 0;  // Of the first keys.
  };
  struct Peer {
    // By the search's text count and ID.
    std::map<std::pair<uint32_t, SearchId>, Transfer> queue;
    size_t call_count = 0;
    TimePoint last_progress_time;
  };
  struct Call {
    std::string address;
    Transfer transfer;
  };

  // Returns the keys of the hits that need a text, and were not known.
  std::vector<TextKey> add_texts(SearchId id, const SearchJobPointer& job, std::span<const SearchHit> hits);
  // Returns null if the text has arrived, or its search has ended.
  Text* find_missing_text(const TextKey& key);
  void enqueue_on_next_replica(const TextKey& key, Text& text);
  void enqueue_text(const std::string& address, const TextKey& key);
  // Ends one request for the text. After an empty content, the next replica is asked.
  void end_request(const TextKey& key, PassageText content);
  void hedge_transfer(Transfer& transfer, Duration age);
  void send_request(TimePoint now, const std::string& address, Peer& peer);

  const LatencyObjective objective_;
  SearchOutbox& outbox_;
  RetryBudget budget_;
  std::map<SearchId, Search> searches_;
  std::map<std::string, Peer> peers_;  // By address. Only those with a call or a queue.
  std::map<CallId, Call> calls_;
};

}  // namespace driftless
