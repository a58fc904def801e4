#include "ingest/pdf/scanned_pages.h"

#include <utf8proc.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <numeric>
#include <optional>

#include "common/text.h"
#include "ingest/pdf/pdf_converter.h"
#include "ingest/pdf/word_boxes.h"

namespace driftless {
namespace {

struct PageImage {
  size_t width = 0;
  size_t height = 0;
  std::string_view pixels;  // Row by row. 0 is black.
};

// The header is "P5", the width, the height and "255", each followed by one byte of white space.
std::optional<PageImage> consume_page_image(std::string_view& images) {
  std::array<size_t, 3> values{};
  images.remove_prefix(std::min<size_t>(images.size(), 3));
  for (size_t& value : values) {
    const std::string_view digits = consume_digits(images, 6);
    std::from_chars(digits.data(), digits.data() + digits.size(), value);
    consume_any_of(images, " \n");
  }
  const PageImage image{values[0], values[1], images.substr(0, values[0] * values[1])};
  images.remove_prefix(image.pixels.size());
  return !image.pixels.empty() && image.pixels.size() == image.width * image.height ? std::optional(image)
                                                                                    : std::nullopt;
}

std::vector<bool> mark_dark_pixels(const PageImage& image) {
  constexpr int kMinContrast = 32;
  std::vector<uint8_t> values(image.pixels.begin(), image.pixels.end());
  const auto median = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, median);
  std::vector<bool> is_dark(values.size());
  for (size_t index = 0; index < values.size(); ++index) {
    is_dark[index] = std::abs(*median - static_cast<uint8_t>(image.pixels[index])) > kMinContrast;
  }
  return is_dark;
}

// Returns for each row of pixels the count of those that show neither a readable word nor a straight line.
std::vector<size_t> count_unread_pixels(const PageImage& image, const PageWords& page) {
  // Logos, punched holes and the shadows of a scanner lie within half an inch of an edge.
  constexpr size_t kBorderPixels = kPageImageDpi / 2;
  // A rule is narrower than this.
  constexpr size_t kStepPixels = 2;
  constexpr float kPixelsPerPoint = kPageImageDpi / 72.0F;
  constexpr size_t kMaxMaskedWordCount = 1000;
  std::vector<bool> is_dark = mark_dark_pixels(image);
  const auto to_pixel = [](float points, size_t size) {
    return static_cast<ptrdiff_t>(std::clamp(points * kPixelsPerPoint, 0.0F, static_cast<float>(size)));
  };
  for (const WordBox& word : std::span(page.words).first(std::min(page.words.size(), kMaxMaskedWordCount))) {
    const ptrdiff_t bottom =
        rate_readability(word.text) < 0 ? 0 : to_pixel(word.box.bottom + 4, image.height);
    for (ptrdiff_t y = to_pixel(word.box.top - 2, image.height); y < bottom; ++y) {
      const auto row = is_dark.begin() + y * static_cast<ptrdiff_t>(image.width);
      std::fill(row + to_pixel(word.box.left - 2, image.width),
                row + to_pixel(word.box.right + 4, image.width), false);
    }
  }
  std::vector<size_t> pixel_counts(image.height);
  for (size_t y = kBorderPixels; y + kBorderPixels < image.height; ++y) {
    for (size_t x = kBorderPixels; x + kBorderPixels < image.width; ++x) {
      const size_t index = y * image.width + x;
      pixel_counts[y] += is_dark[index] && is_dark[index + kStepPixels * (image.width + 1)] ? 1 : 0;
    }
  }
  return pixel_counts;
}

// A photograph or a logo does not alternate between dark and light rows at the pitch of a text.
size_t count_print_lines(std::span<const size_t> pixel_counts) {
  constexpr size_t kMinLinePixelCount = 20;
  constexpr size_t kMaxLineHeight = kPageImageDpi / 6;
  size_t line_count = 0;
  size_t height = 0;
  size_t peak = 0;
  for (const size_t count : pixel_counts) {
    if (count >= kMinLinePixelCount && 2 * count >= peak) {
      ++height;
      peak = std::max(peak, count);
    } else {
      line_count += height != 0 && height <= kMaxLineHeight ? 1 : 0;
      height = peak = 0;
    }
  }
  return line_count;
}

bool has_unread_content(const PageImage& image, const PageWords& words, const SparsePage& page) {
  constexpr size_t kMinPixelCount = 60;  // About three words.
  constexpr size_t kMinLineCount = 10;
  const std::vector<size_t> pixel_counts = count_unread_pixels(image, words);
  return page.has_text ? count_print_lines(pixel_counts) >= kMinLineCount
                       : std::reduce(pixel_counts.begin(), pixel_counts.end()) >= kMinPixelCount;
}

}  // namespace

ptrdiff_t rate_readability(std::string_view text) {
  ptrdiff_t balance = 0;
  while (!text.empty()) {
    const int32_t code_point = consume_code_point(text);
    const utf8proc_category_t category = utf8proc_category(code_point);
    balance += category >= UTF8PROC_CATEGORY_LU && category <= UTF8PROC_CATEGORY_NO ? 1 : 0;
    balance -= category == UTF8PROC_CATEGORY_CO || code_point == 0xFFFD ? 1 : 0;
  }
  return balance;
}

std::vector<size_t> select_scanned_pages(std::string_view pdf_bytes, std::string_view xhtml,
                                         std::span<const SparsePage> pages) {
  std::vector<size_t> scanned_page_numbers;
  if (pages.empty()) {
    return scanned_page_numbers;
  }
  // A range also renders the pages between, whereas each process may use all of its limits.
  constexpr size_t kMaxProcessCount = 8;
  const bool renders_range = pages.size() > kMaxProcessCount;
  std::string images;
  std::string_view remaining_images;
  size_t page_number = 0;
  auto page = pages.begin();
  const Status status = parse_word_boxes(xhtml, [&](const PageWords& words) {
    ++page_number;
    const bool is_selected = page != pages.end() && page->number == page_number;
    if (is_selected && (!renders_range || page == pages.begin())) {
      images = render_pages(pdf_bytes, page_number, renders_range ? pages.back().number : page_number);
      remaining_images = images;
    }
    const std::optional<PageImage> image = consume_page_image(remaining_images);
    if (is_selected && (image ? has_unread_content(*image, words, *page) : !page->has_text)) {
      scanned_page_numbers.push_back(page_number);
    }
    page += is_selected ? 1 : 0;
  });
  DRIFTLESS_CHECK(status.has_value());
  return scanned_page_numbers;
}

}  // namespace driftless
