#include "index/attributes/attribute_table.h"

#include <absl/container/inlined_vector.h>

#include <ranges>

#include "index/attributes/restricted_runs.h"
#include "index/prefetch.h"

namespace driftless {
namespace {

constexpr WorkCost kAttributeDecodingCost{100};
constexpr WorkCost kAttributeHashCost{150};

}  // namespace

size_t AttributeTable::get_size_bytes() const {
  return runs_.get_size_bytes() + dictionary_.get_size_bytes() + run_ordinals_.get_size_bytes() +
         std::span(postings_).size_bytes();
}

void AttributeTable::visit_attribute(
    uint32_t ordinal, absl::FunctionRef<void(uint32_t field, std::string_view attribute)> visit) const {
  const uint32_t field = dictionary_.find_field_of_attribute(ordinal);
  dictionary_.visit_attributes(
      field, {ordinal, ordinal + 1},
      [&](std::string_view attribute, const AttributeRange& /*range*/) { visit(field, attribute); });
}

RowAttributes AttributeTable::get_attributes(uint32_t run) const {
  absl::InlinedVector<uint32_t, 16> ordinals;
  create_reader({0, dictionary_.get_field_count()}).visit_ordinals(run, [&](uint32_t ordinal) {
    ordinals.push_back(ordinal);
  });
  std::ranges::sort(ordinals);
  RowAttributes fields;
  for (std::optional<uint32_t> previous_field; const uint32_t ordinal : ordinals) {
    visit_attribute(ordinal, [&](uint32_t field, std::string_view attribute) {
      if (std::exchange(previous_field, field) != field) {
        fields.push_back({std::string(dictionary_.get_field_name(field))});
      }
      fields.back().attributes.emplace_back(attribute);
    });
  }
  return fields;
}

ValueDigest AttributeTable::compute_group_key(const Grouping& grouping, uint32_t run, WorkCost& cost) const {
  const RunOrdinals::Reader reader = create_reader(dictionary_.find_field(grouping.get_field()));
  AttributeDigests digests;
  reader.visit_ordinals(run, [&](uint32_t ordinal) {
    visit_attribute(ordinal, [&](uint32_t /*field*/, std::string_view attribute) {
      digests.push_back(compute_attribute_digest(grouping, attribute));
    });
    cost += kAttributeDecodingCost + kAttributeHashCost;
  });
  cost += WorkCost(reader.count_reads(run));
  return combine_attribute_digests(std::move(digests));
}

void AttributeTable::compute_group_keys(const Grouping& grouping, std::span<ValueDigest> keys,
                                        WorkCost& cost) const {
  const OrdinalRange fields = dictionary_.find_field(grouping.get_field());
  if (fields.get_size() == 0) {
    return;
  }
  const OrdinalRange ordinals = dictionary_.get_ordinals(fields);
  std::vector<ValueDigest> hashes;
  hashes.reserve(ordinals.get_size());
  dictionary_.visit_attributes(fields.begin, ordinals,
                               [&](std::string_view attribute, const AttributeRange& /*range*/) {
                                 hashes.push_back(compute_attribute_digest(grouping, attribute));
                               });
  const RunOrdinals::Reader reader = create_reader(fields);
  for (uint32_t run = 0; run < runs_.get_run_count(); ++run) {
    AttributeDigests digests;
    reader.visit_ordinals(run,
                          [&](uint32_t ordinal) { digests.push_back(hashes[ordinal - ordinals.begin]); });
    std::fill(keys.begin() + runs_.get_first_row(run), keys.begin() + runs_.get_first_row(run + 1),
              combine_attribute_digests(std::move(digests)));
  }
  cost += kAttributeHashCost * hashes.size() +
          WorkCost(get_row_count() + runs_.get_run_count() * reader.count_mean_reads());
}

bool AttributeTable::satisfies_condition(const Condition& condition, uint32_t run, WorkCost& cost) const {
  if (condition.restriction) {
    return is_run_admitted(*condition.restriction, *this, run, cost);
  }
  const OrdinalRange fields = dictionary_.find_fields(condition.fields);
  const RunOrdinals::Reader reader = create_reader(fields);
  cost += WorkCost(reader.count_reads(run));
  const bool has_match = reader.find_ordinal(run, [&](uint32_t ordinal) {
    cost += kAttributeDecodingCost;
    const uint32_t field =
        fields.get_size() == 1 ? fields.begin : dictionary_.find_field_of_attribute(ordinal);
    bool is_match = false;
    if (dictionary_.may_be_in_intervals(field, ordinal, condition.intervals)) {
      dictionary_.visit_attributes(field, {ordinal, ordinal + 1},
                                   [&](std::string_view attribute, const AttributeRange& /*range*/) {
                                     is_match = condition.matches_attribute(attribute);
                                   });
    }
    return is_match;
  });
  return condition.negated != has_match;
}

RunOrdinals::Reader AttributeTable::create_reader(const Condition& condition) const {
  return create_reader(dictionary_.find_fields(condition.fields));
}

size_t AttributeTable::find_attributes(const Condition& condition,
                                       std::vector<AttributeRange>& attributes) const {
  const OrdinalRange fields = dictionary_.find_fields(condition.fields);
  size_t lookup_count = 0;
  for (uint32_t field = fields.begin; field < fields.end; ++field) {
    lookup_count += dictionary_.find_attributes(field, condition.intervals, attributes);
  }
  return lookup_count;
}

void AttributeTable::prefetch_lookups(std::span<const AttributeTable* const> tables, const Filter& filter) {
  for (const AttributeTable* table : tables) {
    prefetch_bytes(table, sizeof(AttributeTable));
  }
  std::vector<const AttributeDictionary*> dictionaries(tables.size());
  std::ranges::transform(tables, dictionaries.begin(), [](const AttributeTable* table) {
    return table->is_damaged() ? nullptr : &table->dictionary_;
  });
  AttributeDictionary::prefetch_lookups(dictionaries, filter.conditions,
                                        [&](size_t index, uint32_t posting_offset) {
                                          prefetch_address(tables[index]->postings_.data() + posting_offset);
                                        });
}

void AttributeTable::prefetch_tests(std::span<const TableRow> rows, const Filter& filter) {
  constexpr size_t kMaxConditionCount = 4;
  struct Test {
    const AttributeDictionary* dictionary;
    uint32_t field;
    uint32_t run;
    RunOrdinals::Reader reader;
  };
  for (const auto [table, row] : rows) {
    table->dictionary_.prefetch_fields();
    table->run_ordinals_.prefetch_columns();
    if (!table->is_damaged() && !table->runs_.is_identity()) {
      table->runs_.prefetch_sample(row);
    }
  }
  for (const auto [table, row] : rows) {
    if (!table->is_damaged() && !table->runs_.is_identity()) {
      table->runs_.prefetch_offsets(row);
    }
  }
  absl::InlinedVector<Test, 64> tests;
  absl::InlinedVector<const AttributeInterval*, 2 * kMaxConditionCount> tested_fields;
  for (const Condition& condition : filter.conditions | std::views::take(kMaxConditionCount)) {
    if (condition.restriction) {
      std::ranges::copy(condition.restriction->get_fields(), std::back_inserter(tested_fields));
    } else {
      tested_fields.push_back(&condition.fields);
    }
  }
  for (const auto [table, row] : rows) {
    for (const AttributeInterval* names :
         tested_fields | std::views::take(table->is_damaged() ? 0 : kMaxConditionCount)) {
      if (const OrdinalRange fields = table->dictionary_.find_fields(*names); fields.get_size() == 1) {
        tests.push_back(
            {&table->dictionary_, fields.begin, table->runs_.find_run(row), table->create_reader(fields)});
        tests.back().reader.prefetch_run(tests.back().run);
      }
    }
  }
  for (const Test& test : tests) {
    test.reader.visit_ordinals(
        test.run, [&](uint32_t ordinal) { test.dictionary->prefetch_block(test.field, ordinal); });
  }
  for (const Test& test : tests) {
    test.reader.visit_ordinals(
        test.run, [&](uint32_t ordinal) { test.dictionary->prefetch_entry(test.field, ordinal); });
  }
}

void AttributeTable::insert_runs(const AttributeRange& attributes, RowBitmap& runs) const {
  const std::span postings(postings_);
  auto [begin, end] = attributes.postings;
  if (end - begin >= get_bitmap_length()) {
    for (auto bitmap = std::ranges::lower_bound(bitmap_offsets_, begin);
         bitmap != bitmap_offsets_.end() && *bitmap < end; ++bitmap) {
      runs.insert_rows(postings.subspan(begin, *bitmap - begin));
      runs.insert_bits(std::as_bytes(postings.subspan(*bitmap, get_bitmap_length())));
      begin = *bitmap + get_bitmap_length();
    }
  }
  runs.insert_rows(postings.subspan(begin, end - begin));
}

uint64_t AttributeTable::compute_run_checksum() const {
  return hash_elements(bitmap_offsets_, runs_.compute_checksum());
}

uint64_t AttributeTable::compute_checksum() const {
  const uint64_t seed =
      hash_elements(posting_checksums_.get_checksums(), run_checksum_) + compute_run_checksum();
  return hash_elements(postings_, run_ordinals_.compute_checksum(dictionary_.compute_checksum(seed)));
}

void AttributeTable::store_checksums() {
  run_checksum_ = compute_run_checksum();
  posting_checksums_ = ChunkChecksums(view_element_bytes(postings_));
  checksum_ = compute_checksum();
}

// FilterEvaluation reads only the dictionary if a positive condition has no attribute in the table. For a
// single positive condition, it also reads the postings and the runs. Otherwise it may read anything.
bool AttributeTable::matches_filter_checksums(const Filter& filter) const {
  bool accepts_no_row = false;
  std::vector<AttributeRange> attributes;
  for (const Condition& condition : filter.conditions) {
    if (!dictionary_.matches_field_checksums(condition.fields)) {
      return false;
    }
    attributes.clear();
    if (!condition.undecided_intervals.empty()) {
      find_attributes({condition.fields, condition.undecided_intervals}, attributes);
    }
    if (!attributes.empty()) {
      return matches_checksum();  // check_ranges_are_decided() reads their rows.
    }
    find_attributes(condition, attributes);
    accepts_no_row |= !condition.negated && attributes.empty();
  }
  if (accepts_no_row) {
    return compute_run_checksum() == run_checksum_;
  }
  if (filter.conditions.size() != 1 || filter.conditions.front().negated) {
    return matches_checksum();
  }
  size_t verified_end = 0;  // The ranges ascend, and many may lie in one chunk.
  return compute_run_checksum() == run_checksum_ &&
         std::ranges::all_of(attributes, [&](const AttributeRange& range) {
           constexpr size_t kChunkBytes = ChunkChecksums::kChunkBytes;
           const size_t end = range.postings.end * sizeof(uint16_t);
           const size_t begin =
               std::max(range.postings.begin * sizeof(uint16_t),
                        std::exchange(verified_end, (end + kChunkBytes - 1) / kChunkBytes * kChunkBytes));
           return posting_checksums_.matches_range(view_element_bytes(postings_), begin, end);
         });
}

bool AttributeTable::verify_checksum() const {
  if (!matches_checksum()) {
    mark_damaged();
  }
  return !is_damaged();
}

}  // namespace driftless
