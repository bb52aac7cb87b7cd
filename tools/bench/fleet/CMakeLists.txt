memtide_add_library(bench_fleet
  SOURCES fleet_events.cpp fleet_report.cpp large_job.cpp machine_group.cpp machine_probes.cpp machine_result.cpp
    machine_runner.cpp main_job.cpp round_trip_probe.cpp
  DEPENDS memtide_bench_systems)
