// Stored formats: rows of the node's database, text packs, vector files, log records, and the controller's
// records in etcd.
#include <fuzzer/FuzzedDataProvider.h>

#include <fstream>

#include "common/files/file.h"
#include "controller/etcd/record_format.h"
#include "storage/texts/dictionary_training.h"
#include "storage/texts/text_pack_writer.h"
#include "storage/vectors/vector_file.h"
#include "unit/storage/storage_fixture.h"

namespace driftless {
namespace {

// Returns the rows of a small shard that has had inserts, an edit and a delete.
std::vector<proto::SnapshotChunk> create_valid_rows() {
  TestStorage storage;
  storage.commit(make_open_space(kFirstSpace));
  storage.commit(make_write("1", {{"a", "first text"}, {"b", "second text"}, {"c", "third text"}}));
  storage.commit(make_write("2", {{"a", "edited text"}, {"b", ""}}));
  const StoredVector vector{.version = 3, .measured_space = kFirstSpace, .vector = "vector"};
  DRIFTLESS_CHECK(storage.store->write_vectors(kFirstSpace, {&vector, 1}));
  const auto reader = storage.store->create_snapshot_reader();
  std::vector<proto::SnapshotChunk> chunks;
  while (chunks.empty() || !chunks.back().has_end()) {
    chunks.push_back(reader->read_chunk(4096).value());
  }
  return chunks;
}

void replace_some_bytes(FuzzedDataProvider& provider, std::string& bytes) {
  const auto offset = provider.ConsumeIntegralInRange<size_t>(0, bytes.size());
  const auto length = provider.ConsumeIntegralInRange<size_t>(0, bytes.size());
  bytes.replace(offset, length, provider.ConsumeRandomLengthString(64));
}

// Any result is acceptable. The sanitizers and DRIFTLESS_CHECK decide.
void read_and_write_shard(Database& database, const std::string& log_payload) {
  std::ignore = database.open_log(kShard)->load_state();
  const auto store = database.open_shard(kShard).value_or(nullptr);
  if (!store) {
    return;
  }
  std::ignore =
      store->apply({{{LogPosition{store->get_state().applied_position() + 1}, Epoch{1}, log_payload}}});
  const auto view = store->create_view();
  std::ignore = view->visit_texts({}, [](PassageRecord&, std::string_view) { return true; });
  std::ignore =
      view->visit_vectors(kFirstSpace, {}, [](PassageRecord&, const StoredVector*) { return true; });
  std::ignore = store->find_passage("a");
  std::ignore = store->fetch_passage(3);
  std::ignore = store->purge_superseded_versions();
}

// A damaged pack may fail, but never returns a wrong row.
void check_text_pack(FuzzedDataProvider& provider) {
  static const TemporaryDirectory directory;
  static const auto tables = Tables::open(directory.get_path() / "database", {}).value();
  static const std::string valid_pack = [] {
    const auto dictionary = acquire_shared_dictionary(0, 1, [](Version) {
                              return TextRows{{1, "row 0"}};
                            }).value();
    const auto compressor = dictionary->acquire_compressor();
    const auto writer = TextPackWriter::create(*tables, kShard, 0, dictionary).value();
    DRIFTLESS_CHECK(writer->append_stored_row(1, compressor->compress_row("row 1")) &&
                    writer->append_stored_row(7, compressor->compress_row("row 7")) && writer->finish());
    return read_file(get_pack_path(*tables, kShard, 0)).value();
  }();
  std::string bytes = valid_pack;
  replace_some_bytes(provider, bytes);
  std::ofstream(get_pack_path(*tables, kShard, 0)) << bytes;
  const auto pack = TextPack::open(*tables, kShard, 0).value_or(nullptr);
  for (size_t slot = 0; pack && slot < pack->get_text_count(); ++slot) {
    std::string row;
    DRIFTLESS_CHECK(!pack->read_row(pack->get_version(slot), row) ||
                    row == fmt::format("row {}", pack->get_version(slot)));
  }
}

// Damaged files may lose vectors, but never return a wrong one, and take new ones.
void check_vector_file(FuzzedDataProvider& provider) {
  static const TemporaryDirectory directory;
  const std::array paths = {directory.get_path() / "slots", directory.get_path() / "data"};
  const auto write_vectors = [](VectorFile& file, std::initializer_list<Version> versions) {
    std::vector<StoredVector> vectors;
    for (const Version version : versions) {
      vectors.push_back({version, SpaceId{version % 2}, fmt::format("vector {}", version)});
    }
    DRIFTLESS_CHECK(file.write_vectors(vectors).ok());
  };
  static const std::array valid_contents = [&] {
    VectorFile file(SpaceId{}, paths[0], paths[1]);
    DRIFTLESS_CHECK(file.open_files().ok());
    write_vectors(file, {1, 2, 3, 7});
    return std::array{read_file(paths[0]).value(), read_file(paths[1]).value()};
  }();
  for (size_t index = 0; index < paths.size(); ++index) {
    std::string bytes = valid_contents[index];
    replace_some_bytes(provider, bytes);
    std::ofstream(paths[index]) << bytes;
  }
  VectorFile file(SpaceId{}, paths[0], paths[1]);
  DRIFTLESS_CHECK(file.open_files().ok() && file.erase_vectors({{Version{2}}}).ok());
  write_vectors(file, {3});
  bool has_rewritten_vector = false;
  const auto check_vector = [&](const StoredVector& stored) {
    DRIFTLESS_CHECK(stored.version != 2 && stored.vector == fmt::format("vector {}", stored.version));
    has_rewritten_vector |= stored.version == 3;
  };
  DRIFTLESS_CHECK(file.visit_vectors({0, 16}, check_vector).ok() && has_rewritten_vector);
}

void check_stored_formats(FuzzedDataProvider& provider) {
  static const std::vector<proto::SnapshotChunk> valid_rows = create_valid_rows();
  // Range deletions pile up and slow the database down, so it is replaced regularly.
  static std::optional<TestStorage> storage;
  static size_t input_count = 0;
  if (input_count++ % 100 == 0) {
    storage.emplace();
  }
  std::vector<proto::SnapshotChunk> chunks = valid_rows;
  for (int count = provider.ConsumeIntegralInRange(0, 3); count > 0; --count) {
    proto::SnapshotChunk& chunk = chunks[provider.ConsumeIntegralInRange<size_t>(0, chunks.size() - 1)];
    if (chunk.keys_size() > 0) {
      const int row = provider.ConsumeIntegralInRange(0, chunk.keys_size() - 1);
      replace_some_bytes(provider,
                         provider.ConsumeBool() ? *chunk.mutable_keys(row) : *chunk.mutable_values(row));
    }
  }
  std::string log_payload = make_write("3", {{"a", "last text"}, {"c", ""}}).SerializeAsString();
  replace_some_bytes(provider, log_payload);
  size_t chunk_index = 0;
  if (storage->database->install_snapshot(kShard, [&] { return chunks.at(chunk_index++); })) {
    read_and_write_shard(*storage->database, log_payload);
  }
  std::ignore =
      parse_record({std::string(kStatePrefix) + "cluster", provider.ConsumeRemainingBytesAsString()});
}

}  // namespace
}  // namespace driftless

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider provider(data, size);
  provider.PickValueInArray(
      {driftless::check_text_pack, driftless::check_vector_file, driftless::check_stored_formats})(provider);
  return 0;
}
