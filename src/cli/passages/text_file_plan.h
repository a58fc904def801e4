// Decides from the replies of POST /v1/documents/check which text files of a load are written, and in which
// order. Has no I/O.
#pragma once

#include <boost/json/value.hpp>
#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "common/result.h"

namespace driftless {

// The file names must outlive it.
class TextFilePlan {
 public:
  // check is the file's element of a reply's `lines`.
  void add_line_check(std::string_view file, const boost::json::value& check);
  void add_rejection(std::string_view file) { rejected_files_.insert(file); }

  // Fails if a file would remove text from a document that a rejected file copies. A repetition of the load
  // would then find no copy, and accept that file.
  [[nodiscard]] Status check_copied_documents_are_kept() const;

  struct Phases {
    // An amendment keeps stored fields, so a new document must be compared with its new text.
    std::vector<const std::string*> amendments;
    std::vector<const std::string*> new_documents;
  };
  // Leaves out the rejected files.
  Phases partition_files(std::span<const std::string> files) const;

 private:
  std::set<std::string_view> rejected_files_;
  std::set<std::string_view> amending_files_;
  std::map<std::string, std::string_view> replacing_files_by_id_;
  std::map<std::string, std::string_view> rejected_files_by_copied_id_;
};

}  // namespace driftless
