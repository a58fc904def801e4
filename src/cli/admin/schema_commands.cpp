// schema set, remove, show and suggest.
#include <absl/strings/match.h>

#include <CLI/CLI.hpp>
#include <map>

#include "cli/client/client_options.h"
#include "cli/commands.h"
#include "cli/passages/manifest_options.h"
#include "cli/standard_streams.h"
#include "common/json.h"
#include "common/limits.h"
#include "ingest/manifest.h"
#include "schema/line_reader.h"
#include "schema/schema.h"
#include "schema/type_suggestion.h"

namespace driftless {
namespace {

namespace json = boost::json;

// The check of the stored passages takes a few seconds for each million on one core.
constexpr std::chrono::hours kDeclarationTimeout{1};
constexpr size_t kSampledPassageCount = 20'000;

struct DeclarationOptions {
  std::string field;
  std::string type;
  std::string format;
  bool is_required = false;
};

Result<json::object> change_declaration(GatewayClient& client, const char* method, const std::string& field,
                                        std::string body = {}) {
  // A wrong URL fails here at once, instead of after the retries.
  DRIFTLESS_RETURN_IF_ERROR(client.send({.target = "/healthz"}));
  const HttpRequest request{method, "/v1/schema/" + encode_percent(field), std::move(body)};
  return send_write(client, request, kDeclarationTimeout).body;
}

void print_declaration(const json::object& declaration) {
  const json::value& format = declaration.at("format");
  fmt::print("{:<24} {}{}{}\n", make_printable(declaration.at("field").as_string()),
             declaration.at("type").as_string().c_str(),
             format.is_null() ? "" : " " + make_printable(format.as_string()),
             declaration.at("required").as_bool() ? " required" : "");
}

class FieldSurvey {
 public:
  void add_metadata(const json::object& metadata) {
    for (const auto& [field, values] : metadata) {
      for (const json::value& value : view_elements(values)) {
        if (!value.is_null()) {
          suggestions_[std::string(field)].add_value(value);
        }
      }
    }
  }

  // Prints a shell script. Where several types fit, all are comments, since only the user knows which is
  // right.
  void print_commands(const std::set<std::string>& declared_fields) const {
    for (const auto& [field, suggestion] : suggestions_) {
      // `load` sets the fields that start with document_.
      if (!parse_declared_name(field) || declared_fields.contains(field) || field.starts_with("document_")) {
        continue;
      }
      const std::vector<FieldType> types = suggestion.list_types();
      if (types.size() > 1) {
        fmt::print("# The values of {} fit several types. Choose one:\n", make_printable(field));
      }
      for (const FieldType& type : types) {
        fmt::print("{}{}\n", types.size() > 1 ? "#   " : "", format_declaration_command(field, type));
      }
    }
  }

