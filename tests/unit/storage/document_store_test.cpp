#include <random>

#include "common/compression.h"
#include "common/passages/document_id.h"
#include "query/filter.h"
#include "replication/write_condition.h"
#include "storage/shard/record_runs.h"
#include "storage/tables/row_cursor.h"
#include "storage/texts/text_block.h"
#include "storage/texts/text_pack.h"
#include "unit/storage/storage_fixture.h"

namespace driftless {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

// The text and the metadata of each passage of one document, by its index.
using DocumentModel = std::map<uint64_t, std::pair<std::string, std::string>>;

class DocumentStoreTest : public testing::Test, public TestStorage {
 protected:
  DocumentStoreTest() { commit(make_open_space(kFirstSpace)); }

  // Without texts, it removes the document.
  static proto::LogRecord make_document_write(const std::string& request_id, const std::string& id,
                                              const std::vector<std::string>& texts,
                                              const std::string& metadata = "") {
    proto::LogRecord record = make_write(request_id, {});
    proto::DocumentMutation& document = *record.mutable_write()->add_documents();
    document.set_id(id);
    document.add_lines()->set_passage_count(texts.size());
    document.mutable_removal();
    for (const std::string& text : texts) {
      document.mutable_replacement()->set_metadata(metadata);
      proto::Mutation& passage = *document.mutable_replacement()->add_passages();
      passage.set_text(text);
      passage.add_code_digests(1);
    }
    return record;
  }

  proto::DocumentState read_state(const std::string& id) const {
    proto::DocumentStateRequest request;
    request.add_document_ids(id);
    return store->find_document_states(request).value().documents(0);
  }

  proto::DocumentPageResponse read_page(const std::string& id, uint64_t start_index, uint32_t limit,
                                        const std::string& access_filter = "") const {
    proto::DocumentPageRequest request;
    request.set_document_id(id);
    request.set_start_index(start_index);
    request.set_limit(limit);
    return store->find_document_page(request, parse_filter_text(access_filter).value()).value();
  }

  // Applies one random entry to the document and to model.
  void change_document(const std::string& id, DocumentModel& model, std::mt19937& random) {
    const auto make_metadata = [&] {
      return fmt::format(R"({{"side":"{}","note":{}}})", random() % 2 == 0 ? "a" : "b", random() % 7);
    };
    if (random() % 6 == 0) {
      const std::string metadata = make_metadata();
      std::vector<std::string> texts(random() % 3 == 0 ? 0 : random() % 80);
      model.clear();
      for (size_t index = 0; index < texts.size(); ++index) {
        model[index] = {texts[index] = std::to_string(random()), metadata};
      }
      commit(make_document_write("", id, texts, metadata));
      return;
    }
    proto::LogRecord record = make_write("", {});
    for (size_t count = random() % 20; count > 0; --count) {
      const uint64_t index = random() % 2 == 0 ? random() % 4 : random() % 120;
      const std::string text = random() % 3 == 0 ? "" : std::to_string(random());
      proto::Mutation& mutation = *record.mutable_write()->add_mutations() =
          make_write("", {{format_passage_id({id, index}), text}}).write().mutations(0);
      model.erase(index);
      if (!text.empty()) {
        mutation.set_metadata(make_metadata());
        model[index] = {text, mutation.metadata()};
      }
    }
    commit(record);
  }

