#!/bin/sh
# Runs a set of workloads against every system, and ends with one table of all of them.
set -eu

bench_directory=$(dirname "$0")
program=${MEMTIDE_BINARY_DIRECTORY:-$bench_directory/../build/bin}/memtide-bench
workloads=$bench_directory/workloads
suite=${1:-}
[ $# -eq 0 ] || shift

case $suite in
  tuning | held-out | traces | cache | market) exec "$program" run "$workloads/$suite"/*.toml "$@" ;;
  all) exec "$program" run "$workloads"/tuning/*.toml "$workloads"/held-out/*.toml "$@" ;;
esac
echo "usage: $0 tuning|held-out|all|traces|cache|market [options of memtide-bench run]" >&2
echo "traces needs --trace-directory DIRECTORY" >&2
exit 2
