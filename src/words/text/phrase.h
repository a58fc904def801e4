// Turns a caller's text into the words of a phrase.
#pragma once

#include <string_view>

#include "proto/words.pb.h"

namespace driftless {

// The result may have no word.
// The tokens keep their strokes, which a node of release 0.3.0 needs. detach_text_conditions() removes them.
proto::Phrase tokenize_phrase(std::string_view text);

}  // namespace driftless
