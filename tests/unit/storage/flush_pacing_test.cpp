#include <gtest/gtest.h>

#include "storage/tables/compaction_pacer.h"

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

}  // namespace
}  // namespace driftless
