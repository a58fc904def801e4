// The output of --format csv: a file that Excel opens without running or changing a cell.
#pragma once

#include <boost/json/fwd.hpp>
#include <map>
#include <string>
#include <vector>

#include "common/files/output_file.h"

namespace driftless {

// It holds all rows, because the last one may add a column.
class CsvTable {
 public:
  explicit CsvTable(std::vector<std::string> column_names);
  // Has the columns of add_passage(). Those of the metadata fields follow in the order of their first
  // occurrence.
  static CsvTable create_for_passages(bool has_scores, bool has_queries = false);

  // A list of values becomes one cell.
  void add_row(const boost::json::array& cells);
  // Takes a hit or a listed passage. With has_queries, it also has the member "query".
  void add_passage(const boost::json::object& passage);

  [[nodiscard]] Status write_rows(OutputWriter write_bytes) const;

 private:
  struct Row {
    std::string line;
    size_t cell_count = 0;
  };

  static Row format_row(const boost::json::array& cells);

  std::vector<std::string> column_names_;
  size_t fixed_column_count_;
  std::map<std::string, size_t, std::less<>> metadata_columns_;  // By field.
  std::vector<Row> rows_;
};

}  // namespace driftless
