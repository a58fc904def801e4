#include "storage/texts/dictionary_training.h"

#include <algorithm>

#include "common/compression.h"
#include "common/hash.h"
#include "common/passages/document_id.h"
#include "compression/symbol_training.h"
#include "storage/shard_store.h"
#include "storage/texts/text_pack.h"

namespace driftless {
namespace {

constexpr uint64_t kSamplePackCount = 8;
constexpr size_t kMaxSampleBytes = 1024;
// One row in this many is no sample, and measures the compression instead.
constexpr Version kProbeStride = 32;
// A longer document counts as several sources, or a shard of few documents would have no symbols.
constexpr Version kMaxSourceVersionCount = 1024;

// A dictionary with fewer samples has a rival in every kPacksPerImmatureRival packs. That training takes as
// long as storing three packs, so an earlier one would dominate the load or the restore of a small shard.
constexpr uint32_t kMinMatureSampleCount = 32768;
constexpr uint64_t kPacksPerImmatureRival = 32;
// The texts may change in kind. This often, a dictionary gets a rival if it has become much worse.
constexpr uint64_t kPacksPerSizeCheck = 64;
constexpr uint32_t kMaxSizePercent = 125;
constexpr uint32_t kMaxRivalSizePercent = 90;

struct DictionarySample {
  std::vector<TrainingText> texts;
  std::vector<std::string> probes;
};

void add_rows(TextRows rows, DictionarySample& sample) {
  std::vector<uint64_t> sources;
  for (const auto& [version, row] : rows) {
    sources.push_back(hash_bytes(get_routing_key(find_row_id(row)), version / kMaxSourceVersionCount));
  }
  PassageRuns::extract_runs(rows);
  for (size_t index = 0; index < rows.size(); ++index) {
    const auto& [version, row] = rows[index];
    // The end of a row outside a run has its metadata.
    std::string text = row.substr(row.size() - std::min(row.size(), kMaxSampleBytes));
    if (version % kProbeStride == 0) {
      sample.probes.push_back(std::move(text));
    } else {
      sample.texts.push_back({std::move(text), sources[index]});
    }
  }
}

Result<DictionarySample> read_sample(VersionRange range, RowGroupSource read_group) {
  DictionarySample sample;
  for (Version version = range.begin; version < range.end; version += kGroupVersionCount) {
    Result<TextRows> rows = read_group(version);
    DRIFTLESS_RETURN_IF_ERROR(rows);
    add_rows(std::move(*rows), sample);
  }
  return sample;
}

proto::PackDictionary make_message(std::string_view symbol_table, const DictionarySample& sample) {
  proto::PackDictionary message;
  message.set_symbol_table(compress_bytes(symbol_table));
  message.set_sample_count(sample.texts.size());
  return message;
}

Result<bool> needs_rival(uint64_t pack_index, const TextDictionary& incumbent, RowGroupSource read_group) {
  if (incumbent.get_message().sample_count() < kMinMatureSampleCount) {
    return pack_index % kPacksPerImmatureRival == 0;
  }
  if (pack_index % kPacksPerSizeCheck != 0) {
    return false;
  }
  return read_sample({pack_index * kPackVersionCount, (pack_index + 1) * kPackVersionCount}, read_group)
      .map([&](const DictionarySample& sample) {
        return incumbent.acquire_compressor()->measure_size_permille(sample.probes) * 100 >
               incumbent.get_message().expected_size_permille() * kMaxSizePercent;
      });
}

}  // namespace

Result<TextDictionaryPointer> choose_pack_dictionary(uint64_t pack_index, uint64_t pack_count,
                                                     const TextDictionaryPointer& incumbent,
                                                     RowGroupSource read_group,
                                                     absl::FunctionRef<bool()> should_stop) {
  const Result<bool> is_needed = incumbent ? needs_rival(pack_index, *incumbent, read_group) : true;
  DRIFTLESS_RETURN_IF_ERROR(is_needed);
  if (!*is_needed) {
    return incumbent;
  }
  const uint64_t end_index = std::min(pack_count, pack_index + kSamplePackCount);
  const VersionRange range{(end_index - std::min(end_index, kSamplePackCount)) * kPackVersionCount,
                           end_index * kPackVersionCount};
  bool has_stopped = false;
  const auto poll_stop = [&] { return has_stopped = has_stopped || (incumbent && should_stop()); };
  const Result<DictionarySample> sample =
      read_sample(range, [&](Version version) { return poll_stop() ? TextRows() : read_group(version); });
  DRIFTLESS_RETURN_IF_ERROR(sample);
  const std::string symbol_table = train_symbol_table(sample->texts, poll_stop);
  if (has_stopped) {
    return incumbent;
  }
  proto::PackDictionary message = make_message(symbol_table, *sample);
  message.set_source_begin_version(range.begin);
  message.set_source_end_version(range.end);
  message.set_expected_size_permille(
      TextDictionary::load(message)->acquire_compressor()->measure_size_permille(sample->probes));
  const bool is_better =
      !incumbent ||
      message.expected_size_permille() * 100 <
          incumbent->acquire_compressor()->measure_size_permille(sample->probes) * kMaxRivalSizePercent;
  return is_better ? TextDictionary::load(message) : incumbent;
}

Result<TextDictionaryPointer> acquire_shared_dictionary(Version begin, Version end,
                                                        RowGroupSource read_group) {
  static Mutex mutex;
  static std::weak_ptr<const TextDictionary> shared;
  static Version sampled_count = 0;
  const MutexLock lock(mutex);
  if (TextDictionaryPointer dictionary = shared.lock(); dictionary && end - begin < 2 * sampled_count) {
    return dictionary;
  }
  return read_sample({begin, end}, read_group).map([&](const DictionarySample& sample) {
    TextDictionaryPointer dictionary =
        TextDictionary::load(make_message(train_symbol_table(sample.texts), sample));
    shared = dictionary;
    sampled_count = end - begin;
    return dictionary;
  });
}

Result<bool> has_only_live_symbols(const TextDictionary& dictionary, RowGroupSource read_group) {
  const SymbolTable* symbols = dictionary.get_symbols();
  if (symbols == nullptr) {
    return false;
  }
  std::vector<bool> are_found(symbols->get_symbol_count());
  for (uint32_t rank = 0; rank < are_found.size(); ++rank) {
    are_found[rank] = symbols->get_symbol(rank).empty();
  }
  const std::shared_ptr<const TextCompressor> compressor = dictionary.acquire_compressor();
  const proto::PackDictionary& message = dictionary.get_message();
  for (Version version = message.source_begin_version(); version < message.source_end_version();
       version += kGroupVersionCount) {
    const Result<DictionarySample> sample = read_sample({version, version + kGroupVersionCount}, read_group);
    DRIFTLESS_RETURN_IF_ERROR(sample);
    for (const TrainingText& text : sample->texts) {
      compressor->get_encoder().mark_symbols(text.text, are_found);
    }
  }
  return std::ranges::count(are_found, false) == 0;
}

}  // namespace driftless
