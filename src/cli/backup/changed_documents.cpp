#include "cli/backup/changed_documents.h"

#include <map>

#include "common/backup_headers.h"
#include "common/json.h"
#include "common/passages/document_id.h"
#include "common/passages/line_reader.h"

namespace driftless {
namespace {

// Their writers wait while the gateway lists their passages.
constexpr size_t kMaxRequestedDocumentCount = 100;
constexpr size_t kMaxListingRoundCount = 1000;
// The largest value that the gateway accepts.
constexpr Version kMaxExportCursor = std::numeric_limits<int64_t>::max();

// By document ID: the N of each exported passage ID#N.
using ExportedIndexes = std::map<std::string, std::vector<uint64_t>, std::less<>>;

using IdVisitor = std::function<Status(const std::string& passage_id)>;

// It validates nothing else, because an earlier release may have stored what this one refuses.
LineVisitor make_line_visitor(IdVisitor visit_id) {
  return [visit_id = std::move(visit_id)](const InputLine& line) {
    return parse_json(line.text).and_then([&](const boost::json::value& passage) {
      return visit_id(std::string(passage.at("id").as_string()));
    });
  };
}

Status visit_exported_ids(const PassageExport& exported, const IdVisitor& visit_id) {
  for (const std::filesystem::path& file : exported.files) {
    DRIFTLESS_RETURN_IF_ERROR(visit_file_lines(file, make_line_visitor(visit_id)));
  }
  return {};
}

// Leaves the lists of indexes empty.
Result<ExportedIndexes> find_changed_documents(const ExportClient& client, const PassageExport& exported) {
  ExportedIndexes documents;
  size_t page_index = 0;
  uint64_t line_count = 0;                             // Of that page.
  std::optional<std::set<std::string>> unchanged_ids;  // Of that page. Fetched on demand.
  DRIFTLESS_RETURN_IF_ERROR(visit_exported_ids(exported, [&](const std::string& passage_id) -> Status {
    if (++line_count > exported.pages.at(page_index).line_count) {
      ++page_index;
      line_count = 1;
      unchanged_ids.reset();
    }
    const std::optional<PassageLocation> location = parse_passage_id(passage_id);
    if (!location) {
      return {};
    }
    const PageRange& page = exported.pages.at(page_index);
    const Version start_version = exported.start.last_versions.at(to_underlying(page.shard));
    if (!unchanged_ids && start_version != exported.end.last_versions.at(to_underlying(page.shard))) {
      auto ids =
          client.fetch_live_ids(page.shard, page.after_version, std::min(page.last_version, start_version));
      DRIFTLESS_RETURN_IF_ERROR(ids);
      unchanged_ids = std::move(*ids);
    }
    if ((unchanged_ids && !unchanged_ids->contains(passage_id)) ||
        exported.start.has_open_write(location->document_id) ||
        exported.end.has_open_write(location->document_id)) {
      documents.try_emplace(std::string(location->document_id));
    }
    return {};
  }));
  return documents;
}

// No page has a passage of a document that a write has moved from later pages to a shard whose export had
// ended. The listing has no upper bound, because another write may have replaced those passages since.
Status add_written_documents(const ExportClient& client, const ClusterWriteState& start,
                             ExportedIndexes& documents) {
  for (uint32_t shard = 0; shard < start.last_versions.size(); ++shard) {
    const Result<std::set<std::string>> ids =
        client.fetch_live_ids(ShardId{shard}, start.last_versions[shard], kMaxExportCursor);
    DRIFTLESS_RETURN_IF_ERROR(ids);
    for (const std::string& passage_id : *ids) {
      if (const std::optional<PassageLocation> location = parse_passage_id(passage_id)) {
        documents.try_emplace(std::string(location->document_id));
      }
    }
  }
  return {};
}

// The shards are listed one after another, so an amendment can move a document past one round. It has then
// written the passage ID#0, which the next round finds unless that was deleted.
Status add_moving_documents(const ExportClient& client, const PassageExport& exported,
                            ExportedIndexes& documents) {
  DRIFTLESS_RETURN_IF_ERROR(add_written_documents(client, exported.start, documents));
  ClusterWriteState previous_start = exported.end;
  Result<ClusterWriteState> round_start = client.fetch_write_state();
  for (size_t round = 1; round < kMaxListingRoundCount; ++round) {
    DRIFTLESS_RETURN_IF_ERROR(round_start);
    DRIFTLESS_RETURN_IF_ERROR(add_written_documents(client, previous_start, documents));
    Result<ClusterWriteState> round_end = client.fetch_write_state();
    if (round_end && std::ranges::equal(round_end->max_deleted_first_versions, previous_start.last_versions,
                                        std::less_equal())) {
      return {};
    }
    previous_start = *std::exchange(round_start, std::move(round_end));
  }
  return make_error(
      ErrorCode::kUnavailable,
      "documents were amended and then lost their passage ID#0 during each of {} listings, so one may be "
      "missing",
      kMaxListingRoundCount);
}

IdVisitor make_index_collector(ExportedIndexes& documents) {
  return [&documents](const std::string& passage_id) {
    if (const std::optional<PassageLocation> location = parse_passage_id(passage_id)) {
      if (const auto found = documents.find(location->document_id); found != documents.end()) {
        found->second.push_back(location->index);
      }
    }
    return Status();
  };
}

Status write_lines(std::string lines, PassageFileWriter& writer, BackupManifest& manifest) {
  manifest.line_count += std::ranges::count(lines, '\n');
  return writer.add_page(std::move(lines));
}

std::string format_obsolete_deletes(std::string_view document_id,
                                    const std::vector<uint64_t>& exported_indexes,
                                    std::vector<uint64_t> live_indexes) {
  std::ranges::sort(live_indexes);
  std::string lines;
  for (const uint64_t index : exported_indexes) {
    if (!std::ranges::binary_search(live_indexes, index)) {
      lines += format_json(
                   boost::json::object{{"id", format_passage_id({document_id, index})}, {"delete", true}}) +
               '\n';
    }
  }
  return lines;
}

// Returns whether there were any.
bool remove_duplicates(std::vector<uint64_t>& indexes) {
  std::ranges::sort(indexes);
  const auto duplicates = std::ranges::unique(indexes);
  const bool has_duplicates = !duplicates.empty();
  indexes.erase(duplicates.begin(), duplicates.end());
  return has_duplicates;
}

// Exports and removes some of the first documents.
Status export_leading_documents(const ExportClient& client, const ClusterWriteState& start,
                                ExportedIndexes& documents, PassageFileWriter& writer,
                                BackupManifest& manifest) {
  std::vector<std::string> document_ids;
  for (auto entry = documents.begin();
       entry != documents.end() && document_ids.size() < kMaxRequestedDocumentCount; ++entry) {
    document_ids.push_back(entry->first);
  }
  size_t max_bytes = kMinDocumentExportBytes;
  Result<ExportedDocumentPage> page = client.fetch_documents(document_ids, start.last_versions, max_bytes);
  while (page && page->passage_indexes.empty()) {
    DRIFTLESS_RETURN_IF_ERROR(
        visit_buffer_lines(page->lines, make_line_visitor(make_index_collector(documents))));
    DRIFTLESS_RETURN_IF_ERROR(write_lines(std::move(page->lines), writer, manifest));
    // A document that is rewritten again and again ends only with a reply that holds all of it.
    if (remove_duplicates(documents.begin()->second)) {
      max_bytes = std::min(2 * max_bytes, kMaxDocumentExportBytes);
    }
    page = client.fetch_documents(std::span(document_ids).first(1), page->exported_versions, max_bytes);
  }
  DRIFTLESS_RETURN_IF_ERROR(page);
  for (std::vector<uint64_t>& live_indexes : page->passage_indexes) {
    const auto document = documents.extract(documents.begin());
    page->lines += format_obsolete_deletes(document.key(), document.mapped(), std::move(live_indexes));
  }
  std::ranges::move(page->unfinished_documents, std::back_inserter(manifest.unfinished_documents));
  return write_lines(std::move(page->lines), writer, manifest);
}

}  // namespace

Status export_changed_documents(const ExportClient& client, const PassageExport& exported,
                                PassageFileWriter& writer, BackupManifest& manifest) {
  if (exported.start.last_versions == exported.end.last_versions && !exported.start.has_open_writes() &&
      !exported.end.has_open_writes()) {
    return {};
  }
  Result<ExportedIndexes> documents = find_changed_documents(client, exported);
  DRIFTLESS_RETURN_IF_ERROR(documents);
  DRIFTLESS_RETURN_IF_ERROR(add_moving_documents(client, exported, *documents));
  DRIFTLESS_RETURN_IF_ERROR(
      documents->empty() ? Status() : visit_exported_ids(exported, make_index_collector(*documents)));
  while (!documents->empty()) {
    DRIFTLESS_RETURN_IF_ERROR(export_leading_documents(client, exported.start, *documents, writer, manifest));
  }
  return {};
}

}  // namespace driftless
