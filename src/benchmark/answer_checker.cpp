#include "benchmark/answer_checker.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "benchmark/batch_scorer.h"
#include "common/concurrency/mutex.h"
#include "common/concurrency/parallel.h"
#include "common/text.h"

namespace driftless {
namespace {

constexpr uint64_t kScanChunkPassageCount = 4096;
constexpr size_t kMaxQuotedBytes = 200;

// An answer is right if each hit is a possible state of its passage, and each other passage has a possible
// state in which it would not be a hit. That needs no top-k selection, and judges overlapping writes per ID.
class AnswerChecker {
 public:
  // scorer has the queries of all samples of logs, in order.
  AnswerChecker(const Corpus& corpus, const Embedder& embedder, const BatchScorer& scorer,
                std::span<const AnswerLog> logs)
      : corpus_(corpus),
        embedder_(embedder),
        scorer_(scorer),
        end_index_(corpus.get_options().passage_count) {
    for (const AnswerLog& log : logs) {
      for (const WriteRecord& write : log.writes) {
        if (write.outcome != Outcome::kRefused && write.outcome != Outcome::kDropped) {
          writes_[{&log, write.passage_index}].push_back(&write);
          if (write.state) {
            written_revisions_[write.passage_index].push_back(*write.state);
          }
        }
        end_index_ = std::max(end_index_, write.passage_index + 1);
      }
      for (const SampledAnswer& sample : log.samples) {
        samples_.push_back({sample, &log});
        const std::vector<AnswerHit>& hits = sample.answer.hits;
        max_distances_.push_back(hits.size() >= sample.query.k ? hits.back().distance : UINT32_MAX);
      }
    }
    errors_.resize(samples_.size());
  }

  std::vector<std::string> find_errors(CorpusPart part) {
    run_in_parallel(samples_.size(), 1, [&](size_t sample, size_t) { check_hits(sample); });
    const uint64_t begin = end_index_ * part.index / part.count;
    run_in_parallel(
        end_index_ * (part.index + 1) / part.count - begin, kScanChunkPassageCount,
        [&](size_t offset, size_t count) { check_omissions(begin + offset, begin + offset + count); });
    const MutexLock lock(mutex_);
    std::erase(errors_, "");
    return std::move(errors_);
  }

 private:
  struct Sample : SampledAnswer {
    const AnswerLog* log;
  };

  void report_error(size_t sample, std::string_view id, std::string_view problem) {
    const MutexLock lock(mutex_);
    errors_[sample] = fmt::format("query {} \"{}\": {} {}", samples_[sample].query.index,
                                  abbreviate_text(samples_[sample].query.text, kMaxQuotedBytes), id, problem);
  }

  std::span<const WriteRecord* const> get_writes(uint64_t index, const Sample& sample) const {
    const auto entry = writes_.find({sample.log, index});
    return entry == writes_.end() ? std::span<const WriteRecord* const>() : entry->second;
  }

  uint32_t compute_distance(size_t sample_index, std::string_view text) const {
    return scorer_.compute_distance(sample_index, embedder_.embed_passages({&text, 1}).front());
  }

  // A state is impossible once a write that began after its acknowledgement is itself acknowledged.
  std::vector<PassageState> list_possible_states(uint64_t index, const Sample& sample) const {
    std::optional<TimePoint> last_visible_start;
    for (const WriteRecord* write : get_writes(index, sample)) {
      if (write->outcome == Outcome::kFull && write->reply_time < sample.scheduled_time) {
        last_visible_start = write->scheduled_time;
      }
    }
    std::vector<PassageState> states;
    if (!last_visible_start) {
      states.push_back(index < corpus_.get_options().passage_count ? PassageState(0) : std::nullopt);
    }
    for (const WriteRecord* write : get_writes(index, sample)) {
      const bool is_overwritten = write->outcome == Outcome::kFull && write->reply_time < last_visible_start;
      if (!is_overwritten && write->scheduled_time <= sample.reply_time) {
        states.push_back(write->state);
      }
    }
    return states;
  }

  bool is_searched(uint64_t index, const PassageLabels& labels, const Sample& sample) const {
    const Answer& answer = sample.answer;
    return sample.query.filter.accepts(labels) &&
           (answer.excluded_shards.empty() ||
            std::ranges::count(answer.excluded_shards,
                               to_underlying(Corpus::compute_passage_shard(index, answer.shard_count))) == 0);
  }

