foreach(dialect binary meta text)
  memtide_add_fuzzer(${dialect}_codec
    SOURCES ${dialect}_codec_fuzzer.cpp codec_check.cpp
    DEPENDS memtide_cache memtide_protocol
    DICTIONARY ${dialect}_codec.dict)
endforeach()
