#include "storage/tables/row_batch.h"

#include <boost/endian/conversion.hpp>

namespace driftless {

// A batch without a size limit refuses only keys and values of 4 GiB.
void RowBatch::put(Table table, const Key& key, std::string_view value) {
  DRIFTLESS_CHECK(batch_.Put(tables_.get_family(table), key, value).ok());
  if (has_groups(table)) {
    replace_summary(table, key, summarize_row(key.view(), value));
  }
}

void RowBatch::remove(Table table, const Key& key) {
  DRIFTLESS_CHECK(batch_.Delete(tables_.get_family(table), key).ok());
  if (has_groups(table)) {
    replace_summary(table, key, {});
  }
}

RowSummary RowBatch::insert(Table table, const Key& key, std::string_view value) {
  DRIFTLESS_CHECK(batch_.Put(tables_.get_family(table), key, value).ok());
  const RowSummary summary = summarize_row(key.view(), value);
  add_to_summary(table, key.view(), summary);
  return summary;
}

void RowBatch::remove(Table table, const Key& key, RowSummary previous) {
  DRIFTLESS_CHECK(batch_.Delete(tables_.get_family(table), key).ok());
  add_to_summary(table, key.view(), -previous);
}

void RowBatch::replace(Table table, const Key& key, std::string_view previous_value, std::string_view value) {
  add_to_summary(table, key.view(), -summarize_row(key.view(), previous_value));
  insert(table, key, value);
}

void RowBatch::remove_prefix(Table table, const Key& prefix) {
  DRIFTLESS_CHECK(batch_.DeleteRange(tables_.get_family(table), prefix, prefix.get_prefix_end()).ok());
  if (has_groups(table)) {
    stripes_.set(get_stripe(table, prefix.view()));
    remove_prefix(Table::kSummaries, make_summary_key(table, prefix.view()));
  }
}

void RowBatch::remove_version_groups(Table table, ShardId shard, Version begin, Version end) {
  DRIFTLESS_CHECK(batch_
                      .DeleteRange(tables_.get_family(table), make_version_key(shard, begin),
                                   make_version_key(shard, end))
                      .ok());
  // Range tombstones would slow down every lookup of a summary.
  for (Version version = begin; version < end; version += kGroupVersionCount) {
    for (const std::string_view field : {kRowCountField, kRowDigestField}) {
      remove(Table::kSummaries,
             make_summary_key(table, make_version_group_prefix(shard, version).view()).append(field));
    }
  }
}

void RowBatch::add_to_summary(Table table, std::string_view key, RowSummary change) {
  stripes_.set(get_stripe(table, key));
  const std::string_view prefix = get_group_prefix(table, key);
  summary_changes_[to_underlying(table)][absl::string_view(prefix.data(), prefix.size())] += change;
}

void RowBatch::replace_summary(Table table, const Key& key, RowSummary current) {
  const auto [row, is_first_change] = replaced_rows_.try_emplace({table, std::string(key.view())});
  if (is_first_change) {
    rocksdb::PinnableSlice value;
    const Result<bool> exists = tables_.read_row(table, key, value);
    if (!exists) {
      lookup_status_ = tl::unexpected(exists.error());
    } else if (*exists) {
      row->second = summarize_row(key.view(), value.ToStringView());
    }
  }
  add_to_summary(table, key.view(), -std::exchange(row->second, current));
  add_to_summary(table, key.view(), current);
}

Status RowBatch::write(WriteKind kind) {
  DRIFTLESS_RETURN_IF_ERROR(lookup_status_);
  for (uint32_t table = 0; table < kTableCount; ++table) {
    for (const auto& [prefix, change] : summary_changes_[table]) {
      for (const auto& [field, addend] :
           {std::pair(kRowCountField, change.row_count), std::pair(kRowDigestField, change.digest)}) {
        DRIFTLESS_CHECK(addend == 0 || batch_
                                           .Merge(tables_.get_family(Table::kSummaries),
                                                  make_summary_key(Table{table}, prefix).append(field),
                                                  Key().append(boost::endian::endian_reverse(addend)))
                                           .ok());
      }
    }
  }
  std::vector<std::unique_lock<std::mutex>> locks;
  for (size_t stripe = 0; stripe < kStripeCount; ++stripe) {
    if (stripes_[stripe]) {
      locks.emplace_back(tables_.get_stripe_mutex(stripe));
    }
  }
  return tables_.write(batch_, kind);
}

}  // namespace driftless
