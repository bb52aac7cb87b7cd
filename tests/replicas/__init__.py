"""Process tests and benchmarks of replicas."""
