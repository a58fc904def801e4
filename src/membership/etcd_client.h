// A client of the JSON gateway of etcd 3.4 and later.
#pragma once

#include <atomic>
#include <boost/json/fwd.hpp>
#include <deque>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/concurrency/mutex.h"
#include "http/client.h"

namespace driftless {

// Zero stands for a key that does not exist.
using EtcdRevision = int64_t;
using EtcdLease = int64_t;

// The default of --max-txn-ops, which bounds the conditions and the writes of a transaction separately.
inline constexpr size_t kMaxEtcdOperationCount = 128;

struct EtcdEntry {
  std::string key;
  std::string value;
  EtcdRevision revision = 0;  // Of the last modification.
};

struct EtcdTransaction {
  struct Condition {
    std::string key;
    EtcdRevision expected_revision = 0;
    EtcdLease expected_lease = 0;  // Compared too, unless it is zero.
  };
  struct Write {
    std::string key;
    std::optional<std::string> value;  // Unset to delete the key.
    EtcdLease lease = 0;
  };
  std::vector<Condition> conditions;
  std::vector<Write> writes;  // At most one per key.
};

// For an etcd with authentication enabled. Its JSON gateway does not take the user from a certificate.
struct EtcdUser {
  std::string name;
  std::string password;
};

// Thread-safe. Every call blocks, and reads are linearizable. A call that etcd refuses for its token is
// repeated after a login, and a page of a list with fewer entries. Nothing else is retried: a failure makes
// the next call use the next endpoint, and endpoints that have recently failed to respond come last.
class EtcdClient {
 public:
  // Short, so that a paused member is left before the controller's lease expires.
  static constexpr Duration kReadTimeout = std::chrono::milliseconds(700);
  // A write waits for fsync on a majority.
  static constexpr Duration kWriteTimeout = std::chrono::seconds(3);

  // urls are the members' client URLs. The client must not be used on the loop's thread.
  [[nodiscard]] static Result<std::unique_ptr<EtcdClient>> create(EventLoop& loop,
                                                                  const std::vector<std::string>& urls,
                                                                  const TlsContextPointer& tls = nullptr,
                                                                  EtcdUser user = {});

  [[nodiscard]] Result<std::optional<EtcdEntry>> get_entry(std::string_view key);

  // Returns the entries under prefix as of one revision, in key order. It reads them in pages, whose size
  // follows that of the entries and the speed of the link. prefix must not be empty or end in 0xff.
  [[nodiscard]] Result<std::vector<EtcdEntry>> list_entries(std::string_view prefix);

  // Returns the revision of the written keys. kConflict means that a condition was false and nothing was
  // written. After any other error the transaction may have been applied, or may yet be.
  [[nodiscard]] Result<EtcdRevision> commit(const EtcdTransaction& transaction,
                                            Duration timeout = kWriteTimeout);

  [[nodiscard]] Result<EtcdLease> grant_lease(std::chrono::seconds time_to_live);
  // Fails with kNotFound if the lease has expired.
  [[nodiscard]] Status renew_lease(EtcdLease lease);
  // Also deletes the lease's keys.
  [[nodiscard]] Status revoke_lease(EtcdLease lease);

  // Discards the history before revision. Succeeds if that has been done already.
  [[nodiscard]] Status compact_history(EtcdRevision revision);

  // Returns, for each URL, whether its member responds and has a leader.
  std::vector<bool> probe_members();
  // Returns the names of the whole cluster's alarms, such as NOSPACE, from the member at that index of the
  // URLs. etcd refuses writes while it has one.
  [[nodiscard]] Result<std::set<std::string>> list_alarms(size_t member_index);

 private:
  struct Endpoint {
    std::string url;
    std::unique_ptr<HttpClient> client;
    mutable std::atomic<TimePoint> last_silence_time{TimePoint()};
  };

  EtcdClient() = default;
  Result<boost::json::value> post(const std::string& path, const boost::json::value& body, Duration timeout);
  Result<boost::json::value> post_to(const Endpoint& endpoint, HttpRequest request, Duration timeout);
  size_t choose_next_endpoint(size_t failed_index) const;
  Status renew_token(const Endpoint& endpoint);

  EtcdUser user_;
  Mutex token_mutex_;
  std::string token_ GUARDED_BY(token_mutex_);
  std::deque<Endpoint> endpoints_;
  std::atomic<size_t> endpoint_index_ = 0;
};

}  // namespace driftless
