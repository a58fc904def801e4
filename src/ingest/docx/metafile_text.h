// Reads the text of an Enhanced Metafile (MS-EMF and MS-EMFPLUS), the picture that Word shows for an embedded
// object.
#pragma once

#include <string>
#include <string_view>

namespace driftless {

struct MetafileText {
  std::string text;  // That of a TextBuilder, in drawing order. It lacks letters drawn as shapes or pixels.
  // A record is damaged, or has glyph indexes, which only the absent font maps to characters.
  bool has_unreadable_text = false;
};

MetafileText read_metafile_text(std::string_view bytes);

}  // namespace driftless
