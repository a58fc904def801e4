#include "cli/backup/passage_export.h"

#include <algorithm>

#include "cli/backup/passage_writer.h"
#include "cli/standard_streams.h"
#include "common/text.h"

namespace driftless {
namespace {

constexpr int kMaxSnapshotsPerShard = 10;

struct SnapshotExport {
  uint64_t number = 0;  // Unique in the backup.
  int attempt = 1;
  ExportCursor cursor;
  std::vector<std::string> incomplete_documents;
  std::future<Result<ExportPage>> page;  // That of cursor.
};

}  // namespace

// Takes pages from several shards in rotation, so that a restore also writes to several shards at a time.
Status export_passages(const ExportClient& client, const std::filesystem::path& directory,
                       uint32_t concurrency, BackupManifest& manifest,
                       Callback<void(uint64_t line_count)> on_progress) {
  PassageFileWriter writer(directory);
  std::deque<SnapshotExport> exports;
  std::set<uint64_t> lost_numbers;
  uint64_t snapshot_count = 0;
  const auto request_page = [&](SnapshotExport snapshot) {
    snapshot.page = std::async(std::launch::async, &ExportClient::fetch_page, &client, snapshot.cursor);
    exports.push_back(std::move(snapshot));
  };
  for (std::span<const ShardId> shards = client.get_shards(); !shards.empty() || !exports.empty();) {
    for (; !shards.empty() && exports.size() < concurrency; shards = shards.subspan(1)) {
      request_page({.number = snapshot_count++, .cursor = {shards.front()}});
    }
    SnapshotExport snapshot = std::move(exports.front());
    exports.pop_front();
    Result<ExportPage> page = snapshot.page.get();
    if (!page && page.error().code == ErrorCode::kNotFound && snapshot.attempt < kMaxSnapshotsPerShard) {
      print_diagnostic("{}\n", make_printable(page.error().message));
      lost_numbers.insert(snapshot.number);
      manifest.line_count -= snapshot.cursor.line_count;
      request_page({snapshot_count++, snapshot.attempt + 1, {snapshot.cursor.shard}});
      continue;
    }
    DRIFTLESS_RETURN_IF_ERROR(page);
    const uint64_t number = snapshot.number;
    std::ranges::move(page->incomplete_documents, std::back_inserter(snapshot.incomplete_documents));
    if (const std::optional<ExportCursor>& next = page->next) {
      snapshot.cursor = *next;
      request_page(std::move(snapshot));
    } else {
      manifest.incomplete_documents.insert(snapshot.incomplete_documents.begin(),
                                           snapshot.incomplete_documents.end());
    }
    manifest.line_count += std::ranges::count(page->lines, '\n');
    on_progress(manifest.line_count);
    DRIFTLESS_RETURN_IF_ERROR(writer.add_page(std::move(page->lines), number));
  }
  return writer.finish(lost_numbers).map([&](std::vector<BackupFile> files) {
    manifest.passage_files = std::move(files);
  });
}

}  // namespace driftless
