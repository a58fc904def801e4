// The files of a shard's dictionaries, beside its packs. Private to this module.
//
// Many packs depend on one dictionary, so it has two files with equal content. Their names hold its ID, which
// is also their checksum.
#pragma once

#include <array>
#include <filesystem>
#include <set>

#include "storage/tables/tables.h"
#include "storage/texts/text_dictionary.h"

namespace driftless {

std::array<std::filesystem::path, 2> list_dictionary_paths(const std::filesystem::path& directory,
                                                           uint64_t id);
// Returns the files of all dictionaries.
std::set<std::filesystem::path> list_dictionary_files(const std::filesystem::path& directory);

// Fails as a read of a pack does, unless a file is intact or the process has loaded the dictionary.
rocksdb::Status read_dictionary(const std::filesystem::path& directory, uint64_t id,
                                TextDictionaryPointer& dictionary);
bool are_dictionary_files_intact(const std::filesystem::path& directory, uint64_t id);
// Durably writes each file that is not intact.
[[nodiscard]] Status write_dictionary_files(const Tables& tables, const std::filesystem::path& directory,
                                            const TextDictionary& dictionary);

}  // namespace driftless
