// Parses the command line, without the conversions of CLI11 that would misread an argument.
#pragma once

#include <string>
#include <vector>

namespace CLI {
class App;
}

namespace driftless {

// Runs app.parse, which calls the selected command and throws CLI::ParseError. arguments lacks the program's
// name. For all commands of app:
// - An option never takes the following option as its value, and a flag takes no separate or empty value.
// - A number is decimal, and is not empty.
// - A value in brackets is not a list.
void parse_arguments(CLI::App& app, const std::vector<std::string>& arguments);

}  // namespace driftless
