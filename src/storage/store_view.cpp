#include "storage/store_view.h"

#include "storage/store_rows.h"

namespace driftless {
namespace {

class StoreView final : public ShardView {
 public:
  explicit StoreView(std::unique_ptr<const PinnedShard> pinned) : pinned_(std::move(pinned)) {}

  const proto::ShardState& get_state() const override { return pinned_->state; }

  Result<std::optional<PassageRecord>> find_record(std::string_view id) const override {
    return reader_.find_record(id);
  }

  Result<std::optional<PassageRecord>> find_record(Version version) const override {
    return reader_.find_record(version);
  }

  Result<std::optional<StoredVector>> find_vector(SpaceId space, Version version) const override {
    rocksdb::PinnableSlice value;
    return tables_.read_row(Table::kVectors, make_vector_key(shard_, space, version), value, snapshot_)
        .map([&](bool exists) {
          return exists ? decode_vector(version, value.ToStringView()) : std::nullopt;
        });
  }

  Status visit_records(VersionRange range, Callback<bool(PassageRecord&)> visitor) const override {
    RowCursor records = create_version_cursor(Table::kRecords, range);
    for (; records.has_row(); records.advance()) {
      auto record = reader_.decode_record(decode_trailing_number(records.get_key()), records.get_value());
      DRIFTLESS_RETURN_IF_ERROR(record);
      if (!visitor(*record)) {
        break;
      }
    }
    return tables_.check_status(records.get_status());
  }

  Status visit_vectors(SpaceId space, VersionRange range,
                       Callback<bool(PassageRecord&, const StoredVector*)> visitor) const override {
    RowCursor vectors = tables_.create_cursor(Table::kVectors, make_vector_key(shard_, space, range.begin),
                                              make_vector_key(shard_, space, range.end), snapshot_);
    DRIFTLESS_RETURN_IF_ERROR(visit_records(range, [&](PassageRecord& record) {
      if (!vectors.advance_to_version(record.version)) {
        return vectors.get_status().ok() && visitor(record, nullptr);
      }
      const std::optional<StoredVector> vector = decode_vector(record.version, vectors.get_value());
      return visitor(record, vector ? &*vector : nullptr);
    }));
    return tables_.check_status(vectors.get_status());
  }

  Status visit_texts(VersionRange range,
                     Callback<bool(PassageRecord&, std::string_view)> visitor) const override {
    const Version packed_end = pinned_->packs->size() * kPackVersionCount;
    RowCursor texts = create_version_cursor(
        Table::kTexts, {std::max(range.begin, packed_end), std::max(range.end, packed_end)});
    const auto read_row = [&](Version version) -> Result<std::optional<std::string_view>> {
      if (version < packed_end) {
        return read_packed_row(*pinned_->packs, version);
      }
      if (texts.advance_to_version(version)) {
        return texts.get_value();
      }
      return tables_.check_status(texts.get_status()).map([] { return std::optional<std::string_view>(); });
    };
    proto::StoredPassage passage;
    Status status;
    DRIFTLESS_RETURN_IF_ERROR(visit_records(range, [&](PassageRecord& record) {
      status = read_row(record.version).and_then([&](std::optional<std::string_view> row) -> Status {
        if (!row || !passage.ParseFromArray(row->data(), static_cast<int>(row->size()))) {
          return tables_.report_corruption(fmt::format("live version {} has no text", record.version));
        }
        return {};
      });
      return status && visitor(record, passage.text());
    }));
    return status;
  }

 private:
  RowCursor create_version_cursor(Table table, VersionRange range) const {
    return tables_.create_cursor(table, make_version_key(shard_, range.begin),
                                 make_version_key(shard_, range.end), snapshot_);
  }

  std::unique_ptr<const PinnedShard> pinned_;
  const Tables& tables_ = pinned_->tables;
  const ShardId shard_ = pinned_->shard;
  const rocksdb::Snapshot* snapshot_ = pinned_->snapshot.get();
  StoreReader reader_{tables_, shard_, snapshot_};
};

}  // namespace

std::shared_ptr<const ShardView> create_store_view(std::unique_ptr<const PinnedShard> pinned) {
  return std::make_shared<StoreView>(std::move(pinned));
}

}  // namespace driftless
