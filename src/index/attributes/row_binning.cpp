#include "index/attributes/row_binning.h"

namespace driftless {
namespace {

constexpr uint32_t kNoBin = UINT32_MAX;

// Returns the ranges of the ordinals with a count. Decoding a short gap is faster than starting again.
std::vector<OrdinalRange> list_counted_ranges(std::span<const uint32_t> counts, OrdinalRange ordinals) {
  constexpr uint32_t kMaxGapSize = 16;
  std::vector<OrdinalRange> ranges;
  for (uint32_t ordinal = ordinals.begin; ordinal < ordinals.end; ++ordinal) {
    if (counts[ordinal] == 0) {
      continue;
    }
    if (ranges.empty() || ordinal > ranges.back().end + kMaxGapSize) {
      ranges.push_back({ordinal});
    }
    ranges.back().end = ordinal + 1;
  }
  return ranges;
}

// Returns the last of the bins whose bound is not greater than attribute, which holds for the first. It takes
// time logarithmic in the distance from that.
uint32_t find_bin(std::span<const std::string> bounds, OrdinalRange bins, std::string_view attribute) {
  uint32_t step = 1;
  for (; step < bins.get_size() && bounds[bins.begin + step] <= attribute; step *= 2) {
    bins.begin += step;
  }
  for (step /= 2; step > 0; step /= 2) {
    bins.begin += step < bins.get_size() && bounds[bins.begin + step] <= attribute ? step : 0;
  }
  return bins.begin;
}

void sort_samples(std::vector<AttributeBins::Sample>& samples, size_t prefix_length) {
  std::vector<std::pair<uint64_t, AttributeBins::Sample*>> entries;
  entries.reserve(samples.size());
  for (AttributeBins::Sample& sample : samples) {
    entries.emplace_back(compute_sort_key(std::string_view(sample.attribute).substr(prefix_length)), &sample);
  }
  std::ranges::sort(entries, [](const auto& left, const auto& right) {
    return left.first != right.first ? left.first < right.first
                                     : left.second->attribute < right.second->attribute;
  });
  std::vector<AttributeBins::Sample> sorted_samples;
  sorted_samples.reserve(samples.size());
  for (const auto& [sort_key, sample] : entries) {
    sorted_samples.push_back(std::move(*sample));
  }
  samples = std::move(sorted_samples);
}

}  // namespace

template <typename Visitor>
void RowBinning::TableSlice::visit_runs(const Visitor& visit) const {
  const RowRuns& runs = part.table->get_runs();
  for (uint32_t run = part.find_run(rows.begin), row = rows.begin; row < rows.end; ++run) {
    const uint32_t end_row = std::min(rows.end, part.first_row + runs.get_first_row(run + 1));
    visit(run, OrdinalRange{std::exchange(row, end_row), end_row});
  }
}

RowBinning::RowBinning(std::span<const SegmentInput> segments, uint32_t sample_interval)
    : sample_interval_(sample_interval) {
  segments_.reserve(segments.size());
  for (const SegmentInput& input : segments) {
    segments_.push_back({input});
  }
}

void RowBinning::sample_segment(size_t segment) {
  SegmentState& state = segments_[segment];
  const auto [first_row, end_row] = state.input.rows;
  for (AttributeIndex::Part& part : state.input.attributes->list_parts_with_buffer(end_row)) {
    const OrdinalRange rows{std::max(first_row, part.first_row),
                            std::min(end_row, part.first_row + part.table->get_row_count())};
    if (rows.begin < rows.end && part.table->verify_checksum()) {
      sample_slice(state.slices.emplace_back(TableSlice{std::move(part), rows}), state.fields);
    }
  }
}

// Takes every sample_interval_-th occurrence of each field, in the order of the attributes.
void RowBinning::sample_slice(TableSlice& slice, SampleMap& fields) const {
  const AttributeDictionary& dictionary = slice.part.table->get_dictionary();
  const OrdinalRange all_fields{0, dictionary.get_field_count()};
  std::vector<uint32_t>& counts = slice.values;
  counts.resize(dictionary.get_ordinals(all_fields).end);
  const RunOrdinals::Reader reader = slice.part.table->create_reader(all_fields);
  slice.visit_runs([&](uint32_t run, OrdinalRange rows) {
    reader.visit_ordinals(run, [&](uint32_t ordinal) { counts[ordinal] += rows.get_size(); });
  });
  for (uint32_t field = 0; field < all_fields.end; ++field) {
    const OrdinalRange ordinals = dictionary.get_ordinals({field, field + 1});
    const auto decode_attribute = [&](uint32_t ordinal) {
      std::string result;
      dictionary.visit_attributes(
          field, {ordinal, ordinal + 1},
          [&](std::string_view attribute, const AttributeRange& /*range*/) { result = attribute; });
      return result;
    };
    FieldSamples& samples = fields[dictionary.get_field_name(field)];
    std::string min_attribute = decode_attribute(ordinals.begin);
    // Tables with similar attributes would otherwise take their samples at the same ranks.
    uint32_t remainder = hash_bytes(min_attribute, slice.part.table->get_size_bytes()) % sample_interval_;
    if (samples.min_attribute.empty() || min_attribute < samples.min_attribute) {
      samples.min_attribute = std::move(min_attribute);
    }
    samples.max_attribute = std::max(samples.max_attribute, decode_attribute(ordinals.end - 1));
    for (uint32_t ordinal = ordinals.begin; ordinal < ordinals.end; ++ordinal) {
      samples.occurrence_count += counts[ordinal];
      remainder += counts[ordinal];
      if (remainder >= sample_interval_) {
        samples.samples.push_back({decode_attribute(ordinal), remainder - remainder % sample_interval_});
        remainder %= sample_interval_;
      }
    }
  }
}

AttributeBins RowBinning::choose_bins() {
  size_t row_count = 0;
  std::map<std::string_view, std::vector<FieldSamples*>> field_parts;
  for (SegmentState& segment : segments_) {
    row_count += segment.input.rows.get_size();
    for (auto& [name, samples] : segment.fields) {
      field_parts[name].push_back(&samples);
    }
  }
  std::vector<AttributeBins::FieldInput> fields;
  std::vector<std::pair<size_t, size_t>> counted_fields;  // The occurrence count and the index of each.
  for (const auto& [name, parts] : field_parts) {
    std::vector<AttributeBins::Sample> samples = {{parts.front()->min_attribute},
                                                  {parts.front()->max_attribute}};
    counted_fields.emplace_back(0, fields.size());
    for (FieldSamples* part : parts) {
      counted_fields.back().first += part->occurrence_count;
      samples[0].attribute = std::min(samples[0].attribute, part->min_attribute);
      samples[1].attribute = std::max(samples[1].attribute, part->max_attribute);
      std::ranges::move(std::exchange(part->samples, {}), std::back_inserter(samples));
    }
    fields.push_back({name, std::move(samples)});
  }
  std::ranges::sort(counted_fields);
  for (size_t occurrence_count = 0; const auto& [count, index] : counted_fields) {
    std::vector<AttributeBins::Sample>& samples = fields[index].samples;
    occurrence_count += count;
    if (occurrence_count > kMaxOccurrencesPerRow * row_count) {
      fields[index].is_binned = false;
      samples.resize(2);
    }
    sort_samples(samples, count_common_bytes(samples[0].attribute, samples[1].attribute));
  }
  AttributeBins bins(fields, row_count, sample_interval_);
  decode_bins(bins);
  return bins;
}

void RowBinning::decode_bins(const AttributeBins& bins) {
  const AttributeDictionary& bounds = bins.get_bounds();
  bounds_.reserve(bins.get_bin_count());
  for (uint32_t field = 0; field < bounds.get_field_count(); ++field) {
    bounds.visit_attributes(field, bounds.get_ordinals({field, field + 1}),
                            [&](std::string_view bound, const AttributeRange& range) {
                              bounds_.emplace_back(bound);
                              occurrence_counts_.push_back(range.postings.get_size());
                            });
  }
  dense_indexes_.assign(bins.get_bin_count(), bins.get_dense_fields().size());
  for (const AttributeBins::DenseField& dense : bins.get_dense_fields()) {
    const OrdinalRange field_bins = bounds.get_ordinals({dense.field, dense.field + 1});
    std::fill_n(&dense_indexes_[field_bins.begin], field_bins.get_size(), missing_bins_.size());
    occurrence_counts_[missing_bins_.emplace_back(field_bins.end - 1)] = dense.missing_row_count;
  }
}

void RowBinning::replace_counts_with_bins(TableSlice& slice, const AttributeBins& bins) const {
  const AttributeDictionary& dictionary = slice.part.table->get_dictionary();
  for (uint32_t field = 0; field < dictionary.get_field_count(); ++field) {
    const OrdinalRange ordinals = dictionary.get_ordinals({field, field + 1});
    const OrdinalRange bound_field = bins.get_bounds().find_field(dictionary.get_field_name(field));
    if (!bins.is_field_binned(bound_field.begin)) {
      std::fill_n(&slice.values[ordinals.begin], ordinals.get_size(), kNoBin);
      continue;
    }
    OrdinalRange field_bins = bins.get_bounds().get_ordinals(bound_field);
    for (const OrdinalRange counted : list_counted_ranges(slice.values, ordinals)) {
      dictionary.visit_attributes(
          field, counted, [&](std::string_view attribute, const AttributeRange& range) {
            slice.values[range.ordinals.begin] = field_bins.begin = find_bin(bounds_, field_bins, attribute);
          });
    }
  }
}

void RowBinning::bin_segment(size_t segment, const AttributeBins& bins) {
  SegmentState& state = segments_[segment];
  state.bin_indexes.resize(state.input.rows.get_size());
  // By dense index: the first element of state.bins for the last run that has the field.
  std::vector<uint32_t> last_runs(missing_bins_.size() + 1, UINT32_MAX);
  for (TableSlice& slice : state.slices) {
    replace_counts_with_bins(slice, bins);
    const AttributeTable& table = *slice.part.table;
    const RunOrdinals::Reader reader =
        table.create_reader(OrdinalRange{0, table.get_dictionary().get_field_count()});
    slice.visit_runs([&](uint32_t run, OrdinalRange rows) {
      const auto first_index = static_cast<uint32_t>(state.bins.size());
      reader.visit_ordinals(run, [&](uint32_t ordinal) {
        if (const uint32_t bin = slice.values[ordinal]; bin != kNoBin) {
          state.bins.push_back(bin);
          last_runs[dense_indexes_[bin]] = first_index;
        }
      });
      for (size_t index = 0; index < missing_bins_.size(); ++index) {
        if (last_runs[index] != first_index) {
          state.bins.push_back(missing_bins_[index]);
        }
      }
      std::fill_n(&state.bin_indexes[rows.begin - state.input.rows.begin], rows.get_size(),
                  OrdinalRange{first_index, static_cast<uint32_t>(state.bins.size())});
    });
    slice.values = std::vector<uint32_t>();
  }
}

}  // namespace driftless
