// The address of an RPC call, "NAME@HOST:PORT". Another process may listen at HOST:PORT by the time of the
// call, so the call reaches only a server called NAME. A plain "HOST:PORT" reaches any server.
#pragma once

#include <string>
#include <string_view>

namespace driftless {

struct PeerAddress {
  std::string name;  // Empty for a plain address.
  std::string host_and_port;
};

inline std::string format_peer_address(std::string_view name, std::string_view host_and_port) {
  return std::string(name).append("@").append(host_and_port);
}

inline PeerAddress parse_peer_address(const std::string& address) {
  const size_t separator = address.rfind('@');
  return separator == std::string::npos
             ? PeerAddress{.host_and_port = address}
             : PeerAddress{address.substr(0, separator), address.substr(separator + 1)};
}

}  // namespace driftless
