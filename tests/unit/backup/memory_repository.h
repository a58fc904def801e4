// A store in memory, and a model of a shard that can be backed up to it.
#pragma once

#include <map>
#include <random>

#include "backup/catalog.h"
#include "backup/packs/pack_reader.h"
#include "backup/packs/shard_backup.h"
#include "common/hash.h"
#include "common/passages/document_id.h"

namespace driftless {

// Not thread-safe.
class MemoryStore final : public ObjectStore {
 public:
  Status create_object(const std::string& name, std::string_view content) override {
    objects.emplace(name, content);
    return {};
  }
  Result<std::string> read_object(const std::string& name, uint64_t offset) override {
    const auto found = objects.find(name);
    if (found == objects.end()) {
      return make_error(ErrorCode::kNotFound, "{} does not exist", name);
    }
    return found->second.substr(std::min(offset, found->second.size()));
  }
  Result<uint64_t> read_stamp(const std::string& name) override {
    return read_object(name, 0).map([](const std::string& content) { return hash_bytes(content); });
  }
  Result<std::vector<std::string>> list_objects(const std::string& prefix) override {
    std::vector<std::string> names;
    for (auto object = objects.lower_bound(prefix);
         object != objects.end() && object->first.starts_with(prefix); ++object) {
      names.push_back(object->first);
    }
    return names;
  }
  Status delete_object(const std::string& name) override {
    objects.erase(name);
    return {};
  }

  std::map<std::string, std::string> objects;
};

// By ID, the text followed by the metadata.
using Contents = std::map<std::string, std::string>;

// No two of its texts are ever equal.
class ModelShard {
 public:
  void put_passage(const std::string& id, const std::string& metadata = "") {
    const std::string text = fmt::format("text {} of {}", ++last_version_, id);
    passages_[id] = {{last_version_, id, metadata, hash_bytes(text)}, text};
  }

  void apply_random_change(std::mt19937_64& random, uint64_t document_count) {
    const std::string id = fmt::format("d{}", random() % document_count);
    const uint64_t kind = random() % 5;
    if (kind < 3) {
      std::erase_if(passages_, [&](const auto& entry) { return get_routing_key(entry.first) == id; });
    }
    for (uint64_t index = 0, count = kind == 0 ? 1 + random() % 4 : 0; index < count; ++index) {
      put_passage(format_passage_id({id, index}), fmt::format(R"({{"draft":{}}})", random() % 2));
    }
    if (kind == 1) {
      put_passage("plain-" + id);
    } else if (kind == 2) {
      passages_.erase("plain-" + id);
    } else if (kind == 3) {
      put_passage(format_passage_id({id, random() % 4}));
    } else if (kind == 4) {
      passages_.erase(format_passage_id({id, random() % 4}));
    }
  }

  Contents get_contents() const {
    Contents contents;
    for (const auto& [id, passage] : passages_) {
      contents[id] = passage.text + passage.record.metadata;
    }
    return contents;
  }

  Result<proto::BackupShardIndex> upload_packs(ObjectStore& store, const std::string& backup_id,
                                               const std::string& base_index_name) const {
    ShardBackup backup(store, backup_id, SpaceId{1}, [this](std::span<const PassageRecord> records) {
      std::vector<std::string> texts;
      for (const PassageRecord& record : records) {
        texts.push_back(passages_.at(record.id).text);
      }
      return texts;
    });
    DRIFTLESS_RETURN_IF_ERROR(base_index_name.empty() ? Status() : backup.load_base(base_index_name));
    std::map<std::string_view, BackupDocument> documents;
    for (const auto& [id, passage] : passages_) {
      documents[get_routing_key(id)].records.push_back(passage.record);
    }
    std::map<Version, BackupDocument> by_anchor;
    for (auto& [id, document] : documents) {
      std::ranges::sort(document.records, {}, &PassageRecord::version);
      by_anchor[document.get_anchor()] = document;
    }
    for (const auto& [anchor, document] : by_anchor) {
      DRIFTLESS_RETURN_IF_ERROR(backup.add_document(document));
    }
    return backup.finish_index();
  }

 private:
  struct Passage {
    PassageRecord record;
    std::string text;
  };

  Version last_version_ = 0;
  std::map<std::string, Passage> passages_;
};

// Returns all that the index's keys reveal. Fails if a passage occurs twice, or a document in two blocks.
inline Result<Contents> read_index_contents(ObjectStore& store, const std::string& index_name) {
  const Result<proto::BackupShardIndex> index = read_shard_index(store, index_name);
  DRIFTLESS_RETURN_IF_ERROR(index);
  Contents contents;
  std::map<std::string, size_t> document_blocks;
  size_t block_count = 0;
  const auto add_block = [&](proto::BackupBlock& block, SpaceId /*space*/) -> Status {
    ++block_count;
    for (int run = 0, position = 0; run < block.metadata_size(); ++run) {
      for (uint32_t offset = 0; offset < block.metadata_run_lengths(run); ++offset, ++position) {
        const std::string& id = block.ids(position);
        if (!contents.emplace(id, block.texts(position) + block.metadata(run)).second ||
            document_blocks.emplace(get_routing_key(id), block_count).first->second != block_count) {
          return make_error(ErrorCode::kCorruption, "{} or its document occurs twice", id);
        }
      }
    }
    return {};
  };
  for (const proto::PackReference& pack : index->packs()) {
    DRIFTLESS_RETURN_IF_ERROR(visit_pack_blocks(store, pack, add_block));
  }
  return contents;
}

}  // namespace driftless
