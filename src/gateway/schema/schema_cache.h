// What a gateway remembers of the schema, and of the fields that passages have.
#pragma once

#include <memory>
#include <set>
#include <string>

#include "common/concurrency/mutex.h"

namespace driftless {

class Schema;
namespace proto {
class SchemaState;
}

// Thread-safe.
class SchemaCache {
 public:
  SchemaCache();

  // It may be out of date. Never null.
  std::shared_ptr<const Schema> get_schema() const;
  // Returns the schema of state, and keeps it. It may be older than the cached one, since a cluster can be
  // recovered from old disks. The shards reject a search for which that matters.
  std::shared_ptr<const Schema> update_schema(const proto::SchemaState& state);

  // existence_filter requires a value in one field. A field stays known after its last passage is deleted.
  bool is_field_known(const std::string& existence_filter) const;
  void add_known_field(const std::string& existence_filter);

 private:
  mutable Mutex mutex_;
  std::shared_ptr<const Schema> schema_ GUARDED_BY(mutex_);
  std::set<std::string> known_digests_ GUARDED_BY(mutex_);
};

}  // namespace driftless
