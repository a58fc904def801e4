#include "ingest/manifest.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <csv.h>
#include <iconv.h>

#include <algorithm>
#include <map>

#include "common/files/input_file.h"
#include "common/json.h"
#include "common/text.h"
#include "ingest/document_file.h"

namespace driftless {
namespace {

namespace json = boost::json;

using Cells = std::vector<std::string>;

Result<std::string> convert_to_utf8(std::string bytes, const std::string& encoding) {
  constexpr size_t kMaxBytesPerCharacter = 4;
  iconv_t converter = iconv_open("UTF-8", encoding.c_str());
  if (reinterpret_cast<intptr_t>(converter) == -1) {
    return make_error(ErrorCode::kInvalidArgument, "the encoding \"{}\" is unknown: see iconv --list",
                      encoding);
  }
  const absl::Cleanup close_converter = [&] { iconv_close(converter); };
  std::string text(bytes.size() * kMaxBytesPerCharacter, '\0');
  char* input = bytes.data();
  char* output = text.data();
  size_t input_bytes = bytes.size();
  size_t free_bytes = text.size();
  if (iconv(converter, &input, &input_bytes, &output, &free_bytes) == static_cast<size_t>(-1)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "line {} is not valid {}: save the file as CSV UTF-8, or pass its encoding, as in "
                      "--encoding windows-1252",
                      1 + std::count(bytes.data(), input, '\n'), encoding);
  }
  text.resize(text.size() - free_bytes);
  // A code page accepts any bytes, and would turn a client's name into one that no wall matches.
  if (text != bytes && is_valid_utf8(bytes) &&
      !std::ranges::all_of(bytes, [](char byte) { return absl::ascii_isascii(byte); })) {
    return make_error(ErrorCode::kInvalidArgument, "the file is in UTF-8, and not in {}: omit --encoding",
                      encoding);
  }
  return text;
}

struct Table {
  std::vector<Cells> rows{1};  // The last one is incomplete.
  bool is_after_carriage_return = false;
  bool has_syntax_error = false;  // In the last row.
};

Table parse_table(std::string_view text, char delimiter) {
  const auto add_cell = [](void* cell, size_t size_bytes, void* table) {
    const std::string_view value(static_cast<char*>(cell), size_bytes);
    static_cast<Table*>(table)->rows.back().emplace_back(trim_white_space(value));
  };
  const auto end_row = [](int terminator, void* context) {
    Table& table = *static_cast<Table*>(context);
    if (!std::exchange(table.is_after_carriage_return, terminator == '\r') || terminator != '\n' ||
        !table.rows.back().empty()) {
      table.rows.emplace_back();
    }
  };
  csv_parser parser{};
  csv_init(&parser, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL);
  const absl::Cleanup free_parser = [&] { csv_free(&parser); };
  csv_set_delim(&parser, delimiter);
  csv_set_space_func(&parser, [](unsigned char character) { return static_cast<int>(character == ' '); });
  Table table;
  table.has_syntax_error =
      csv_parse(&parser, text.data(), text.size(), add_cell, end_row, &table) != text.size() ||
      csv_fini(&parser, add_cell, end_row, &table) != 0;
  return table;
}

bool has_column(const Cells& header, const std::string& name) {
  return std::ranges::any_of(header,
                             [&](const std::string& cell) { return absl::EqualsIgnoreCase(cell, name); });
}

// Converts the rows below one header.
class RowParser {
 public:
  [[nodiscard]] static Result<RowParser> create(const Cells& header, const ManifestSyntax& syntax) {
    RowParser parser;
    parser.header_ = header;
    const std::string id_column = syntax.id_column.empty() ? "id" : syntax.id_column;
    for (size_t index = 0; index < header.size(); ++index) {
      const bool is_path = absl::EqualsIgnoreCase(header[index], syntax.path_column);
      const bool is_id = absl::EqualsIgnoreCase(header[index], id_column);
      if (has_column(syntax.ignored_columns, header[index]) && !is_path &&
          (!is_id || syntax.id_column.empty())) {
        continue;
      }
      if ((is_path && std::exchange(parser.path_index_, index)) ||
          (is_id && std::exchange(parser.id_index_, index))) {
        return make_error(ErrorCode::kInvalidArgument, "the header repeats the column \"{}\"", header[index]);
      }
      if (!is_path && !is_id && !header[index].empty()) {
        parser.indexes_by_field_[header[index]].push_back(index);
      }
    }
    if (!syntax.id_column.empty() && !parser.id_index_) {
      return make_error(ErrorCode::kInvalidArgument, "the header has no column \"{}\"", syntax.id_column);
    }
    return parser;
  }

