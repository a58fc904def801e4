// The end of a certificate's validity, in Unix time.
#pragma once

#include <openssl/types.h>

#include <ctime>
#include <optional>

namespace driftless {

// Returns nullopt if the certificate has no valid time.
std::optional<std::time_t> get_expiry_time(const X509& certificate);
// Returns the earliest of the peer's verified chain, or the maximum for a peer without a certificate.
std::time_t get_peer_expiry_time(const SSL& connection);

}  // namespace driftless
