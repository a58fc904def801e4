#include "cli/passages/file_matching.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <filesystem>

#include "cli/passages/document_ids.h"
#include "schema/passage.h"

namespace driftless {
namespace {

bool has_element(const std::vector<std::string>& values, const std::string& value) {
  return std::ranges::find(values, value) != values.end();
}

// A link's spellings that lead to its target too, such as their common name, belong to the target.
std::vector<std::string> list_link_spellings(const std::string& path) {
  std::error_code error;
  const std::vector<std::string> target_spellings =
      list_path_spellings(std::filesystem::weakly_canonical(path, error));
  std::vector<std::string> spellings = list_path_spellings(path);
  std::erase_if(spellings, std::bind_front(has_element, std::cref(target_spellings)));
  return spellings;
}

// Applies one kind of evidence after another to all files, so that the strongest claim wins.
class FileMatcher {
 public:
  FileMatcher(std::span<const FileNames> names, StoredFiles& stored_files)
      : names_(names), stored_files_(stored_files) {
    for (auto& [id, stored] : stored_files) {
      stored.has_unlisted_file = false;
      files_by_source_[get_path_source(stored.get_first_document().source)].push_back(&stored);
    }
    for (const FileNames& file : names) {
      files_.push_back({.path = file.input->path,
                        .id = file.ids.back(),
                        .is_skipped = file.is_skipped,
                        .source = file.source,
                        .load_id = file.input->load_id,
                        .has_declared_id = !file.input->id.empty(),
                        .directory_hashes = file.input->directory_hashes,
                        .is_partial = file.input->is_partial_load});
    }
  }

  std::vector<SourceFile> match_all_files() && {
    for (const bool is_skipped : {false, true}) {
      for (const Matcher matcher :
           {&FileMatcher::match_id, &FileMatcher::match_spelling, &FileMatcher::match_other_form}) {
        apply_matcher(matcher, is_skipped);
      }
    }
    apply_matcher(&FileMatcher::match_occupant, /*is_skipped=*/false);
    std::ranges::for_each(names_, std::bind_front(&FileMatcher::keep_unlisted_files, this));
    return std::move(files_);
  }

 private:
  using Matcher = void (FileMatcher::*)(const FileNames&, SourceFile&);

  void apply_matcher(Matcher matcher, bool is_skipped) {
    for (size_t index = 0; index < names_.size() && !stored_files_.empty(); ++index) {
      if (names_[index].is_skipped == is_skipped && files_[index].ownership == Ownership::kNone) {
        (this->*matcher)(names_[index], files_[index]);
      }
    }
  }

  // source is the one that the file gives the document, where the gateway allows that.
  void claim_file(const StoredFile& stored, const std::string& source, SourceFile& file) {
    if (file.ownership != Ownership::kNone || !claimed_files_.insert(&stored).second) {
      return;
    }
    const ListedDocument& document = stored.get_first_document();
    file.id = stored.id;
    file.ownership = Ownership::kOwner;
    const bool may_change_source =
        !file.load_id.empty() && document.load_id == file.load_id && !document.has_wall_on_id;
    file.source = may_change_source ? source : document.source;
  }

  // In a source with a name, and for a declared ID, the ID alone identifies the file.
  void match_ids(const std::vector<std::string>& ids, const std::string& source, bool is_id_enough,
                 SourceFile& file) {
    const std::string& former_load_id = names_[&file - files_.data()].input->former_load_id;
    for (const std::string& id : ids) {
      if (const auto found = stored_files_.find(id); found != stored_files_.end()) {
        const ListedDocument& document = found->second.get_first_document();
        if (document.source == source ||
            (is_id_enough && !file.load_id.empty() &&
             (document.load_id == file.load_id ||
              (!former_load_id.empty() && document.load_id == former_load_id)))) {
          claim_file(found->second, source, file);
        }
      }
    }
  }

  std::span<StoredFile* const> list_files_with_source(const std::string& source) const {
    const auto found = files_by_source_.find(get_path_source(source));
    return found == files_by_source_.end() ? std::span<StoredFile* const>() : found->second;
  }

  void match_spellings(const std::string& source,
                       std::vector<std::string> (*list_spellings)(const std::string&),
                       const std::string& path, const std::string& new_source, SourceFile& file) {
    const std::span candidates = list_files_with_source(source);
    for (const std::string& id : candidates.empty() ? std::vector<std::string>() : list_spellings(path)) {
      if (const auto found = std::ranges::find(candidates, id, &StoredFile::id); found != candidates.end()) {
        claim_file(**found, new_source, file);
      }
    }
  }

