#include "ingest/pdf/pdf_converter.h"

#include <absl/strings/str_replace.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <memory>
#include <optional>
#include <span>

#include "common/text.h"
#include "ingest/file_limits.h"
#include "ingest/pdf/ligature_marks.h"
#include "ingest/pdf/pdf_catalog.h"
#include "ingest/pdf/stream_checksums.h"

namespace driftless {
namespace {

using MemoryFile = std::unique_ptr<FILE, decltype(&std::fclose)>;
// Standard input, output and error.
using StandardStreams = std::array<MemoryFile, 3>;

MemoryFile create_memory_file() {
  return {fdopen(memfd_create("pdftotext", MFD_CLOEXEC), "w+b"), std::fclose};
}

std::string read_memory_file(FILE* file) {
  std::fseek(file, 0, SEEK_END);
  std::string content(std::max<off_t>(ftello(file), 0), '\0');
  std::fseek(file, 0, SEEK_SET);
  content.resize(std::fread(content.data(), 1, content.size(), file));
  return content;
}

struct ConverterOutcome {
  int status = 0;  // Of waitpid().
  std::string output;
  std::string messages;
};

// arguments starts with the program, and ends with null.
Result<ConverterOutcome> run_converter(std::span<const char* const> arguments, std::string_view pdf_bytes) {
  const StandardStreams streams{create_memory_file(), create_memory_file(), create_memory_file()};
  if (std::ranges::any_of(streams, std::logical_not()) ||
      std::fwrite(pdf_bytes.data(), 1, pdf_bytes.size(), streams[STDIN_FILENO].get()) != pdf_bytes.size() ||
      std::fseek(streams[STDIN_FILENO].get(), 0, SEEK_SET) != 0) {
    return make_error(ErrorCode::kIoError, "cannot pass the file to {}: {}", arguments.front(),
                      std::strerror(errno));
  }
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (int index = 0; index < std::ssize(streams); ++index) {
    posix_spawn_file_actions_adddup2(&actions, fileno(streams[index].get()), index);
  }
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  pid_t pid = 0;
  const int error = posix_spawnp(&pid, arguments.front(), &actions, nullptr,
                                 const_cast<char* const*>(arguments.data()), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    return make_error(ErrorCode::kIoError,
                      "cannot run {}, which reads PDF files: {}; install the package poppler-utils",
                      arguments.front(), std::strerror(error));
  }
  for (const auto& [resource, value] : {std::pair{RLIMIT_CPU, kMaxConverterCpuSeconds},
                                        {RLIMIT_AS, kMaxConverterMemoryBytes},
                                        {RLIMIT_FSIZE, kMaxConverterOutputBytes},
                                        {RLIMIT_CORE, 0}}) {
    // It fails only if the child has exited, or has inherited a lower limit.
    const rlimit limit{value, value};
    prlimit(pid, resource, &limit, nullptr);
  }
  int status = 0;
  while (waitpid(pid, &status, 0) < 0) {
    if (errno != EINTR) {
      return make_error(ErrorCode::kIoError, "cannot wait for {}: {}", arguments.front(),
                        std::strerror(errno));
    }
  }
  return ConverterOutcome{status, read_memory_file(streams[STDOUT_FILENO].get()),
                          read_memory_file(streams[STDERR_FILENO].get())};
}

// Poppler skips what it cannot decode, and still succeeds. Returns the first message that means lost text.
std::string_view find_damage_message(std::string_view messages) {
  static constexpr auto kMarkers = std::to_array<std::string_view>(
      {"flate stream", "LZW stream", "Unknown filter", "Unknown operator", "Unterminated string",
       "Weird page contents", "Page contents object", "Kid object", "Page count in top-level",
       "Failed to create page", "Unknown font tag", "No font in show", "Missing language pack",
       "Missing 'endstream'"});
  size_t offset = std::string_view::npos;
  for (const std::string_view marker : kMarkers) {
    offset = std::min(offset, messages.find(marker));
  }
  return offset == std::string_view::npos ? std::string_view()
                                          : messages.substr(messages.rfind('\n', offset) + 1);
}

std::string format_first_line(std::string_view messages) {
  return make_printable(abbreviate_text(messages.substr(0, messages.find('\n')), 120));
}

Status check_outcome(int status, std::string_view messages) {
  if (WIFSIGNALED(status)) {
    return make_error(ErrorCode::kTooLarge,
                      "the file is damaged or too large: pdftotext ended with the signal {}; its limits are "
                      "{} s of processor time, {} MiB of memory and {} MiB of output",
                      sigabbrev_np(WTERMSIG(status)) != nullptr ? sigabbrev_np(WTERMSIG(status)) : "?",
                      kMaxConverterCpuSeconds, kMaxConverterMemoryBytes >> 20,
                      kMaxConverterOutputBytes >> 20);
  }
  const bool has_failed = WEXITSTATUS(status) != 0;
  if (has_failed && (messages.find("Incorrect password") != std::string_view::npos ||
                     messages.find("security handler") != std::string_view::npos)) {
    return make_error(ErrorCode::kInvalidArgument, "the file is encrypted: save a copy without a password");
  }
  // Many forms do not define the font ZapfDingbats, in which Poppler draws the marks of their check boxes.
  const std::string other_messages =
      absl::StrReplaceAll(std::string(messages), {{"Unknown font tag 'ZaDb'", ""}});
  if (const std::string_view damage = has_failed ? messages : find_damage_message(other_messages);
      has_failed || !damage.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the file is damaged: pdftotext reports \"{}\"",
                      format_first_line(damage));
  }
  return {};
}

}  // namespace

