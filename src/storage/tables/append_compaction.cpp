#include "storage/tables/append_compaction.h"

#include <rocksdb/sst_partitioner.h>
#include <rocksdb/table_properties.h>

#include "storage/tables/tables.h"

namespace driftless {
namespace {

// Smaller files would be too many on a node with hundreds of shards.
constexpr uint64_t kMinShardFileBytes = uint64_t{1} << 20;

uint64_t decode_shard(const rocksdb::Slice& key) {
  return decode_trailing_number(key.ToStringView().substr(0, sizeof(uint64_t)));
}

class ShardPartitioner final : public rocksdb::SstPartitioner {
 public:
  const char* Name() const override { return "ShardPartitioner"; }
  rocksdb::PartitionerResult ShouldPartition(const rocksdb::PartitionerRequest& request) override {
    return request.current_output_file_size >= kMinShardFileBytes &&
                   decode_shard(*request.prev_user_key) != decode_shard(*request.current_user_key)
               ? rocksdb::kRequired
               : rocksdb::kNotRequired;
  }
  bool CanDoTrivialMove(const rocksdb::Slice& /*first_key*/, const rocksdb::Slice& /*last_key*/) override {
    return true;
  }
};

class ShardPartitionerFactory final : public rocksdb::SstPartitionerFactory {
 public:
  const char* Name() const override { return "ShardPartitionerFactory"; }
  std::unique_ptr<rocksdb::SstPartitioner> CreatePartitioner(
      const rocksdb::SstPartitioner::Context& /*context*/) const override {
    return std::make_unique<ShardPartitioner>();
  }
};

// A file whose versions are mostly consecutive overlaps little more than its own size in any level. So its
// mark is cheap even if the file cannot be moved.
class DenseFileMarker final : public rocksdb::TablePropertiesCollector {
 public:
  const char* Name() const override { return "DenseFileMarker"; }
  rocksdb::Status AddUserKey(const rocksdb::Slice& key, const rocksdb::Slice& /*value*/,
                             rocksdb::EntryType type, rocksdb::SequenceNumber /*sequence*/,
                             uint64_t file_bytes) override {
    last_ = {decode_shard(key), decode_trailing_number(key.ToStringView())};
    first_ = first_.value_or(last_);
    put_count_ += type == rocksdb::kEntryPut ? 1 : 0;
    file_bytes_ = file_bytes;
    return {};
  }
  rocksdb::Status Finish(rocksdb::UserCollectedProperties* /*properties*/) override { return {}; }
  rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }
  bool NeedCompact() const override {
    return first_ && file_bytes_ >= kMinShardFileBytes && first_->shard == last_.shard &&
           last_.version - first_->version < 2 * put_count_;
  }

 private:
  struct DecodedKey {
    uint64_t shard = 0;
    Version version = 0;
  };

  std::optional<DecodedKey> first_;
  DecodedKey last_;
  uint64_t put_count_ = 0;
  uint64_t file_bytes_ = 0;
};

class DenseFileMarkerFactory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  const char* Name() const override { return "DenseFileMarkerFactory"; }
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context /*context*/) override {
    return new DenseFileMarker();
  }
};

}  // namespace

void enable_append_compaction(rocksdb::ColumnFamilyOptions& options) {
  options.sst_partitioner_factory = std::make_shared<ShardPartitionerFactory>();
  options.table_properties_collector_factories.push_back(std::make_shared<DenseFileMarkerFactory>());
}

}  // namespace driftless
