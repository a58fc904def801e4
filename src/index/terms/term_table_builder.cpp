// The construction of a TermTable.
#include <map>
#include <memory_resource>
#include <numeric>

#include "index/terms/term_table.h"

namespace driftless {

// Gives each added term an ID, even a repeated one, and replaces the IDs with ordinals at the end. It refers
// to the strings of its input.
class TermTableBuilder {
 public:
  void add_row(const RowTerms& row) {
    for (const FieldTerms& field : row) {
      std::vector<SortEntry>& entries = field_entries_[field.field];
      for (const std::string& term : field.terms) {
        run_terms_.push_back(added_terms_.size());
        add_term(entries, term);
      }
    }
    finish_run(1);
  }

  void repeat_last_row() { ++first_rows_.back(); }

  void add_table(const TermTable& table) {
    const TermDictionary& dictionary = table.dictionary_;
    const auto first_id = static_cast<uint32_t>(added_terms_.size());
    for (uint32_t field = 0; field < dictionary.get_field_count(); ++field) {
      std::vector<SortEntry>& entries = field_entries_[dictionary.get_field_name(field)];
      dictionary.visit_terms(field, dictionary.get_ordinals({field, field + 1}),
                             [&](std::string_view term, const TermRange& /*range*/) {
                               auto* copy = static_cast<char*>(decoded_terms_.allocate(term.size(), 1));
                               add_term(entries, {copy, term.copy(copy, term.size())});
                             });
    }
    const RunOrdinals::Reader reader = table.create_reader({0, dictionary.get_field_count()});
    for (uint32_t run = 0; run < table.runs_.get_run_count(); ++run) {
      reader.visit_ordinals(run, [&](uint32_t ordinal) { run_terms_.push_back(first_id + ordinal); });
      // The columns and the list are each ascending.
      const auto ids = std::span(run_terms_).subspan(run_offsets_.back());
      std::ranges::inplace_merge(ids, std::ranges::is_sorted_until(ids));
      finish_run(table.runs_.get_first_row(run + 1) - table.runs_.get_first_row(run));
    }
  }

  TermTable::Pointer build_table() {
    number_terms();
    coalesce_runs();
    // Expanding short runs would cost a filter more than they save.
    if (first_rows_.back() + 1 > first_rows_.size() &&
        count_row_terms() < kMinMeanRunLength * run_terms_.size()) {
      split_runs();
    }
    auto table = std::make_shared<TermTable>();
    table->runs_ = RowRuns(first_rows_);
    table->run_ordinals_ = RunOrdinals(fields_, run_offsets_, run_terms_);
    table->dictionary_ = TermDictionary(fields_, terms_, store_postings(*table));
    table->decoded_size_bytes_ = compute_decoded_size_bytes();
    table->checksum_ = table->compute_checksum();
    return table;
  }

 private:
  static constexpr size_t kMinMeanRunLength = 3;

  struct SortEntry {
    uint64_t sort_key = 0;
    uint32_t id = 0;
  };

  void add_term(std::vector<SortEntry>& entries, std::string_view term) {
    entries.push_back({.id = static_cast<uint32_t>(added_terms_.size())});
    added_terms_.push_back(term);
  }

  // Ends a run with the terms that were added since the last one.
  void finish_run(uint32_t row_count) {
    run_offsets_.push_back(run_terms_.size());
    first_rows_.push_back(first_rows_.back() + row_count);
  }

  void sort_entries(std::vector<SortEntry>& entries) const {
    std::string_view prefix = added_terms_[entries.front().id];
    for (const SortEntry& entry : entries) {
      if (!added_terms_[entry.id].starts_with(prefix)) {
        prefix = prefix.substr(0, count_common_bytes(prefix, added_terms_[entry.id]));
      }
    }
    for (SortEntry& entry : entries) {
      entry.sort_key = compute_sort_key(added_terms_[entry.id].substr(prefix.size()));
    }
    // A merge sort, because the terms of each table are in order already.
    std::ranges::stable_sort(entries, [this](const SortEntry& left, const SortEntry& right) {
      return left.sort_key != right.sort_key ? left.sort_key < right.sort_key
                                             : added_terms_[left.id] < added_terms_[right.id];
    });
  }

