"""The front port of a running cluster: the operator's page, its actions, status and metrics."""
