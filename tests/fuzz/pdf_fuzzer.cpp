// Pages of arbitrary word boxes. An input is XHTML, or else describes words on a grid, so that
// they form lines, cells, margins and footnotes.
#include <fmt/format.h>
#include <fuzzer/FuzzedDataProvider.h>

#include "fuzz/passage_checks.h"
#include "ingest/pdf/pdf_reader.h"

namespace driftless {
namespace {

std::string generate_word_boxes(FuzzedDataProvider& input) {
  const std::array words{"the", "Buyer", "pays.", "1",    "2",
                         "1.1", "(a)",   "st",    "con-", "Schedule",
                         "iv",  "שלום",  "甲方",  "*",    "indemnification"};
  std::string xhtml = R"(<page width="612" height="792">)";
  int x = 72;
  int y = 72;
  while (input.remaining_bytes() != 0) {
    const auto action = input.ConsumeIntegral<uint8_t>();
    if (action % 32 == 0) {
      xhtml += R"(</page><page width="612" height="792">)";
    } else if (action % 4 == 1) {
      x = 36 * input.ConsumeIntegralInRange(0, 16);
      y = action % 8 == 1 ? y + 14 : 7 * input.ConsumeIntegralInRange(0, 112);
    }
    const std::string_view word = input.PickValueInArray(words);
    const int width = action > 250 ? 4 : 6 * static_cast<int>(word.size());
    xhtml += fmt::format(R"(<word xMin="{}" yMin="{}" xMax="{}" yMax="{}">{}</word>)", x, y, x + width,
                         y + (action > 200 ? 8 : 12), word);
    x += width + 3;
  }
  return xhtml + "</page>";
}

}  // namespace
}  // namespace driftless

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  const bool is_xhtml = size != 0 && data[0] == '<';
  driftless::check_passages(driftless::read_word_boxes(is_xhtml ? input.ConsumeRemainingBytesAsString()
                                                                : driftless::generate_word_boxes(input)));
  return 0;
}
