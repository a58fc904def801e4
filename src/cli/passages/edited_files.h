// A file behind a later wall that has other bytes was either edited, or renamed and edited while another file
// took its name. Only the texts can tell these apart.
#pragma once

#include "cli/passages/load_survey.h"

namespace driftless {

// Fails with kConflict if the plan writes a file outside that wall whose text is mostly that of the document,
// and closer to it than the text of the file with its name.
[[nodiscard]] Status check_edited_files(GatewayClient& client, const LoadPlan& plan, const LoadRules& rules,
                                        SourceFileReader& reader);

}  // namespace driftless
