#include "cli/argument_parsing.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <cmath>

namespace driftless {
namespace {

// CLI11 splits a value of the form [a,b]. This suffix, which no argument can contain, prevents that.
constexpr char kLiteralSuffix = '\0';

std::string remove_literal_suffix(std::string& value) {
  std::erase(value, kLiteralSuffix);
  return "";
}

// CLI11 reads 010 as octal, an empty value as 0, and -1 as the highest unsigned integer.
template <typename Integer>
std::string normalize_integer(std::string& value) {
  Integer number = 0;
  if (!absl::SimpleAtoi(value, &number)) {
    return fmt::format("expected a {}decimal integer of up to 64 bits, got \"{}\"",
                       std::is_signed_v<Integer> ? "" : "non-negative ", value);
  }
  value = std::to_string(number);
  return "";
}

std::string check_float(const std::string& value) {
  double number = 0;
  return absl::SimpleAtod(value, &number) && !std::isnan(number)
             ? ""
             : fmt::format("expected a number, got \"{}\"", value);
}

void add_value_checks(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string description = option->get_type_name();
    const std::string type = description.substr(0, description.find(':'));
    // The last transform runs first.
    if (type == "INT" || type == "UINT") {
      option->transform(
          CLI::Validator(type == "INT" ? normalize_integer<int64_t> : normalize_integer<uint64_t>, ""));
    } else if (type == "FLOAT") {
      option->transform(CLI::Validator(check_float, ""));
    }
    option->transform(CLI::Validator(remove_literal_suffix, ""));
  }
  for (CLI::App* subcommand : command.get_subcommands({})) {
    add_value_checks(*subcommand);
  }
}

// True for "true", and for the words that CLI11 reads as false. Ignoring one of those inverts the flag.
bool is_flag_value(const std::string& argument) {
  constexpr std::array kValues{"true", "false", "f", "no", "n", "off", "disable", "0"};
  return std::ranges::count(kValues, absl::AsciiStrToLower(argument)) != 0;
}

// Throws unless next_argument may follow the option `name`, which has no attached value.
void check_next_argument(const CLI::App& command, const std::string& name, bool is_flag,
                         const std::string& next_argument) {
  // The value of --node-argument and the like is an option of another process, which refuses an unknown one.
  const bool is_forwarded = name.ends_with("-argument") && command.get_option_no_throw(next_argument.substr(
                                                               0, next_argument.find('='))) == nullptr;
  if (!is_flag && !is_forwarded && (next_argument.starts_with("--") || next_argument == "-h")) {
    throw CLI::ArgumentMismatch(
        fmt::format("{0} needs a value, but is followed by {1}; if that is the value, write {0}={1}", name,
                    next_argument));
  }
  const auto is_positional_list = [](const CLI::Option* option) {
    return option->get_positional() && option->get_allow_extra_args();
  };
  if (is_flag && is_flag_value(next_argument) && !command.get_options(is_positional_list).empty()) {
    throw CLI::ArgumentMismatch(
        fmt::format("{0} takes no separate value: write {0}={1}, or put {1} before {0} if it is a name", name,
                    next_argument));
  }
}

// Returns the arguments in the reverse order, as CLI::App::parse expects.
std::vector<std::string> prepare_arguments(const CLI::App& app, const std::vector<std::string>& arguments) {
  std::vector<std::string> prepared;
  const CLI::App* command = &app;
  bool has_only_positionals = false;
  for (size_t index = 0; index < arguments.size(); ++index) {
    const std::string& argument = arguments[index];
    has_only_positionals |= argument == "--";
    prepared.push_back(argument.ends_with(']') ? argument + kLiteralSuffix : argument);
    const auto subcommands = command->get_subcommands(
        [&](const CLI::App* subcommand) { return subcommand->check_name(argument); });
    command = subcommands.empty() ? command : subcommands.front();

    const std::string name = argument.substr(0, argument.find('='));
    const CLI::Option* option =
        has_only_positionals || !name.starts_with("--") ? nullptr : command->get_option_no_throw(name);
    if (option == nullptr) {
      continue;
    }
    const bool is_flag = option->get_items_expected_max() == 0;
    if (argument == name && index + 1 < arguments.size()) {
      check_next_argument(*command, name, is_flag, arguments[index + 1]);
    } else if (argument == name + '=') {
      if (is_flag) {
        throw CLI::ArgumentMismatch(fmt::format("{} has an empty value: expected true or false", name));
      }
      // CLI11 would take the next argument as the value.
      prepared.back() = name;
      prepared.emplace_back();
    }
  }
  std::ranges::reverse(prepared);
  return prepared;
}

}  // namespace

void parse_arguments(CLI::App& app, const std::vector<std::string>& arguments) {
  add_value_checks(app);
  app.parse(prepare_arguments(app, arguments));
}

}  // namespace driftless