  // Stores model under a new ID, with one entry of puts.
  std::string copy_document(const DocumentModel& model) {
    std::string id = fmt::format("copy-{}", store->get_state().applied_position());
    proto::LogRecord record = make_write("", {});
    for (const auto& [index, passage] : model) {
      proto::Mutation& put = *record.mutable_write()->add_mutations() =
          make_write("", {{format_passage_id({id, index}), passage.first}}).write().mutations(0);
      put.set_metadata(passage.second);
    }
    commit(record);
    return id;
  }
};

TEST_F(DocumentStoreTest, reads_agree_with_a_model_under_random_writes) {
  std::mt19937 random(1);
  DocumentModel stored;
  for (int step = 0; step < 300; ++step) {
    change_document("lease", stored, random);
    std::set<std::string> expected_metadata;
    for (const auto& [index, passage] : stored) {
      expected_metadata.insert(passage.second);
    }
    ASSERT_THAT(read_state("lease").metadata(), testing::UnorderedElementsAreArray(expected_metadata));

    const bool has_wall = random() % 2 == 0;
    DocumentModel visible = stored;
    std::erase_if(visible, [&](const auto& passage) {
      return has_wall && passage.second.second.find("\"b\"") != std::string::npos;
    });
    const uint64_t start_index = random() % 100;
    const uint32_t limit = 1 + random() % 30;
    const proto::DocumentPageResponse page =
        read_page("lease", start_index, limit, has_wall ? R"({"side":"a"})" : "");
    auto expected = visible.lower_bound(start_index);
    for (const proto::StoredPassage& passage : page.passages()) {
      ASSERT_NE(expected, visible.end());
      ASSERT_EQ(passage.id(), format_passage_id({"lease", expected->first}));
      ASSERT_EQ(std::pair(passage.text(), passage.metadata()), expected++->second);
    }
    ASSERT_EQ(page.has_more(), expected != visible.end());
    ASSERT_TRUE(!page.has_more() || std::cmp_equal(page.passages_size(), limit));
    // The digest reveals neither hidden passages nor earlier writes.
    ASSERT_EQ(page.digest(), read_page(copy_document(visible), 0, 1).digest());
    ASSERT_EQ(page.digest().empty(), visible.empty());
  }
}

TEST_F(DocumentStoreTest, skips_a_document_whose_metadata_has_changed_since_its_read) {
  commit(make_document_write("", "lease", {"one", "two"}, R"({"client":"acme"})"));
  proto::LogRecord amendment = make_document_write("key", "lease", {"new"}, R"({"client":"acme"})");
  proto::DocumentMutation& document = *amendment.mutable_write()->mutable_documents(0);
  document.set_expected_metadata_digest(read_state("lease").metadata_digest());
  commit(make_write("", {{"lease#1", "edited"}}));
  EXPECT_THAT(commit(amendment).versions.value(), ElementsAre(kConditionFailedVersion));
  EXPECT_THAT(store->find_line_outcomes("key").value().document_lines(), IsEmpty());

  // Other texts under the same metadata are no conflict.
  commit(make_document_write("", "lease", {"three", "four", "five"}, R"({"client":"acme"})"));
  EXPECT_EQ(commit(amendment).changes.size(), 3);
  EXPECT_THAT(read_all_texts(*store), ElementsAre(Pair("lease#0", "new")));
}

TEST_F(DocumentStoreTest, applies_a_line_once) {
  const proto::LogRecord record = make_document_write("key", "lease", {"one"});
  commit(record);
  commit(make_document_write("", "lease", {}));
  EXPECT_THAT(commit(record).changes, IsEmpty());
  EXPECT_EQ(store->find_line_outcomes("key").value().document_lines(0).passage_count(), 1);
}

TEST_F(DocumentStoreTest, rejects_a_batch_that_has_a_document_twice) {
  proto::LogRecord record = make_document_write("", "lease", {"one"});
  *record.mutable_write()->add_documents() = record.write().documents(0);
  EXPECT_EQ(commit(record).versions.error().code, ErrorCode::kInvalidArgument);
  EXPECT_THAT(read_all_texts(*store), IsEmpty());
}

TEST_F(DocumentStoreTest, keeps_the_texts_and_metadata_of_a_long_document_across_a_restart) {
  commit(make_document_write("", "lease", std::vector<std::string>(100, "text"), R"({"client":"acme"})"));
  reopen();
  const proto::StoredPassage passage = store->find_passage("lease#99").value().value();
  EXPECT_EQ(passage.text(), "text");
  EXPECT_EQ(passage.metadata(), R"({"client":"acme"})");
}

// Two packs of documents whose metadata does not compress, with plain passages between them.
class RecordRunTest : public DocumentStoreTest {
 protected:
  static constexpr const char* kMetadata = R"({"party":"Zanzibar Holdings"})";

