// A file that has other bytes was either edited, or renamed while another file took its name. Only the texts
// can tell these apart.
#pragma once

#include "cli/passages/load_survey.h"

namespace driftless {

// Sets SourceFile::resembles_stored_text for the files of a sync.
[[nodiscard]] Status compare_edited_files(GatewayClient& client, LoadSurvey& survey,
                                          SourceFileReader& reader);

// Fails with kConflict if the plan writes a file outside the later wall of an edited document, and it may be
// that document's renamed file: its text is mostly the document's, and closer to it than that of the file
// with the document's name, or neither file has most of the text that is stored under its name.
[[nodiscard]] Status check_edited_files(GatewayClient& client, const LoadPlan& plan, const LoadRules& rules,
                                        SourceFileReader& reader);

}  // namespace driftless
