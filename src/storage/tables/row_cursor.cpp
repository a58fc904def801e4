#include "storage/tables/row_cursor.h"

#include "common/hash.h"

namespace driftless {

RowCursor::RowCursor(const Tables& tables, Table table, const Key& group_prefix,
                     const rocksdb::Snapshot* snapshot)
    : tables_(tables), table_(table), begin_(group_prefix), end_(group_prefix.get_prefix_end()) {
  // The summary and the iterator must see the same writes.
  if (snapshot == nullptr) {
    snapshot = own_snapshot_.emplace(tables, get_stripe(table, group_prefix.view())).get();
  }
  expected_ = read_summary(tables, table, group_prefix, snapshot);
  seek_first_row(snapshot);
}

RowCursor::RowCursor(const Tables& tables, Table table, const Key& begin, Key end,
                     std::optional<RowSummary> expected, const rocksdb::Snapshot* snapshot)
    : tables_(tables), table_(table), begin_(begin), end_(std::move(end)), expected_(expected) {
  seek_first_row(snapshot);
}

void RowCursor::seek_first_row(const rocksdb::Snapshot* snapshot) {
  rocksdb::ReadOptions options;
  options.snapshot = snapshot;
  options.iterate_upper_bound = &end_slice_;
  options.fill_cache = false;
  iterator_ = tables_.create_iterator(options, table_);
  iterator_->Seek(begin_);
}

void RowCursor::advance() {
  if (has_groups(table_)) {
    actual_ += summarize_row(get_key(), get_value());
  }
  iterator_->Next();
}

bool RowCursor::advance_to_version(Version version) {
  while (has_row() && decode_trailing_number(get_key()) < version) {
    advance();
  }
  return has_row() && decode_trailing_number(get_key()) == version;
}

Status RowCursor::finish() {
  DRIFTLESS_RETURN_IF_ERROR(expected_);
  while (*expected_ && has_row()) {
    advance();
  }
  DRIFTLESS_RETURN_IF_ERROR(tables_.check_status(iterator_->status()));
  if (*expected_ && **expected_ != actual_) {
    return tables_.report_corruption(
        fmt::format("incomplete read of {} from key {}: {}", tables_.get_family(table_)->GetName(),
                    encode_hex(begin_.view()), describe_mismatch(**expected_, actual_)));
  }
  return {};
}

Status visit_rows(RowCursor&& rows, RowVisitor visitor) {
  for (; rows.has_row(); rows.advance()) {
    DRIFTLESS_RETURN_IF_ERROR(visitor(rows.get_key(), rows.get_value()));
  }
  return rows.finish();
}

}  // namespace driftless
