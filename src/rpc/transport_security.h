// TLS settings of one process, shared by its RPC and HTTP endpoints.
#pragma once

#include <memory>

namespace driftless {

// Holds the certificates. A null pointer means plain TCP.
class TlsContext;
using TlsContextPointer = std::shared_ptr<const TlsContext>;

}  // namespace driftless
