#include "cli/passages/input_files.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <filesystem>

#include "access/wall_fields.h"
#include "cli/passages/document_ids.h"
#include "cli/standard_streams.h"
#include "common/hash.h"
#include "common/json.h"
#include "common/text.h"
#include "ingest/document_file.h"
#include "schema/document_source.h"

namespace driftless {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;

constexpr std::string_view kTextExtension = ".txt";

bool has_original_extension(std::string_view path) {
  const std::string extension = absl::AsciiStrToLower(fs::path(path).extension().native());
  return extension == ".pdf" || extension == ".docx";
}

bool leads_to_directory(const fs::path& path) {
  std::error_code error;
  return fs::is_directory(path, error);
}

std::string format_metadata(const json::object& metadata) {
  return metadata.empty() ? "" : format_json(metadata);
}

Status check_field_names(std::string_view origin, const json::object& metadata) {
  for (const auto& member : metadata) {
    if (is_load_field(member.key())) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} names {}, but that field identifies the document's file: rename it", origin,
                        std::string_view(member.key()));
    }
  }
  return {};
}

// Returns why an entry of a directory is not loaded, or an empty string.
std::string find_skip_reason(const fs::directory_entry& entry) {
  // A linked directory may be another client's, which must not get the metadata of this load.
  std::error_code error;
  if (entry.is_directory(error)) {
    return "a symbolic link to a directory: pass it as an argument to read its files";
  }
  if (!is_document_file(entry.path())) {
    return fmt::format("which is not {}", kDocumentExtensions);
  }
  if (const std::string name = entry.path().filename(); name.starts_with("~$") || name.starts_with("._")) {
    return "which is a lock file of Word or an attribute file of macOS";
  }
  const std::string text_path = find_other_form(entry.path());
  return text_path.ends_with(kTextExtension) && fs::exists(text_path, error)
             ? fmt::format("because its text is in {}", text_path)
             : "";
}

// Adds the entries below directory to inputs, as copies of prototype.
Status add_directory(const std::string& directory, InputFile prototype, InputFiles& inputs) {
  const size_t first_index = inputs.files.size();
  std::error_code error;
  for (fs::recursive_directory_iterator entry(directory, error); !error && entry != end(entry);
       entry.increment(error)) {
    if (entry->symlink_status().type() == fs::file_type::directory) {
      continue;
    }
    prototype.path = entry->path().native();
    const bool is_loaded = find_skip_reason(*entry).empty();
    (is_loaded ? inputs.files : inputs.skipped_files).push_back(prototype);
  }
  if (error || inputs.files.size() == first_index) {
    return make_error(ErrorCode::kInvalidArgument, "cannot read the directory {}: {}", directory,
                      error ? error.message() : fmt::format("it has no {} file", kDocumentExtensions));
  }
  std::ranges::sort(std::span(inputs.files).subspan(first_index), {}, &InputFile::path);
  return {};
}

Result<InputFiles> expand_arguments(const std::vector<std::string>& arguments, const InputOptions& options) {
  InputFiles inputs;
  const std::string metadata = format_metadata(options.metadata);
  for (const std::string& path : arguments) {
    if (leads_to_directory(path)) {
      inputs.directories.push_back(path);
      DRIFTLESS_RETURN_IF_ERROR(
          add_directory(path, {.metadata = metadata, .load_id = compute_load_id(path)}, inputs));
    } else if (is_document_file(path)) {
      inputs.files.push_back({.path = path, .metadata = metadata, .is_partial_load = true});
    } else {
      inputs.files.push_back({.path = path, .is_json_lines = true});
    }
  }
  return inputs;
}

void warn_of_skipped_files(const InputFiles& inputs) {
  for (const InputFile& file : inputs.skipped_files) {
    std::error_code error;
    print_diagnostic("warning: skipped {}, {}\n", make_printable(file.path),
                     make_printable(find_skip_reason(fs::directory_entry(file.path, error))));
  }
}

fs::path find_base_directory(const std::vector<std::string>& arguments, const fs::path& manifest_path,
                             const std::vector<ManifestRow>& rows) {
  const fs::path directory = manifest_path.parent_path();
  const auto has_file = [&](const ManifestRow& row) {
    std::error_code error;
    return fs::exists(directory / row.path, error);
  };
  return arguments.size() == 1 && leads_to_directory(arguments[0]) && std::ranges::none_of(rows, has_file)
             ? fs::path(arguments[0])
             : directory;
}

// A pipe and a name of a file descriptor, such as /dev/stdin, stand for another manifest each time.
bool has_stable_path(const std::string& manifest_path) {
  std::error_code error;
  const fs::path path = locate_entry(manifest_path);
  return fs::is_regular_file(path, error) && path.parent_path() != "/dev" &&
         !path.native().starts_with("/proc/");
}

// Returns an empty string for a file outside row_directory.
std::string hash_row_directories(const fs::path& row_path, const fs::path& row_directory) {
  const fs::path path =
      row_path.is_absolute() ? locate_entry(row_path).lexically_relative(row_directory) : row_path;
  std::string hashes;
  for (const fs::path& name : path.lexically_normal().parent_path()) {
    if (name == "..") {
      return "";
    }
    hashes += hash_directory_name(name.native());
  }
  return hashes;
}

