#include "common/unknown_fields.h"

#include <google/protobuf/descriptor.h>
#include <google/protobuf/message.h>
#include <google/protobuf/unknown_field_set.h>

#include "common/cluster_version.h"

namespace driftless {
namespace {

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

Status check_field(const Message& message, const Reflection& reflection, const FieldDescriptor& field) {
  const bool is_enum = field.cpp_type() == FieldDescriptor::CPPTYPE_ENUM;
  if (!field.is_repeated()) {
    if (is_enum) {
      return check_enum_value(field, reflection.GetEnumValue(message, &field));
    }
    return reflection.HasField(message, &field) ? check_fields_known(reflection.GetMessage(message, &field))
                                                : Status();
  }
  for (int index = 0, count = reflection.FieldSize(message, &field); index < count; ++index) {
    DRIFTLESS_RETURN_IF_ERROR(
        is_enum ? check_enum_value(field, reflection.GetRepeatedEnumValue(message, &field, index))
                : check_fields_known(reflection.GetRepeatedMessage(message, &field, index)));
  }
  return {};
}

}  // namespace

Status check_fields_known(const Message& message) {
  const Reflection& reflection = *message.GetReflection();
  const google::protobuf::Descriptor& descriptor = *message.GetDescriptor();
  const google::protobuf::UnknownFieldSet& unknown_fields = reflection.GetUnknownFields(message);
  for (int index = 0; index < unknown_fields.field_count(); ++index) {
    if (const int number = unknown_fields.field(index).number(); !descriptor.IsReservedNumber(number)) {
      return make_error(ErrorCode::kInternal, "{} has field {}, which release {} does not know",
                        descriptor.full_name(), number, get_release().name);
    }
  }
  for (int index = 0; index < descriptor.field_count(); ++index) {
    const FieldDescriptor& field = *descriptor.field(index);
    if (const auto type = field.type();
        type == FieldDescriptor::TYPE_MESSAGE || type == FieldDescriptor::TYPE_ENUM) {
      DRIFTLESS_RETURN_IF_ERROR(check_field(message, reflection, field));
    }
  }
  return {};
}

}  // namespace driftless
