// Turns a connected socket into a stream. Private to this module.
#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "rpc/stream.h"

namespace driftless {

// With tls, it starts the handshake, and returns the stream, which the caller may close until on_opened runs.
// Without, it runs on_opened and returns null. expected_host is the name that the server's certificate must
// have, and is empty on the server's side.
Stream* open_stream(boost::asio::ip::tcp::socket socket, const TlsContextPointer& tls,
                    const std::string& expected_host,
                    Callback<void(Result<std::unique_ptr<Stream>>)> on_opened);

}  // namespace driftless
