#include <CLI/CLI.hpp>
#include <filesystem>

#include "cli/commands.h"
#include "cli/passages/input_files.h"
#include "cli/passages/load_files.h"
#include "cli/passages/manifest_options.h"
#include "cli/passages/metadata_options.h"
#include "ingest/document_file.h"

namespace driftless {
namespace {

struct LoadCommandOptions {
  FileLoadOptions load;
  InputOptions inputs;
  std::vector<std::string> metadata_expressions;
};

Result<InputFiles> list_document_inputs(const LoadCommandOptions& options) {
  Result<InputFiles> inputs = list_input_files(options.load.files, options.inputs);
  DRIFTLESS_RETURN_IF_ERROR(inputs);
  const auto json_lines = std::ranges::find(inputs->files, true, &InputFile::is_json_lines);
  if (json_lines != inputs->files.end() && (options.load.is_sync || !options.inputs.metadata.empty())) {
    return make_error(ErrorCode::kInvalidArgument, "{} needs --documents, and only files that are {}, got {}",
                      options.load.is_sync ? "--sync" : "--metadata", kDocumentExtensions, json_lines->path);
  }
  return inputs;
}

Status run_load(GatewayClient& client, LoadCommandOptions options) {
  Result<std::string> date_order = exempt_keyword_fields(client, options.load.date_order);
  DRIFTLESS_RETURN_IF_ERROR(date_order);
  options.load.date_order = std::move(*date_order);
  if (!options.load.has_documents) {
    if (!options.metadata_expressions.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "--metadata needs --documents");
    }
    return load_files(client, options.load);
  }
  Result<boost::json::object> metadata =
      parse_metadata_expressions("--metadata", options.metadata_expressions);
  DRIFTLESS_RETURN_IF_ERROR(metadata);
  options.inputs.metadata = std::move(*metadata);
  options.inputs.is_sync = options.load.is_sync;
  options.inputs.manifest_syntax.ignored_columns = options.load.ignored_fields;
  // A pipe cannot be read again.
  std::error_code error;
  if (!options.inputs.manifest_path.empty() &&
      !std::filesystem::is_regular_file(options.inputs.manifest_path, error)) {
    return load_input_files(client, options.load,
                            [inputs = list_document_inputs(options)] { return inputs; });
  }
  return load_input_files(client, options.load, [&] {
    Result<InputFiles> inputs = list_document_inputs(options);
    options.inputs.prints_warnings = false;
    return inputs;
  });
}

void add_manifest_options(CLI::App& command, InputOptions& options) {
  CLI::Option* manifest =
      command
          .add_option("--manifest", options.manifest_path,
                      "CSV file that lists the files to load: the columns path, optionally id, and one for "
                      "each metadata field")
          ->check(CLI::ExistingFile)
          ->needs("--documents");
  add_manifest_syntax_options(command, manifest, options.manifest_syntax);
}

void add_document_options(CLI::App& command, LoadCommandOptions& options) {
  command.add_flag(
      "--documents", options.load.has_documents,
      fmt::format("Split each JSON line, and each {} file, into passages, which replace its earlier ones",
                  kDocumentExtensions));
  command
      .add_option("--metadata", options.metadata_expressions,
                  "FIELD=VALUE or FIELD=null for every document file; repeatable")
      ->allow_extra_args(false);
  add_manifest_options(command, options.inputs);
  command
      .add_flag(
          "--sync", options.load.is_sync,
          "Skip unchanged files, and delete the documents whose files have left the directory or manifest")
      ->needs("--documents");
  command
      .add_option(
          "--source", options.inputs.source_name,
          "Name by which --sync recognizes the earlier loads, instead of the directory's or manifest's path")
      ->check([](const std::string& name) { return name.empty() ? "the name is empty" : ""; })
      ->needs("--documents");
  command
      .add_flag("--confirm", options.load.confirms_deletes,
                "Let --sync delete all documents of an empty directory, or over a tenth of the source")
      ->needs("--sync");
  command
      .add_flag("--amend", options.load.allows_source_change,
                "Replace the document with a file's ID even if another file may have been loaded as it")
      ->needs("--documents");
}

}  // namespace

void add_load_command(CLI::App& app) {
  auto options = std::make_shared<LoadCommandOptions>();
  CLI::App* command = app.add_subcommand("load", "Write the passages or documents in files");
  command
      ->add_option(
          "files", options->load.files,
          "JSON Lines files, plain or gzip, or - for standard input; with --documents, also document "
          "files and directories")
      ->check(CLI::ExistingPath | CLI::IsMember({"-"}));
  command->add_option("--concurrency", options->load.concurrency, "Requests in flight")
      ->check(CLI::Range(1, 64))
      ->capture_default_str();
  command
      ->add_option(
          "--ignore-field", options->load.ignored_fields,
          "Top-level field or manifest column to drop, instead of keeping it as metadata or refusing "
          "it; repeatable")
      ->allow_extra_args(false);
  add_date_order_option(*command, options->load.date_order);
  command->add_flag("--allow-wall-removal", options->load.may_remove_walls,
                    "Load even if that may take a passage out of a wall");
  add_document_options(*command, *options);
  command->parse_complete_callback([options] {
    if (options->load.files.empty() && options->inputs.manifest_path.empty()) {
      throw CLI::RequiredError("files");
    }
  });
  set_client_callback(*command, [options](GatewayClient& client) { return run_load(client, *options); });
}

}  // namespace driftless