  void match_id(const FileNames& names, SourceFile& file) {
    match_ids(names.ids, names.source, /*is_id_enough=*/file.has_declared_id, file);
    if (const auto found = stored_files_.find(file.id);
        file.has_declared_id && found != stored_files_.end() &&
        found->second.get_first_document().source == names.former_source && !names.former_source.empty()) {
      claim_file(found->second, names.source, file);
    }
  }

  void match_spelling(const FileNames& names, SourceFile& file) {
    if (file.has_declared_id) {
      return;
    }
    const bool is_link = !names.former_source.empty();
    match_spellings(names.source, list_path_spellings, file.path, names.source, file);
    if (is_link || is_named_load_id(file.load_id)) {
      match_ids(names.ids, names.source, /*is_id_enough=*/true, file);
    }
    if (is_link) {
      match_spellings(names.former_source, list_link_spellings, file.path, names.source, file);
    }
  }

  void match_other_form(const FileNames& /*names*/, SourceFile& file) {
    const std::string path = file.has_declared_id ? "" : find_other_form(file.path);
    if (path.empty()) {
      return;
    }
    const std::string source = compute_file_source(path);
    match_spellings(source, list_path_spellings, path, source, file);
    if (is_named_load_id(file.load_id)) {
      match_ids(list_document_ids(path), source, /*is_id_enough=*/true, file);
    }
  }

  void match_occupant(const FileNames& names, SourceFile& file) {
    for (const std::string& id : names.ids) {
      if (const auto found = stored_files_.find(id); found != stored_files_.end()) {
        file.id = id;
        file.ownership =
            claimed_files_.insert(&found->second).second ? Ownership::kUnproven : Ownership::kContested;
        return;
      }
    }
  }

  // A link to a directory stands for the files below its own path. A file without a row in the manifest may
  // have a declared ID.
  void keep_unlisted_files(const FileNames& names) {
    if (!names.is_skipped || !names.input->id.empty()) {
      return;
    }
    for (const std::string& id : names.ids) {
      for (auto entry = stored_files_.lower_bound(id + '/');
           entry != stored_files_.end() && entry->first.starts_with(id + '/'); ++entry) {
        entry->second.has_unlisted_file = true;
      }
    }
    for (StoredFile* stored : list_files_with_source(names.source)) {
      stored->has_unlisted_file |= stored->get_first_document().record.has_declared_id;
    }
  }

  const std::span<const FileNames> names_;
  StoredFiles& stored_files_;
  std::vector<SourceFile> files_;
  absl::flat_hash_map<std::string, std::vector<StoredFile*>> files_by_source_;  // By get_path_source().
  absl::flat_hash_set<const StoredFile*> claimed_files_;
};

}  // namespace

FileNames list_file_names(const InputFile& input, bool is_skipped) {
  FileNames names{.input = &input,
                  .is_skipped = is_skipped,
                  .ids = input.id.empty() ? list_document_ids(input.path) : std::vector{input.id},
                  .source = compute_file_source(input.path)};
  std::error_code error;
  names.former_source =
      std::filesystem::is_symlink(input.path, error) ? compute_target_source(input.path) : names.source;
  if (!input.id.empty() && !has_element(list_document_ids(input.path), input.id)) {
    names.source = add_declared_id(names.source, input.id);
  }
  if (names.former_source == names.source) {
    names.former_source.clear();
  }
  return names;
}

std::vector<FileQuery> list_file_queries(const FileNames& names) {
  const InputFile& input = *names.input;
  std::vector<FileQuery> queries{
      {names.source, input.id.empty() ? list_path_spellings(input.path) : std::vector<std::string>()}};
  for (const std::string& id : names.ids) {
    if (validate_id(id) && !has_element(queries.front().ids, id)) {
      queries.front().ids.push_back(id);
    }
  }
  if (input.id.empty() && !names.former_source.empty()) {
    queries.push_back({names.former_source, list_link_spellings(input.path)});
  }
  if (const std::string path = find_other_form(input.path); input.id.empty() && !path.empty()) {
    queries.push_back({compute_file_source(path), list_path_spellings(path)});
  }
  return queries;
}

std::vector<SourceFile> match_files(std::span<const FileNames> names, StoredFiles& stored_files) {
  return FileMatcher(names, stored_files).match_all_files();
}

}  // namespace driftless
