// Prints the bytes of each structure of a ShardIndex for the mixed corpus.
// Usage: index_memory MODEL ROW_COUNT FILE...
#include <fmt/format.h>

#include <map>

#include "benchmark/query_generator.h"
#include "common/concurrency/parallel.h"
#include "embedding/embedder.h"
#include "embedding/model/model_builder.h"
#include "index/cells/layout/cell_layout.h"
#include "index/shard_index.h"
#include "schema/document_attributes.h"

using namespace driftless;

int main(int argc, char** argv) {
  const size_t row_count = std::stoul(argv[2]);
  const std::vector<std::filesystem::path> files(argv + 3, argv + argc);
  const Corpus corpus = Corpus::load(files, {.passage_count = row_count, .profile = Profile::kMixed}).value();
  const Embedder embedder(load_model_or_default(argv[1]).value());
  std::vector<EncodedVector> vectors(row_count);
  run_in_parallel(row_count, 4096, [&](size_t first_row, size_t count) {
    for (size_t row = first_row; row < first_row + count; ++row) {
      vectors[row] = embedder.embed_passages({{corpus.generate_text(row)}}).front();
    }
  });
  ShardIndex index(SpaceId{1}, {.defers_layouts_during_load = false});
  index.set_scorer(embedder.get_bundle()->get_scorer());
  RowAttributesPointer attributes;
  for (size_t row = 0; row < row_count; ++row) {
    const std::string id = Corpus::format_id(row);
    if (id.ends_with("#0")) {
      attributes = std::make_shared<const RowAttributes>(
          extract_passage_attributes(id, corpus.generate_labels(row).format_metadata()));
    }
    index.put_rows(std::array{PreparedRow{id, {row, row}, vectors[row], attributes}});
  }
  index.publish();
  while (index.run_maintenance_step()) {
  }
  std::map<std::string, double> totals;
  const IndexSnapshotPointer snapshot = index.get_snapshot();
  for (const SegmentView& view : snapshot->get_segments()) {
    for (const auto& part : view.attributes->get_parts()) {
      totals["attribute table bytes"] += part.table->get_size_bytes();
    }
  }
  for (const LayoutView& view : snapshot->get_layouts()) {
    const CellLayout& layout = get_cell_layout(view.layout);
    totals["layout bytes"] += layout.get_size_bytes();
    totals["filter index bytes"] += layout.filter_index.get_size_bytes();
    for (const Partition& partition : layout.partitions) {
      const auto add_array = [&](const char* name, const void* begin, const void* end) {
        totals[name] += static_cast<const char*>(end) - static_cast<const char*>(begin);
      };
      const uint8_t* first_list = PostingTable::Cursor(partition.postings).get_list().bytes;
      add_array("bucket bytes", partition.bytes.data(), first_list);
      add_array("tile bound bytes", partition.groups, partition.coordinates);
      add_array("coordinate bytes", partition.coordinates, partition.entries);
      add_array("entry bytes", partition.entries, partition.fingerprints.whole_values);
      add_array("fingerprint bytes", partition.fingerprints.whole_values, partition.duplicate_offsets);
      add_array("duplicate list bytes", partition.duplicate_offsets,
                partition.bytes.data() + partition.bytes.size());
      SlotSet all_slots;
      for (size_t slot = 0; slot < kMaxPartitionSlotCount; ++slot) {
        all_slots.insert(slot);
      }
      std::vector<Slot> slots(kMaxPartitionSlotCount + 1);
      for (PostingTable::Cursor cursor(partition.postings); cursor.has_term();) {
        const PostingList list = cursor.get_list();
        const double count = list.select_slots(all_slots, slots.data());
        cursor.advance();
        const std::string kind = list.is_tile_map() ? "tile map" : count == 1 ? "single slot" : "slot list";
        totals[kind + " bytes"] += list.form / 2;
        totals[kind + " terms"] += 1;
        totals[kind + " postings"] += count;
        for (size_t index = 0; index < count; ++index) {
          const double gap = index == 0 ? slots[0] + 1 : slots[index] - slots[index - 1];
          totals[kind + " log2 gap bytes"] += std::log2(gap) / 8;
        }
      }
    }
  }
  fmt::print("layouts: {}\n", snapshot->get_layouts().size());
  for (const auto& [name, total] : totals) {
    fmt::print("{} a row: {:.2f}\n", name, total / row_count);
  }
}
