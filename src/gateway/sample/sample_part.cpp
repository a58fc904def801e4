#include "gateway/sample/sample_part.h"

#include <thread>

#include "common/concurrency/thread_pool.h"
#include "proto/search_sample.pb.h"
#include "schema/document_attributes.h"

namespace driftless {
namespace {

// Beside a row's vector.
constexpr size_t kRowOverheadBytes = 40;
constexpr std::chrono::milliseconds kIdleStepDelay{5};

ShardIndexOptions make_index_options() {
  return {.maintenance_quantum = std::chrono::milliseconds(2),
          .defers_layouts_during_load = false,
          .cells = {.flush_row_count = 1, .min_warmed_row_count = 0}};
}

}  // namespace

SamplePartBuilder::SamplePartBuilder(SpaceId space, SpaceScorerPointer scorer, size_t expected_row_count)
    : index_(space, make_index_options()) {
  index_.set_scorer(std::move(scorer));
  index_.reserve(expected_row_count);
}

Status SamplePartBuilder::add_page(const proto::SampleRowsResponse& page) {
  std::vector<PreparedRow> rows;
  std::vector<RowAttributesPointer> row_attributes;
  for (const proto::SampleRun& run : page.runs()) {
    if (run.ids().empty() || run.ids_size() != run.vectors_size()) {
      return make_error(ErrorCode::kCorruption, "a run of the search sample has {} IDs and {} vectors",
                        run.ids_size(), run.vectors_size());
    }
    const auto attributes =
        std::make_shared<const RowAttributes>(extract_passage_attributes(run.ids(0), run.metadata()));
    size_bytes_ += run.metadata().size() + run.ids(0).size();
    for (int index = 0; index < run.ids_size(); ++index) {
      rows.push_back({run.ids(index), {.version = ++row_count_}, run.vectors(index), attributes});
      row_attributes.push_back(attributes);
      size_bytes_ += run.vectors(index).size() + kRowOverheadBytes;
    }
  }
  const std::optional<AttributeBatch> batch = AttributeBatch::build_if_suitable(row_attributes);
  index_.put_rows(rows, batch ? &*batch : nullptr);
  return {};
}

IndexSnapshotPointer SamplePartBuilder::build_snapshot(absl::FunctionRef<bool()> should_continue) {
  index_.publish();
  const auto run_step = [this] {
    if (!index_.run_maintenance_step()) {
      std::this_thread::sleep_for(kIdleStepDelay);
    }
  };
  {
    std::vector<std::jthread> helpers;
    while (helpers.size() + 1 < get_core_count()) {
      helpers.emplace_back([&](const std::stop_token& stop) {
        set_background_priority();
        while (!stop.stop_requested()) {
          run_step();
        }
      });
    }
    for (run_step(); index_.count_rows_awaiting_layout() > 0; run_step()) {
      if (!should_continue()) {
        return nullptr;
      }
    }
  }
  // The remaining steps free the vectors that the layouts have copied.
  while (index_.run_maintenance_step()) {
  }
  return index_.peek_snapshot();
}

}  // namespace driftless
