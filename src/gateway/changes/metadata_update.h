// The `set` and `remove` of POST /v1/update. Has no I/O.
#pragma once

#include <boost/json/object.hpp>

#include "gateway/write/write_batch.h"

namespace driftless {

// fields has the request's `set` and `remove`, if any. Fails with kForbidden if the update would move a
// passage out of the caller's mandatory filter.
[[nodiscard]] Result<proto::MetadataUpdate> parse_metadata_update(const boost::json::object& fields,
                                                                  const WriteOrigin& origin);

}  // namespace driftless
