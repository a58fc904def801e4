// Trains the dictionaries of packs, and finds those that hold deleted text. Private to this module.
#pragma once

#include <absl/functional/function_ref.h>

#include "storage/tables/row_summary.h"
#include "storage/texts/passage_runs.h"
#include "storage/texts/text_dictionary.h"

namespace driftless {

// Returns the whole rows that a dictionary may use, among the group of versions that starts at the argument.
using RowGroupSource = absl::FunctionRef<Result<TextRows>(Version)>;

// Returns the dictionary for a pack of a shard that has pack_count packs with it. That is incumbent, unless
// it is null or a new one is clearly better. A training takes up to two seconds, and is rare.
// It is also incumbent, if there is one, once should_stop has returned true.
[[nodiscard]] Result<TextDictionaryPointer> choose_pack_dictionary(
    uint64_t pack_index, uint64_t pack_count, const TextDictionaryPointer& incumbent,
    RowGroupSource read_group, absl::FunctionRef<bool()> should_stop = [] { return false; });

// Returns a dictionary that all shards of the process share, so that it stays in the processor's caches. It
// may have words of any shard's deleted texts, and so must never be stored. begin starts a group.
[[nodiscard]] Result<TextDictionaryPointer> acquire_shared_dictionary(Version begin, Version end,
                                                                      RowGroupSource read_group);

// Whether each symbol still occurs in a row of the range that it was trained on. Otherwise the dictionary
// holds a word or a phrase that may be left only from deleted texts.
[[nodiscard]] Result<bool> has_only_live_symbols(const TextDictionary& dictionary, RowGroupSource read_group);

}  // namespace driftless
