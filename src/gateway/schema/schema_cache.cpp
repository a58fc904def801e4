#include "gateway/schema/schema_cache.h"

#include "schema/schema.h"

namespace driftless {
namespace {

constexpr size_t kMaxKnownFieldCount = 4096;

}  // namespace

SchemaCache::SchemaCache() : schema_(std::make_shared<const Schema>()) {}

SchemaPointer SchemaCache::get_schema() const {
  const MutexLock lock(mutex_);
  return schema_;
}

void SchemaCache::update_schema(Schema schema) {
  const MutexLock lock(mutex_);
  if (schema.get_version() > schema_->get_version()) {
    schema_ = std::make_shared<const Schema>(std::move(schema));
  }
}

bool SchemaCache::is_field_known(const std::string& existence_filter) const {
  const MutexLock lock(mutex_);
  return existence_filters_.contains(existence_filter);
}

void SchemaCache::add_known_field(std::string existence_filter) {
  const MutexLock lock(mutex_);
  if (existence_filters_.size() == kMaxKnownFieldCount) {
    existence_filters_.clear();
  }
  existence_filters_.insert(std::move(existence_filter));
}

}  // namespace driftless
