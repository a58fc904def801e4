#include "ingest/plain_text.h"

#include <absl/strings/str_replace.h>

#include <algorithm>

#include "common/json.h"
#include "common/limits.h"
#include "common/passages/stored_text.h"
#include "common/text.h"
#include "ingest/text_margins.h"

namespace driftless {
namespace {

std::vector<StructuredText::PageStart> find_page_starts(std::string_view text) {
  std::vector<StructuredText::PageStart> starts;
  for (size_t offset = text.find('\f'); offset != std::string_view::npos && starts.size() < kMaxPageNumber;
       offset = text.find('\f', offset + 1)) {
    if (starts.empty()) {
      starts.push_back({0, 1});
    }
    starts.push_back({static_cast<uint32_t>(offset), starts.back().page + 1});
  }
  return starts;
}

bool has_cells(std::string_view line) {
  // An earlier tab may follow the number of a clause, such as "12.3" or "Section 12.3".
  constexpr size_t kMaxLabelBytes = 14;
  const size_t last_tab = line.rfind('\t');
  return line.starts_with('|') ||
         (last_tab != std::string_view::npos && (last_tab > kMaxLabelBytes || last_tab != line.find('\t')));
}

std::vector<StructuredText::TableRow> find_table_rows(std::string_view text) {
  std::vector<StructuredText::TableRow> rows;
  size_t table_row_count = 0;
  const auto end_table = [&] { rows.resize(rows.size() - (std::exchange(table_row_count, 0) == 1 ? 1 : 0)); };
  for (std::string_view rest = text; !rest.empty();) {
    const size_t length =
        std::ranges::find_if(rest, [](char byte) { return byte == '\n' || byte == '\f'; }) - rest.begin();
    const std::string_view line = trim_white_space(rest.substr(0, length));
    rest.remove_prefix(std::min(length + 1, rest.size()));
    if (has_cells(line)) {
      const auto begin = static_cast<uint32_t>(line.data() - text.data());
      rows.push_back({begin, begin + static_cast<uint32_t>(line.size())});
      ++table_row_count;
    } else {
      end_table();
    }
  }
  end_table();
  return rows;
}

}  // namespace

StructuredText read_plain_text(std::string_view text) {
  StructuredText result{.text = std::string(remove_byte_order_mark(text))};
  absl::StrReplaceAll({{"\r\n", "\n"}, {"\r", "\n"}}, &result.text);
  result.page_starts = find_page_starts(result.text);
  result.table_rows = find_table_rows(result.text);
  result.inline_margins = find_text_margins(result.text);
  return result;
}

Result<FileText> read_text_bytes(std::string_view bytes) {
  if (bytes.size() > kMaxDocumentBytes) {
    return make_error(ErrorCode::kTooLarge, "the text exceeds the limit of {} bytes ({} MiB)",
                      kMaxDocumentBytes, kMaxDocumentBytes >> 20);
  }
  if (!is_valid_utf8(bytes) || bytes.find('\0') != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument, "the text is not valid UTF-8");
  }
  return FileText{read_plain_text(bytes)};
}

}  // namespace driftless
