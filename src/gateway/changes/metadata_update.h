// The `set` and `remove` of POST /v1/update. Has no I/O.
#pragma once

#include <boost/json/object.hpp>

#include "gateway/write/write_batch.h"

namespace driftless {

struct ParsedUpdate {
  proto::MetadataUpdate update;
  // kForbidden if the update would hide a passage from the caller. That does not concern a retry.
  Status wall_status;
};

// fields has the request's `set` and `remove`, if any.
[[nodiscard]] Result<ParsedUpdate> parse_metadata_update(const boost::json::object& fields,
                                                         const WriteOrigin& origin);

}  // namespace driftless
