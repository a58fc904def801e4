// The definition of TlsContext. Private to this module.
#pragma once

#include <atomic>
#include <boost/asio/ssl/context.hpp>

#include "common/metrics.h"
#include "common/types.h"
#include "rpc/revocation_list.h"
#include "rpc/transport_security.h"

namespace driftless {

class TlsContext {
 public:
  // Counts the failure, and logs at most one every 10 s.
  void report_handshake_failure(std::string_view peer, std::string_view reason) const;

  // Returns null if the peer has no certificate that could be revoked.
  RevocationList::RevocationFlag watch_peer_certificate(const SSL& connection) const;

  // OpenSSL lets threads create connections from a configured context concurrently.
  mutable boost::asio::ssl::context context{boost::asio::ssl::context::tls};
  prometheus::Counter* failure_counter = nullptr;  // Null if failures are not reported.
  std::unique_ptr<RevocationList> revocations;     // Null without a revocation file.

 private:
  mutable std::atomic<TimePoint> next_log_time_;
};

PeerCertificate classify_peer_certificate(const SSL& connection);

}  // namespace driftless
