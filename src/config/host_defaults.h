// The defaults of a configuration that come from the machine. They are read once, and an upgrade carries
// them, so a running server keeps its name and its workers when the host name or the CPU quota changes.
#pragma once

#include <cstdint>
#include <string>

namespace memtide {

struct HostDefaults {
  std::string host_name;  // In lower case.
  uint32_t worker_count = 0;
};

// The result may be changed only while no other thread reads a configuration.
HostDefaults& get_host_defaults();

}  // namespace memtide