 private:
  std::map<std::string, TypeSuggestion> suggestions_;
};

Status suggest_for_file(const std::filesystem::path& path, const ManifestSyntax& syntax) {
  FieldSurvey survey;
  if (absl::EqualsIgnoreCase(path.extension().string(), ".csv")) {
    return read_manifest(path, syntax).map([&](const std::vector<ManifestRow>& rows) {
      for (const ManifestRow& row : rows) {
        survey.add_metadata(row.metadata);
      }
      survey.print_commands({});
    });
  }
  DRIFTLESS_RETURN_IF_ERROR(visit_file_lines(path, [&](const InputLine& input) -> Status {
    const Result<PassageLine> line = parse_passage_line(input.text, {.max_text_bytes = kMaxDocumentBytes});
    if (!line) {
      return make_error(line.error().code, "{}:{}: {}", path.string(), input.number, line.error().message);
    }
    survey.add_metadata(parse_metadata(line->passage.metadata));
    return {};
  }));
  survey.print_commands({});
  return {};
}

Status suggest_for_cluster(GatewayClient& client) {
  const Result<json::object> schema = client.request_json({.target = "/v1/schema"});
  DRIFTLESS_RETURN_IF_ERROR(schema);
  std::set<std::string> declared_fields;
  for (const json::value& declaration : schema->at("fields").as_array()) {
    declared_fields.emplace(declaration.at("field").as_string());
  }
  FieldSurvey survey;
  json::object request{{"limit", kMaxResultCount}, {"cursor", nullptr}};
  size_t passage_count = 0;
  do {
    const Result<json::object> page = client.request_json({"POST", "/v1/list", format_json(request)});
    DRIFTLESS_RETURN_IF_ERROR(page);
    for (const json::value& passage : page->at("passages").as_array()) {
      survey.add_metadata(passage.at("metadata").as_object());
      ++passage_count;
    }
    request["cursor"] = page->at("next_cursor");
  } while (!request.at("cursor").is_null() && passage_count < kSampledPassageCount);
  if (!request.at("cursor").is_null()) {
    fmt::print("# From the first {} passages. Each command checks all of them.\n", passage_count);
  }
  survey.print_commands(declared_fields);
  return {};
}

void add_set_command(CLI::App& parent) {
  auto options = std::make_shared<DeclarationOptions>();
  CLI::App* command = parent.add_subcommand("set", "Declare a field, after checking its stored values");
  command->add_option("FIELD", options->field, "The name of the metadata field")->required();
  command->add_option("--type", options->type, "keyword, number or date")->required();
  command->add_option(
      "--format", options->format,
      "For a date: dmy, mdy, ymd, unix_seconds, unix_milliseconds or a pattern such as %Y%m%d; "
      "for a number: decimal_point or decimal_comma");
  command->add_flag("--required", options->is_required, "Refuse passages that do not name the field");
  set_client_callback(*command, [options](GatewayClient& client) {
    const json::object definition{
        {"type", options->type}, {"format", options->format}, {"required", options->is_required}};
    return change_declaration(client, "PUT", options->field, format_json(definition)).map(print_declaration);
  });
}

}  // namespace

void add_schema_commands(CLI::App& app) {
  CLI::App* parent = app.add_subcommand("schema", "Declare the types of metadata fields");
  parent->require_subcommand(1);
  add_set_command(*parent);

  auto field = std::make_shared<std::string>();
  CLI::App* remove = parent->add_subcommand("remove", "Remove a field's declaration, and keep its values");
  remove->add_option("FIELD", *field, "The name of the metadata field")->required();
  set_client_callback(*remove, [field](GatewayClient& client) {
    return change_declaration(client, "DELETE", *field).map([&](const json::object&) {
      fmt::print("{} is not declared\n", make_printable(*field));
    });
  });

  auto prints_json = std::make_shared<bool>();
  CLI::App* show = parent->add_subcommand("show", "List the declared fields");
  show->add_flag("--json", *prints_json, "Print the API's response");
  set_client_callback(*show, [prints_json](GatewayClient& client) {
    return client.request_json({.target = "/v1/schema"}).map([&](const json::object& schema) {
      if (*prints_json) {
        fmt::print("{}\n", format_json(schema));
        return;
      }
      for (const json::value& declaration : schema.at("fields").as_array()) {
        print_declaration(declaration.as_object());
      }
    });
  });

  auto path = std::make_shared<std::string>();
  CLI::App* suggest =
      parent->add_subcommand("suggest", "Print the `schema set` commands that the values allow");
  CLI::Option* file = suggest->add_option(
      "FILE", *path, "A JSON Lines file or a CSV manifest; without it, the stored passages");
  auto syntax = std::make_shared<ManifestSyntax>();
  add_manifest_syntax_options(*suggest, file, *syntax);
  set_client_callback(*suggest, [path, syntax](GatewayClient& client) {
    return path->empty() ? suggest_for_cluster(client) : suggest_for_file(*path, *syntax);
  });
}

}  // namespace driftless