Result<InputFiles> list_manifest_files(const std::vector<std::string>& arguments,
                                       const InputOptions& options) {
  const bool is_stable = has_stable_path(options.manifest_path);
  if (!is_stable && options.is_sync && options.source_name.empty()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the manifest {} has no path by which the next sync could recognize it: pass --source NAME",
        options.manifest_path);
  }
  Result<std::vector<ManifestRow>> rows = read_manifest(options.manifest_path, options.manifest_syntax);
  DRIFTLESS_RETURN_IF_ERROR(rows);
  DRIFTLESS_RETURN_IF_ERROR(check_field_names(options.manifest_path, rows->front().metadata));
  for (const auto& column : rows->front().metadata) {
    for (const auto& member : options.metadata) {
      if (fold_field_name(column.key()) == fold_field_name(member.key())) {
        return make_error(ErrorCode::kInvalidArgument, "--metadata names {}, which is also a column of {}",
                          std::string_view(member.key()), options.manifest_path);
      }
    }
  }
  const fs::path directory = find_base_directory(arguments, options.manifest_path, *rows);
  const std::string load_id = is_stable ? compute_manifest_load_id(options.manifest_path) : "";
  const std::string target_load_id = is_stable ? compute_load_id(options.manifest_path) : "";
  InputFiles inputs{.directories = {locate_entry(options.manifest_path).parent_path()},
                    .row_directory = locate_entry(directory / ".").parent_path()};
  for (ManifestRow& row : *rows) {
    row.metadata.insert(options.metadata.begin(), options.metadata.end());
    inputs.files.push_back(
        {.path = directory / row.path,
         .id = row.id,
         .metadata = format_metadata(row.metadata),
         .load_id = load_id,
         .former_load_id = target_load_id == load_id ? "" : target_load_id,
         .directory_hashes = row.id.empty() ? "" : hash_row_directories(row.path, inputs.row_directory)});
  }
  return inputs;
}

Result<InputFiles> select_manifest_files(const std::vector<std::string>& arguments,
                                         const InputOptions& options) {
  Result<InputFiles> rows = list_manifest_files(arguments, options);
  if (!rows || arguments.empty()) {
    return rows;
  }
  const Result<InputFiles> found = expand_arguments(arguments, {});
  DRIFTLESS_RETURN_IF_ERROR(found);
  absl::flat_hash_set<std::string> argument_paths;
  for (const std::string& path : arguments) {
    argument_paths.insert(leads_to_directory(path) ? fs::canonical(path) : locate_entry(path));
  }
  InputFiles inputs{.directories = found->directories, .row_directory = rows->row_directory};
  const std::string load_id = rows->files.front().load_id;
  absl::flat_hash_set<std::string> listed_paths;
  for (InputFile& file : rows->files) {
    fs::path path = locate_entry(file.path);
    listed_paths.insert(path);
    // The row is the source's declaration in any load, but --metadata may be only this one's.
    file.is_partial_load =
        !options.metadata.empty() && (!options.is_sync || argument_paths.contains(path.native()));
    while (!argument_paths.contains(path.native()) && path.has_relative_path()) {
      path = path.parent_path();
    }
    (argument_paths.contains(path.native()) ? inputs.files : inputs.skipped_files).push_back(std::move(file));
  }
  const size_t skipped_row_count = inputs.skipped_files.size();
  for (const InputFile& file : found->files) {
    if (listed_paths.contains(locate_entry(file.path).native())) {
      continue;
    }
    if (file.load_id.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "{} has no row for {}", options.manifest_path,
                        file.path);
    }
    inputs.skipped_files.push_back({.path = file.path, .load_id = load_id});
    if (options.prints_warnings) {
      print_diagnostic("warning: skipped {}, which has no row in {}\n", make_printable(file.path),
                       make_printable(options.manifest_path));
    }
  }
  if (inputs.files.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "no path of {} is within the arguments; its first is {}",
                      options.manifest_path, inputs.skipped_files.front().path);
  }
  if (skipped_row_count != 0 && options.prints_warnings) {
    print_diagnostic("warning: skipped {} rows of {}, whose files are outside the arguments\n",
                     skipped_row_count, make_printable(options.manifest_path));
  }
  return inputs;
}

}  // namespace

std::string hash_directory_name(std::string_view name) {
  return fmt::format("{:08x}", hash_bytes(name) & 0xffff'ffff);
}

std::string find_other_form(const std::string& path) {
  if (path.ends_with(kTextExtension)) {
    const std::string original_path = path.substr(0, path.size() - kTextExtension.size());
    return has_original_extension(original_path) ? original_path : "";
  }
  return has_original_extension(path) ? fmt::format("{}{}", path, kTextExtension) : "";
}

Result<InputFiles> list_input_files(const std::vector<std::string>& arguments, const InputOptions& options) {
  DRIFTLESS_RETURN_IF_ERROR(check_field_names("--metadata", options.metadata));
  const bool has_manifest = !options.manifest_path.empty();
  Result<InputFiles> inputs = (has_manifest ? select_manifest_files : expand_arguments)(arguments, options);
  DRIFTLESS_RETURN_IF_ERROR(inputs);
  if (!has_manifest && options.prints_warnings) {
    warn_of_skipped_files(*inputs);
  }
  if (!options.source_name.empty()) {
    const std::string load_id = compute_named_load_id(options.source_name);
    for (std::vector<InputFile>* files : {&inputs->files, &inputs->skipped_files}) {
      for (InputFile& file : *files) {
        file.load_id = load_id;
        file.former_load_id.clear();
        file.is_partial_load = has_manifest ? file.is_partial_load : !options.is_sync;
      }
    }
  }
  return inputs;
}

}  // namespace driftless
