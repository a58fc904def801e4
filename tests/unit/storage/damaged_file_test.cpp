#include "common/files/file.h"
#include "unit/storage/storage_fixture.h"

namespace driftless {
namespace {

namespace fs = std::filesystem;

using Texts = std::map<std::string, std::string>;

Result<Texts> read_database(const fs::path& path) {
  const auto database = Database::open(path);
  DRIFTLESS_RETURN_IF_ERROR(database);
  const auto store = (*database)->open_shard(kShard);
  DRIFTLESS_RETURN_IF_ERROR(store);
  DRIFTLESS_RETURN_IF_ERROR((*database)->open_log(kShard)->load_state());
  Texts texts;
  DRIFTLESS_RETURN_IF_ERROR((*store)->create_view()->visit_texts(
      {},
      [&](PassageRecord& record, std::string_view text) { return texts.emplace(record.id, text).second; }));
  return texts;
}

struct Damage {
  std::string name;
  std::function<void(const fs::path&)> apply;
};

class DamagedFileTest : public testing::TestWithParam<Damage> {};

// The database either has all its data or fails. In the second case, undoing the damage brings all data back.
TEST_P(DamagedFileTest, destroys_no_data) {
  TestStorage original;
  original.commit(make_open_space(kFirstSpace));
  for (int round = 0; round < 2; ++round) {
    original.reopen();  // The first round's rows end up in tables, and the second round's in the log only.
    Edits edits(8100, {"missing", ""});
    for (int number = 0; number < 200; ++number) {
      edits.emplace_back(fmt::format("{}-{}", round, number), "text");
    }
    original.commit(make_write(std::to_string(round), edits));
    ASSERT_TRUE(original.store->write_next_pack());
  }
  ASSERT_TRUE(original.database->sync());
  const Texts expected = read_all_texts(*original.store);
  original.close();

  int failure_count = 0;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(original.get_path())) {
    if (entry.is_directory() && GetParam().name != "deleted") {
      continue;
    }
    SCOPED_TRACE(entry.path());
    const TemporaryDirectory copy;
    fs::copy(original.get_path(), copy.get_path(), fs::copy_options::recursive);
    const fs::path path = copy.get_path() / entry.path().lexically_relative(original.get_path());
    GetParam().apply(path);
    Result<Texts> texts = read_database(copy.get_path());
    if (!texts) {
      ++failure_count;
      const bool is_text_damage = *path.lexically_relative(copy.get_path()).begin() == "texts";
      EXPECT_EQ(texts.error().code, is_text_damage ? ErrorCode::kUnavailable : ErrorCode::kCorruption)
          << texts.error().message;
      fs::copy(entry.path(), path, fs::copy_options::recursive | fs::copy_options::overwrite_existing);
      texts = read_database(copy.get_path());
    }
    ASSERT_TRUE(texts) << texts.error().message;
    EXPECT_TRUE(*texts == expected);
  }
  EXPECT_GE(failure_count, 5);
}

INSTANTIATE_TEST_SUITE_P(
    EveryFile, DamagedFileTest,
    testing::Values(Damage{"deleted", [](const fs::path& path) { remove_all(path); }},
                    Damage{"emptied", [](const fs::path& path) { resize_file(path, 0); }},
                    Damage{"halved", [](const fs::path& path) { resize_file(path, file_size(path) / 2); }},
                    Damage{"first_byte", [](const fs::path& path) { flip_bit(path, 0); }},
                    Damage{"middle_byte", [](const fs::path& path) { flip_bit(path, file_size(path) / 2); }},
                    Damage{"last_byte", [](const fs::path& path) { flip_bit(path, file_size(path) - 1); }}),
    [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace driftless
