// Measures the processor time that one thread needs to apply, scan and fetch a passage.
#include <fcntl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <fstream>
#include <iostream>
#include <random>
#include <thread>

#include "schema/passage.h"
#include "storage/database.h"

namespace driftless {
namespace {

constexpr SpaceId kSpace{1};
constexpr uint64_t kBatchSize = 500;
constexpr uint64_t kFetchCount = 1'000'000;

double read_clock_microseconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
}

template <typename Work>
double measure_thread_microseconds(Work work) {
  const double start = read_clock_microseconds(CLOCK_THREAD_CPUTIME_ID);
  work();
  return read_clock_microseconds(CLOCK_THREAD_CPUTIME_ID) - start;
}

uint64_t read_written_bytes() {
  std::ifstream counters("/proc/self/io");
  std::string name;
  uint64_t value = 0;
  while (counters >> name >> value && name != "wchar:") {
  }
  return value;
}

// Takes the passages from the standard input.
std::string make_write_payload(std::mt19937_64& random) {
  proto::LogRecord record;
  record.mutable_write()->set_request_id(std::to_string(random()));
  record.mutable_write()->add_spaces(to_underlying(kSpace));
  for (uint64_t index = 0; index < kBatchSize; ++index) {
    proto::Mutation& mutation = *record.mutable_write()->add_mutations();
    std::string line;
    std::getline(std::cin, line);
    const Passage passage = parse_passage_line(line).value().passage;
    mutation.set_id(passage.id);
    mutation.set_text(passage.text);
    mutation.set_metadata(passage.metadata);
    mutation.add_code_digests(random());
  }
  return record.SerializeAsString();
}

std::vector<AppliedEntry> apply_payload(ShardStore& store, std::string_view payload) {
  return store.apply({{{LogPosition{store.get_state().applied_position() + 1}, Epoch{1}, payload}}}).value();
}

// Returns the mean wall time to fetch the ten texts of a search from the disk.
double measure_cold_fetch_microseconds(const ShardStore& store, const std::filesystem::path& directory,
                                       bool should_prefetch) {
  constexpr int kSearchCount = 300;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory / "texts")) {
    const int descriptor = open(entry.path().c_str(), O_RDONLY);
    posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
    close(descriptor);
  }
  std::random_device random;
  std::array<Version, 10> versions{};
  const double start = read_clock_microseconds(CLOCK_MONOTONIC);
  for (int search = 0; search < kSearchCount; ++search) {
    for (Version& version : versions) {
      version = 1 + random() % store.get_state().last_version();
      if (should_prefetch) {
        store.prefetch_passage(version);
      }
    }
    for (const Version version : versions) {
      DRIFTLESS_CHECK(store.fetch_passage(version).value());
    }
  }
  return (read_clock_microseconds(CLOCK_MONOTONIC) - start) / kSearchCount;
}

void run_benchmark(const std::filesystem::path& directory, uint64_t passage_count, uint32_t shard_count) {
  const std::unique_ptr<Database> database = Database::open(directory).value();
  proto::LogRecord open_record;
  open_record.mutable_open_space()->set_space(to_underlying(kSpace));
  std::vector<std::shared_ptr<ShardStore>> stores;
  for (uint32_t shard = 0; shard < shard_count; ++shard) {
    apply_payload(*stores.emplace_back(database->open_shard(ShardId{shard}).value()),
                  open_record.SerializeAsString());
  }

  std::mt19937_64 random(1);
  double apply_microseconds = 0;
  for (uint64_t batch = 0; batch < passage_count / kBatchSize; ++batch) {
    ShardStore& store = *stores[batch % shard_count];
    const std::string payload = make_write_payload(random);
    apply_microseconds += measure_thread_microseconds([&] { apply_payload(store, payload); });
    std::vector<StoredVector> vectors(kBatchSize);
    std::ranges::generate(vectors, [version = store.get_state().last_version() - kBatchSize]() mutable {
      return StoredVector{.version = ++version, .measured_space = kSpace, .vector = EncodedVector(128, 1)};
    });
    DRIFTLESS_CHECK(store.write_vectors(kSpace, vectors));
    std::jthread([&] { DRIFTLESS_CHECK(store.write_next_pack()); }).join();
  }

  const double scan_microseconds = measure_thread_microseconds([&] {
    for (const auto& store : stores) {
      DRIFTLESS_CHECK(store->create_view()->visit_vectors(
          kSpace, {}, [](PassageRecord&, const StoredVector*) { return true; }));
    }
  });
  for (uint64_t written_bytes = 0; written_bytes != read_written_bytes();) {
    written_bytes = read_written_bytes();
    sleep(2);  // Until the compactions have ended.
  }
  const double background_microseconds =
      read_clock_microseconds(CLOCK_PROCESS_CPUTIME_ID) - read_clock_microseconds(CLOCK_THREAD_CPUTIME_ID);
  const double fetch_microseconds = measure_thread_microseconds([&] {
    for (uint64_t index = 0; index < kFetchCount; ++index) {
      const ShardStore& store = *stores[index % shard_count];
      DRIFTLESS_CHECK(
          store.fetch_passage(1 + random() % (passage_count / shard_count / kBatchSize * kBatchSize))
              .value());
    }
  });
  const auto count = static_cast<double>(passage_count);
  fmt::print(
      "per passage: apply {:.2f} us, background {:.2f} us, written {:.0f} bytes, scan {:.2f} us, "
      "fetch {:.2f} us\n",
      apply_microseconds / count, background_microseconds / count,
      static_cast<double>(read_written_bytes()) / count, scan_microseconds / count,
      fetch_microseconds / kFetchCount);
  for (int round = 0; round < 3; ++round) {
    fmt::print("ten cold texts: serial {:.0f} us, prefetched {:.0f} us\n",
               measure_cold_fetch_microseconds(*stores[0], directory, false),
               measure_cold_fetch_microseconds(*stores[0], directory, true));
  }
}

}  // namespace
}  // namespace driftless

int main(int argc, char** argv) {
  CLI::App app("Storage benchmark. Reads the output of `driftless bench corpus`.");
  uint64_t passage_count = 2'000'000;
  uint32_t shard_count = 1;
  app.add_option("--count", passage_count, "Passages over all shards")
      ->check(CLI::Range(100'000, 100'000'000));
  app.add_option("--shards", shard_count, "Shards in the database")->check(CLI::Range(1, 200));
  std::ios::sync_with_stdio(false);
  CLI11_PARSE(app, argc, argv);
  const std::filesystem::path directory =
      std::filesystem::temp_directory_path() / fmt::format("driftless-{}", getpid());
  driftless::run_benchmark(directory, passage_count, shard_count);
  std::filesystem::remove_all(directory);
}
