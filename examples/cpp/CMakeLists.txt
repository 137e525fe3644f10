cmake_minimum_required(VERSION 3.25)
project(cut_slice LANGUAGES CXX)

find_package(microtome REQUIRED)
add_executable(cut_slice cut_slice.cpp)
target_link_libraries(cut_slice PRIVATE microtome::microtome)

add_executable(save_files save_files.cpp)
target_link_libraries(save_files PRIVATE microtome::microtome)
