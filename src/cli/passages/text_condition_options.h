// The flags --contains, --excludes, --match and --scope, which search, count and list share.
#pragma once

#include <CLI/CLI.hpp>
#include <boost/json.hpp>
#include <optional>

namespace driftless {

struct TextConditionOptions {
  std::vector<std::string> required_phrases;
  std::vector<std::string> excluded_phrases;
  std::optional<std::string> match;
  std::optional<std::string> scope;

  // This object must outlive command.
  void register_flags(CLI::App& command) {
    command.add_option("--contains", required_phrases, "A phrase that the text must have; repeatable")
        ->allow_extra_args(false);
    command.add_option("--excludes", excluded_phrases, "A phrase that the text must not have; repeatable")
        ->allow_extra_args(false);
    command.add_option("--match", match, "Terms and connectors, such as 'indemnif! /5 negligence'");
    command.add_option("--scope", scope, "Where the text conditions are decided (default: passage)")
        ->check(CLI::IsMember({"passage", "document"}));
  }

  void add_request_fields(boost::json::object& request) const {
    if (!required_phrases.empty()) {
      request["contains"] = boost::json::value_from(required_phrases);
    }
    if (!excluded_phrases.empty()) {
      request["excludes"] = boost::json::value_from(excluded_phrases);
    }
    if (match) {
      request["match"] = *match;
    }
    if (scope) {
      request["scope"] = *scope;
    }
  }
};

}  // namespace driftless
