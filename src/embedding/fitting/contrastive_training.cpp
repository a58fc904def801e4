#include "embedding/fitting/contrastive_training.h"

#include <Eigen/Core>
#include <cmath>

#include "common/concurrency/parallel.h"
#include "embedding/fitting/batch_sampler.h"
#include "embedding/kernels/prefetch.h"
#include "embedding/kernels/row_arithmetic.h"

namespace driftless {
namespace {

// journal/embedding-model.md compares other values of these constants.
constexpr size_t kMaxBatchSize = 1024;
constexpr size_t kMaxStepCount = 1500;
constexpr size_t kMaxEpochCount = 40;
constexpr float kMaxLearningRate = 0.33F;
// A corpus that allows fewer steps also gets a lower learning rate, or its passages would be memorized.
constexpr double kStepShareExponent = 0.4;
constexpr float kTemperature = 0.1F;
// Bounds the gradient of a text whose vectors sum to almost zero.
constexpr float kMinSumNorm = 0.3F;

// A batch consists of blocks, so that the scores of a query for one block of passages are one Row.
constexpr unsigned kBlockSize = kDimensionCount;
constexpr unsigned kExamplesPerTask = 64;
constexpr unsigned kTileSize = 4;
constexpr unsigned kPrefetchDistance = 6;
// Each task of the update owns the components of one partition.
constexpr unsigned kPartitionCount = 16;
constexpr unsigned kProgressReportCount = 10;

using Row = AlignedRow<float>;

void add_scaled_row(const Row& __restrict row, float factor, Row& __restrict sum) {
#pragma GCC unroll 8
  for (size_t dimension = 0; dimension < kDimensionCount; ++dimension) {
    sum[dimension] += factor * row[dimension];
  }
}

void scale_row(float factor, Row& row) {
  for (float& value : row) {
    value *= factor;
  }
}

// Like run_in_parallel, with function(register size, first, count) compiled for the fastest kernel.
template <typename Function>
void run_vectorized(size_t item_count, size_t items_per_task, const Function& function) {
  const EmbeddingKernel kernel = get_fastest_embedding_kernel();
  run_in_parallel(item_count, items_per_task, [&](size_t first, size_t count) {
    run_with_kernel(kernel, [&](auto register_size) { function(register_size, first, count); });
  });
}

// The queries or the passages of a batch.
struct BatchSide {
  explicit BatchSide(size_t batch_size) : units(batch_size), norms(batch_size), gradients(batch_size) {}

  // Turns the gradient with respect to a unit vector into that with respect to its sum.
  void backpropagate_normalization(size_t index) {
    add_scaled_row(units[index], -compute_dot_product(gradients[index], units[index]), gradients[index]);
    scale_row(1 / norms[index], gradients[index]);
  }

  std::vector<Row> units;
  std::vector<float> norms;
  std::vector<Row> gradients;
};

// One term of a text's sum.
struct Contribution {
  uint32_t component;
  float weight;
  const Row* text_gradient;
};

struct SamplingTask {
  FeatureExtractor extractor;
  TrainingExample example;
  std::array<std::vector<Contribution>, kPartitionCount> contributions;
};

struct alignas(64) UpdateTask {
  std::vector<uint32_t> components;
  std::vector<Row> gradients;
};

class Trainer {
 public:
  Trainer(const TrainingInput& input, size_t batch_size, std::span<Row> vectors)
      : input_(input),
        vectors_(vectors),
        squared_gradient_sums_(vectors.size()),
        gradient_indexes_(vectors.size(), kNoGradient),
        queries_(batch_size),
        passages_(batch_size),
        transposed_passages_(batch_size),
        errors_(batch_size / kBlockSize, std::vector<Row>(batch_size)),
        sampling_tasks_(batch_size / kExamplesPerTask) {}