  [[nodiscard]] Result<ManifestRow> parse_row(size_t number, const Cells& cells) {
    DRIFTLESS_RETURN_IF_ERROR(check_cells(cells));
    ManifestRow row{number, cells[*path_index_], id_index_ ? cells[*id_index_] : ""};
    std::ranges::replace(row.path, '\\', '/');
    const std::string key = id_index_ ? row.id : std::filesystem::path(row.path).lexically_normal().native();
    if (const auto [first, is_new] = numbers_by_key_.emplace(key, number); !is_new) {
      return make_error(ErrorCode::kInvalidArgument, "the {} \"{}\" is also that of row {}",
                        id_index_ ? "ID" : "path", abbreviate_text(key, 200), first->second);
    }
    for (const auto& [field, indexes] : indexes_by_field_) {
      json::array values;
      for (const size_t index : indexes) {
        if (!cells[index].empty()) {
          values.emplace_back(cells[index]);
        }
      }
      row.metadata[field] = values.empty()       ? json::value()
                            : values.size() == 1 ? values[0]
                                                 : json::value(values);
    }
    return row;
  }

 private:
  // A missing or shifted cell may be one that places the file behind a wall.
  Status check_cells(const Cells& cells) {
    if (has_column(cells, header_[*path_index_]) &&
        (*path_index_ >= cells.size() || !is_document_file(cells[*path_index_]))) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "the row is a header that differs from the first one: give all parts the same columns");
    }
    for (size_t index = 0; index < std::max(cells.size(), header_.size()); ++index) {
      const bool has_name = index < header_.size() && !header_[index].empty();
      if (index >= cells.size() && has_name) {
        return make_error(ErrorCode::kInvalidArgument, "the row ends before the column \"{}\"",
                          abbreviate_text(header_[index], 80));
      }
      if (index < cells.size() && !has_name && !cells[index].empty()) {
        return make_error(ErrorCode::kInvalidArgument,
                          "the header has no name for column {}, which holds \"{}\"", index + 1,
                          abbreviate_text(cells[index], 80));
      }
      if ((index == path_index_ || index == id_index_) && cells[index].empty()) {
        return make_error(ErrorCode::kInvalidArgument, "the column \"{}\" is empty", header_[index]);
      }
    }
    // An empty cell too many may be the last column's, after a delimiter in an unquoted cell. All rows may
    // omit the columns without a name.
    first_row_cell_count_ = first_row_cell_count_.value_or(std::min(cells.size(), header_.size()));
    if (cells.size() != *first_row_cell_count_) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the row has {} cells, expected {}: quote each cell that contains the delimiter",
                        cells.size(), *first_row_cell_count_);
    }
    return {};
  }

  Cells header_;
  std::optional<size_t> first_row_cell_count_;
  std::optional<size_t> path_index_;
  std::optional<size_t> id_index_;
  std::map<std::string, std::vector<size_t>> indexes_by_field_;
  absl::flat_hash_map<std::string, size_t> numbers_by_key_;
};

Result<std::vector<ManifestRow>> parse_rows(const Table& table, size_t header_index,
                                            const ManifestSyntax& syntax) {
  const auto make_row_error = [](size_t index, std::string_view message) {
    return make_error(ErrorCode::kInvalidArgument, "row {}: {}", index + 1, message);
  };
  if (table.has_syntax_error) {
    return make_row_error(table.rows.size() - 1,
                          "a quotation mark is misplaced: quote the whole cell, and double each mark in it");
  }
  Result<RowParser> parser = RowParser::create(table.rows[header_index], syntax);
  DRIFTLESS_RETURN_IF_ERROR(parser);
  std::vector<ManifestRow> rows;
  for (size_t index = header_index + 1; index < table.rows.size(); ++index) {
    const Cells& cells = table.rows[index];
    // Concatenated exports repeat their header.
    if (std::ranges::all_of(cells, &std::string::empty) || cells == table.rows[header_index]) {
      continue;
    }
    Result<ManifestRow> row = parser->parse_row(index + 1, cells);
    if (!row) {
      return make_row_error(index, row.error().message);
    }
    rows.push_back(std::move(*row));
  }
  if (rows.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the manifest has no row below its header");
  }
  return rows;
}

Result<std::vector<ManifestRow>> parse_manifest(std::string_view text, const ManifestSyntax& syntax) {
  for (const char delimiter : {',', ';', '\t'}) {
    const Table table = parse_table(remove_byte_order_mark(text), delimiter);
    const auto header = std::ranges::find_if(
        table.rows, [&](const Cells& cells) { return has_column(cells, syntax.path_column); });
    if (header != table.rows.end()) {
      return parse_rows(table, header - table.rows.begin(), syntax);
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "no row is a header with the column \"{}\", between commas, semicolons or tabs: name the "
                    "column of the files with --path-column",
                    syntax.path_column);
}

}  // namespace

Result<std::vector<ManifestRow>> read_manifest(const std::filesystem::path& path,
                                               const ManifestSyntax& syntax) {
  std::string bytes;
  DRIFTLESS_RETURN_IF_ERROR(visit_file_blocks(path, [&](std::string_view block, uint64_t) {
    bytes += block;
    return Status();
  }));
  return convert_to_utf8(std::move(bytes), syntax.encoding)
      .and_then([&](const std::string& text) { return parse_manifest(text, syntax); })
      .map_error([&](const Error& error) {
        return Error{error.code, fmt::format("{}: {}", path.native(), error.message)};
      });
}

}  // namespace driftless
