"""The front port, in a process that nothing else waits for."""
