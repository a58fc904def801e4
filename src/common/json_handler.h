// Builds a JSON value from the events of boost::json::basic_parser. Private to json.cpp.
#pragma once

#include <boost/json/basic_parser_impl.hpp>
#include <boost/json/value_stack.hpp>
#include <charconv>

namespace driftless {

// The parser of Boost.JSON 1.81 can be off by one unit in the last place, and reads 1e999 as infinity, which
// it cannot write back. This handler converts each floating-point number from its text instead.
class JsonHandler {
 public:
  using SystemError = boost::json::error_code;
  using Text = boost::json::string_view;

  static constexpr size_t max_array_size = boost::json::array::max_size();
  static constexpr size_t max_object_size = boost::json::object::max_size();
  static constexpr size_t max_string_size = boost::json::string::max_size();
  static constexpr size_t max_key_size = max_string_size;

  explicit JsonHandler(boost::json::storage_ptr storage) { stack_.reset(std::move(storage)); }

  boost::json::value release_value() { return stack_.release(); }

  static bool on_document_begin(SystemError&) { return true; }
  static bool on_document_end(SystemError&) { return true; }
  static bool on_array_begin(SystemError&) { return true; }
  static bool on_object_begin(SystemError&) { return true; }
  static bool on_comment_part(Text, SystemError&) { return true; }
  static bool on_comment(Text, SystemError&) { return true; }
  // The whole document is in one buffer, so a number never arrives in parts.
  static bool on_number_part(Text, SystemError&) { return true; }

  bool on_array_end(size_t size, SystemError&) { return stack_.push_array(size), true; }
  bool on_object_end(size_t size, SystemError&) { return stack_.push_object(size), true; }
  bool on_key_part(Text text, size_t, SystemError&) { return stack_.push_chars(text), true; }
  bool on_key(Text text, size_t, SystemError&) { return stack_.push_key(text), true; }
  bool on_string_part(Text text, size_t, SystemError&) { return stack_.push_chars(text), true; }
  bool on_string(Text text, size_t, SystemError&) { return stack_.push_string(text), true; }
  bool on_int64(int64_t number, Text, SystemError&) { return stack_.push_int64(number), true; }
  bool on_uint64(uint64_t number, Text, SystemError&) { return stack_.push_uint64(number), true; }
  bool on_bool(bool value, SystemError&) { return stack_.push_bool(value), true; }
  bool on_null(SystemError&) { return stack_.push_null(), true; }

  bool on_double(double number, Text text, SystemError& error) {
    if (std::from_chars(text.begin(), text.end(), number).ec != std::errc{}) {
      error = boost::json::error::exponent_overflow;
      return false;
    }
    stack_.push_double(number + 0.0);  // The addition turns -0.0 into 0.0, so that both are one term.
    return true;
  }

 private:
  std::array<unsigned char, 1024> stack_buffer_;
  boost::json::value_stack stack_{{}, stack_buffer_.data(), stack_buffer_.size()};
};

}  // namespace driftless
