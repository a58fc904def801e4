// Decides whether a process needs the file that its --model names.
#pragma once

#include <filesystem>

namespace driftless {

// False if model_path is empty, or if the file was deleted after the process had joined a cluster. A member
// gets its models from its own directory or from its peers.
bool should_load_initial_model(const std::filesystem::path& model_path,
                               const std::filesystem::path& data_directory);

}  // namespace driftless
