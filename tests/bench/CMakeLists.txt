memtide_add_test(bench
  SOURCES
    cache_aside_session_test.cpp
    fleet_test.cpp
    link_model_test.cpp
    matrix_test.cpp
    optimum_test.cpp
    report_test.cpp
    request_stream_test.cpp
    round_session_test.cpp
    trace_test.cpp
    values_test.cpp
    workload_test.cpp
  DEPENDS memtide_bench_matrix memtide_bench_fleet memtide_bench_throughput)

memtide_add_fuzzer(bench_workload SOURCES workload_fuzzer.cpp DEPENDS memtide_workload DICTIONARY workload.dict)
memtide_add_fuzzer(bench_corpus SOURCES corpus_fuzzer.cpp DEPENDS memtide_workload)
memtide_add_fuzzer(bench_trace SOURCES trace_fuzzer.cpp DEPENDS memtide_workload)
memtide_add_fuzzer(bench_reply SOURCES reply_fuzzer.cpp DEPENDS memtide_bench_throughput DICTIONARY reply.dict)
memtide_add_fuzzer(bench_metrics SOURCES metrics_fuzzer.cpp DEPENDS memtide_bench_fleet)
