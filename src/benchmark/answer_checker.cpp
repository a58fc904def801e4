#include "benchmark/answer_checker.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <mutex>

#include "common/parallel.h"

namespace driftless {
namespace {

constexpr uint64_t kChunkPassageCount = 128;

using WideCode = std::array<int16_t, kDimensionCount>;

WideCode widen_code(const Code& code) {
  WideCode wide;
  std::ranges::copy(code, wide.begin());
  return wide;
}

#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__)
[[gnu::target_clones("avx2", "default")]]
#endif
void compute_distances(const WideCode& query, std::span<const WideCode> codes, uint32_t* distances) {
  for (const WideCode& code : codes) {
    int32_t distance = 0;
    for (size_t dimension = 0; dimension < kDimensionCount; ++dimension) {
      const auto difference = static_cast<int16_t>(code[dimension] - query[dimension]);
      distance += difference * difference;
    }
    *distances++ = distance;
  }
}

// The revision of a passage, or nothing if it does not exist.
using PassageState = std::optional<uint64_t>;

// An answer is right if each hit is a possible state of its passage, and each other passage has a possible
// state in which it would not be a hit. That needs no top-k selection, and judges overlapping writes per ID.
class AnswerChecker {
 public:
  AnswerChecker(const Corpus& corpus, const Embedder& embedder, std::span<const SampledAnswer> samples,
                const std::deque<WriteRecord>& writes)
      : corpus_(corpus), embedder_(embedder), samples_(samples), errors_(samples.size()) {
    end_index_ = corpus.get_options().passage_count;
    for (const WriteRecord& write : writes) {
      writes_[write.passage_index] = &write;
      end_index_ = std::max(end_index_, write.passage_index + 1);
    }
    for (const SampledAnswer& sample : samples) {
      query_codes_.push_back(embedder.embed_text(sample.query.text, Precision::kExact));
    }
  }

  std::vector<std::string> find_errors() {
    run_in_parallel(samples_.size(), 1, [&](size_t sample, size_t) { check_hits(sample); });
    run_in_parallel(end_index_, kChunkPassageCount,
                    [&](size_t begin, size_t count) { check_omissions(begin, begin + count); });
    std::erase(errors_, "");
    return std::move(errors_);
  }

 private:
  void report_error(size_t sample, std::string_view id, std::string_view problem) {
    const std::lock_guard lock(mutex_);
    errors_[sample] = fmt::format("query \"{}\": {} {}", samples_[sample].query.text, id, problem);
  }

  std::vector<PassageState> list_possible_states(uint64_t index, const SampledAnswer& sample) const {
    const PassageState initial = index < corpus_.get_options().passage_count ? PassageState(0) : std::nullopt;
    const auto entry = writes_.find(index);
    if (entry == writes_.end()) {
      return {initial};
    }
    const WriteRecord& write = *entry->second;
    if (write.outcome == Outcome::kRefused || write.outcome == Outcome::kDropped ||
        write.scheduled_time > sample.reply_time) {
      return {initial};
    }
    const PassageState written = write.kind == WriteKind::kDelete
                                     ? std::nullopt
                                     : PassageState(write.kind == WriteKind::kEdit ? 1 : 0);
    if (write.outcome == Outcome::kFull && write.reply_time < sample.scheduled_time) {
      return {written};
    }
    return {initial, written};
  }

  bool is_searched(uint64_t index, const SampledAnswer& sample) const {
    const Answer& answer = sample.answer;
    return sample.query.accepts(corpus_.generate_labels(index)) &&
           (answer.excluded_shards.empty() ||
            std::ranges::count(answer.excluded_shards,
                               to_underlying(compute_shard(Corpus::format_id(index), answer.shard_count))) ==
                0);
  }

