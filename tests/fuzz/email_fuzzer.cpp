// E-mails: the text must split into valid passages, and the attachments' names must be usable in IDs.
#include <set>

#include "fuzz/passage_checks.h"
#include "ingest/email/email_reader.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto email = driftless::read_email({reinterpret_cast<const char*>(data), size});
  driftless::check_passages(email.map([](const driftless::Email& parsed) { return parsed.text; }));
  if (email) {
    std::set<std::string_view> names;
    for (const driftless::EmailAttachment& attachment : email->attachments) {
      const std::string& name = attachment.name;
      DRIFTLESS_CHECK(!name.empty() && driftless::is_valid_utf8(name) &&
                      name.find('/') == std::string::npos && names.insert(name).second);
    }
  }
  return 0;
}
