// The splitter of release 5c69bda. It finds the passages as which that release stored a file, so its results
// must never change.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace driftless {

std::vector<std::string> split_document_as_released(std::string_view document);

}  // namespace driftless
