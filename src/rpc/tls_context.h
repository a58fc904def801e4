// The definition of TlsContext. Private to this module.
#pragma once

#include <boost/asio/ssl/context.hpp>

namespace driftless {

class TlsContext {
 public:
  // OpenSSL lets threads create connections from a configured context concurrently.
  mutable boost::asio::ssl::context context{boost::asio::ssl::context::tls};
};

}  // namespace driftless
