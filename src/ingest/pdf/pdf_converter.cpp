#include "ingest/pdf/pdf_converter.h"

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

#include "common/text.h"
#include "ingest/file_limits.h"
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

// Returns the child's wait status.
Result<int> run_converter(const StandardStreams& streams) {
  // -raw keeps the order in which the file draws its words. -nodiag would also drop the word after a
  // watermark.
  const std::string last_page = std::to_string(kMaxPdfPageCount + 1);
  const auto arguments = std::to_array<const char*>(
      {"pdftotext", "-bbox", "-raw", "-enc", "UTF-8", "-l", last_page.c_str(), "-", "-", nullptr});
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
                      "cannot run pdftotext, which reads PDF files: {}; install the package poppler-utils",
                      std::strerror(error));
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
      return make_error(ErrorCode::kIoError, "cannot wait for pdftotext: {}", std::strerror(errno));
    }
  }
  return status;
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
  if (const std::string_view damage = has_failed ? messages : find_damage_message(messages);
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
  DRIFTLESS_RETURN_IF_ERROR(
      check_stream_checksums(pdf_bytes, [&](std::string_view objects) { catalog.read_objects(objects); }));
  if (catalog.has_collection && catalog.has_embedded_files) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the file is a portfolio of other files: extract them, for example with `pdfdetach -saveall`");
  }
  const StandardStreams streams{create_memory_file(), create_memory_file(), create_memory_file()};
  if (std::ranges::any_of(streams, std::logical_not()) ||
      std::fwrite(pdf_bytes.data(), 1, pdf_bytes.size(), streams[STDIN_FILENO].get()) != pdf_bytes.size() ||
      std::fseek(streams[STDIN_FILENO].get(), 0, SEEK_SET) != 0) {
    return make_error(ErrorCode::kIoError, "cannot pass the file to pdftotext: {}", std::strerror(errno));
  }
  const Result<int> status = run_converter(streams);
  DRIFTLESS_RETURN_IF_ERROR(status);
  DRIFTLESS_RETURN_IF_ERROR(check_outcome(*status, read_memory_file(streams[STDERR_FILENO].get())));
  return ConvertedPdf{read_memory_file(streams[STDOUT_FILENO].get()), catalog.is_dynamic_form};
}

}  // namespace driftless
