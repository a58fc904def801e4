#include "index/attributes/attribute_bins.h"

#include <deque>

#include "index/attributes/packed_array.h"

namespace driftless {
namespace {

// Returns the least string that is greater than attribute.
std::string make_successor(const std::string& attribute) {
  return attribute + '\0';
}

}  // namespace

AttributeBins::AttributeBins(std::span<const FieldInput> fields, size_t row_count, uint32_t sample_interval)
    : sample_interval_(sample_interval) {
  std::vector<AttributeDictionary::FieldInput> bound_fields;
  std::vector<std::string_view> bounds;
  std::vector<uint32_t> occurrence_offsets = {0};
  std::deque<std::string> successors;
  const auto add_bin = [&](std::string_view bound, uint32_t occurrence_count) {
    bounds.push_back(bound);
    occurrence_offsets.push_back(occurrence_offsets.back() + occurrence_count);
  };
  for (const auto& [name, samples, is_binned] : fields) {
    const auto first_bin = static_cast<uint32_t>(bounds.size());
    for (auto sample = samples.begin(); sample != samples.end();) {
      const std::string& attribute = sample->attribute;
      uint32_t occurrence_count = 0;
      for (; sample != samples.end() && sample->attribute == attribute; ++sample) {
        occurrence_count += sample->occurrence_count;
      }
      add_bin(attribute, occurrence_count);
      if (sample == samples.end() ||
          (occurrence_count > sample_interval && sample->attribute != make_successor(attribute))) {
        add_bin(successors.emplace_back(make_successor(attribute)), 0);
      }
    }
    if (!is_binned) {
      unbinned_fields_.push_back(bound_fields.size());
    } else if (const uint32_t count = occurrence_offsets.back() - occurrence_offsets[first_bin];
               count > row_count / 2) {
      dense_fields_.push_back({static_cast<uint32_t>(bound_fields.size()), count,
                               static_cast<uint32_t>(row_count - std::min<size_t>(count, row_count))});
    }
    bound_fields.push_back({name, {first_bin, static_cast<uint32_t>(bounds.size())}});
  }
  bounds_ = AttributeDictionary(bound_fields, bounds, occurrence_offsets);
}

std::optional<BinSelection> AttributeBins::select_bins(const Condition& condition) const {
  BinSelection selection{.is_negated = condition.negated};
  const OrdinalRange fields = bounds_.find_fields(condition.fields);
  for (uint32_t field = fields.begin; field < fields.end; ++field) {
    if (!is_field_binned(field)) {
      return std::nullopt;
    }
    select_field_bins(field, condition, selection);
  }
  const auto dense = std::ranges::find(dense_fields_, fields.begin, &DenseField::field);
  if (condition.negated && fields.get_size() == 1 && dense != dense_fields_.end() &&
      2 * selection.occurrence_count > size_t{dense->occurrence_count} + dense->missing_row_count) {
    return invert_selection(*dense, selection);
  }
  return selection;
}

BinSelection AttributeBins::invert_selection(const DenseField& field, const BinSelection& selection) const {
  BinSelection inverse{.occurrence_count = field.occurrence_count - selection.occurrence_count +
                                           field.missing_row_count + sample_interval_};
  OrdinalRange remaining_bins = bounds_.get_ordinals({field.field, field.field + 1});
  for (const OrdinalRange bins : selection.ranges) {
    if (remaining_bins.begin < bins.begin) {
      inverse.ranges.push_back({remaining_bins.begin, bins.begin});
    }
    remaining_bins.begin = bins.end;
  }
  inverse.ranges.push_back(remaining_bins);
  return inverse;
}

// A positive condition takes the bins that overlap its intervals, and a negated one those within them.
void AttributeBins::select_field_bins(uint32_t field, const Condition& condition,
                                      BinSelection& selection) const {
  const OrdinalRange field_bins = bounds_.get_ordinals({field, field + 1});
  AttributeDictionary::Position end;
  for (const AttributeInterval& interval : condition.intervals) {
    const AttributeDictionary::Position begin = bounds_.find_lower_bound(field, interval.begin, end.block);
    end = bounds_.find_lower_bound(field, interval.end, begin.block);
    // Returns the bin of attribute, or the first. Only a bound in the interval can equal its beginning.
    const auto find_bin = [&](const std::string& attribute, AttributeDictionary::Position position) {
      if (begin.ordinal < end.ordinal) {
        position = bounds_.find_lower_bound(field, make_successor(attribute), position.block);
      }
      return std::max(position.ordinal, field_bins.begin + 1) - 1;
    };
    const OrdinalRange bins = condition.negated ? OrdinalRange{begin.ordinal, find_bin(interval.end, end)}
                                                : OrdinalRange{find_bin(interval.begin, begin),
                                                               std::min(end.ordinal, field_bins.end - 1)};
    if (bins.begin >= bins.end) {
      continue;
    }
    selection.occurrence_count +=
        end.posting_offset - begin.posting_offset + (condition.negated ? 0 : sample_interval_);
    if (!selection.ranges.empty() && selection.ranges.back().end >= bins.begin) {
      selection.ranges.back().end = bins.end;
    } else {
      selection.ranges.push_back(bins);
    }
  }
}

uint64_t AttributeBins::compute_checksum(uint64_t seed) const {
  return bounds_.compute_checksum(hash_elements(unbinned_fields_, hash_elements(dense_fields_, seed)));
}

}  // namespace driftless
