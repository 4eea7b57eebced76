"""Making faults on a running cluster, and noticing those that nobody ordered."""
