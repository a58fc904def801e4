target_link_libraries(driftless_metadata PUBLIC absl::strings)
