// Exports again the documents that were written during a backup, whose exported passages may belong to
// several versions. docs/internals/backup.md explains why all other documents are whole.
#pragma once

#include "cli/backup/export_client.h"
#include "cli/backup/passage_writer.h"

namespace driftless {

// One exported page, which had the shard's live passages above after_version and up to last_version.
struct PageRange {
  ShardId shard{};
  Version after_version = 0;
  Version last_version = 0;
  uint64_t line_count = 0;  // At least 1.
};

struct PassageExport {
  ClusterWriteState start;       // From before the first page.
  ClusterWriteState end;         // From after the last page.
  std::vector<PageRange> pages;  // In the order of the files' lines.
  std::vector<std::filesystem::path> files;
};

// Adds one whole version of each such document to writer, and a delete line for each other passage that was
// exported of it. Updates manifest.line_count and manifest.unfinished_documents.
[[nodiscard]] Status export_changed_documents(const ExportClient& client, const PassageExport& exported,
                                              PassageFileWriter& writer, BackupManifest& manifest);

}  // namespace driftless
