// The construction of an AttributeTable.
#include <map>
#include <memory_resource>
#include <numeric>

#include "index/attributes/attribute_table.h"
#include "index/attributes/string_sorter.h"

namespace driftless {

// Gives each added attribute an ID, even a repeated one, and replaces the IDs with ordinals at the end. It
// refers to the strings of its input.
class AttributeTableBuilder {
 public:
  void add_row(const RowAttributes& row) {
    // Most rows have the fields of the previous one, in the order of the map.
    auto next_field = field_ids_.begin();
    for (const FieldAttributes& field : row) {
      if (next_field == field_ids_.end() || next_field->first != field.field) {
        next_field = field_ids_.try_emplace(field.field).first;
      }
      std::vector<uint32_t>& ids = next_field++->second;
      for (const std::string& attribute : field.attributes) {
        run_attributes_.push_back(added_attributes_.size());
        add_attribute(ids, attribute);
      }
    }
    finish_run(1);
  }

  void repeat_last_row() { ++first_rows_.back(); }

  void add_table(const AttributeTable& table) {
    const AttributeDictionary& dictionary = table.dictionary_;
    const auto first_id = static_cast<uint32_t>(added_attributes_.size());
    for (uint32_t field = 0; field < dictionary.get_field_count(); ++field) {
      std::vector<uint32_t>& ids = field_ids_[dictionary.get_field_name(field)];
      dictionary.visit_attributes(field, dictionary.get_ordinals({field, field + 1}),
                                  [&](std::string_view attribute, const AttributeRange& /*range*/) {
                                    auto* copy =
                                        static_cast<char*>(decoded_attributes_.allocate(attribute.size(), 1));
                                    add_attribute(ids, {copy, attribute.copy(copy, attribute.size())});
                                  });
    }
    const RunOrdinals::Reader reader = table.create_reader({0, dictionary.get_field_count()});
    for (uint32_t run = 0; run < table.runs_.get_run_count(); ++run) {
      reader.visit_ordinals(run, [&](uint32_t ordinal) { run_attributes_.push_back(first_id + ordinal); });
      // The columns and the list are each ascending.
      const auto ids = std::span(run_attributes_).subspan(run_offsets_.back());
      std::ranges::inplace_merge(ids, std::ranges::is_sorted_until(ids));
      finish_run(table.runs_.get_first_row(run + 1) - table.runs_.get_first_row(run));
    }
  }

  AttributeTable::Pointer build_table() {
    number_attributes();
    coalesce_runs();
    // Expanding short runs would cost a filter more than they save.
    if (first_rows_.back() + 1 > first_rows_.size() &&
        count_row_attributes() < kMinMeanRunLength * run_attributes_.size()) {
      split_runs();
    }
    auto table = std::make_shared<AttributeTable>();
    table->runs_ = RowRuns(first_rows_);
    table->run_ordinals_ = RunOrdinals(fields_, run_offsets_, run_attributes_);
    table->dictionary_ = AttributeDictionary(fields_, attributes_, store_postings(*table));
    table->decoded_size_bytes_ = compute_decoded_size_bytes();
    table->store_checksums();
    return table;
  }

 private:
  static constexpr size_t kMinMeanRunLength = 3;

  void add_attribute(std::vector<uint32_t>& ids, std::string_view attribute) {
    ids.push_back(added_attributes_.size());
    added_attributes_.push_back(attribute);
  }

  // Ends a run with the attributes that were added since the last one.
  void finish_run(uint32_t row_count) {
    run_offsets_.push_back(run_attributes_.size());
    first_rows_.push_back(first_rows_.back() + row_count);
  }

  // Sets fields_ and attributes_, and replaces the IDs in run_attributes_ with ordinals.
  void number_attributes() {
    std::vector<uint32_t> ordinals(added_attributes_.size());
    attributes_.reserve(added_attributes_.size());
    StringSorter sorter(added_attributes_);
    for (const auto& [name, ids] : field_ids_) {
      const auto first_ordinal = static_cast<uint32_t>(attributes_.size());
      for (const StringSorter::Entry& entry : sorter.sort_strings(ids)) {
        if (!entry.is_duplicate) {
          attributes_.push_back(added_attributes_[entry.id]);
        }
        ordinals[entry.id] = attributes_.size() - 1;
      }
      fields_.push_back({name, {first_ordinal, static_cast<uint32_t>(attributes_.size())}});
    }
    for (uint32_t& attribute : run_attributes_) {
      attribute = ordinals[attribute];
    }
  }

