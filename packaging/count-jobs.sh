#!/bin/bash
# Prints how many compiler jobs the cores and the available memory allow.
set -euo pipefail

readonly bytes_per_job=$((1024 * 1024 * 1024))

memory_bytes=$(($(awk '/^MemAvailable:/ { print $2 }' /proc/meminfo) * 1024))
for file in /sys/fs/cgroup/memory.max /sys/fs/cgroup/memory/memory.limit_in_bytes; do
  limit=$(cat "$file" 2> /dev/null || true)
  if [[ $limit =~ ^[0-9]+$ ]] && ((limit < memory_bytes)); then memory_bytes=$limit; fi
done

job_count=$((memory_bytes / bytes_per_job))
if ((job_count > $(nproc))); then job_count=$(nproc); fi
echo $((job_count > 0 ? job_count : 1))
