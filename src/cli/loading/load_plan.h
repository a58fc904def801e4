// Turns the files of a load and the stored documents into writes and deletes, or into a refusal. Has no I/O.
// docs/loading.md states the rules.
//
// No write replaces another contract. A file whose ID another one still holds is deferred: the plan moves or
// deletes that one, and the caller plans again. Every stored state between two steps is a valid input, so a
// later run finishes the work of a killed one.
#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "cli/loading/load_state.h"
#include "common/result.h"

namespace driftless {

// An earlier document of a file, whose metadata a write amends.
struct Predecessor {
  const ListedDocument* document = nullptr;
  std::vector<MoveLink> links;  // Of the new document.
  // All documents that unfinished moves of it have left. The write keeps the fields that only they have.
  std::vector<const ListedDocument*> versions;
};

// A stored file or attachment with a later wall, whose bytes a written file or attachment has.
struct WalledCopy {
  const StoredFile* stored = nullptr;
  std::string stored_suffix;
  std::string written_suffix;
};

struct FileWrite {
  const SourceFile* file = nullptr;
  std::string id;             // That of the file, unless is_temporary.
  bool is_temporary = false;  // It only frees the ID of its predecessors, whose own new ID is not free yet.
  const StoredFile* replaced = nullptr;  // What has that ID.
  BySuffix<Predecessor> predecessors;
  std::vector<WalledCopy> walled_copies;
  uint32_t generation = 0;
};

struct FileDelete {
  const StoredFile* stored = nullptr;
  // These must have been written first, with all their documents. Empty if no file replaces it.
  std::vector<const SourceFile*> required_files;
};

struct FileRefusal {
  const SourceFile* file = nullptr;
  std::string reason;
};

// Apply all writes, and then the deletes. It points into the arguments of plan_load().
struct LoadPlan {
  std::vector<FileWrite> writes;
  std::vector<FileDelete> deletes;
  std::vector<FileRefusal> refusals;
  std::vector<const SourceFile*> deferred_files;
  std::set<const SourceFile*> moved_files;  // They have the bytes of a document under another ID.
  std::vector<std::string> withheld_delete_reasons;
  bool may_delete = false;       // If false, the writes keep the attachments that their e-mails have lost.
  uint64_t unchanged_count = 0;  // Of documents.
};

// At most one file may own a StoredFile. Fails with kConflict if a document with a later wall has lost its
// file.
[[nodiscard]] Result<LoadPlan> plan_load(std::span<const SourceFile> files, const StoredFiles& stored_files,
                                         const LoadRules& rules);

// Whether a sync may leave document, which belongs to file, as it is.
bool is_document_current(const ListedDocument& document, const SourceFile& file, size_t document_count,
                         const LoadRules& rules);

}  // namespace driftless
