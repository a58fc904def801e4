#include "storage/text_replacement.h"

#include <spdlog/spdlog.h>

#include "common/hash.h"
#include "common/metrics.h"
#include "storage/texts/text_block.h"

namespace driftless {

void count_damaged_texts(const std::string& outcome, size_t text_count) {
  get_counter("damaged_texts_total", "Damaged texts, by the outcome of their repair.", {{"outcome", outcome}})
      .Increment(static_cast<double>(text_count));
}

Result<TextReplacement> TextReplacement::create(ShardStore& store,
                                                std::span<const Version> damaged_versions) {
  TextReplacement replacement(store);
  const std::shared_ptr<const ShardView> view = store.create_view();
  for (const Version version : damaged_versions) {
    Result<std::optional<PassageRecord>> record = view->find_record(version);
    DRIFTLESS_RETURN_IF_ERROR(record);
    if (*record) {
      replacement.missing_records_.emplace(version, std::move(**record));
    } else {
      replacement.replacements_[version] = "";
    }
  }
  return replacement;
}

std::vector<Version> TextReplacement::list_missing_versions() const {
  std::vector<Version> versions;
  versions.reserve(missing_records_.size());
  for (const auto& [version, record] : missing_records_) {
    versions.push_back(version);
  }
  return versions;
}

void TextReplacement::add_copy(Version version, const std::string& text) {
  if (const auto missing = missing_records_.find(version);
      missing != missing_records_.end() && hash_bytes(text) == missing->second.text_hash) {
    replacements_[version] = encode_text_row(missing->second, text);
    missing_records_.erase(missing);
    ++copy_count_;
  }
}

Status TextReplacement::write_copies() const {
  if (replacements_.empty() || (copy_count_ == 0 && !missing_records_.empty())) {
    return {};
  }
  DRIFTLESS_RETURN_IF_ERROR(store_->replace_texts(replacements_));
  spdlog::warn("shard {}: replaced {} of {} damaged texts, from version {}",
               to_underlying(store_->get_shard()), copy_count_, copy_count_ + missing_records_.size(),
               replacements_.begin()->first);
  count_damaged_texts("repaired", copy_count_);
  return {};
}

}  // namespace driftless