Result<ConvertedPdf> convert_to_word_boxes(std::string_view pdf_bytes) {
  // Readers accept this much before the header. Some writers pad the end.
  constexpr size_t kMaxPaddingBytes = 1024;
  if (pdf_bytes.substr(0, kMaxPaddingBytes).find("%PDF-") == std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the file is damaged, or is no PDF: it does not start with %PDF-");
  }
  // Poppler would read the pages that remain, or the version before the last update.
  if (const size_t end = pdf_bytes.rfind("%%EOF");
      end == std::string_view::npos || pdf_bytes.find(" obj", end) != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument, "the file is damaged: it is truncated before its %%EOF");
  }
  PdfCatalog catalog;
  catalog.read_objects(pdf_bytes);
  std::string marked_bytes;  // Empty unless the file has an Arabic ligature.
  const auto visit_stream = [&](const PdfStream& stream) {
    if (stream.dictionary.find("/ObjStm") != std::string_view::npos) {
      catalog.read_objects(stream.content);
    } else if (const std::optional<std::string> bytes =
                   stream.is_complete
                       ? mark_lam_alef_ligatures(stream.content, stream.stored_bytes, stream.is_compressed)
                       : std::nullopt) {
      if (marked_bytes.empty()) {
        marked_bytes = pdf_bytes;
      }
      marked_bytes.replace(stream.stored_bytes.data() - pdf_bytes.data(), bytes->size(), *bytes);
    }
  };
  DRIFTLESS_RETURN_IF_ERROR(check_stream_checksums(pdf_bytes, visit_stream));
  if (catalog.has_collection && catalog.has_embedded_files) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the file is a portfolio of other files: extract them, for example with `pdfdetach -saveall`");
  }
  // -raw keeps the order in which the file draws its words. -nodiag would also drop the word after a
  // watermark.
  const std::string last_page = std::to_string(kMaxPdfPageCount + 1);
  Result<ConverterOutcome> outcome =
      run_converter(std::to_array<const char*>({"pdftotext", "-bbox", "-raw", "-enc", "UTF-8", "-l",
                                                last_page.c_str(), "-", "-", nullptr}),
                    marked_bytes.empty() ? pdf_bytes : marked_bytes);
  DRIFTLESS_RETURN_IF_ERROR(outcome);
  DRIFTLESS_RETURN_IF_ERROR(check_outcome(outcome->status, outcome->messages));
  return ConvertedPdf{std::move(outcome->output), catalog};
}

std::string render_pages(std::string_view pdf_bytes, size_t first_page_number, size_t last_page_number) {
  const std::string dpi = std::to_string(kPageImageDpi);
  const std::string first_page = std::to_string(first_page_number);
  const std::string last_page = std::to_string(last_page_number);
  Result<ConverterOutcome> outcome =
      run_converter(std::to_array<const char*>({"pdftoppm", "-gray", "-r", dpi.c_str(), "-f",
                                                first_page.c_str(), "-l", last_page.c_str(), "-", nullptr}),
                    pdf_bytes);
  return outcome ? std::move(outcome->output) : "";
}

}  // namespace driftless
