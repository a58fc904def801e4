#include "storage/texts/passage_runs.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "storage/texts/text_block.h"

namespace driftless {
namespace {

TEST(PassageRunsTest, restores_each_row_however_uneven_the_runs_are) {
  constexpr std::array<size_t, 7> kPassageCounts = {1, 1, 4, 4, 9, 30, 2000};
  std::mt19937 random(1);
  for (const size_t document_count : {1, 2, 5, 60}) {
    TextRows rows;
    Version version = 100;
    for (size_t document = 0; document < document_count; ++document, version += random() % 3 * 500) {
      const size_t passage_count = kPassageCounts[random() % kPassageCounts.size()];
      for (size_t passage = 0; passage < passage_count; ++passage, ++version) {
        rows.emplace_back(version, encode_text_row({version, fmt::format("d{}#{}", document, passage),
                                                    fmt::format(R"({{"document":{}}})", document)},
                                                   fmt::format("text {}", version)));
      }
    }
    TextRows stored_rows = rows;
    const PassageRuns runs = PassageRuns::extract_runs(stored_rows);
    std::string restored_row;
    for (size_t index = 0; index < rows.size(); ++index) {
      runs.restore_row(rows[index].first, stored_rows[index].second, restored_row);
      ASSERT_EQ(restored_row, rows[index].second) << "version " << rows[index].first;
    }
    if (document_count == 60) {
      EXPECT_LT(stored_rows[rows.size() / 2].second.size(), rows[rows.size() / 2].second.size());
    }
  }
}

}  // namespace
}  // namespace driftless
