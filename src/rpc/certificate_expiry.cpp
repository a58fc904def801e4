#include "rpc/certificate_expiry.h"

#include <openssl/ssl.h>

#include <algorithm>
#include <limits>

namespace driftless {

std::optional<std::time_t> get_expiry_time(const X509& certificate) {
  std::tm expiry{};
  return ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &expiry) == 1 ? std::optional(timegm(&expiry))
                                                                         : std::nullopt;
}

std::time_t get_peer_expiry_time(const SSL& connection) {
  std::time_t expiry_time = std::numeric_limits<std::time_t>::max();
  const STACK_OF(X509)* chain = SSL_get0_verified_chain(&connection);
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    expiry_time = std::min(expiry_time, get_expiry_time(*sk_X509_value(chain, index)).value_or(0));
  }
  return expiry_time;
}

}  // namespace driftless
