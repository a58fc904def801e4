#include "benchmark/answer_checker.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "common/concurrency/mutex.h"
#include "common/concurrency/parallel.h"
#include "common/text.h"

namespace driftless {
namespace {

constexpr uint64_t kChunkPassageCount = 128;
constexpr size_t kMaxQuotedBytes = 200;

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

// An answer is right if each hit is a possible state of its passage, and each other passage has a possible
// state in which it would not be a hit. That needs no top-k selection, and judges overlapping writes per ID.
class AnswerChecker {
 public:
  AnswerChecker(const Corpus& corpus, const Embedder& embedder, std::span<const SampledAnswer> samples,
                const std::deque<WriteRecord>& writes)
      : corpus_(corpus), embedder_(embedder), samples_(samples), errors_(samples.size()) {
    end_index_ = corpus.get_options().passage_count;
    for (const WriteRecord& write : writes) {
      if (write.outcome != Outcome::kRefused && write.outcome != Outcome::kDropped) {
        writes_[write.passage_index].push_back(&write);
      }
      end_index_ = std::max(end_index_, write.passage_index + 1);
    }
    for (const SampledAnswer& sample : samples) {
      query_codes_.push_back(embedder.embed_text(sample.query.text, Precision::kExact));
    }
  }

  std::vector<std::string> find_errors(CorpusPart part) {
    run_in_parallel(samples_.size(), 1, [&](size_t sample, size_t) { check_hits(sample); });
    const uint64_t begin = end_index_ * part.index / part.count;
    run_in_parallel(
        end_index_ * (part.index + 1) / part.count - begin, kChunkPassageCount,
        [&](size_t offset, size_t count) { check_omissions(begin + offset, begin + offset + count); });
    const MutexLock lock(mutex_);
    std::erase(errors_, "");
    return std::move(errors_);
  }

 private:
  void report_error(size_t sample, std::string_view id, std::string_view problem) {
    const MutexLock lock(mutex_);
    errors_[sample] = fmt::format("query {} \"{}\": {} {}", samples_[sample].query.index,
                                  abbreviate_text(samples_[sample].query.text, kMaxQuotedBytes), id, problem);
  }

  std::span<const WriteRecord* const> get_writes(uint64_t index) const {
    const auto entry = writes_.find(index);
    return entry == writes_.end() ? std::span<const WriteRecord* const>() : entry->second;
  }

  // A state is impossible once a write that began after its acknowledgement is itself acknowledged.
  std::vector<PassageState> list_possible_states(uint64_t index, const SampledAnswer& sample) const {
    std::optional<TimePoint> last_visible_start;
    for (const WriteRecord* write : get_writes(index)) {
      if (write->outcome == Outcome::kFull && write->reply_time < sample.scheduled_time) {
        last_visible_start = write->scheduled_time;
      }
    }
    std::vector<PassageState> states;
    if (!last_visible_start) {
      states.push_back(index < corpus_.get_options().passage_count ? PassageState(0) : std::nullopt);
    }
    for (const WriteRecord* write : get_writes(index)) {
      const bool is_overwritten = write->outcome == Outcome::kFull && write->reply_time < last_visible_start;
      if (!is_overwritten && write->scheduled_time <= sample.reply_time) {
        states.push_back(write->state);
      }
    }
    return states;
  }

  bool is_searched(uint64_t index, const PassageLabels& labels, const SampledAnswer& sample) const {
    const Answer& answer = sample.answer;
    return sample.query.filter.accepts(labels) &&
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
      } else if (!index || !is_searched(*index, corpus_.generate_labels(*index), sample)) {
        report_error(sample_index, hit.id, "is not among the searched passages");
      } else if (std::ranges::none_of(list_possible_states(*index, sample), matches_hit)) {
        report_error(sample_index, hit.id, "is deleted or stale, or has the wrong text or distance");
      }
    }
  }

  // Checks that no answer omits a passage with an index in [begin, end).
  void check_omissions(uint64_t begin, uint64_t end) {
    std::vector<std::pair<uint64_t, uint64_t>> revisions;  // Passage index and revision, ascending.
    std::vector<WideCode> codes;
    std::vector<PassageLabels> labels;
    for (uint64_t index = begin; index < end; ++index) {
      const auto add_revision = [&](uint64_t revision) {
        revisions.emplace_back(index, revision);
        codes.push_back(widen_code(embedder_.embed_text(corpus_.generate_text(index, revision))));
      };
      labels.push_back(corpus_.generate_labels(index));
      add_revision(0);
      for (const WriteRecord* write : get_writes(index)) {
        if (write->state) {
          add_revision(*write->state);
        }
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
        const uint64_t index = revisions[position].first;
        if (distances[position] > max_distance || !is_searched(index, labels[index - begin], sample)) {
          continue;
        }
        const std::string id = Corpus::format_id(index);
        const auto must_be_hit = [&](const PassageState& state) {
          const auto revision = std::ranges::lower_bound(revisions, std::pair(index, state.value_or(0)));
          return state && (!has_k_hits || std::tie(distances[revision - revisions.begin()], id) <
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
  absl::flat_hash_map<uint64_t, std::vector<const WriteRecord*>> writes_;  // By passage index.
  uint64_t end_index_;
  Mutex mutex_;
  std::vector<std::string> errors_ GUARDED_BY(mutex_);  // One per sample, and empty if it is right.
};

}  // namespace

std::vector<std::string> check_answers(const Corpus& corpus, const Embedder& embedder,
                                       std::span<const SampledAnswer> samples,
                                       const std::deque<WriteRecord>& writes, CorpusPart part) {
  if (samples.empty()) {
    return {};
  }
  return AnswerChecker(corpus, embedder, samples, writes).find_errors(part);
}

}  // namespace driftless