  void check_hits(size_t sample_index) {
    const Sample& sample = samples_[sample_index];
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
               compute_distance(sample_index, text) == hit.distance;
      };
      if (std::ranges::count(hits, hit.id, &AnswerHit::id) > 1 ||
          (rank > 0 &&
           std::tie(hit.distance, hit.id) < std::tie(hits[rank - 1].distance, hits[rank - 1].id))) {
        report_error(sample_index, hit.id, "is repeated or out of order");
      } else if (!index || !is_searched(*index, corpus_.generate_labels(*index), sample)) {
        report_error(sample_index, hit.id, "is not among the searched passages");
      } else if (const WallContext& walls = sample.query.walls;
                 walls.acknowledged.hides_passage(walls.principal, corpus_.generate_labels(*index))) {
        report_error(sample_index, hit.id, "is behind a wall");
      } else if (std::ranges::none_of(list_possible_states(*index, sample), matches_hit)) {
        report_error(sample_index, hit.id, "is deleted or stale, or has the wrong text or distance");
      }
    }
  }

  // Checks that no answer omits a passage with an index in [begin, end).
  void check_omissions(uint64_t begin, uint64_t end) {
    std::vector<std::pair<uint64_t, uint64_t>> revisions;  // Passage index and revision.
    for (uint64_t index = begin; index < end; ++index) {
      revisions.emplace_back(index, 0);
      if (const auto written = written_revisions_.find(index); written != written_revisions_.end()) {
        for (const uint64_t revision : written->second) {
          revisions.emplace_back(index, revision);
        }
      }
    }
    std::vector<std::string> texts;
    texts.reserve(revisions.size());
    for (const auto& [index, revision] : revisions) {
      texts.push_back(corpus_.generate_text(index, revision));
    }
    const auto vectors = embedder_.embed_passages(std::vector<std::string_view>(texts.begin(), texts.end()));
    scorer_.visit_distances(vectors, [&](size_t position, std::span<const uint32_t> distances) {
      const auto [index, revision] = revisions[position];
      std::optional<PassageLabels> labels;
      for (size_t sample_index = 0; sample_index < distances.size(); ++sample_index) {
        if (distances[sample_index] <= max_distances_[sample_index]) [[unlikely]] {
          labels = labels ? labels : corpus_.generate_labels(index);
          if (const WallContext& walls = samples_[sample_index].query.walls;
              is_searched(index, *labels, samples_[sample_index]) &&
              !walls.requested.hides_passage(walls.principal, *labels)) {
            check_omission(sample_index, index, revision, distances[sample_index]);
          }
        }
      }
    });
  }

  void check_omission(size_t sample_index, uint64_t index, uint64_t revision, uint32_t distance) {
    const Sample& sample = samples_[sample_index];
    const std::vector<AnswerHit>& hits = sample.answer.hits;
    const std::string id = Corpus::format_id(index);
    const auto is_in_top_k = [&](uint32_t state_distance) {
      return hits.size() < sample.query.k ||
             std::tie(state_distance, id) < std::tie(hits.back().distance, hits.back().id);
    };
    const auto must_be_hit = [&](const PassageState& state) {
      return state && (*state == revision ||
                       is_in_top_k(compute_distance(sample_index, corpus_.generate_text(index, *state))));
    };
    if (!is_in_top_k(distance) || std::ranges::count(hits, id, &AnswerHit::id) > 0) {
      return;
    }
    const std::vector<PassageState> states = list_possible_states(index, sample);
    if (std::ranges::count(states, PassageState(revision)) > 0 && std::ranges::all_of(states, must_be_hit)) {
      report_error(sample_index, id, fmt::format("at distance {} is missing", distance));
    }
  }

  const Corpus& corpus_;
  const Embedder& embedder_;
  const BatchScorer& scorer_;
  std::vector<Sample> samples_;
  std::vector<uint32_t> max_distances_;  // By sample. No passage beyond it can be missing.
  // By log and passage index.
  absl::flat_hash_map<std::pair<const AnswerLog*, uint64_t>, std::vector<const WriteRecord*>> writes_;
  absl::flat_hash_map<uint64_t, std::vector<uint64_t>> written_revisions_;  // Of all logs, by passage index.
  uint64_t end_index_;
  Mutex mutex_;
  std::vector<std::string> errors_ GUARDED_BY(mutex_);  // One per sample, and empty if it is right.
};

}  // namespace

Result<std::vector<std::string>> check_answers(const Corpus& corpus, const Embedder& embedder,
                                               std::span<const AnswerLog> logs, CorpusPart part) {
  std::vector<std::string_view> query_texts;
  for (const AnswerLog& log : logs) {
    for (const SampledAnswer& sample : log.samples) {
      query_texts.emplace_back(sample.query.text);
    }
  }
  if (query_texts.empty()) {
    return std::vector<std::string>();
  }
  return embedder.embed_verified(query_texts, TextRole::kQuery).map([&](std::vector<EncodedVector> vectors) {
    const BatchScorer scorer(embedder.get_bundle()->get_scorer(), std::move(vectors));
    return AnswerChecker(corpus, embedder, scorer, logs).find_errors(part);
  });
}

}  // namespace driftless
