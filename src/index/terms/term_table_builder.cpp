// The construction of a TermTable.
#include <absl/container/flat_hash_map.h>

#include <map>
#include <numeric>

#include "index/terms/term_table.h"

namespace driftless {

// Numbers the terms in the order of their arrival, and renumbers them at the end. It refers to the strings of
// its input.
class TermTableBuilder {
 public:
  void add_row(const RowTerms& row) {
    for (const FieldTerms& field : row) {
      TermIds& term_ids = fields_[field.field];
      for (const std::string& term : field.terms) {
        row_terms_.push_back(intern_term(term_ids, term));
      }
    }
    row_offsets_.push_back(row_terms_.size());
  }

  void repeat_last_row() {
    for (uint32_t index = row_offsets_.end()[-2]; index < row_offsets_.back(); ++index) {
      row_terms_.push_back(row_terms_[index]);
    }
    row_offsets_.push_back(row_terms_.size());
  }

  void add_table(const TermTable& table) {
    std::vector<uint32_t> ids;  // By ordinal.
    for (uint32_t field = 0; field < table.field_count_; ++field) {
      TermIds& term_ids = fields_[table.field_names_[field]];
      for (const uint32_t end = table.field_offsets_[field + 1]; ids.size() < end;) {
        ids.push_back(intern_term(term_ids, table.terms_[ids.size()]));
      }
    }
    for (uint32_t row = 0, index = 0; row < table.row_count_; ++row) {
      for (const uint32_t end = table.row_offsets_[row + 1]; index < end; ++index) {
        row_terms_.push_back(ids[table.row_ordinals_[index]]);
      }
      row_offsets_.push_back(row_terms_.size());
    }
  }

  TermTable::Pointer build_table() {
    auto table = std::make_shared<TermTable>();
    table->row_count_ = row_offsets_.size() - 1;
    const std::vector<uint32_t> ordinals = store_dictionary(*table);
    for (uint32_t& term : row_terms_) {
      term = ordinals[term];
    }
    table->row_offsets_ = PackedArray(row_offsets_);
    table->row_ordinals_ = PackedArray(row_terms_);
    store_postings(*table);
    table->checksum_ = table->compute_checksum();
    return table;
  }

 private:
  using TermIds = absl::flat_hash_map<std::string_view, uint32_t>;

  uint32_t intern_term(TermIds& term_ids, std::string_view term) {
    const auto [entry, is_new] = term_ids.try_emplace(term, term_count_);
    term_count_ += is_new ? 1 : 0;
    return entry->second;
  }

  // Returns the ordinal of each term ID.
  std::vector<uint32_t> store_dictionary(TermTable& table) const {
    std::vector<std::string_view> names;
    std::vector<uint32_t> field_offsets = {0};
    std::vector<std::string_view> terms;
    terms.reserve(term_count_);
    std::vector<uint32_t> ordinals(term_count_);
    std::vector<std::pair<std::string_view, uint32_t>> entries;
    for (const auto& [name, term_ids] : fields_) {
      entries.assign(term_ids.begin(), term_ids.end());
      std::ranges::sort(entries, {}, [](const auto& entry) { return entry.first; });
      for (const auto& [term, id] : entries) {
        ordinals[id] = terms.size();
        terms.push_back(term);
      }
      names.push_back(name);
      field_offsets.push_back(terms.size());
    }
    table.field_count_ = names.size();
    table.field_names_ = PackedStrings(names);
    table.field_offsets_ = PackedArray(field_offsets);
    table.terms_ = PackedStrings(terms);
    return ordinals;
  }

  void store_postings(TermTable& table) const {
    const uint32_t bitmap_length = table.get_bitmap_length();
    std::vector<uint32_t> offsets(term_count_ + 1);
    for (const uint32_t ordinal : row_terms_) {
      ++offsets[ordinal + 1];
    }
    for (uint32_t ordinal = 0; ordinal < term_count_; ++ordinal) {
      if (offsets[ordinal + 1] >= bitmap_length) {
        table.bitmap_ordinals_.push_back(ordinal);
      }
      offsets[ordinal + 1] = offsets[ordinal] + std::min(offsets[ordinal + 1], bitmap_length);
    }
    table.posting_offsets_ = PackedArray(offsets);
    table.postings_.resize(offsets.back());
    std::vector<uint32_t> list_ends = offsets;
    for (uint32_t row = 0, index = 0; row < table.row_count_; ++row) {
      for (; index < row_offsets_[row + 1]; ++index) {
        if (const uint32_t ordinal = row_terms_[index];
            offsets[ordinal + 1] - offsets[ordinal] == bitmap_length) {
          table.postings_[offsets[ordinal] + row / 16] |= 1 << (row % 16);
        } else {
          table.postings_[list_ends[ordinal]++] = row;
        }
      }
    }
  }

  std::map<std::string_view, TermIds> fields_;
  uint32_t term_count_ = 0;
  std::vector<uint32_t> row_offsets_ = {0};
  std::vector<uint32_t> row_terms_;
};

TermTable::Pointer TermTable::build_from_rows(std::span<const RowTermsPointer> rows) {
  TermTableBuilder builder;
  for (size_t index = 0; index < rows.size(); ++index) {
    if (index > 0 && rows[index] == rows[index - 1]) {
      builder.repeat_last_row();
    } else {
      builder.add_row(*rows[index]);
    }
  }
  return builder.build_table();
}

TermTable::Pointer TermTable::concatenate_tables(std::span<const Pointer> tables) {
  TermTableBuilder builder;
  for (const Pointer& table : tables) {
    builder.add_table(*table);
  }
  return builder.build_table();
}

}  // namespace driftless