  // Closes the store meanwhile.
  size_t count_rows_with_metadata(Table table, const Key& prefix) {
    close();
    size_t count = 0;
    EXPECT_TRUE(visit_rows(
        {*Tables::open(get_path(), {}).value(), table, prefix, prefix.get_prefix_end(), std::nullopt},
        [&](std::string_view /*key*/, std::string_view value) {
          count += value.find(kMetadata) != std::string_view::npos ? 1 : 0;
          return Status();
        }));
    reopen();
    return count;
  }

  size_t purge_and_count_runs() {
    EXPECT_TRUE(store->purge_superseded_versions() && store->purge_superseded_versions());
    return count_rows_with_metadata(Table::kState, Key(kShard, StateRow::kRecordRun));
  }

  std::map<std::string, std::string> read_all_metadata() const {
    std::map<std::string, std::string> metadata;
    EXPECT_TRUE(store->create_view()->visit_records({}, [&](const PassageRecord& record) {
      return metadata.emplace(record.id, record.metadata).second;
    }));
    return metadata;
  }
};

TEST_F(RecordRunTest, stores_the_metadata_once_until_the_last_passage_is_purged) {
  commit(make_document_write("", "deal", std::vector<std::string>(600, "text"), kMetadata));
  EXPECT_EQ(count_rows_with_metadata(Table::kRecords, Key(kShard)), 0);
  Edits deletes;
  for (int index = 0; index < 599; ++index) {
    deletes.emplace_back(fmt::format("deal#{}", index), "");
  }
  commit(make_write("", deletes));
  EXPECT_EQ(purge_and_count_runs(), 1);
  EXPECT_THAT(read_all_metadata(), ElementsAre(Pair("deal#599", kMetadata)));

  commit(make_write("", {{"deal#599", "edited"}}));
  EXPECT_EQ(purge_and_count_runs(), 0);
  EXPECT_THAT(read_all_metadata(), ElementsAre(Pair("deal#599", "")));
  EXPECT_EQ(failure_count, 0);
}

TEST_F(RecordRunTest, keeps_its_summaries_when_a_record_of_a_run_is_changed) {
  proto::LogRecord write =
      make_write("", {{"deal#0", "a"}, {"deal#1", "b"}, {"deal#2", "c"}, {"deal#1", "again"}});
  for (proto::Mutation& put : *write.mutable_write()->mutable_mutations()) {
    put.set_metadata(kMetadata);
  }
  commit(write);
  proto::LogRecord update;
  update.mutable_digest_update()->set_space(to_underlying(kFirstSpace));
  update.mutable_digest_update()->add_versions(3);
  update.mutable_digest_update()->add_code_digests(77);
  commit(update);
  EXPECT_EQ(purge_and_count_runs(), 1);
  EXPECT_THAT(read_all_metadata(),
              ElementsAre(Pair("deal#0", kMetadata), Pair("deal#1", kMetadata), Pair("deal#2", kMetadata)));
  EXPECT_EQ(store->create_view()->find_record("deal#2").value().value().find_digest(kFirstSpace), 77);
  EXPECT_EQ(failure_count, 0);
}

TEST_F(RecordRunTest, a_missing_run_is_damage) {
  commit(make_document_write("", "deal", {"a", "b"}, kMetadata));
  close();
  {
    const auto tables = Tables::open(get_path(), {}).value();
    ASSERT_TRUE(tables->get_database()
                    .Delete({}, tables->get_family(Table::kState), make_record_run_key(kShard, 1))
                    .ok());
  }
  reopen();
  EXPECT_EQ(store->create_view()->find_record("deal#1").error().code, ErrorCode::kCorruption);
}

class DocumentPackTest : public DocumentStoreTest {
 protected:
  static constexpr int kDocumentCount = 60;

  DocumentPackTest() {
    for (int number = 0; number < kDocumentCount; ++number) {
      const std::string id = std::to_string(number);
      commit(make_document_write("", id, std::vector<std::string>(number % 10 == 0 ? 2 : 330, "text"),
                                 make_metadata(id)));
      commit(make_write("", {{id, "plain"}}));
    }
    write_packs();
  }

  static std::string make_metadata(std::string_view document_id) {
    return fmt::format(R"({{"source":"{}"}})", encode_hex(compute_sha256(document_id)));
  }

