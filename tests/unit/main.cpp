// The entry point of every unit test executable.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

int main(int argc, char** argv) {
  // spdlog creates its logger on first use, in a library whose synchronization ThreadSanitizer cannot see.
  spdlog::default_logger();
  testing::InitGoogleMock(&argc, argv);
  return RUN_ALL_TESTS();
}
