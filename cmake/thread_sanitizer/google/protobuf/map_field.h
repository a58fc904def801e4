// Under ThreadSanitizer, protobuf's header adds two members to MapFieldBase. The system's library is built
// without them, so its reflection would read a map field at the wrong offsets.
#pragma push_macro("__SANITIZE_THREAD__")
#undef __SANITIZE_THREAD__
#include_next <google/protobuf/map_field.h>
#pragma pop_macro("__SANITIZE_THREAD__")
