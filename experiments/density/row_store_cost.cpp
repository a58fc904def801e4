// Prints the resident bytes and the processor time of a RowStore without vectors or metadata.
// Usage: row_store_cost ID_FORMAT ROWS_PER_DOCUMENT, where the format takes the document and the index.
#include <fmt/format.h>

#include <ctime>
#include <fstream>
#include <random>

#include "index/store/row_store.h"

using namespace driftless;

struct NullColumn final : VectorColumn {
  void set_vector(uint32_t, std::string_view) override {}
  std::string_view read_vector(uint32_t) const override { return {}; }
};

double read_resident_bytes() {
  double page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count >> page_count;
  return page_count * 4096;
}

int main(int, char** argv) {
  constexpr size_t kRowCount = 5'000'000;
  const size_t document_row_count = std::stoul(argv[2]);
  const auto format_id = [&](size_t row) {
    return fmt::format(fmt::runtime(argv[1]), row / document_row_count, row % document_row_count);
  };
  const double start_bytes = read_resident_bytes();
  RowStore rows(1 << 16, [](PageSize) { return std::make_shared<NullColumn>(); });
  rows.reserve(kRowCount);
  const auto measure_ns = [](size_t count, const auto& run_operation) {
    const std::clock_t start = std::clock();
    for (size_t index = 0; index < count; ++index) {
      run_operation(index);
    }
    return 1e9 * (std::clock() - start) / CLOCKS_PER_SEC / count;
  };
  const double put_ns = measure_ns(kRowCount, [&](size_t row) {
    rows.put_row(RowId::parse(format_id(row)), {row, row}, "", nullptr);
  });
  const double size_bytes = (read_resident_bytes() - start_bytes) / kRowCount;
  std::mt19937_64 random(1);
  const double find_ns = measure_ns(
      500'000, [&](size_t) { DRIFTLESS_CHECK(rows.find_row(format_id(random() % kRowCount)).has_value()); });
  fmt::print("bytes={:.1f} put_ns={:.0f} find_ns={:.0f}\n", size_bytes, put_ns, find_ns);
}
