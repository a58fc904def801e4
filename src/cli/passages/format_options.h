// The flags --format and --json, which search and count share.
#pragma once

#include <CLI/CLI.hpp>

namespace driftless {

// format must outlive command.
inline void add_format_options(CLI::App& command, std::string& format) {
  CLI::Option* option =
      command.add_option("--format", format, "Lines of text, the response as JSON, or CSV for a spreadsheet")
          ->check(CLI::IsMember({"text", "json", "csv"}))
          ->capture_default_str();
  command
      .add_flag_callback(
          "--json", [&format] { format = "json"; }, "The same as --format json")
      ->excludes(option);
}

}  // namespace driftless
