// Turns a caller's text into the words of a phrase.
#pragma once

#include <string_view>

#include "proto/words.pb.h"

namespace driftless {

// The result may have no word.
proto::Phrase tokenize_phrase(std::string_view text);

}  // namespace driftless
