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
        run_terms_.push_back(intern_term(term_ids, term));
      }
    }
    finish_run(1);
  }

  void repeat_last_row() { ++first_rows_.back(); }

  void add_table(const TermTable& table) {
    std::vector<uint32_t> ids;  // By ordinal.
    for (uint32_t field = 0; field < table.field_count_; ++field) {
      TermIds& term_ids = fields_[table.field_names_[field]];
      for (const uint32_t end = table.field_offsets_[field + 1]; ids.size() < end;) {
        ids.push_back(intern_term(term_ids, table.terms_[ids.size()]));
      }
    }
    for (uint32_t run = 0, index = 0; run < table.runs_.get_run_count(); ++run) {
      for (const uint32_t end = table.run_offsets_[run + 1]; index < end; ++index) {
        run_terms_.push_back(ids[table.run_ordinals_[index]]);
      }
      finish_run(table.runs_.get_first_row(run + 1) - table.runs_.get_first_row(run));
    }
  }

  TermTable::Pointer build_table() {
    auto table = std::make_shared<TermTable>();
    // Expanding short runs would cost a filter more than they save.
    if (count_row_terms() < kMinMeanRunLength * run_terms_.size()) {
      split_runs();
    }
    table->runs_ = RowRuns(first_rows_);
    const std::vector<uint32_t> ordinals = store_dictionary(*table);
    for (uint32_t& term : run_terms_) {
      term = ordinals[term];
    }
    table->run_offsets_ = PackedArray(run_offsets_);
    table->run_ordinals_ = PackedArray(run_terms_);
    store_postings(*table);
    table->checksum_ = table->compute_checksum();
    return table;
  }

 private:
  static constexpr size_t kMinMeanRunLength = 3;
  using TermIds = absl::flat_hash_map<std::string_view, uint32_t>;

  uint32_t intern_term(TermIds& term_ids, std::string_view term) {
    const auto [entry, is_new] = term_ids.try_emplace(term, term_count_);
    term_count_ += is_new ? 1 : 0;
    return entry->second;
  }

  // Ends a run with the terms that were added since the last one, or extends that if its terms are the same.
  void finish_run(uint32_t row_count) {
    const auto begin = run_terms_.begin() + run_offsets_.back();
    if (run_offsets_.size() > 1 &&
        std::equal(run_terms_.begin() + run_offsets_.end()[-2], begin, begin, run_terms_.end())) {
      run_terms_.resize(run_offsets_.back());
      first_rows_.back() += row_count;
    } else {
      run_offsets_.push_back(run_terms_.size());
      first_rows_.push_back(first_rows_.back() + row_count);
    }
  }

  size_t count_row_terms() const {
    size_t term_count = 0;
    for (size_t run = 0; run + 1 < run_offsets_.size(); ++run) {
      term_count +=
          size_t{run_offsets_[run + 1] - run_offsets_[run]} * (first_rows_[run + 1] - first_rows_[run]);
    }
    return term_count;
  }

  // Makes each row a run.
  void split_runs() {
    const std::vector<uint32_t> terms = std::exchange(run_terms_, {});
    const std::vector<uint32_t> offsets = std::exchange(run_offsets_, {0});
    for (size_t run = 0; run + 1 < offsets.size(); ++run) {
      while (run_offsets_.size() <= first_rows_[run + 1]) {
        run_terms_.insert(run_terms_.end(), terms.begin() + offsets[run], terms.begin() + offsets[run + 1]);
        run_offsets_.push_back(run_terms_.size());
      }
    }
    first_rows_.resize(run_offsets_.size());
    std::iota(first_rows_.begin(), first_rows_.end(), 0);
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
    for (const uint32_t ordinal : run_terms_) {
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
    for (uint32_t run = 0, index = 0; run < table.runs_.get_run_count(); ++run) {
      for (; index < run_offsets_[run + 1]; ++index) {
        if (const uint32_t ordinal = run_terms_[index];
            offsets[ordinal + 1] - offsets[ordinal] == bitmap_length) {
          table.postings_[offsets[ordinal] + run / 16] |= 1 << (run % 16);
        } else {
          table.postings_[list_ends[ordinal]++] = run;
        }
      }
    }
  }

  std::map<std::string_view, TermIds> fields_;
  uint32_t term_count_ = 0;
  std::vector<uint32_t> first_rows_ = {0};  // Of each run, and then the row count.
  std::vector<uint32_t> run_offsets_ = {0};
  std::vector<uint32_t> run_terms_;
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