  // Removes all runs, and passes the attributes and the row count of each to add_runs.
  template <typename AddRuns>
  void rewrite_runs(const AddRuns& add_runs) {
    const std::vector<uint32_t> attributes = std::exchange(run_attributes_, {});
    const std::vector<uint32_t> offsets = std::exchange(run_offsets_, {0});
    const std::vector<uint32_t> first_rows = std::exchange(first_rows_, {0});
    run_attributes_.reserve(attributes.size());
    for (size_t run = 0; run + 1 < offsets.size(); ++run) {
      add_runs(std::span(attributes).subspan(offsets[run], offsets[run + 1] - offsets[run]),
               first_rows[run + 1] - first_rows[run]);
    }
  }

  void add_run(std::span<const uint32_t> attributes, uint32_t row_count) {
    run_attributes_.insert(run_attributes_.end(), attributes.begin(), attributes.end());
    finish_run(row_count);
  }

  // Joins adjacent runs with equal attributes.
  void coalesce_runs() {
    rewrite_runs([this](std::span<const uint32_t> attributes, uint32_t row_count) {
      if (run_offsets_.size() > 1 &&
          std::ranges::equal(attributes, std::span(run_attributes_).subspan(run_offsets_.end()[-2]))) {
        first_rows_.back() += row_count;
      } else {
        add_run(attributes, row_count);
      }
    });
  }

  // Makes each row a run.
  void split_runs() {
    rewrite_runs([this](std::span<const uint32_t> attributes, uint32_t row_count) {
      for (; row_count > 0; --row_count) {
        add_run(attributes, 1);
      }
    });
  }

  size_t count_row_attributes() const {
    size_t attribute_count = 0;
    for (size_t run = 0; run + 1 < run_offsets_.size(); ++run) {
      attribute_count +=
          size_t{run_offsets_[run + 1] - run_offsets_[run]} * (first_rows_[run + 1] - first_rows_[run]);
    }
    return attribute_count;
  }

  size_t compute_decoded_size_bytes() const {
    size_t size_bytes =
        sizeof(uint32_t) * (run_offsets_.size() + run_attributes_.size() + attributes_.size());
    for (const AttributeDictionary::FieldInput& field : fields_) {
      size_bytes += sizeof(field) + field.name.size();
    }
    for (const std::string_view attribute : attributes_) {
      size_bytes += attribute.size();
    }
    return size_bytes;
  }

  // Returns where the postings of each attribute begin, and then their end.
  std::vector<uint32_t> store_postings(AttributeTable& table) const {
    const uint32_t bitmap_length = table.get_bitmap_length();
    std::vector<uint32_t> offsets(attributes_.size() + 1);
    for (const uint32_t ordinal : run_attributes_) {
      ++offsets[ordinal + 1];
    }
    for (uint32_t ordinal = 0; ordinal < attributes_.size(); ++ordinal) {
      if (offsets[ordinal + 1] >= bitmap_length) {
        table.bitmap_offsets_.push_back(offsets[ordinal]);
      }
      offsets[ordinal + 1] = offsets[ordinal] + std::min(offsets[ordinal + 1], bitmap_length);
    }
    table.postings_.resize(offsets.back());
    std::vector<uint32_t> list_ends = offsets;
    for (uint32_t run = 0, index = 0; run < table.runs_.get_run_count(); ++run) {
      for (; index < run_offsets_[run + 1]; ++index) {
        if (const uint32_t ordinal = run_attributes_[index];
            offsets[ordinal + 1] - offsets[ordinal] == bitmap_length) {
          table.postings_[offsets[ordinal] + run / 16] |= 1 << (run % 16);
        } else {
          table.postings_[list_ends[ordinal]++] = run;
        }
      }
    }
    return offsets;
  }

  std::pmr::monotonic_buffer_resource decoded_attributes_;
  std::vector<std::string_view> added_attributes_;  // By ID.
  std::map<std::string_view, std::vector<uint32_t>> field_ids_;
  std::vector<AttributeDictionary::FieldInput> fields_;
  std::vector<std::string_view> attributes_;  // By ordinal.
  std::vector<uint32_t> first_rows_ = {0};    // Of each run, and then the row count.
  std::vector<uint32_t> run_offsets_ = {0};
  std::vector<uint32_t> run_attributes_;
};

AttributeTable::Pointer AttributeTable::build_from_rows(std::span<const RowAttributesPointer> rows) {
  AttributeTableBuilder builder;
  for (size_t index = 0; index < rows.size(); ++index) {
    if (index > 0 && rows[index] == rows[index - 1]) {
      builder.repeat_last_row();
    } else {
      builder.add_row(*rows[index]);
    }
  }
  return builder.build_table();
}

AttributeTable::Pointer AttributeTable::concatenate_tables(std::span<const Pointer> tables) {
  AttributeTableBuilder builder;
  for (const Pointer& table : tables) {
    builder.add_table(*table);
  }
  return builder.build_table();
}

}  // namespace driftless
