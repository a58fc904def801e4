#include "ingest/docx/word_page_counter.h"

#include <algorithm>
#include <string_view>
#include <utility>

#include "ingest/docx/word_package.h"

namespace driftless {

WordPageCounter::WordPageCounter(pugi::xml_node body) {
  // A section's properties come at its end, and say how it starts.
  body.find_node([&](pugi::xml_node node) {
    if (std::string_view(node.name()) == "sectPr" &&
        std::string_view(node.parent().name()) != "sectPrChange") {
      const std::string_view type = get_child_value(node, "type");
      starts_page_by_section_.push_back(type != "continuous" && type != "nextColumn");
    }
    return false;
  });
}

uint32_t WordPageCounter::add_text() {
  has_page_text_ = true;
  is_after_explicit_break_ = false;
  // A break before the first text of a row moves the whole row, and is recorded only there.
  for (auto row = rows_.rbegin(); row != rows_.rend() && !row->has_text; ++row) {
    *row = {page_, std::max(page_, row->last_page), true};
  }
  return page_;
}

void WordPageCounter::add_recorded_break() {
  page_ += std::exchange(is_after_explicit_break_, false) ? 0 : 1;
  has_recorded_break_ = true;
}

void WordPageCounter::add_explicit_break() {
  // Word ignores it within a table.
  if (rows_.empty()) {
    ++page_;
    has_page_text_ = false;
    is_after_explicit_break_ = true;
  }
}

void WordPageCounter::start_at_top_of_page() {
  if (has_page_text_) {
    add_explicit_break();
  }
}

void WordPageCounter::end_section() {
  ++section_index_;
  if (section_index_ < starts_page_by_section_.size() && starts_page_by_section_[section_index_]) {
    start_at_top_of_page();
  }
}

void WordPageCounter::start_row() {
  rows_.push_back({page_, page_});
}

void WordPageCounter::end_cell() {
  if (!rows_.empty() && rows_.back().has_text) {
    rows_.back().last_page = std::max(rows_.back().last_page, std::exchange(page_, rows_.back().first_page));
  }
}

void WordPageCounter::end_row() {
  page_ = std::max(page_, rows_.back().last_page);
  rows_.pop_back();
}

bool WordPageCounter::is_reliable(uint32_t stated_page_count) const {
  // A generator keeps the count of its template, which is 1.
  return page_ > 1 && (page_ == stated_page_count || (has_recorded_break_ && page_ > stated_page_count));
}

}  // namespace driftless
