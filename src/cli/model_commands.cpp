#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "common/concurrency/parallel.h"
#include "common/files/output_file.h"
#include "common/hash.h"
#include "common/json.h"
#include "common/passages/line_reader.h"
#include "embedding/embedder.h"
#include "embedding/model/byte_view.h"
#include "embedding/model/model_builder.h"
#include "embedding/model/model_contents.h"

namespace driftless {
namespace {

struct ModelOptions {
  std::vector<std::filesystem::path> input_paths;
  std::filesystem::path model_path;
  std::filesystem::path output_path;
  uint64_t seed = 0;
};

Status print_description(FILE* stream, const ModelBundlePointer& model) {
  const ModelContents& contents = model->get_contents();
  const Embedder embedder(model);
  const AnchorTree measured_tree(embedder.embed_passages(model->get_anchor_texts()));
  if (const auto differences = measured_tree.find_differences(model->get_anchor_tree());
      !differences.empty()) {
    return make_error(ErrorCode::kDrifted, "{} of {} anchor codes differ from the bundle's, first_anchor={}",
                      differences.size(), kAnchorCount, differences.front());
  }
  const boost::json::object description = {
      {"space", format_space_id(model->get_space())},
      {"digest", encode_hex(model->get_digest())},
      {"anchor_root", fmt::format("{:016x}", measured_tree.get_root())},
      {"format_version", contents.format_version},
      {"size_bytes", model->get_bytes().size()},
      {"seed", contents.seed},
      {"fitted_passage_count", contents.fitted_passage_count},
      {"dimension_count", kDimensionCount},
      {"row_count", contents.parameters.table->rows.size()},
      {"vocabulary_size", contents.parameters.tokenizer.vocabulary->get_keys().size()},
      {"anchor_count", kAnchorCount},
      {"max_word_length", contents.parameters.tokenizer.max_word_length},
      {"tolerance", embedder.get_tolerance()}};
  fmt::print(stream, "{}\n", boost::json::serialize(description));
  return {};
}

void print_progress(std::string_view message) {
  fmt::print(stderr, "{}\n", message);
}

Status save_model(const Result<ModelBundlePointer>& model, const std::filesystem::path& path) {
  DRIFTLESS_RETURN_IF_ERROR(model);
  DRIFTLESS_RETURN_IF_ERROR(
      write_output_file(path, [&](OutputWriter write_bytes) { return write_bytes((*model)->get_bytes()); }));
  return print_description(is_standard_output(path) ? stderr : stdout, *model);
}

Status write_codes(const Embedder& embedder, std::span<const std::filesystem::path> input_paths,
                   OutputWriter write_bytes) {
  constexpr size_t kBatchBytes = size_t{16} << 20;
  constexpr size_t kTextsPerTask = 1024;
  std::vector<std::string> batch;
  size_t batch_bytes = 0;
  const auto flush_batch = [&] {
    const std::vector<std::string_view> texts(batch.begin(), batch.end());
    std::vector<Code> codes(texts.size());
    run_in_parallel(texts.size(), kTextsPerTask, [&](size_t first, size_t count) {
      embedder.embed_batch(std::span(texts).subspan(first, count), std::span(codes).subspan(first, count),
                           Precision::kExact);
    });
    batch.clear();
    batch_bytes = 0;
    return write_bytes(view_array_bytes(codes));
  };
  DRIFTLESS_RETURN_IF_ERROR(visit_passages(input_paths, [&](Passage passage) -> Status {
    batch_bytes += passage.text.size() + sizeof(Code);
    batch.push_back(std::move(passage.text));
    return batch_bytes >= kBatchBytes ? flush_batch() : Status();
  }));
  return flush_batch();
}

Status embed_files(const ModelOptions& options) {
  const Result<ModelBundlePointer> model = load_model_or_default(options.model_path);
  DRIFTLESS_RETURN_IF_ERROR(model);
  return write_output_file(options.output_path, [&](OutputWriter write_bytes) {
    return write_codes(Embedder(*model), options.input_paths, write_bytes);
  });
}

}  // namespace

void add_model_commands(CLI::App& app) {
  CLI::App* model = app.add_subcommand("model", "Create, use and inspect model bundles, offline");
  model->require_subcommand(1);
  const auto options = std::make_shared<ModelOptions>();

  CLI::App* fit = model->add_subcommand("fit", "Fit a model on passages");
  fit->callback([options] {
    exit_on_error(save_model(fit_model_on_files(options->input_paths, options->seed, print_progress),
                             options->output_path));
  });
  CLI::App* create =
      model->add_subcommand("create", "Write an unfitted model; seed 0 gives the default model");
  create->callback(
      [options] { exit_on_error(save_model(create_seeded_model(options->seed), options->output_path)); });
  for (CLI::App* command : {fit, create}) {
    command->add_option("--output", options->output_path, "Model bundle to write")->required();
    command->add_option("--seed", options->seed, "Seed of all pseudorandom choices")->capture_default_str();
  }

  CLI::App* embed = model->add_subcommand("embed", "Write 128 int8 bytes per passage, in input order");
  embed->add_option("--model", options->model_path, "Model bundle (default: the unfitted model)");
  embed->add_option("--output", options->output_path, "File of codes to write")->required();
  embed->callback([options] { exit_on_error(embed_files(*options)); });
  for (CLI::App* command : {fit, embed}) {
    command->add_option("FILE", options->input_paths, "JSON Lines passages, plain or gzip")->required();
  }

  CLI::App* inspect = model->add_subcommand("inspect", "Check a model's anchors and describe it as JSON");
  inspect->add_option("MODEL", options->model_path, "Model bundle (default: the unfitted model)");
  inspect->callback([options] {
    exit_on_error(
        load_model_or_default(options->model_path).and_then(std::bind_front(print_description, stdout)));
  });
}

}  // namespace driftless
