// Makes a member's API keys equal to those of a peer, which is a controller, a node or a gateway.
#pragma once

#include "security/key_table.h"

namespace driftless {

class KeyReplica;

using KeyReplyCallback = Callback<void(Result<proto::KeyTableUpdate>)>;
using KeyPeerCall = Callback<void(const proto::KeyTableRequest&, KeyReplyCallback)>;

// Returns small_call_timeout, unless request is part of a large transfer.
Duration get_key_call_timeout(const proto::KeyTableRequest& request, Duration small_call_timeout);

// Each side gets, in pages, the records that it lacks. Every call has the fields that are set in request.
// On success, on_done gets the last reply: keys then has every record of the peer, and the peer has every
// record that keys had before. kConflict means that the peer has answered, but the tables still differ.
void exchange_key_tables(KeyReplica& keys, KeyPeerCall call_peer, proto::KeyTableRequest request,
                         KeyReplyCallback on_done);

}  // namespace driftless
