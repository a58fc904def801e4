// Chooses the symbols of a SymbolTable from sample texts.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <string>

namespace driftless {

struct TrainingText {
  std::string text;
  // Equal for the texts of one document, which must be adjacent. What only one document repeats is no symbol.
  uint64_t source = 0;
};

// Returns the input of SymbolTable::parse_bytes. Each symbol occurs in one of the texts. A pass over the
// texts ends when should_stop returns true, which gives a poor table.
std::string train_symbol_table(
    std::span<const TrainingText> texts, absl::FunctionRef<bool()> should_stop = [] { return false; });

}  // namespace driftless
