// Reads the text of an Enhanced Metafile (MS-EMF), the picture that Word shows for an embedded object.
#pragma once

#include <string>
#include <string_view>

namespace driftless {

// Returns the text of a TextBuilder, in drawing order. It is empty if the picture draws its letters as
// shapes, pixels or glyph indexes.
std::string read_metafile_text(std::string_view bytes);

}  // namespace driftless
