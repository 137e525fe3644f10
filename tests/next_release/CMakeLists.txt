# microtome_next stands for the next release in tests/system/test_upgrade.py. It is this program with four
# sources changed: its hellos, pongs and calls have a further field, and its commit records a further format.
set(folder ${CMAKE_CURRENT_BINARY_DIR})

# changed_copy(SOURCE OLD NEW [OLD NEW]...): adds a copy of a source, which the linker takes in its place.
function(changed_copy source)
  set(original ${PROJECT_SOURCE_DIR}/src/${source})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${original})
  file(READ ${original} text)
  math(EXPR last "${ARGC} - 2")
  foreach(old RANGE 1 ${last} 2)
    math(EXPR new "${old} + 1")
    string(FIND "${text}" "${ARGV${old}}" place)
    if(place LESS 0)
      string(APPEND text "#error tests/next_release/CMakeLists.txt changes text that ${source} no longer has\n")
    endif()
    string(REPLACE "${ARGV${old}}" "${ARGV${new}}" text "${text}")
  endforeach()
  file(WRITE ${folder}/${source}.new "${text}")
  file(COPY_FILE ${folder}/${source}.new ${folder}/${source} ONLY_IF_DIFFERENT)
  target_sources(microtome_next PRIVATE ${folder}/${source})
endfunction()

add_executable(microtome_next)
set_target_properties(microtome_next PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(microtome_next PRIVATE microtome_commands)

changed_copy(wire/frames.cpp
  "}\n\nResult<Hello> Hello::parse" "put_text(out, \"further\");\n}\n\nResult<Hello> Hello::parse"
  "out.put(stolen_percent);" "out.put(stolen_percent); put_text(out, \"further\");")
changed_copy(control/members/format_levels.cpp "{ return 2; }" "{ return 3; }")
changed_copy(control/names/names.cpp
  "++entry.commit.serial;" "++entry.commit.serial; if (context.view.get()->settings.formats.written >= 3) entry.commit.format = 2;")
changed_copy(control/names/commit_store.cpp
  "format != kFormat" "format > 2"
  "request[\"nodes\"] =" "request[\"further\"] = true; request[\"nodes\"] =")
