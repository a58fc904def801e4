// Sends lines to POST /v1/bulk or /v1/documents, several requests at a time.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <deque>
#include <future>
#include <span>
#include <string>
#include <vector>

#include "cli/client/client_options.h"

namespace driftless {

// Lines for one ID apply in the order of add_line. A request whose outcome is unknown is repeated under one
// idempotency key, and one that gets a 413 is sent in halves. Not thread-safe.
class BulkSender {
 public:
  // source is a file name, and must outlive the sender.
  struct LineLocation {
    std::string_view source;
    uint64_t number = 0;  // Zero for a whole file.

    std::string format_location() const {
      return number == 0 ? std::string(source) : fmt::format("{}:{}", source, number);
    }
  };
  using RejectionHandler = Callback<void(const LineLocation&, std::string_view message)>;

  BulkSender(GatewayClient& client, std::string target, HttpHeaders headers, size_t concurrency,
             RejectionHandler on_rejected);

  // line is the JSON of a write that changes one of ids.
  // An error means that a request has failed for good.
  [[nodiscard]] Status add_line(std::span<const std::string> ids, std::string_view line,
                                const LineLocation& location);
  // Sends the lines that wait for more, unless a request has failed. Awaits only the responses that make
  // room.
  void send_open_request();
  // Sends the remaining lines, unless a request has failed, and waits for every response. More lines may
  // follow.
  [[nodiscard]] Status finish();

  const HttpHeaders& get_headers() const { return headers_; }
  bool has_failed() const { return !status_; }
  uint64_t get_acknowledged_count() const { return acknowledged_count_; }
  uint64_t get_passage_count() const { return passage_count_; }

 private:
  struct Outcome {
    uint64_t line_count = 0;
    uint64_t passage_count = 0;
    std::vector<std::pair<size_t, std::string>> rejections;  // Index of the line, and message.
  };

  struct Request {
    std::vector<LineLocation> locations;
    std::vector<uint64_t> id_hashes;
    std::future<Result<Outcome>> outcome;
  };

  // Thread-safe. Adds the lines of body to outcome.
  Status send_lines(std::string_view body, Outcome& outcome);
  void await_oldest_request();
  // Waits for the requests in flight that have this ID.
  void await_writes(uint64_t id_hash);

  GatewayClient& client_;
  const std::string target_;
  const HttpHeaders headers_;
  std::atomic<size_t> body_bytes_;
  const size_t concurrency_;
  RejectionHandler on_rejected_;
  Request open_request_;
  std::string open_body_;
  // Requests are numbered from 0; the front of this queue has the number completed_count_.
  std::deque<Request> requests_in_flight_;
  uint64_t completed_count_ = 0;
  // For each ID in an incomplete request, the number of the last request that has it.
  absl::flat_hash_map<uint64_t, uint64_t> last_request_by_id_hash_;
  uint64_t acknowledged_count_ = 0;
  uint64_t passage_count_ = 0;
  Status status_;
};

}  // namespace driftless
