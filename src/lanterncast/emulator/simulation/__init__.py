"""The same state machines in one process, on a virtual clock."""
