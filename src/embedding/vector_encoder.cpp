#include "embedding/vector_encoder.h"

#include "embedding/cells/term_extractor.h"
#include "embedding/pipeline.h"

namespace driftless {
namespace {

bool compute_codes(const ModelParameters& parameters, std::span<const std::string_view> texts,
                   const EncodingOptions& options, std::span<Code> codes, FeatureVisitor visit_features) {
  const Pipeline pipeline(parameters, options.kernel);
  if (options.float32_tolerance) {
    pipeline.embed_fast(texts, codes, *options.float32_tolerance, visit_features);
    return true;
  }
  return pipeline.embed_exact(texts, codes, options.checksums, visit_features);
}

bool encode_cell_passages(const ModelParameters& parameters, std::span<const std::string_view> texts,
                          const EncodingOptions& options, std::span<Code> codes,
                          std::vector<EncodedVector>& vectors) {
  const uint32_t axis_count = parameters.cells->get_axes().axis_count;
  TermExtractor& extractor = get_thread_term_extractor();
  bool is_verified = compute_codes(parameters, texts, options, codes, [&](const TextFeatures& text) {
    vectors.push_back(
        encode_passage_terms(extractor.list_passage_terms(parameters, text, options.kernel), axis_count));
  });
  std::vector<CellPosition> positions(texts.size());
  is_verified &=
      parameters.cells->locate_codes(codes, positions, options.kernel, parameters.output_scale,
                                     options.checksums == nullptr ? nullptr : &options.checksums->cells);
  for (size_t index = 0; index < texts.size(); ++index) {
    set_passage_position(positions[index].cell, std::span(positions[index].coordinates).first(axis_count),
                         vectors[index]);
  }
  return is_verified;
}

bool encode_cell_queries(const ModelParameters& parameters, std::span<const std::string_view> texts,
                         const EncodingOptions& options, std::span<Code> codes,
                         std::vector<EncodedVector>& vectors) {
  std::vector<CellQuery> queries;
  queries.reserve(texts.size());
  const bool is_verified = compute_codes(parameters, texts, options, codes, [&](const TextFeatures& text) {
    const std::span<const QueryTerm> terms =
        get_thread_term_extractor().list_query_terms(parameters, text, options.kernel);
    queries.emplace_back().terms.assign(terms.begin(), terms.end());
  });
  for (size_t index = 0; index < texts.size(); ++index) {
    queries[index].code = codes[index];
    vectors.push_back(encode_cell_query(queries[index]));
  }
  return is_verified;
}

}  // namespace

std::optional<std::vector<EncodedVector>> encode_texts(const ModelParameters& parameters,
                                                       std::span<const std::string_view> texts,
                                                       const EncodingOptions& options) {
  std::vector<Code> codes(texts.size());
  if (!parameters.cells) {
    return compute_codes(parameters, texts, options, codes, ignore_features)
               ? std::optional(encode_codes(codes))
               : std::nullopt;
  }
  std::vector<EncodedVector> vectors;
  vectors.reserve(texts.size());
  const auto encode = options.role == TextRole::kPassage ? encode_cell_passages : encode_cell_queries;
  return encode(parameters, texts, options, codes, vectors) ? std::optional(std::move(vectors))
                                                            : std::nullopt;
}

}  // namespace driftless
