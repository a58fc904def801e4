#include "membership/initial_model.h"

#include "membership/cluster_identity.h"

namespace driftless {

bool should_load_initial_model(const std::filesystem::path& model_path,
                               const std::filesystem::path& data_directory) {
  std::error_code error;
  return !model_path.empty() &&
         (std::filesystem::exists(model_path, error) || read_cluster_id(data_directory).value_or("").empty());
}

}  // namespace driftless
