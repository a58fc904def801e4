// The definition of TlsContext. Private to this module.
#pragma once

#include <boost/asio/ssl/context.hpp>

#include "rpc/transport_security.h"

namespace driftless {

class TlsContext {
 public:
  // OpenSSL lets threads create connections from a configured context concurrently.
  mutable boost::asio::ssl::context context{boost::asio::ssl::context::tls};
};

PeerCertificate classify_peer_certificate(const SSL& connection);

}  // namespace driftless
