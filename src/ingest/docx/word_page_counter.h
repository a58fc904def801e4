// Follows the pages of a Word file. The file has no layout, but Word records where its pages broke when it
// saves.
#pragma once

#include <cstdint>
#include <optional>
#include <pugixml.hpp>
#include <vector>

namespace driftless {

// Call the functions in the order of the body's elements.
class WordPageCounter {
 public:
  explicit WordPageCounter(pugi::xml_node body);

  // Returns the page of the text.
  uint32_t add_text();
  void add_recorded_break();
  void add_explicit_break();
  void start_at_top_of_page();
  void end_section();

  // Word records a break in each cell that it divides.
  void start_row();
  void end_cell();
  void end_row();

  // Whether the pages are those of a layout. Other programs record no breaks, and Word's own count may lag.
  bool is_reliable(uint32_t stated_page_count) const;

 private:
  struct Row {
    uint32_t first_page = 0;
    uint32_t last_page = 0;
    bool has_text = false;
  };

  std::vector<bool> starts_page_by_section_;
  size_t section_index_ = 0;
  std::vector<Row> rows_;  // The open ones, the innermost last.
  uint32_t page_ = 1;
  bool has_page_text_ = false;
  bool is_after_explicit_break_ = false;  // Word may record that break too, before the next text.
  bool has_recorded_break_ = false;
};

}  // namespace driftless