  void check_hits(size_t sample_index) {
    const SampledAnswer& sample = samples_[sample_index];
    const std::vector<AnswerHit>& hits = sample.answer.hits;
    if (hits.size() > sample.query.k || sample.answer.is_partial == sample.answer.excluded_shards.empty()) {
      report_error(sample_index, "the answer", "has more than k hits, or `partial` contradicts `excluded`");
    }
    for (size_t rank = 0; rank < hits.size(); ++rank) {
      const AnswerHit& hit = hits[rank];
      const std::optional<uint64_t> index = Corpus::parse_id(hit.id);
      const auto matches_hit = [&](const PassageState& state) {
        const std::string text = corpus_.generate_text(*index, state.value_or(0));
        return state && hash_bytes(text) == hit.text_hash &&
               compute_distance(embedder_.embed_text(text), query_codes_[sample_index]) == hit.distance;
      };
      if (std::ranges::count(hits, hit.id, &AnswerHit::id) > 1 ||
          (rank > 0 &&
           std::tie(hit.distance, hit.id) < std::tie(hits[rank - 1].distance, hits[rank - 1].id))) {
        report_error(sample_index, hit.id, "is repeated or out of order");
      } else if (!index || !is_searched(*index, sample)) {
        report_error(sample_index, hit.id, "is not among the searched passages");
      } else if (std::ranges::none_of(list_possible_states(*index, sample), matches_hit)) {
        report_error(sample_index, hit.id, "is deleted or stale, or has the wrong text or distance");
      }
    }
  }

  // Checks that no answer omits a passage with an index in [begin, end).
  void check_omissions(uint64_t begin, uint64_t end) {
    std::vector<std::pair<uint64_t, uint64_t>> revisions;  // Passage index and revision.
    std::vector<WideCode> codes;
    for (uint64_t index = begin; index < end; ++index) {
      for (uint64_t revision = 0; revision <= writes_.count(index); ++revision) {
        revisions.emplace_back(index, revision);
        codes.push_back(widen_code(embedder_.embed_text(corpus_.generate_text(index, revision))));
      }
    }
    std::vector<uint32_t> distances(codes.size());
    for (size_t sample_index = 0; sample_index < samples_.size(); ++sample_index) {
      const SampledAnswer& sample = samples_[sample_index];
      const std::vector<AnswerHit>& hits = sample.answer.hits;
      const bool has_k_hits = hits.size() >= sample.query.k;
      const uint32_t max_distance = has_k_hits ? hits.back().distance : std::numeric_limits<uint32_t>::max();
      compute_distances(widen_code(query_codes_[sample_index]), codes, distances.data());
      for (size_t position = 0; position < codes.size(); ++position) {
        const auto [index, revision] = revisions[position];
        if (distances[position] > max_distance || !is_searched(index, sample)) {
          continue;
        }
        const std::string id = Corpus::format_id(index);
        const auto must_be_hit = [&, first_position = position - revision](const PassageState& state) {
          return state && (!has_k_hits || std::tie(distances[first_position + *state], id) <
                                              std::tie(max_distance, hits.back().id));
        };
        if (std::ranges::count(hits, id, &AnswerHit::id) == 0 &&
            std::ranges::all_of(list_possible_states(index, sample), must_be_hit)) {
          report_error(sample_index, id, fmt::format("at distance {} is missing", distances[position]));
        }
      }
    }
  }

  const Corpus& corpus_;
  const Embedder& embedder_;
  std::span<const SampledAnswer> samples_;
  std::vector<Code> query_codes_;
  absl::flat_hash_map<uint64_t, const WriteRecord*> writes_;  // By passage index.
  uint64_t end_index_;
  std::mutex mutex_;
  std::vector<std::string> errors_;  // One per sample, and empty if it is right. Guarded by mutex_.
};

}  // namespace

std::vector<std::string> check_answers(const Corpus& corpus, const Embedder& embedder,
                                       std::span<const SampledAnswer> samples,
                                       const std::deque<WriteRecord>& writes) {
  if (samples.empty()) {
    return {};
  }
  return AnswerChecker(corpus, embedder, samples, writes).find_errors();
}

}  // namespace driftless
