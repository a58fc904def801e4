#include "cli/passages/csv_table.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <regex>

#include "common/json.h"
#include "common/passages/document_id.h"
#include "common/text.h"

namespace driftless {
namespace {

namespace json = boost::json;

// Without it, Excel reads the file in a legacy code page.
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
// Excel continues a cell of over 32,767 characters in further rows, without its quotes.
constexpr size_t kMaxCellBytes = 32'000;
constexpr size_t kWriteBytes = size_t{1} << 20;

bool is_formula(std::string_view text) {
  const size_t offset = text.find_first_not_of(" \t\r\n");
  return text.starts_with('\t') || text.starts_with('\r') ||
         (offset != std::string_view::npos &&
          std::string_view("=+-@").find(text[offset]) != std::string_view::npos);
}

// True for texts such as "007", "8.10", "1e5", "1-2", "(1)", "5%" and "MAR-12", which a spreadsheet would
// read as other numbers or as dates. They consist of digits, punctuation and the words of a date or a time.
bool is_changed_as_number(const std::string& text) {
  constexpr size_t kMaxNumberBytes = 512;
  static const std::regex number_pattern(R"((?:[\d.,\-+/:()%$ ]|€|£|¥|\d[et](?=[-+\d])|(?:)"
                                         "jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|"
                                         "aug(?:ust)?|sep(?:t|tember)?|oct(?:ober)?|"
                                         "nov(?:ember)?|dec(?:ember)?|(?:mon|tues?|wed(?:nes)?|thu(?:rs)?|"
                                         "fri|sat(?:ur)?|sun)(?:day)?|[ap]m| [ap]"
                                         ")(?![a-z]))+",
                                         std::regex::icase);
  static const std::regex unchanged_pattern(
      R"((0|[1-9]\d{0,10})(\.\d{0,3}[1-9])?|\d+(\.\d+){2,}|\d{4}-\d\d-\d\d)");
  return text.size() <= kMaxNumberBytes && text.find_first_of("0123456789") != std::string::npos &&
         std::regex_match(text, number_pattern) && !std::regex_match(text, unchanged_pattern);
}

// A spreadsheet keeps 15 digits. Below 10^12, it rounds only after the third decimal.
bool is_rounded_number(const std::string& text) {
  static const std::regex pattern(R"(^-?(?=\d{13})\d(\.?\d){15})");
  return text.size() > 15 && std::regex_search(text, pattern);
}

bool is_boolean_name(std::string_view text) {
  const absl::string_view name = absl::StripAsciiWhitespace({text.data(), text.size()});
  return absl::EqualsIgnoreCase(name, "true") || absl::EqualsIgnoreCase(name, "false");
}

std::string format_cell(const json::value& value) {
  std::vector<std::string> parts;
  for (const json::value& element : view_elements(value)) {
    if (!element.is_null()) {
      parts.push_back(element.is_string() ? std::string(element.get_string()) : format_json(element));
    }
  }
  std::string text = abbreviate_text(fmt::to_string(fmt::join(parts, "; ")), kMaxCellBytes);
  if (text.empty() || (is_json_number(value) && !is_rounded_number(text))) {
    return text;
  }
  // A spreadsheet reads a no-break space like a space.
  const std::string spaced_text = absl::StrReplaceAll(text, {{"\u00a0", " "}, {"\u202f", " "}});
  const bool is_marked = is_formula(spaced_text) || is_changed_as_number(spaced_text) ||
                         (value.is_string() && is_boolean_name(spaced_text));
  return fmt::format("\"{}{}\"", is_marked ? "'" : "", absl::StrReplaceAll(text, {{"\"", "\"\""}}));
}

}  // namespace

CsvTable::CsvTable(std::vector<std::string> column_names)
    : column_names_(std::move(column_names)), fixed_column_count_(column_names_.size()) {}

CsvTable CsvTable::create_for_passages(bool has_scores, bool has_queries) {
  std::vector<std::string> names{"id", std::string(kDocumentField), "clause", "page", "score", "text"};
  if (!has_scores) {
    std::erase(names, "score");
  }
  if (has_queries) {
    names.emplace_back("query");
  }
  return CsvTable(std::move(names));
}

void CsvTable::add_row(const json::array& cells) {
  rows_.push_back(format_row(cells));
}

void CsvTable::add_passage(const json::object& passage) {
  json::array cells(column_names_.size());
  for (size_t index = 0; index < fixed_column_count_; ++index) {
    if (const json::value* member = passage.if_contains(column_names_[index])) {
      cells[index] = *member;
    }
  }
  const std::optional<PassageLocation> location = parse_passage_id(passage.at("id").as_string());
  json::value document = location ? json::value(location->document_id) : json::value();
  if (const json::value* metadata = passage.if_contains("metadata")) {
    for (const auto& [field, value] : metadata->as_object()) {
      if (std::string_view(field) == kDocumentField) {
        document = location ? document : value;
        continue;
      }
      const auto [column, is_new] = metadata_columns_.try_emplace(field, column_names_.size());
      if (is_new) {
        const bool is_taken = std::ranges::count(column_names_, column->first) != 0;
        column_names_.push_back((is_taken ? "metadata." : "") + column->first);
        cells.emplace_back(nullptr);
      }
      cells[column->second] = value;
    }
  }
  cells[1] = std::move(document);
  add_row(cells);
}

CsvTable::Row CsvTable::format_row(const json::array& cells) {
  Row row{.cell_count = cells.size()};
  for (const json::value& cell : cells) {
    row.line.append(&cell == cells.data() ? "" : ",").append(format_cell(cell));
  }
  return row;
}

Status CsvTable::write_rows(OutputWriter write_bytes) const {
  std::string lines = fmt::format("{}{}\r\n", kByteOrderMark,
                                  format_row(json::array(column_names_.begin(), column_names_.end())).line);
  for (const auto& [line, cell_count] : rows_) {
    lines.append(line).append(column_names_.size() - cell_count, ',').append("\r\n");
    if (lines.size() >= kWriteBytes) {
      DRIFTLESS_RETURN_IF_ERROR(write_bytes(std::exchange(lines, {})));
    }
  }
  return write_bytes(lines);
}

}  // namespace driftless
