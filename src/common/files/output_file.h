// Writes the file that a user names, as in --output.
#pragma once

#include <absl/functional/function_ref.h>

#include <filesystem>
#include <string_view>

#include "common/result.h"

namespace driftless {

using OutputWriter = absl::FunctionRef<Status(std::string_view bytes)>;

// True for "-", and for any other name of the file that standard output is.
bool is_standard_output(const std::filesystem::path& path);

// Writes what write_content passes to its argument. A regular file, also behind symbolic links, is replaced
// atomically and only on success. It keeps its mode, and a new one gets the umask's. Standard output, devices
// and FIFOs are written directly.
[[nodiscard]] Status write_output_file(const std::filesystem::path& path,
                                       absl::FunctionRef<Status(OutputWriter)> write_content);

}  // namespace driftless
