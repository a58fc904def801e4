// The file that describes a backup directory. It is written last, so a backup without it is incomplete.
#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/result.h"

namespace driftless {

inline constexpr uint32_t kBackupFormatVersion = 4;

struct BackupFile {
  std::string name;
  uint64_t size_bytes = 0;
  std::string sha256;  // Hexadecimal.
};

struct BackupManifest {
  // ISO 8601, in UTC. The backup holds every write that was acknowledged before it.
  std::string start_time;
  std::string space;
  uint64_t line_count = 0;
  BackupFile model;
  // The API keys. Unset in format 1.
  std::optional<BackupFile> keys;
  // The reply of GET /v1/schema. Unset before format 4.
  std::optional<BackupFile> schema;
  // In the order of loading. Before format 4, a later line for one ID may replace an earlier one.
  std::vector<BackupFile> passage_files;
  // The compute_document_digest() of each document that a failed write of 0.2.0 has left incomplete.
  std::set<std::string> incomplete_documents;
  // Derived from the manifest's checksum, and never zero. Set by verify_backup.
  uint64_t backup_id = 0;
  // False before format 3. Set by verify_backup.
  bool has_value_rules = true;
};

// Refuses a URL, which would otherwise pass for a relative path.
[[nodiscard]] Status check_backup_location(const std::string& location);

// Fails unless the content has the file's checksum.
[[nodiscard]] Result<std::string> read_backup_file(const std::filesystem::path& directory,
                                                   const BackupFile& file);
// Writes the file durably.
[[nodiscard]] Result<BackupFile> write_backup_file(const std::filesystem::path& directory, std::string name,
                                                   std::string_view content);
[[nodiscard]] Status write_manifest(const std::filesystem::path& directory, const BackupManifest& manifest);

// Reads the manifest, and checks the checksums of it and of every file that it lists.
[[nodiscard]] Result<BackupManifest> verify_backup(const std::filesystem::path& directory);

// Whether passage_file has the name that an export gives its files, or a manifest lists it.
bool is_export_file(const std::filesystem::path& passage_file);

// Returns the manifest of the backup to which passage_file belongs, or nothing for any other file.
std::optional<BackupManifest> find_file_manifest(const std::filesystem::path& passage_file);

}  // namespace driftless
