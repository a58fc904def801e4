#include "schema/attribute.h"

#include <algorithm>

#include "common/json.h"
#include "common/passages/document_id.h"
#include "common/types.h"
#include "common/unicode.h"
#include "schema/amount.h"
#include "schema/attribute_layout.h"
#include "schema/document_attributes.h"
#include "schema/document_source.h"

namespace driftless {
namespace {

namespace json = boost::json;

void append_amounts(std::vector<std::string>& attributes, const Scalar& value) {
  const std::optional<Amount> amount = parse_amount(value.folded);
  if (!amount) {
    return;
  }
  attributes.push_back(
      make_number_attribute(amount->is_ambiguous() ? AttributeType::kPointAmount : AttributeType::kAmount,
                            amount->with_decimal_point));
  if (!value.number) {
    attributes.back() += parse_json_number(value.folded) ? kFoldedSyntax : kOtherSyntax;
  }
  if (amount->is_ambiguous()) {
    attributes.push_back(make_number_attribute(AttributeType::kCommaAmount, amount->with_decimal_comma));
  } else if (value.number) {
    attributes.push_back(make_number_attribute(AttributeType::kNumberText, *value.number));
  }
}

void append_attributes(std::vector<std::string>& attributes, const json::value& element, bool is_identifier) {
  const Scalar value(element, is_identifier);
  const std::optional<Date> date = is_identifier || value.number ? std::nullopt : parse_date(value.folded);
  const auto type =
      static_cast<AttributeType>(attributes.emplace_back(make_spelling_attribute(value, date)).front());
  if (date && type == AttributeType::kDateText) {
    attributes.push_back(
        make_long_date_attribute(get_date_type(std::nullopt, date->is_partial), date->begin));
  }
  if (date || is_identifier || type == AttributeType::kText) {
    return;
  }
  if (const std::optional<int> year =
          type == AttributeType::kNumberString && value.text.size() == 4 ? value.read_year() : std::nullopt;
      year && !is_usual_year(*year)) {
    attributes.push_back(make_number_attribute(AttributeType::kFourDigitString, *value.number));
  }
  if (type == AttributeType::kTextWithDigit) {
    append_amounts(attributes, value);
    if (has_short_year(value.folded)) {
      attributes.emplace_back(1, to_underlying(AttributeType::kShortYearDate));
    }
  }
  for (const DateOrder order : kDateOrders) {
    if (const std::optional<Date> reading = parse_ordered_date(value.get_date_text(), order)) {
      attributes.push_back(make_date_attribute(get_date_type(order, reading->is_partial), reading->begin));
    }
  }
}

// See document_attributes.h.
void append_email_attributes(std::vector<std::string>& attributes, const json::value& document,
                             const json::object& metadata) {
  const json::value* attachment = metadata.if_contains(kAttachmentField);
  if (attachment == nullptr || !attachment->is_string() || !document.is_string()) {
    return;
  }
  const std::string_view id = document.get_string();
  const std::string suffix = '/' + std::string(attachment->get_string());
  for (size_t end_offset = id.ends_with(suffix) ? id.size() - suffix.size() : std::string_view::npos;
       end_offset != std::string_view::npos; end_offset = id.find('/', end_offset + 1)) {
    const json::value email_id(id.substr(0, end_offset));
    attributes.push_back(kStoredDocumentPrefix +
                         make_spelling_attribute(Scalar(email_id, /*is_identifier=*/true), std::nullopt));
  }
}

struct EncodedMember {
  std::string field;  // From encode_field().
  size_t index = 0;   // In the JSON object.
  std::string name;
};

// Returns the members of object, sorted by field. The result is valid until the next call on this thread.
// Consecutive rows nearly always have the same names, so it is computed only when they change.
std::span<const EncodedMember> encode_members(const json::object& object) {
  thread_local std::vector<EncodedMember> members;
  const auto is_unchanged = [&](const EncodedMember& member) {
    return std::string_view(object.begin()[member.index].key()) == member.name;
  };
  if (members.size() != object.size() || !std::ranges::all_of(members, is_unchanged)) {
    members.clear();
    for (const json::key_value_pair& member : object) {
      members.push_back({encode_field(member.key()), members.size(), member.key()});
    }
    std::ranges::sort(members, {}, &EncodedMember::field);
  }
  return members;
}

}  // namespace

std::vector<FieldAttributes> extract_attributes(std::string_view metadata) {
  if (metadata.empty()) {
    return {};
  }
  std::array<unsigned char, 2048> buffer;
  json::monotonic_resource memory(buffer.data(), buffer.size());
  const auto object = parse_json(metadata, &memory);
  DRIFTLESS_CHECK(object && object->is_object());
  std::vector<FieldAttributes> fields;
  fields.reserve(object->get_object().size());
  for (const auto& [field, index, name] : encode_members(object->get_object())) {
    if (fields.empty() || fields.back().field != field) {
      fields.push_back({field});
    }
    for (const json::value& element : view_elements(object->get_object().begin()[index].value())) {
      if (!element.is_null()) {
        append_attributes(fields.back().attributes, element, is_identifier_field(name));
      }
      if (is_identifier_field(name)) {
        append_email_attributes(fields.back().attributes, element, object->get_object());
      }
    }
  }
  std::erase_if(fields, [](const FieldAttributes& field) { return field.attributes.empty(); });
  for (auto& [field, attributes] : fields) {
    std::ranges::sort(attributes);
    attributes.erase(std::unique(attributes.begin(), attributes.end()), attributes.end());
  }
  return fields;
}

std::string encode_field(std::string_view name) {
  return append_text_key("", fold_text(name), normalize_text(name));
}

bool is_identifier_field(std::string_view field) {
  return field == kDocumentField;
}

AttributeInterval find_equal_fields(std::string_view name, TextMatch match) {
  return make_text_interval("", fold_text(name), normalize_text(name), match);
}

}  // namespace driftless
