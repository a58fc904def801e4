target_link_libraries(driftless_membership PUBLIC absl::strings)
