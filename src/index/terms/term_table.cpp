#include "index/terms/term_table.h"

#include <ranges>

namespace driftless {
namespace {

template <typename Element>
uint64_t hash_elements(const std::vector<Element>& elements, uint64_t seed) {
  return hash_bytes({reinterpret_cast<const char*>(elements.data()), elements.size() * sizeof(Element)},
                    seed);
}

}  // namespace

size_t TermTable::get_size_bytes() const {
  return runs_.get_size_bytes() + field_names_.get_size_bytes() + field_offsets_.get_size_bytes() +
         terms_.get_size_bytes() + run_offsets_.get_size_bytes() + run_ordinals_.get_size_bytes() +
         posting_offsets_.get_size_bytes() + std::span(postings_).size_bytes();
}

RowTerms TermTable::get_terms(uint32_t run) const {
  RowTerms fields;
  uint32_t field_end = 0;
  for (const uint32_t index : std::views::iota(run_offsets_[run], run_offsets_[run + 1])) {
    const uint32_t ordinal = run_ordinals_[index];
    if (ordinal >= field_end) {
      const uint32_t field =
          *std::ranges::partition_point(std::views::iota(0U, field_count_),
                                        [&](uint32_t other) { return field_offsets_[other + 1] <= ordinal; });
      field_end = field_offsets_[field + 1];
      fields.push_back({std::string(field_names_[field])});
    }
    fields.back().terms.emplace_back(terms_[ordinal]);
  }
  return fields;
}

OrdinalRange TermTable::find_field_terms(std::string_view field) const {
  const uint32_t field_index = field_names_.find_lower_bound(0, field_count_, field);
  if (field_index == field_count_ || field_names_[field_index] != field) {
    return {};
  }
  return {field_offsets_[field_index], field_offsets_[field_index + 1]};
}

size_t TermTable::add_group_keys(std::string_view field, std::span<uint64_t> keys) const {
  const OrdinalRange terms = find_field_terms(field);
  size_t posting_count = 0;
  for (uint32_t ordinal = terms.begin; ordinal < terms.end; ++ordinal) {
    const auto add_hash = [&, hash = hash_term(terms_[ordinal])](uint32_t run) {
      for (const uint32_t row : std::views::iota(runs_.get_first_row(run), runs_.get_first_row(run + 1))) {
        keys[row] += hash;
        ++posting_count;
      }
    };
    const OrdinalRange term{ordinal, ordinal + 1};
    if (std::ranges::binary_search(bitmap_ordinals_, ordinal)) {
      RowBitmap runs(runs_.get_run_count());
      insert_runs(term, runs);
      runs.visit_rows(add_hash);
    } else {
      std::ranges::for_each(std::span(postings_).subspan(posting_offsets_[ordinal], count_postings(term)),
                            add_hash);
    }
  }
  return posting_count;
}

uint64_t TermTable::compute_group_key(std::string_view field, uint32_t run) const {
  const OrdinalRange terms = find_field_terms(field);
  uint64_t key = 0;
  for (const uint32_t index : std::views::iota(run_offsets_[run], run_offsets_[run + 1])) {
    if (const uint32_t ordinal = run_ordinals_[index]; ordinal >= terms.begin && ordinal < terms.end) {
      key += hash_term(terms_[ordinal]);
    }
  }
  return key;
}

OrdinalRange TermTable::find_fields(const TermInterval& names) const {
  const uint32_t begin = field_names_.find_lower_bound(0, field_count_, names.begin);
  return {begin, field_names_.find_near_lower_bound(begin, field_count_, names.end)};
}

bool TermTable::satisfies_condition(const Condition& condition, uint32_t run) const {
  const auto indexes = std::views::iota(run_offsets_[run], run_offsets_[run + 1]);
  const OrdinalRange fields = find_fields(condition.fields);
  const OrdinalRange terms{field_offsets_[fields.begin], field_offsets_[fields.end]};
  return condition.negated != std::ranges::any_of(indexes, [&](uint32_t index) {
           const uint32_t ordinal = run_ordinals_[index];
           return ordinal >= terms.begin && ordinal < terms.end && condition.matches_term(terms_[ordinal]);
         });
}

// Skips alternately in the intervals and in the terms, so the shorter list bounds the iteration count.
std::vector<OrdinalRange> TermTable::find_terms(const Condition& condition) const {
  std::vector<OrdinalRange> ranges;
  const OrdinalRange fields = find_fields(condition.fields);
  for (uint32_t field = fields.begin; field < fields.end; ++field) {
    auto interval = condition.intervals.begin();
    for (uint32_t ordinal = field_offsets_[field], end = field_offsets_[field + 1]; ordinal < end;
         ++interval) {
      if (interval != condition.intervals.begin()) {
        interval = std::partition_point(interval, condition.intervals.end(), [&](const TermInterval& other) {
          return other.end <= terms_[ordinal];
        });
      }
      if (interval == condition.intervals.end()) {
        break;
      }
      const uint32_t begin = terms_.find_lower_bound(ordinal, end, interval->begin);
      ordinal = terms_.find_near_lower_bound(begin, end, interval->end);
      if (begin < ordinal) {
        ranges.push_back({begin, ordinal});
      }
    }
  }
  return ranges;
}

size_t TermTable::count_postings(OrdinalRange terms) const {
  return posting_offsets_[terms.end] - posting_offsets_[terms.begin];
}

void TermTable::insert_runs(OrdinalRange terms, RowBitmap& runs) const {
  const auto get_postings = [&](OrdinalRange range) {
    return std::span(postings_).subspan(posting_offsets_[range.begin], count_postings(range));
  };
  for (auto bitmap = std::ranges::lower_bound(bitmap_ordinals_, terms.begin);; ++bitmap) {
    const uint32_t list_end = bitmap == bitmap_ordinals_.end() ? terms.end : std::min(terms.end, *bitmap);
    runs.insert_rows(get_postings({terms.begin, list_end}));
    if (list_end == terms.end) {
      return;
    }
    terms.begin = list_end + 1;
    runs.insert_bits(std::as_bytes(get_postings({list_end, terms.begin})));
  }
}

uint64_t TermTable::compute_checksum() const {
  uint64_t checksum = runs_.compute_checksum() + field_count_;
  for (const PackedArray* array : {&field_offsets_, &run_offsets_, &run_ordinals_, &posting_offsets_}) {
    checksum = array->compute_checksum(checksum);
  }
  checksum = terms_.compute_checksum(field_names_.compute_checksum(checksum));
  return hash_elements(postings_, hash_elements(bitmap_ordinals_, checksum));
}

bool TermTable::verify_checksum() const {
  if (compute_checksum() != checksum_) {
    is_damaged_.store(true, std::memory_order_relaxed);
  }
  return !is_damaged();
}

}  // namespace driftless
