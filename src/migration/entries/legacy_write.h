// Applies the writes that releases before 0.3.0 have logged. A replica may find them unapplied in its own log
// after the upgrade, or receive them from a peer, which may have applied them with the earlier binary. So
// each changes the same passages as it did in its release.
#pragma once

#include "storage/storage_migration.h"

namespace driftless::legacy {

[[nodiscard]] Status apply_legacy_write(const EntryContext& context);

}  // namespace driftless::legacy
