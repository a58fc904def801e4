#include "common/unknown_fields.h"

#include <absl/container/node_hash_map.h>
#include <google/protobuf/descriptor.h>
#include <google/protobuf/message.h>
#include <google/protobuf/unknown_field_set.h>

#include <vector>

#include "common/cluster_version.h"

namespace driftless {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using google::protobuf::Reflection;

Status check_enum_value(const FieldDescriptor& field, int value) {
  if (field.enum_type()->FindValueByNumber(value) == nullptr) {
    return make_error(ErrorCode::kInternal, "{} has the value {}, which release {} does not know",
                      field.full_name(), value, get_release().name);
  }
  return {};
}

// The fields of a message type that can hold unknown content. Listing them for each message would take longer
// than parsing it.
struct MessageLayout {
  struct Field {
    const FieldDescriptor* descriptor;
    const MessageLayout* layout;  // Null for an enum.
  };

  const Descriptor* descriptor;
  const Reflection* reflection;
  std::vector<Field> fields;
};

const MessageLayout& find_layout(const Message& message) {
  thread_local absl::node_hash_map<const Reflection*, MessageLayout> layouts;
  const Reflection& reflection = *message.GetReflection();
  const auto [entry, is_new] = layouts.try_emplace(&reflection);
  MessageLayout& layout = entry->second;
  if (is_new) {
    layout = {message.GetDescriptor(), &reflection};
    for (int index = 0; index < layout.descriptor->field_count(); ++index) {
      const FieldDescriptor& field = *layout.descriptor->field(index);
      if (field.type() == FieldDescriptor::TYPE_MESSAGE) {
        const Message& prototype = *reflection.GetMessageFactory()->GetPrototype(field.message_type());
        layout.fields.push_back({&field, &find_layout(prototype)});
      } else if (field.type() == FieldDescriptor::TYPE_ENUM) {
        layout.fields.push_back({&field, nullptr});
      }
    }
  }
  return layout;
}

Status check_message(const Message& message, const MessageLayout& layout);

Status check_field(const Message& message, const Reflection& reflection, const MessageLayout::Field& entry) {
  const auto& [descriptor, layout] = entry;
  if (!descriptor->is_repeated()) {
    if (layout == nullptr) {
      return check_enum_value(*descriptor, reflection.GetEnumValue(message, descriptor));
    }
    return reflection.HasField(message, descriptor)
               ? check_message(reflection.GetMessage(message, descriptor), *layout)
               : Status();
  }
  for (int index = 0, count = reflection.FieldSize(message, descriptor); index < count; ++index) {
    if (layout == nullptr) {
      DRIFTLESS_RETURN_IF_ERROR(
          check_enum_value(*descriptor, reflection.GetRepeatedEnumValue(message, descriptor, index)));
    } else {
      const Message& element = reflection.GetRepeatedMessage(message, descriptor, index);
      // The entries of a map may be of another class than their prototype.
      DRIFTLESS_RETURN_IF_ERROR(
          check_message(element, descriptor->is_map() ? find_layout(element) : *layout));
    }
  }
  return {};
}

Status check_message(const Message& message, const MessageLayout& layout) {
  const google::protobuf::UnknownFieldSet& unknown_fields = layout.reflection->GetUnknownFields(message);
  for (int index = 0; index < unknown_fields.field_count(); ++index) {
    if (const int number = unknown_fields.field(index).number();
        !layout.descriptor->IsReservedNumber(number)) {
      return make_error(ErrorCode::kInternal, "{} has field {}, which release {} does not know",
                        layout.descriptor->full_name(), number, get_release().name);
    }
  }
  for (const MessageLayout::Field& field : layout.fields) {
    DRIFTLESS_RETURN_IF_ERROR(check_field(message, *layout.reflection, field));
  }
  return {};
}

}  // namespace

Status check_fields_known(const Message& message) {
  return check_message(message, find_layout(message));
}

}  // namespace driftless
