find_package(pugixml REQUIRED)
target_link_libraries(driftless_backup PRIVATE CURL::libcurl pugixml::pugixml)
