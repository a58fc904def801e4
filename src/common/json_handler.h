// Builds a JSON value from the events of boost::json::basic_parser. Private to json.cpp.
#pragma once

#include <absl/container/inlined_vector.h>
#include <fmt/core.h>

#include <algorithm>
#include <boost/json/basic_parser_impl.hpp>
#include <boost/json/value_stack.hpp>
#include <charconv>

#include "common/decimal.h"
#include "common/text.h"

namespace driftless {

// The only key of the object that holds a number as text. It is not UTF-8, so no document contains it.
inline constexpr std::string_view kNumberLiteralKey = "\xFF";

inline bool is_integer_literal(std::string_view literal) {
  return literal.find_first_of(".eE") == std::string_view::npos;
}

// Returns the shortest text that reads back as this double, and not as an integer.
inline std::string format_double(double number) {
  const std::string literal = fmt::format("{}", number);
  return is_integer_literal(literal) ? literal + ".0" : literal;
}

// Boost.JSON's own handler rounds numbers, and keeps only the last value of a repeated key.
class JsonHandler {
 public:
  using SystemError = boost::json::error_code;
  using Text = boost::json::string_view;

  static constexpr size_t max_array_size = boost::json::array::max_size();
  static constexpr size_t max_object_size = boost::json::object::max_size();
  static constexpr size_t max_string_size = boost::json::string::max_size();
  static constexpr size_t max_key_size = max_string_size;

  JsonHandler(boost::json::storage_ptr storage, size_t max_value_count) : max_value_count_(max_value_count) {
    stack_.reset(std::move(storage));
  }

  boost::json::value release_value() { return stack_.release(); }
  // Why this handler stopped the parser, or empty.
  const std::string& get_refusal() const { return refusal_; }
  // Of the innermost open object that has one, or empty.
  std::string_view get_last_key() const { return keys_.empty() ? std::string_view() : keys_.back(); }

  static bool on_document_begin(SystemError&) { return true; }
  static bool on_document_end(SystemError&) { return true; }
  static bool on_comment_part(Text, SystemError&) { return true; }
  static bool on_comment(Text, SystemError&) { return true; }
  // The whole document is in one buffer, so a number never arrives in parts.
  static bool on_number_part(Text, SystemError&) { return true; }

  bool on_array_begin(SystemError& error) { return count_value(error); }
  bool on_object_begin(SystemError& error) { return count_value(error); }
  bool on_array_end(size_t size, SystemError&) { return stack_.push_array(size), true; }
  bool on_key_part(Text text, size_t, SystemError&) { return partial_key_.append(text), true; }
  bool on_string_part(Text text, size_t, SystemError&) { return stack_.push_chars(text), true; }
  bool on_string(Text text, size_t, SystemError& error) {
    return stack_.push_string(text), count_value(error);
  }
  bool on_int64(int64_t number, Text, SystemError& error) {
    return stack_.push_int64(number), count_value(error);
  }
  bool on_uint64(uint64_t number, Text, SystemError& error) {
    return stack_.push_uint64(number), count_value(error);
  }
  bool on_bool(bool value, SystemError& error) { return stack_.push_bool(value), count_value(error); }
  bool on_null(SystemError& error) { return stack_.push_null(), count_value(error); }

  bool on_key(Text text, size_t, SystemError&) {
    stack_.push_key(keys_.emplace_back(partial_key_.empty() ? text : Text(partial_key_.append(text))));
    partial_key_.clear();
    return true;
  }

  bool on_object_end(size_t size, SystemError& error) {
    if (const std::string* duplicate = find_duplicate_key({keys_.end() - size, size})) {
      return refuse_document(fmt::format("duplicate key \"{}\"", abbreviate_text(*duplicate, 80)), error);
    }
    keys_.resize(keys_.size() - size);
    stack_.push_object(size);
    return true;
  }

  bool on_double(double number, Text text, SystemError& error) {
    const std::optional<Decimal> decimal = parse_decimal(text);
    if (!decimal || std::from_chars(text.begin(), text.end(), number).ec != std::errc{}) {
      return refuse_document(
          fmt::format("the number {} is outside the range of a double", abbreviate_text(text, 80)), error);
    }
    if (!is_integer_literal(text) && parse_decimal(format_double(number))->sort_key == decimal->sort_key) {
      stack_.push_double(number);
    } else {
      stack_.push_key(kNumberLiteralKey);
      stack_.push_string(text);
      stack_.push_object(1);
    }
    return count_value(error);
  }

 private:
  // May reorder keys. Few keys are compared in pairs, most of which differ in size.
  static const std::string* find_duplicate_key(std::span<std::string> keys) {
    constexpr size_t kMaxPairwiseKeyCount = 16;
    const bool is_sorted = keys.size() > kMaxPairwiseKeyCount;
    if (is_sorted) {
      std::ranges::sort(keys);
    }
    for (size_t index = 1; index < keys.size(); ++index) {
      for (size_t other = is_sorted ? index - 1 : 0; other < index; ++other) {
        if (keys[other] == keys[index]) {
          return &keys[index];
        }
      }
    }
    return nullptr;
  }

  bool count_value(SystemError& error) {
    return ++value_count_ <= max_value_count_ ||
           refuse_document(fmt::format("more values than the limit of {}", max_value_count_), error);
  }

  bool refuse_document(std::string reason, SystemError& error) {
    refusal_ = std::move(reason);
    error = boost::json::error::exception;
    return false;
  }

  size_t max_value_count_;
  size_t value_count_ = 0;
  std::string refusal_;
  std::string partial_key_;
  absl::InlinedVector<std::string, 16> keys_;  // Of all open objects, the innermost last.
  std::array<unsigned char, 1024> stack_buffer_;
  boost::json::value_stack stack_{{}, stack_buffer_.data(), stack_buffer_.size()};
};

}  // namespace driftless
