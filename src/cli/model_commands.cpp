#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "cli/model_documents.h"
#include "cli/standard_streams.h"
#include "common/concurrency/parallel.h"
#include "common/files/output_file.h"
#include "common/hash.h"
#include "common/json.h"
#include "embedding/cells/term_model.h"
#include "embedding/embedder.h"
#include "embedding/model/byte_view.h"
#include "embedding/model/model_builder.h"
#include "embedding/model/model_contents.h"
#include "embedding/vector_encoder.h"
#include "ingest/document_file.h"
#include "schema/line_reader.h"
#include "scoring/distance_matrix.h"

namespace driftless {
namespace {

struct ModelOptions {
  std::vector<std::filesystem::path> input_paths;
  std::filesystem::path model_path;
  std::filesystem::path output_path;
  std::filesystem::path query_path;
  std::vector<std::filesystem::path> cell_paths;
  bool has_documents = false;
  FitOptions fit;
};

Status print_description(FILE* stream, const ModelBundlePointer& model) {
  const ModelContents& contents = model->get_contents();
  const Embedder embedder(model);
  const AnchorTree measured_tree(embedder.embed_passages(model->get_anchor_texts()));
  if (const auto differences = measured_tree.find_differences(model->get_anchor_tree());
      !differences.empty()) {
    return make_error(ErrorCode::kDrifted,
                      "{} of {} anchor vectors differ from the bundle's, first_anchor={}", differences.size(),
                      kAnchorCount, differences.front());
  }
  boost::json::object description = {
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
  if (const CellAxes* axes = model->get_scorer()->find_cell_axes()) {
    const TermSettings& terms = contents.parameters.terms->get_settings();
    description["cell_count"] = axes->cell_count;
    description["axis_count"] = axes->axis_count;
    description["pair_term_count"] = contents.parameters.terms->get_tables().pair_weights.size();
    description["max_query_term_count"] = terms.max_query_term_count;
    description["query_weight_sum"] = terms.query_weight_sum;
  }
  fmt::print(stream, "{}\n", boost::json::serialize(description));
  return {};
}

void print_progress(std::string_view message) {
  print_diagnostic("{}\n", message);
}

Status save_model(const Result<ModelBundlePointer>& model, const std::filesystem::path& path) {
  DRIFTLESS_RETURN_IF_ERROR(model);
  DRIFTLESS_RETURN_IF_ERROR(
      write_output_file(path, [&](OutputWriter write_bytes) { return write_bytes((*model)->get_bytes()); }));
  return print_description(is_standard_output(path) ? stderr : stdout, *model);
}

Result<std::vector<std::string>> sample_files(const ModelOptions& options,
                                              std::span<const std::filesystem::path> paths) {
  const auto visit_files = options.has_documents ? visit_document_passages : visit_passages;
  return sample_passage_texts(
             [&](Callback<Status(Passage)> visitor) { return visit_files(paths, std::move(visitor)); },
             options.fit.seed, print_progress)
      .map_error([&](Error error) {
        if (!options.has_documents && std::ranges::any_of(paths, [](const std::filesystem::path& path) {
              return is_document_file(path) || is_directory(path);
            })) {
          error.message += "; document files and directories need --documents";
        }
        return error;
      });
}

Status fit_files(const ModelOptions& options) {
  const auto texts = sample_files(options, options.input_paths);
  DRIFTLESS_RETURN_IF_ERROR(texts);
  const auto cell_texts =
      options.cell_paths.empty() ? std::vector<std::string>() : sample_files(options, options.cell_paths);
  DRIFTLESS_RETURN_IF_ERROR(cell_texts);
  const std::vector<std::string_view> views(texts->begin(), texts->end());
  const std::vector<std::string_view> cell_views(cell_texts->begin(), cell_texts->end());
  FitOptions fit = options.fit;
  fit.cell_texts = cell_views;
  return save_model(fit_model(views, fit, print_progress), options.output_path);
}

// Calls visit_batch with the vectors of successive passages of the files, which are computed on all cores.
Status embed_in_batches(const ModelBundlePointer& model, std::span<const std::filesystem::path> paths,
                        TextRole role, absl::FunctionRef<Status(std::span<EncodedVector>)> visit_batch) {
  constexpr size_t kBatchBytes = size_t{16} << 20;
  constexpr size_t kTextsPerTask = 1024;
  std::vector<std::string> batch;
  size_t batch_bytes = 0;
  const auto flush_batch = [&] {
    const std::vector<std::string_view> texts(batch.begin(), batch.end());
    std::vector<EncodedVector> vectors(texts.size());
    run_in_parallel(texts.size(), kTextsPerTask, [&](size_t first, size_t count) {
      std::ranges::move(*encode_texts(model->get_contents().parameters,
                                      std::span(texts).subspan(first, count), {.role = role}),
                        &vectors[first]);
    });
    batch.clear();
    batch_bytes = 0;
    return visit_batch(vectors);
  };
  DRIFTLESS_RETURN_IF_ERROR(visit_passages(paths, [&](Passage passage) -> Status {
    batch_bytes += passage.text.size() + sizeof(Code);
    batch.push_back(std::move(passage.text));
    return batch_bytes >= kBatchBytes ? flush_batch() : Status();
  }));
  return flush_batch();
}

Status write_vectors(const ModelOptions& options) {
  const Result<ModelBundlePointer> model = load_model_or_default(options.model_path);
  DRIFTLESS_RETURN_IF_ERROR(model);
  const bool has_variable_size = (*model)->get_scorer()->find_cell_axes() != nullptr;
  return write_output_file(options.output_path, [&](OutputWriter write_bytes) {
    return embed_in_batches(*model, options.input_paths, TextRole::kPassage,
                            [&](std::span<EncodedVector> vectors) {
                              std::string bytes;
                              for (const EncodedVector& vector : vectors) {
                                const std::array size = {static_cast<uint32_t>(vector.size())};
                                bytes.append(has_variable_size ? view_array_bytes(size) : "").append(vector);
                              }
                              return write_bytes(bytes);
                            });
  });
}

Result<std::vector<EncodedVector>> embed_files(const ModelBundlePointer& model,
                                               std::span<const std::filesystem::path> paths, TextRole role) {
  std::vector<EncodedVector> vectors;
  return embed_in_batches(model, paths, role,
                          [&](std::span<EncodedVector> batch) {
                            std::ranges::move(batch, std::back_inserter(vectors));
                            return Status();
                          })
      .map([&] { return std::move(vectors); });
}

Status write_distances(const ModelOptions& options) {
  constexpr size_t kMaxBufferedDistanceCount = size_t{64} << 20;
  const Result<ModelBundlePointer> model = load_model_or_default(options.model_path);
  DRIFTLESS_RETURN_IF_ERROR(model);
  const auto queries = embed_files(*model, {&options.query_path, 1}, TextRole::kQuery);
  DRIFTLESS_RETURN_IF_ERROR(queries);
  const auto passages = embed_files(*model, options.input_paths, TextRole::kPassage);
  DRIFTLESS_RETURN_IF_ERROR(passages);
  const size_t batch_query_count = kMaxBufferedDistanceCount / (passages->size() + 1) + 1;
  return write_output_file(options.output_path, [&](OutputWriter write_bytes) -> Status {
    for (size_t first = 0; first < queries->size(); first += batch_query_count) {
      const auto batch =
          std::span(*queries).subspan(first, std::min(batch_query_count, queries->size() - first));
      DRIFTLESS_RETURN_IF_ERROR(
          write_bytes(view_array_bytes(compute_distance_matrix((*model)->get_scorer(), batch, *passages))));
    }
    return {};
  });
}

}  // namespace

void add_model_commands(CLI::App& app) {
  CLI::App* model = app.add_subcommand("model", "Create, use and inspect model bundles, offline");
  model->require_subcommand(1);
  const auto options = std::make_shared<ModelOptions>();

  CLI::App* fit = model->add_subcommand("fit", "Fit a model on passages");
  fit->add_option("--axes", options->fit.axis_count,
                  "Coordinates of a passage; more rank better, fewer scan faster")
      ->check(CLI::IsMember({8, 12, 16, 24, 32}))
      ->capture_default_str();
  fit->add_option("--cell-passages", options->cell_paths,
                  "Fit the cells on this file instead, to evaluate them on other documents")
      ->allow_extra_args(false);
  fit->add_flag("--documents", options->has_documents,
                "Read and split whole documents, as `load --documents` does: JSON Lines, .pdf, .docx, .eml, "
                ".txt and .md files, and directories");
  fit->callback([options] { exit_on_error(fit_files(*options)); });
  CLI::App* create =
      model->add_subcommand("create", "Write an unfitted model; seed 0 gives the default model");
  create->callback(
      [options] { exit_on_error(save_model(create_seeded_model(options->fit.seed), options->output_path)); });
  for (CLI::App* command : {fit, create}) {
    command->add_option("--output", options->output_path, "Model bundle to write")->required();
    command->add_option("--seed", options->fit.seed, "Seed of all pseudorandom choices")
        ->capture_default_str();
  }

  CLI::App* embed = model->add_subcommand("embed", "Write the stored vector of each passage, in input order");
  embed->callback([options] { exit_on_error(write_vectors(*options)); });
  CLI::App* distances =
      model->add_subcommand("distances", "Write a row of int32 distances to all passages for each query");
  distances->add_option("--queries", options->query_path, "Passage file whose texts are the queries")
      ->required();
  distances->callback([options] { exit_on_error(write_distances(*options)); });
  for (CLI::App* command : {embed, distances}) {
    command->add_option("--model", options->model_path, "Model bundle (default: the unfitted model)");
    command->add_option("--output", options->output_path, "Binary file to write")->required();
  }
  for (CLI::App* command : {fit, embed, distances}) {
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
