#include <gtest/gtest.h>

#include <future>

#include "common/concurrency/pacer.h"
#include "common/concurrency/thread_pool.h"
#include "storage/tables/compaction_pacer.h"
#include "storage/tables/row_batch.h"
#include "support/temporary_directory.h"
#include "support/waiting.h"

namespace driftless {
namespace {

TEST(FlushPacing, spares_a_flush_that_recovers_or_is_overdue_or_is_awaited) {
  CompactionPacer pacer;
  EXPECT_FALSE(pacer.is_paced(rocksdb::Env::IO_HIGH));
  pacer.set_flush_overdue(false);
  EXPECT_TRUE(pacer.is_paced(rocksdb::Env::IO_HIGH));
  EXPECT_FALSE(pacer.is_paced(rocksdb::Env::IO_USER));

  pacer.add_flush_waiters(1);
  EXPECT_FALSE(pacer.is_paced(rocksdb::Env::IO_HIGH));
  EXPECT_TRUE(pacer.is_paced(rocksdb::Env::IO_LOW));
  pacer.add_flush_waiters(-1);
  EXPECT_TRUE(pacer.is_paced(rocksdb::Env::IO_HIGH));

  pacer.set_flush_overdue(true);
  EXPECT_FALSE(pacer.is_paced(rocksdb::Env::IO_HIGH));
}

// Leaves deferrable work only its minimum rate, which is a twentieth of one core.
class LimitedBudgetTest : public testing::Test {
 protected:
  void SetUp() override {
    Pacer& pacer = Pacer::get_instance();
    pacer.start(1);
    pacer.record_delay(std::chrono::seconds(1));
    for (int bucket_index = 0; bucket_index < 2; ++bucket_index) {
      pacer.wait_for_budget(WorkPriority::kRepair, std::chrono::hours(24), TimePoint::max());
    }
  }
  void TearDown() override { Pacer::get_instance().stop(); }
};

TEST_F(LimitedBudgetTest, flush_is_exempt_while_a_table_has_two_small_memtables_to_flush) {
  const TemporaryDirectory directory;
  const std::shared_ptr<Tables> tables = Tables::open(directory.get_path(), {}).value();
  const auto queue_flush = [&](Version version) {
    RowBatch batch(*tables);
    batch.insert(Table::kTexts, make_version_key(ShardId{0}, version), "text");
    rocksdb::FlushOptions options;
    options.wait = false;
    options.allow_write_stall = true;
    return batch.write() && tables->get_database().Flush(options, tables->get_family(Table::kTexts)).ok();
  };
  const std::shared_ptr<CompactionPacer> pacer = CompactionPacer::get_pacer(*tables);
  const auto is_flush_paced = [&] { return pacer->is_paced(rocksdb::Env::IO_HIGH); };
  ASSERT_TRUE(tables->get_database().PauseBackgroundWork().ok());
  EXPECT_TRUE(queue_flush(1));
  pacer->set_flush_overdue(true);
  const CompactionMonitor monitor(*tables);
  EXPECT_TRUE(wait_until(is_flush_paced));

  EXPECT_TRUE(queue_flush(2));
  EXPECT_TRUE(wait_until(std::not_fn(is_flush_paced)));
  ASSERT_TRUE(tables->get_database().ContinueBackgroundWork().ok());
  EXPECT_TRUE(wait_until(is_flush_paced));
}

TEST_F(LimitedBudgetTest, exempt_compaction_leaves_no_debt) {
  std::jthread([] {
    CompactionPacer pacer;
    pacer.Request(1, rocksdb::Env::IO_LOW);
    pacer.set_overdue(true);
    // The minimum rate would take 40 s to pay for this.
    while (get_thread_cpu_time() < std::chrono::seconds(2)) {
      pacer.Request(1, rocksdb::Env::IO_LOW);
    }
    pacer.set_overdue(false);
    pacer.Request(1, rocksdb::Env::IO_LOW);
  }).join();
  const std::future<void> next_work = std::async(std::launch::async, [] {
    Pacer::get_instance().wait_for_budget(WorkPriority::kDeferrable, {},
                                          Clock::now() + std::chrono::hours(1));
  });
  EXPECT_EQ(next_work.wait_for(std::chrono::seconds(30)), std::future_status::ready);
}

}  // namespace
}  // namespace driftless