  void run_step(std::span<const uint32_t> batch, uint64_t seed, float learning_rate) {
    run_vectorized(batch.size(), kExamplesPerTask, [&](auto /*register_size*/, size_t first, size_t count) {
      for (size_t index = first; index < first + count; ++index) {
        embed_example(batch[index], SplitMix(seed, index), index);
      }
    });
    run_vectorized(batch.size(), kExamplesPerTask, [&](auto register_size, size_t first, size_t count) {
      compute_query_gradients<register_size()>(first, first + count);
    });
    run_vectorized(batch.size(), kExamplesPerTask, [&](auto register_size, size_t first, size_t count) {
      compute_gradients<register_size()>(
          queries_, first, first + count, passages_,
          [&](size_t passage, size_t query) { return get_error(query, passage); });
    });
    run_vectorized(kPartitionCount, 1, [&](auto /*register_size*/, size_t partition, size_t /*count*/) {
      update_partition(partition, learning_rate);
    });
  }

 private:
  static constexpr uint32_t kNoGradient = UINT32_MAX;

  // Adjacent components share a partition, so that no two tasks write to one cache line.
  static size_t get_partition(uint32_t component) { return component / 16 % kPartitionCount; }

  float& get_error(size_t query, size_t passage) {
    return errors_[passage / kBlockSize][query][passage % kBlockSize];
  }

  void embed_example(uint32_t passage_index, SplitMix generator, size_t index) {
    SamplingTask& task = sampling_tasks_[index / kExamplesPerTask];
    input_.corpus.sample_example(passage_index, generator, task.example);
    embed_text(task.example.query_rows, index, task, queries_);
    embed_text(task.example.passage_rows, index, task, passages_);
    for (size_t dimension = 0; dimension < kDimensionCount; ++dimension) {
      transposed_passages_[index - index % kBlockSize + dimension][index % kBlockSize] =
          passages_.units[index][dimension];
    }
  }

  void embed_text(std::span<const uint32_t> rows, size_t index, SamplingTask& task, BatchSide& side) {
    const FrequencyWeights& weights = input_.frequency_weights;
    const std::span<const Feature> features = task.extractor.count_occurrences(rows);
    for (const Feature& feature : features) {
      prefetch_cache_lines(&vectors_[feature.row], sizeof(Row));
    }
    Row sum{};
    for (const Feature& feature : features) {
      const float weight =
          static_cast<float>(weights[feature.occurrence_count - 1]) / static_cast<float>(weights[0]);
      for (const uint32_t component : input_.composition.get_components(feature.row)) {
        add_scaled_row(vectors_[component], weight, sum);
        task.contributions[get_partition(component)].push_back({component, weight, &side.gradients[index]});
      }
    }
    side.norms[index] = std::max(std::sqrt(compute_dot_product(sum, sum)), kMinSumNorm);
    scale_row(1 / side.norms[index], sum);
    side.units[index] = sum;
  }

  // Sets the errors of the queries from begin to end, which are the softmax minus the labels, and their
  // gradients.
  template <size_t RegisterBytes>
  void compute_query_gradients(size_t begin, size_t end) {
    for (size_t block = 0; block < errors_.size(); ++block) {
      for (size_t first = begin; first < end; first += kTileSize) {
        combine_rows<RegisterBytes, kTileSize, float>(
            std::span(transposed_passages_).subspan(block * kBlockSize, kDimensionCount),
            [&](size_t offset, size_t dimension) { return queries_.units[first + offset][dimension]; },
            &errors_[block][first]);
      }
    }
    for (size_t query = begin; query < end; ++query) {
      float sum = 0;
      for (std::vector<Row>& block : errors_) {
        Eigen::Map<Eigen::Array<float, kBlockSize, 1>, Eigen::Aligned64> scores(block[query].data());
        scores = (scores * (1 / kTemperature)).exp();
        sum += scores.sum();
      }
      for (std::vector<Row>& block : errors_) {
        scale_row(1 / sum, block[query]);
      }
      get_error(query, query) -= 1;
    }
    compute_gradients<RegisterBytes>(passages_, begin, end, queries_,
                                     [&](size_t query, size_t passage) { return get_error(query, passage); });
  }

