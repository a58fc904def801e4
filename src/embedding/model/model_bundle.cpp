#include "embedding/model/model_bundle.h"

#include "common/files/file.h"
#include "common/hash.h"
#include "embedding/model/model_checksums.h"
#include "embedding/model/model_contents.h"

namespace driftless {

ModelBundle::ModelBundle(std::string bytes, ModelContents contents)
    : bytes_(std::move(bytes)),
      digest_(compute_sha256(bytes_)),
      contents_(std::make_unique<ModelContents>(std::move(contents))),
      checksums_(std::make_unique<ModelChecksums>(contents_->parameters)),
      anchor_texts_(contents_->anchor_texts.begin(), contents_->anchor_texts.end()),
      anchor_tree_(contents_->anchor_digests),
      space_(compute_space_id(digest_, anchor_tree_.get_root())),
      scorer_(contents_->parameters.cells
                  ? std::make_shared<SpaceScorer>(contents_->parameters.cells->get_axes())
                  : std::make_shared<SpaceScorer>()) {}

ModelBundle::~ModelBundle() = default;

Result<ModelBundlePointer> ModelBundle::parse(std::string bytes) {
  Result<ModelContents> contents = parse_model_contents(bytes);
  DRIFTLESS_RETURN_IF_ERROR(contents);
  return ModelBundlePointer(new ModelBundle(std::move(bytes), std::move(*contents)));
}

Result<ModelBundlePointer> ModelBundle::load(const std::filesystem::path& path) {
  Result<std::string> bytes = read_file(path);
  DRIFTLESS_RETURN_IF_ERROR(bytes);
  Result<ModelBundlePointer> bundle = parse(std::move(*bytes));
  if (!bundle) {
    return make_error(bundle.error().code, "{}: {}", path.string(), bundle.error().message);
  }
  return bundle;
}

bool ModelBundle::has_readable_words() const {
  return contents_->format_version <= 2 && contents_->fitted_passage_count > 0;
}

std::span<const Code> ModelBundle::get_anchor_codes() const {
  return contents_->anchor_codes;
}

}  // namespace driftless
