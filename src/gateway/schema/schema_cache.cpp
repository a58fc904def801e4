#include "gateway/schema/schema_cache.h"

#include "common/hash.h"
#include "schema/schema_state.h"

namespace driftless {
namespace {

constexpr size_t kMaxKnownFieldCount = 4096;

}  // namespace

SchemaCache::SchemaCache() : schema_(std::make_shared<const Schema>()) {}

SchemaPointer SchemaCache::get_schema() const {
  const MutexLock lock(mutex_);
  return schema_;
}

SchemaPointer SchemaCache::update_schema(const proto::SchemaState& state) {
  if (SchemaPointer cached = get_schema(); cached->get_version() == state.version()) {
    return cached;
  }
  auto schema = std::make_shared<const Schema>(decode_schema(state));
  const MutexLock lock(mutex_);
  return schema_ = std::move(schema);
}

bool SchemaCache::is_field_known(const std::string& existence_filter) const {
  const std::string digest = compute_sha256(existence_filter);
  const MutexLock lock(mutex_);
  return known_digests_.contains(digest);
}

void SchemaCache::add_known_field(const std::string& existence_filter) {
  std::string digest = compute_sha256(existence_filter);
  const MutexLock lock(mutex_);
  if (known_digests_.size() == kMaxKnownFieldCount) {
    known_digests_.clear();
  }
  known_digests_.insert(std::move(digest));
}

}  // namespace driftless