  void write_packs() {
    while (store->has_pack_to_write()) {
      ASSERT_TRUE(store->write_next_pack());
    }
  }

  std::filesystem::path get_pack_path() const { return get_path() / "texts" / "255" / "000000.pack"; }

  size_t count_in_directory(std::string_view bytes) const {
    const std::string file = read_file(get_pack_path()).value();
    const size_t end = file.size() - 2 * kDirectoryChecksumBytes;
    const size_t directory_bytes = decode_trailing_number(file.substr(0, end + sizeof(uint64_t)));
    proto::PackDirectory directory;
    EXPECT_TRUE(directory.ParseFromString(
        file.substr(end - directory_bytes, directory_bytes - kDirectoryChecksumBytes)));
    const std::string content = decompress_bytes(directory.rows()).value();
    size_t count = 0;
    for (size_t offset = content.find(bytes); offset != std::string::npos;
         offset = content.find(bytes, offset + 1)) {
      ++count;
    }
    return count;
  }

  static void check_rows(const ShardStore& checked) {
    std::map<Version, std::string> expected_rows;
    ASSERT_TRUE(
        checked.create_view()->visit_texts({}, [&](const PassageRecord& record, std::string_view text) {
          const std::optional<PassageLocation> location = parse_passage_id(record.id);
          EXPECT_EQ(record.metadata, location ? make_metadata(location->document_id) : "");
          return expected_rows.emplace(record.version, encode_text_row(record, std::string(text))).second;
        }));
    std::vector<Version> versions;
    std::string row;
    for (const auto& [version, expected_row] : expected_rows) {
      ASSERT_TRUE(checked.fetch_serialized_passage(versions.emplace_back(version), row));
      ASSERT_EQ(row, expected_row);
    }
    checked.visit_cached_passages(versions, [&](size_t index, std::string_view cached_row) {
      EXPECT_EQ(cached_row, expected_rows.at(versions[index]));
    });
  }
};

TEST_F(DocumentPackTest, stores_the_metadata_of_a_document_once) {
  EXPECT_EQ(count_in_directory(make_metadata("7")), 1);
  EXPECT_LT(file_size(get_pack_path()), kPackVersionCount * (4 + kTextChecksumBytes));
  check_rows(*store);
  reopen();
  check_rows(*store);
}

TEST_F(DocumentPackTest, tail_pack_restores_the_ids_and_the_metadata) {
  ASSERT_TRUE(store->purge_superseded_versions() && store->purge_superseded_versions());
  ASSERT_TRUE(store->update_tail_pack().value());
  check_rows(*store);
}

TEST_F(DocumentPackTest, rewrite_drops_the_metadata_with_the_last_passage_of_its_document) {
  Edits deletes;
  for (int number = 1; number < 10; ++number) {
    for (int index = number == 7 ? 1 : 0; index < 330; ++index) {
      deletes.emplace_back(fmt::format("{}#{}", number, index), "");
    }
  }
  commit(make_write("", deletes));
  ASSERT_TRUE(store->purge_superseded_versions() && store->purge_superseded_versions());
  write_packs();
  EXPECT_EQ(count_in_directory(make_metadata("6")), 0);
  EXPECT_EQ(count_in_directory(make_metadata("7")), 1);
  check_rows(*store);
}

TEST_F(DocumentPackTest, repair_and_snapshot_keep_the_metadata) {
  const Version version = store->find_passage("1#5").value().value().version();
  std::string row;
  ASSERT_TRUE(store->fetch_serialized_passage(version, row));
  ASSERT_TRUE(store->replace_texts({{version, row}}));
  check_rows(*store);

  TestStorage copy;
  copy.store.reset();
  const std::unique_ptr<SnapshotReader> reader = store->create_snapshot_reader();
  ASSERT_TRUE(copy.database->install_snapshot(kShard, [&] { return reader->read_chunk(4096); }));
  copy.reopen();
  check_rows(*copy.store);
  EXPECT_EQ(copy.store->get_state().passage_count(), store->get_state().passage_count());
}

}  // namespace
}  // namespace driftless
