// A rectangle on a page, in points from its top left corner.
#pragma once

#include <algorithm>

namespace driftless {

struct PageBox {
  float left = 0;
  float top = 0;
  float right = 0;
  float bottom = 0;

  float get_width() const { return right - left; }
  float get_height() const { return bottom - top; }
  float get_middle() const { return (top + bottom) / 2; }
};

inline PageBox unite_boxes(const PageBox& first, const PageBox& second) {
  return {std::min(first.left, second.left), std::min(first.top, second.top),
          std::max(first.right, second.right), std::max(first.bottom, second.bottom)};
}

// Whether the boxes share at least half of the smaller one's height.
inline bool is_on_same_row(const PageBox& first, const PageBox& second) {
  return std::min(first.bottom, second.bottom) - std::max(first.top, second.top) >=
         std::min(first.get_height(), second.get_height()) / 2;
}

}  // namespace driftless