  // get_pair_error takes an index into side and one into other_side.
  template <size_t RegisterBytes, typename Function>
  static void compute_gradients(const BatchSide& other_side, size_t begin, size_t end, BatchSide& side,
                                Function get_pair_error) {
    for (size_t first = begin; first < end; first += kTileSize) {
      combine_rows<RegisterBytes, kTileSize, float>(
          other_side.units,
          [&](size_t offset, size_t other) { return get_pair_error(first + offset, other); },
          &side.gradients[first]);
    }
    for (size_t index = begin; index < end; ++index) {
      side.backpropagate_normalization(index);
    }
  }

  // Adagrad with one accumulator per component.
  void update_partition(size_t partition, float learning_rate) {
    auto& [components, gradients] = update_tasks_[partition];
    components.clear();
    gradients.clear();
    for (SamplingTask& task : sampling_tasks_) {
      for (const auto& [component, weight, text_gradient] : task.contributions[partition]) {
        if (gradient_indexes_[component] == kNoGradient) {
          gradient_indexes_[component] = components.size();
          components.push_back(component);
          gradients.emplace_back();
        }
        add_scaled_row(*text_gradient, weight, gradients[gradient_indexes_[component]]);
      }
      task.contributions[partition].clear();
    }
    for (size_t index = 0; index < components.size(); ++index) {
      prefetch_cache_lines(&vectors_[components[std::min(index + kPrefetchDistance, components.size() - 1)]],
                           sizeof(Row));
      const uint32_t component = components[index];
      const Row& gradient = gradients[index];
      gradient_indexes_[component] = kNoGradient;
      const float squared_sum = squared_gradient_sums_[component] += compute_dot_product(gradient, gradient);
      const float step_size =
          learning_rate * input_.component_weights[component] / std::sqrt(squared_sum + 1e-12F);
      add_scaled_row(gradient, -step_size, vectors_[component]);
    }
  }

  const TrainingInput& input_;
  std::span<Row> vectors_;
  std::vector<float> squared_gradient_sums_;
  std::vector<uint32_t> gradient_indexes_;  // Per component, into UpdateTask::gradients.
  BatchSide queries_;
  BatchSide passages_;
  std::vector<Row> transposed_passages_;  // [block * kBlockSize + dimension][passage of the block]
  std::vector<std::vector<Row>> errors_;  // [block][query][passage of the block]
  std::vector<SamplingTask> sampling_tasks_;
  std::array<UpdateTask, kPartitionCount> update_tasks_;
};

}  // namespace

void train_components(const TrainingInput& input, const FitProgress& report_progress,
                      std::span<Row> vectors) {
  std::vector<uint32_t> passages = input.corpus.list_eligible_passages();
  const size_t batch_size = std::min(kMaxBatchSize, passages.size() / kBlockSize * kBlockSize);
  if (batch_size == 0) {
    return;
  }
  const size_t step_count = std::min(kMaxStepCount, kMaxEpochCount * passages.size() / batch_size);
  const double step_share = static_cast<double>(step_count) / kMaxStepCount;
  const float learning_rate = kMaxLearningRate * static_cast<float>(std::pow(step_share, kStepShareExponent));
  Trainer trainer(input, batch_size, vectors);
  BatchSampler sampler(std::move(passages), batch_size, ~input.seed);
  SplitMix generator(input.seed);
  for (size_t step = 0; step < step_count; ++step) {
    if (step * kProgressReportCount % step_count < kProgressReportCount) {
      report_progress(fmt::format("training, step {} of {}", step + 1, step_count));
    }
    // The learning rate falls to zero over the second half.
    const float remaining_share = 1 - static_cast<float>(step) / static_cast<float>(step_count);
    trainer.run_step(sampler.sample_batch(), generator.draw_bits(),
                     learning_rate * std::min(1.0F, 2 * remaining_share));
  }
}

}  // namespace driftless
