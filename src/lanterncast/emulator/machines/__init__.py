"""The processes on one machine: roles, their keepers and their supervisor."""
