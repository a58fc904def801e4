// Writes the structures of an equation (ECMA-376, part 1, 22.1) on one line, as in "(a+b)/2" and "x^2".
#pragma once

#include <pugixml.hpp>
#include <string>

namespace driftless {

// The texts before and after the content of an element.
struct EquationMarks {
  std::string prefix;
  std::string suffix;
  bool is_separate = true;  // Whether its words end at both sides.
};

// element is within an equation, and is no run.
EquationMarks get_equation_marks(pugi::xml_node element);

}  // namespace driftless