  // Sets fields_ and terms_, and replaces the IDs in run_terms_ with ordinals.
  void number_terms() {
    std::vector<uint32_t> ordinals(added_terms_.size());
    terms_.reserve(added_terms_.size());
    for (auto& [name, entries] : field_entries_) {
      sort_entries(entries);
      const auto first_ordinal = static_cast<uint32_t>(terms_.size());
      for (std::optional<uint64_t> previous_key; const auto [sort_key, id] : entries) {
        if (std::exchange(previous_key, sort_key) != sort_key || added_terms_[id] != terms_.back()) {
          terms_.push_back(added_terms_[id]);
        }
        ordinals[id] = terms_.size() - 1;
      }
      fields_.push_back({name, {first_ordinal, static_cast<uint32_t>(terms_.size())}});
    }
    for (uint32_t& term : run_terms_) {
      term = ordinals[term];
    }
  }

  // Removes all runs, and passes the terms and the row count of each to add_runs.
  template <typename AddRuns>
  void rewrite_runs(const AddRuns& add_runs) {
    const std::vector<uint32_t> terms = std::exchange(run_terms_, {});
    const std::vector<uint32_t> offsets = std::exchange(run_offsets_, {0});
    const std::vector<uint32_t> first_rows = std::exchange(first_rows_, {0});
    run_terms_.reserve(terms.size());
    for (size_t run = 0; run + 1 < offsets.size(); ++run) {
      add_runs(std::span(terms).subspan(offsets[run], offsets[run + 1] - offsets[run]),
               first_rows[run + 1] - first_rows[run]);
    }
  }

  void add_run(std::span<const uint32_t> terms, uint32_t row_count) {
    run_terms_.insert(run_terms_.end(), terms.begin(), terms.end());
    finish_run(row_count);
  }

  // Joins adjacent runs with equal terms.
  void coalesce_runs() {
    rewrite_runs([this](std::span<const uint32_t> terms, uint32_t row_count) {
      if (run_offsets_.size() > 1 &&
          std::ranges::equal(terms, std::span(run_terms_).subspan(run_offsets_.end()[-2]))) {
        first_rows_.back() += row_count;
      } else {
        add_run(terms, row_count);
      }
    });
  }

  // Makes each row a run.
  void split_runs() {
    rewrite_runs([this](std::span<const uint32_t> terms, uint32_t row_count) {
      for (; row_count > 0; --row_count) {
        add_run(terms, 1);
      }
    });
  }

  size_t count_row_terms() const {
    size_t term_count = 0;
    for (size_t run = 0; run + 1 < run_offsets_.size(); ++run) {
      term_count +=
          size_t{run_offsets_[run + 1] - run_offsets_[run]} * (first_rows_[run + 1] - first_rows_[run]);
    }
    return term_count;
  }

  size_t compute_decoded_size_bytes() const {
    size_t size_bytes = sizeof(uint32_t) * (run_offsets_.size() + run_terms_.size() + terms_.size());
    for (const TermDictionary::FieldInput& field : fields_) {
      size_bytes += sizeof(field) + field.name.size();
    }
    for (const std::string_view term : terms_) {
      size_bytes += term.size();
    }
    return size_bytes;
  }

  // Returns where the postings of each term begin, and then their end.
  std::vector<uint32_t> store_postings(TermTable& table) const {
    const uint32_t bitmap_length = table.get_bitmap_length();
    std::vector<uint32_t> offsets(terms_.size() + 1);
    for (const uint32_t ordinal : run_terms_) {
      ++offsets[ordinal + 1];
    }
    for (uint32_t ordinal = 0; ordinal < terms_.size(); ++ordinal) {
      if (offsets[ordinal + 1] >= bitmap_length) {
        table.bitmap_offsets_.push_back(offsets[ordinal]);
      }
      offsets[ordinal + 1] = offsets[ordinal] + std::min(offsets[ordinal + 1], bitmap_length);
    }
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
    return offsets;
  }

  std::pmr::monotonic_buffer_resource decoded_terms_;
  std::vector<std::string_view> added_terms_;  // By ID.
  std::map<std::string_view, std::vector<SortEntry>> field_entries_;
  std::vector<TermDictionary::FieldInput> fields_;
  std::vector<std::string_view> terms_;     // By ordinal.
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
