#include "storage/shard/change_tracker.h"

#include <algorithm>

namespace driftless {
namespace {

class KeyCollector final : public rocksdb::WriteBatch::Handler {
 public:
  KeyCollector(const Tables& tables, TrackedChanges& changes) : tables_(tables), changes_(changes) {}

  rocksdb::Status PutCF(uint32_t family, const rocksdb::Slice& key,
                        const rocksdb::Slice& /*value*/) override {
    if (family == tables_.get_family(Table::kState)->GetID()) {
      const std::string_view row_key = key.ToStringView().substr(Key(ShardId{}).view().size());
      if (std::ranges::count(kInheritedStateRows, StateRow{row_key.front()}) != 0) {
        changes_.row_keys.emplace(row_key);
      }
    }
    return {};
  }

  rocksdb::Status DeleteCF(uint32_t family, const rocksdb::Slice& key) override {
    if (family == tables_.get_family(Table::kRecords)->GetID()) {
      changes_.deleted_versions.insert(decode_trailing_number(key.ToStringView()));
    }
    return PutCF(family, key, {});
  }

 private:
  const Tables& tables_;
  TrackedChanges& changes_;
};

}  // namespace

void TrackedChanges::add_batch(const Tables& tables, const RowBatch& batch) {
  KeyCollector collector(tables, *this);
  DRIFTLESS_CHECK(batch.get_changes().Iterate(&collector).ok());
}

}  // namespace driftless
